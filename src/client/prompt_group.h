// Finding the placement group for a publish, so that a prompt's chunks stay on few nodes
// (meta/leader/writes/placement.h). It is all advice: at worst a prompt goes on in a new group.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <optional>

#include "base/object.h"
#include "client/pending_requests.h"

namespace kvtarn::client {

// Where in its prompt a publish begins.
struct PromptPosition {
  uint32_t depth = 0;         // Of its first key.
  std::optional<Key> parent;  // The last chunk that is not new.
  // The group to begin if the parent's cannot be followed. It does not depend on the namespace, so the ranks
  // of one engine, whose state is needed together, propose the same.
  GroupId proposal{};
};

// What a client remembers of its recent calls, for callers that name no prefix or do not wait for one publish
// before they begin the next.
class PromptMemory {
 public:
  // A lookup or a restore has found the first `cached` of these keys. The rest are likely to be published
  // next.
  void NoteRead(std::span<const Key> keys, size_t cached);
  // Fills in what it can of a position that has no parent.
  void Recall(std::span<const HashedKey> keys, PromptPosition& position);

 private:
  friend class GroupSearch;

  absl::flat_hash_map<Key, PromptPosition> misses_;  // By the first key that was missing.
  std::deque<Key> miss_order_;
  absl::flat_hash_map<Key, PromptPosition> searches_;  // Under way, by the last key of their publishes.
  GroupId run_group_{};  // Lone Puts may be the chunks of one prompt, so a run of them shares a group.
  uint32_t lone_puts_ = 0;
};

// Asks the parent's leader, and does without its answer if that is slow to come. It must not move.
class GroupSearch {
 public:
  GroupSearch(PendingRequests& pending_requests, PromptMemory& memory, PromptPosition position,
              const Key& last_key, Instant now, Instant give_up_at, std::function<void()> wake);
  GroupSearch(const GroupSearch&) = delete;
  ~GroupSearch() { End(position_.proposal); }

  // Returns when to call again.
  Instant Poll(Instant now);
  // Nothing until the search has ended.
  const std::optional<GroupId>& group() const { return group_; }

 private:
  void End(GroupId group);

  PendingRequests& pending_requests_;
  PromptMemory& memory_;
  PromptPosition position_;
  Key last_key_;
  Instant give_up_at_;
  Tag pending_request_{};
  std::optional<GroupId> group_;
};

// Writers that share a prompt out keep it in the group of the first. Keys are known by their places in a
// publish.
//
// Nobody says where two prompts part. So a writer follows for three times as many keys as it knows to be
// shared. Were it for all, whatever comes behind one system prompt would pile up on a few nodes.
class SharedGroup {
 public:
  void NoteShared(size_t place) { shared_ = std::max(shared_, place + 1); }
  // Only the first call counts, and returns true.
  bool Follow(GroupId group) { return !group_ && (group_ = group); }
  // Nothing for a key that goes in the writer's own group.
  std::optional<GroupId> GroupAt(size_t place) const { return place < 3 * shared_ ? group_ : std::nullopt; }

 private:
  std::optional<GroupId> group_;
  size_t shared_ = 0;
};

}  // namespace kvtarn::client
