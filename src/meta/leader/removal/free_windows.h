// Paces one leader's FREEs to each node by that node's answers (R15).
//
// Only a window of them is unanswered at a time. One is repeated when a later one has been answered, since it
// was then lost. A node that answers nothing is asked about one at a time.
//
// A replica that its drive is not erasing takes no place. The node is asked again about one of those, and
// about the rest once that has gone.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string>

#include "base/ids.h"
#include "base/time.h"

namespace kvtarn::meta {

class FreeWindows {
 public:
  // Of all shards together. They take 70 KB.
  static constexpr uint32_t kFreesPerNode = 1024;

  FreeWindows(uint32_t shard_count, Duration patience);

  // Whether to say FREE now. If the window is full, the replica waits for TakeNext.
  bool Admit(Instant now, const std::string& node, ReplicaId replica);
  bool IsWaiting(const std::string& node, ReplicaId replica) const;
  void Answered(Instant now, const std::string& node, ReplicaId replica);
  // The answer is wire::ReplicaReport::LINGERING.
  void Lingers(Instant now, const std::string& node, ReplicaId replica);
  // No answer is expected any more.
  void Forget(const std::string& node, ReplicaId replica);

  // A replica that has waited, and for which there is now room.
  std::optional<ReplicaId> TakeNext();
  bool may_have_next() const { return !with_room_.empty(); }

 private:
  // The numbers of a FREE's first and last sending. An answer may be to either.
  struct Sendings {
    uint64_t first = 0;
    uint64_t last = 0;
  };
  struct Window {
    bool empty() const { return unanswered.empty() && waiting.empty() && !watched; }

    absl::flat_hash_map<ReplicaId, Sendings> unanswered;
    absl::btree_set<ReplicaId> waiting;
    std::optional<ReplicaId> watched;  // It lingers.
    absl::btree_set<ReplicaId> aside;  // So do these, which wait for that one.
    Sendings answered;                 // The greatest of each.
    Instant answered_at = Instant::min();
    Instant probed_at = Instant::min();
  };

  // Returns whether the replica had a place.
  bool TakeAnswer(Instant now, const std::string& node, Window& window, ReplicaId replica);
  bool MayRepeat(Instant now, Window& window, const Sendings& sendings) const;

  size_t width_;
  Duration patience_;
  uint64_t sendings_ = 0;
  absl::flat_hash_map<std::string, Window> windows_;
  absl::btree_set<std::string> with_room_;
};

}  // namespace kvtarn::meta
