// Noticing, from what the nodes have seen, that etcd has lost part of its history (R12).
//
// Each node keeps a *notebook*: a version of the pool's record, and the facts that the record then had. Every
// version that a node shows, be it in a notebook, a map or an object, was once in etcd. So if the record does
// not contain it, either this server's record is out of date, or etcd has lost that version. The server need
// not know which. It proposes a *hold*, with the notebook's facts given back, and the swap lands only if its
// record was not out of date. That is why no partition, pause or stale glance can raise a false alarm.
//
// A hold makes every object from before the restore miss, until an operator releases it (releases.h). A call
// can be confirmed before any node hears of it, so not even all the notebooks prove that nothing else was
// lost.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>

#include "base/timing.h"
#include "meta/control/past_eras.h"
#include "meta/control/record.h"

namespace kvtarn::meta {

// The epoch by which every shard had lost all its copies, if that is news in `next`. Otherwise zero.
Epoch NewlyAllEmptiedBy(const PoolRecord& record, const PoolRecord& next);

class Witnesses {
 public:
  Witnesses(const PoolRecord& record, const Timing& timing, Outbox& outbox)
      : record_(record), timing_(timing), outbox_(outbox) {}

  // The server has joined the pool, and hears nodes from now on.
  void Listen(Instant now);
  // Checks the node's notebooks, and only then brings its own up to date.
  void Hear(Instant now, const Address& from, const wire::Heartbeat& heartbeat);
  void Hear(const wire::Notebook& notebook);
  // Whether a leader may take the page. If not, it will ask again. No object is taken until the running nodes
  // have had time to be heard, nor while anything that they have shown is unaccounted for.
  bool Admits(Instant now, const std::string& node, const wire::Inventory& page, bool rebuilding);
  // After this server's start, a rebuild also waits for the notebooks of half of the nodes that etcd lists,
  // for a grace period at most. Only a notebook shows that all of etcd's disks are older copies. So
  // if it goes on without them, older objects are unavailable until they have been checked. Nodes that have
  // been told to leave do not count, and after that period the nodes of all racks but one will do.
  bool AwaitsHalf() const { return awaits_half_; }
  // They have been checked, and have shown no loss.
  bool HasHalf() const { return has_half_ && AllAccountedFor(); }
  // The same, with no exception for a silent rack. So their clocks have voted too.
  bool HasTrueHalf() const { return has_true_half_ && AllAccountedFor(); }
  // Under a hold, a node that has not been checked may know of a call that etcd has lost.
  bool MayLackFacts() const { return record_.holding && !(has_all_ && AllAccountedFor()); }
  // Each one's rack, by its name. It must last until the next Poll.
  void NoteListedNodes(const absl::btree_map<std::string, std::string>* racks) { listed_nodes_ = racks; }

  // etcd answers, and has had no lapse lately. So a node that is silent by now was not cut off by one.
  void ForgetSilentNodes(Instant now);
  // Whether every other node has been heard lately, and none has yet to send its facts.
  bool AllHeard(Instant now) const;

  // Call it in every turn.
  void Poll(Instant now, Archive& archive);
  // After each change of the record.
  void FollowRecord(const PoolRecord& previous);
  // The greatest version that is unaccounted for, or zero.
  uint64_t newest_missing() const;
  // Edits the record that is about to be proposed, which has begun an era beyond that version.
  void Plan(PoolRecord& next) const;
  // Begins or ends that wait, in a record whose shards have been planned.
  void PlanUnwitnessed(PoolRecord& next) const;

 private:
  // The facts of a notebook, which have been asked for.
  struct Awaited {
    Instant until;  // The least instant, once that has passed.
    std::vector<uint64_t> latest_eras;
  };

  // Returns whether the record accounts for it.
  bool Check(uint64_t version);
  // The same for the latest version that a witness has seen. If the record has forgotten its era, the archive
  // must vouch for it, or there must be a hold.
  bool CheckLatest(uint64_t version, uint64_t stamp);
  uint64_t VersionOf(const wire::Notebook& notebook) const;
  uint64_t FactsVersionOf(const wire::Notebook& notebook) const;
  bool LacksFacts(uint64_t facts_version) const;
  bool AwaitsFacts() const;
  bool AllAccountedFor() const { return newest_missing() == 0 && !AwaitsFacts() && !past_eras_.asking(); }
  void CountTowardsHalf(Instant now);
  void Tally();
  void AskForFacts(Instant now, const Address& from, const wire::Notebook& notebook);
  void BringUpToDate(Instant now, const Address& from, const wire::Notebook& notebook);
  wire::NotebookAnswer& Answer(const Address& to, const wire::Notebook& notebook);

  const PoolRecord& record_;
  const Timing& timing_;
  Outbox& outbox_;
  absl::btree_set<uint64_t> missing_versions_;
  PastEras past_eras_{record_};
  // These three are by the version of a notebook's facts.
  absl::btree_map<uint64_t, Awaited> awaited_;
  absl::btree_map<uint64_t, PoolRecord> missing_records_;
  absl::btree_set<uint64_t> unreadable_;
  wire::Notebook current_;                         // Kept for its facts, which are costly to encode.
  absl::flat_hash_map<size_t, Instant> heard_at_;  // By the hash of a node's name.
  Instant next_forgetting_{};
  Instant listened_by_ = kNever;
  bool has_half_ = false;
  bool has_true_half_ = false;
  bool has_all_ = false;
  bool awaits_half_ = true;
  const absl::btree_map<std::string, std::string>* listed_nodes_ = nullptr;
  // By the hash of a node's name. It offers no page, and so has no session, before its notebooks are checked.
  absl::flat_hash_set<size_t> checked_nodes_;
  size_t checked_at_tally_ = 0;
  Instant next_tally_ = Instant::min();
  Duration awaited_half_for_{};
  Instant counted_at_ = kNever;
  Instant facts_paced_until_{};  // Until when sending them would last, at their allowed rate.
};

}  // namespace kvtarn::meta
