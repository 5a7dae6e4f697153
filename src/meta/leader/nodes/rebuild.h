// When the grace period of a rebuild ends (R10). It must not while leases from before it may run, nor while
// nodes are still telling what they hold: saved keys would be misses, and could be put again. But Puts are
// held up meanwhile, so no node may keep it open either. It ends when both of these hold:
//   - The shard's leaders have listened for Timing::grace, and have read its bars.
//   - No node *owes* its inventory, or none that does has got any further for as long as a silent node's
//     replicas are kept. A node owes it until it has given one whole, or has been given up. What it does
//     after that, such as restarting, counts for nothing, and nor does a page that it has given before.
//     Shards take turns on a node's link, so a new page for another of this server's rebuilds counts too.
//
// Time counts only while a leader could take an inventory: not while it is paused, its rounds are stuck,
// or the shard has none. So the end is an entry in the log, and a successor goes on
// with what was left.
//
// A rebuild in which only the first holds is *overdue*. The old leases have then ended, so space may be
// freed. And a key may be claimed once every node that still owes its inventory has said that it lacks the
// key.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "meta/leader/nodes/sessions.h"
#include "meta/leader/removal/bars.h"

namespace kvtarn::meta {

class Rebuild {
 public:
  Rebuild(Leadership& leadership, Sessions& sessions, const Bars& bars);

  void NotePage(NodeId node, uint32_t page, bool last);

  // Whether an inventory that is still owed could bring an object of the key.
  enum class Vacancy {
    kVacant,
    kAsked,  // The nodes have been asked, and may have answered by the next call.
    kUnknown,
  };
  Vacancy VacancyOf(const Key& key);
  void Hear(NodeId node, const wire::KeyQuestion& answer);

  Instant Poll();

 private:
  static constexpr uint32_t kWhole = UINT32_MAX;

  struct Question {
    Instant give_up_at;
    absl::btree_set<NodeId> lacking;
    bool held = false;
  };

  bool overdue() const { return left_ == 0s && bars_.known() && leadership_.fleet().KnowsWhoIsAbsent(); }
  // Nothing unless they are few, and each is giving its inventory.
  std::optional<std::vector<Slot>> SessionsThatOwe() const;
  bool Owes(NodeId node) const;
  bool AnyOwes() const;
  bool OneThatOwesGavePageSince(Instant since) const;
  void CountTime();

  Leadership& leadership_;
  Sessions& sessions_;
  const Bars& bars_;
  absl::btree_map<Key, Question> questions_;
  Timers<Key> questions_forgotten_;
  absl::flat_hash_map<NodeId, uint32_t> pages_;  // The most that each has given of one inventory, or kWhole.
  Duration left_ = leadership_.index().grace_left();
  Duration fruitless_{};  // Since the last new page.
  Instant counted_at_ = leadership_.now();
  Instant logged_at_ = leadership_.now();
};

}  // namespace kvtarn::meta
