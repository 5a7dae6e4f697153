// A client's side of the near copies: its keeper, its watch on that, and which of its calls may pin slots
// next. It runs on the client's thread.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <functional>
#include <memory>
#include <optional>

#include "near/notes.h"
#include "near/region.h"

namespace kvtarn::client {

class NearSlots;

class Rank {
 public:
  // It lasts until the rank has left that keeper, and has released its last slot there.
  struct Keeping {
    std::shared_ptr<const near::Region> region;         // It stays mapped for as long as this is held.
    std::function<void(std::vector<near::Note>)> send;  // Its end hangs up.
    bool by_node = false;  // Otherwise the keeper is one of the ranks of `share_with`.
  };

  explicit Rank(const Timing& timing) : timing_(timing) {}

  // It has no keeper, but one is being sought. Calls wait for that, as they would for a silent keeper.
  void Seek(Instant now);
  void Join(Instant now, Keeping keeping);
  // It has no keeper, and expects none soon. This is also how it begins.
  void Leave(Instant now);
  void Receive(Instant now, std::span<const near::Note> notes);
  // Returns when it next wants to be polled.
  Instant Poll(Instant now);

  // Whether a call should want slots. The ranks' own keeper is only for calls that other ranks make too.
  bool Serves(Instant now, bool in_step) const;
  bool by_node() const { return keeping_ && keeping_->by_node; }
  // Whether the key probably has a slot.
  bool MayHave(const Key& key) const { return keeping_ && keeping_->region->board.Shows(key); }

 private:
  friend class NearSlots;

  bool KeeperIsSilent(Instant now) const;
  uint64_t window_bytes() const { return keeping_->region->board.limit_bytes() / 4; }
  Instant ShareRoom(Instant now);
  Instant WatchKeeper(Instant now);

  const Timing timing_;
  std::shared_ptr<const Keeping> keeping_;
  std::vector<near::Note> outbox_;

  // Numbered in the order in which they began.
  absl::btree_map<uint64_t, NearSlots*> calls_;
  absl::btree_set<uint64_t> wanting_;  // Those that may have wants which are yet to be sent.
  uint64_t last_call_ = 0;
  uint64_t last_use_ = 0;

  size_t pins_ = 0;
  size_t open_wants_ = 0;        // Those that have neither a slot nor an end, sent or not.
  uint64_t windowed_bytes_ = 0;  // Pinned by the calls that are in step.
  Instant heard_at_{};
  Instant sent_at_{};
  bool released_ = false;  // Some slot has been, since the last Poll.
  Instant slots_moved_at_{};
  std::optional<Instant> unanswered_since_ = Instant::min();
};

}  // namespace kvtarn::client
