// Writes a shard's bars to the archive, and confirms each Remove once its bar is there.
//
// Every write puts a pack under a new key, which sorts after all the shard's earlier keys. The Removes that
// wait at one time share a write. If they are too many, their tenants take turns. Two kinds of write also
// erase, so that the archive stays in proportion to the bars:
//   - A *merge*. Once the small packs at the end add up to a full one, the write repeats their bars and
//   erases
//     them. So a bar is written twice, however few Removes come at a time.
//   - The end of a *rewrite*. Once a third of what is stored has been replaced or cleared, all the bars are
//     written again, a pack at a time. Then all that was stored before is erased.
//
// A write erases only keys whose confirmed bars are under later keys by then. So it may land late, or come
// from a leader that has been replaced. And a reader that goes through the keys in order misses no bar.
#pragma once

#include <deque>
#include <memory>

#include "meta/leader/leadership.h"
#include "meta/leader/shares.h"

namespace kvtarn::meta {

class SavedBars {
 public:
  explicit SavedBars(Leadership& leadership);

  // What all the shard's keys begin with.
  std::string Prefix() const;

  // Whether Save may be called. Each tenant has its own places.
  bool HasPlaceFor(const Key& key, Birth cutoff) const;
  // The index must have the bar. A successor knows nothing of this call, so the client repeats its request.
  void Save(const Key& key, Birth cutoff, const Caller& remover);
  // Call this before logging a bar for which no Remove waits. A successor finishes the work.
  void SaveUnasked(const Key& key);
  bool has_unasked() const { return !unasked_.empty(); }
  // The archive may have packs that the index lacks. Gives up any merge or rewrite, and keeps the Removes.
  void StartAfresh() {
    progress_ = {};
    write_.reset();
  }

  // Call it only once the index has all the shard's bars, and any rebuild has ended.
  Instant Poll(bool may_begin_rewrite);

 private:
  using Name = std::pair<Key, Birth>;  // Of a Remove.

  // The small packs at the end, which this leader has written.
  struct Tail {
    std::string first_key;  // In the archive. Empty if no write has been tried.
    std::vector<Key> keys;
    uint64_t size = 0;  // As in SetBarState::stored.
  };
  struct Rewrite {
    std::string erase_to;
    uint64_t erased_size = 0;
    std::optional<Key> next = Key{};  // Nothing, once every bar has been written again.
  };
  // What changes when a write succeeds.
  struct Progress {
    Tail tail;
    std::optional<Rewrite> rewrite;
  };
  // It may outlast this leader.
  struct Write {
    std::vector<uint64_t> tenants;  // Of its Removes, which are the first in their lines.
    size_t unasked = 0;             // It has so many from the front of that line.
    Progress progress;
    uint64_t stored = 0;
    std::optional<bool> written;
  };

  std::string NewKey() const;
  void BeginRewriteIfDue();
  size_t EnoughForAWrite() const;
  // Gives the write its Removes, and returns their keys.
  std::vector<Key> ChooseRemoves(Write& write) const;
  void BeginWrite();
  void EndWrite(Write& write);

  Leadership& leadership_;
  const size_t pack_size_ = leadership_.shared_state().bars_per_pack;
  absl::btree_map<Name, Caller> waiting_;
  absl::btree_map<uint64_t, std::deque<Name>> lines_;  // The same Removes, by tenant. None is empty.
  std::deque<Key> unasked_;
  Shares places_;
  Progress progress_;
  std::shared_ptr<Write> write_;
  Instant retry_at_ = kLongAgo;
};

}  // namespace kvtarn::meta
