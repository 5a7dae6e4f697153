// One server's time as leader of one shard: the only ways in which its parts change the index or speak.
#pragma once

#include <string>

#include "meta/index/index.h"
#include "meta/leader/held_answers.h"
#include "meta/leader/nodes/racks.h"
#include "meta/leader/shared_state.h"

namespace kvtarn::meta {

// Whom to answer.
struct Caller {
  Address peer;
  uint64_t tag = 0;

  bool operator==(const Caller&) const = default;
};

class Leadership {
 public:
  Leadership(SharedState& shared_state, Index& index, ShardId shard, Epoch epoch, Succession succession);
  Leadership(const Leadership&) = delete;
  ~Leadership();

  ShardId shard() const { return shard_; }
  Epoch epoch() const { return epoch_; }
  const Index& index() const { return index_; }
  SharedState& shared_state() const { return shared_state_; }
  Instant now() const { return shared_state_.now; }
  const Timing& timing() const { return shared_state_.timing; }
  Fleet& fleet() const { return shared_state_.fleet; }
  Racks& racks() { return racks_; }
  const Racks& racks() const { return racks_; }
  TenantView& namespaces() const { return shared_state_.namespaces; }
  Quotas& quotas() const { return shared_state_.namespaces.quotas(); }
  Counters& counters() const { return shared_state_.counters; }
  ObjectId NextObjectId() const { return shared_state_.server.NextObjectId(shard_); }

  // Until the grace period of a rebuild is over, the index may lack objects and leases that exist (R10).
  // Time alone does not end it: see nodes/rebuild.h.
  bool rebuilding() const { return index_.grace_left() > 0s; }
  // The soonest that it is expected to be over. That is in the future for as long as it lasts.
  Instant RebuiltAt() const {
    return rebuilding() ? std::max(*index_.grace_until(), now() + timing().copy_heartbeat) : kLongAgo;
  }
  // The same for the leases from before the rebuild, which end while a slow node is still listing.
  Instant OldLeasesEndAt() const { return old_leases_ended_ ? kLongAgo : RebuiltAt(); }
  void EndOldLeases() { old_leases_ended_ = true; }

  Generation GenerationOf(NamespaceId name_space) const { return namespaces().CurrentGeneration(name_space); }
  bool IsCleared(const Object& object) const {
    return IsCleared(object.key.name_space, object.generation, object.epoch);
  }
  bool IsCleared(NamespaceId name_space, Generation generation, Epoch epoch) const {
    return namespaces().IsCleared(name_space, shared_state_.log.GenerationForClears(generation, epoch));
  }
  const Today& today() const { return shared_state_.server.today; }
  // By which that object is aged.
  Today TodayFor(const Object& object) const;
  // Whether it is from before the servers' start, since which too few clocks have voted.
  bool IsUnvoted(Epoch epoch) const {
    const Epoch before = shared_state_.server.calendar.unvoted_before;
    return before != Epoch{} && shared_state_.log.eras().Before(epoch, before);
  }
  // Whether its namespace has a greatest age, and it is not known to be younger (R19).
  bool IsExpired(const Object& object) const;
  // Whether it has expired by a later date, which the calendar can neither take nor rule out. It is then
  // held.
  bool MayHaveExpired(const Object& object) const {
    return (today().Doubts(object) || IsUnvoted(object.epoch)) &&
           namespaces().AgeLimitOf(object.key.name_space).MayHaveExpired(object, TodayFor(object));
  }
  // Whether it is from before a rebuild of every shard, since which too few nodes have shown that etcd lost
  // nothing. It is then held.
  bool IsUnwitnessed(Epoch epoch) const {
    const Epoch before = shared_state_.server.unwitnessed_before;
    return before != Epoch{} && shared_state_.log.eras().Before(epoch, before);
  }
  // A held object may have been taken by a call that etcd has lost (R12). It stays in the index, where it is
  // repaired and evicted as usual. A release counts here only once the index has the Removes that were put
  // back.
  bool IsHeld(const Object& object) const { return IsHeld(object.epoch) || MayHaveExpired(object); }
  bool IsHeld(Epoch epoch) const {
    const ShardLog& log = shared_state_.log;
    if (IsUnwitnessed(epoch)) return true;
    const std::optional<SetBarState>& bars = index_.bar_state();
    return bars && bars->written_back_in != log.written_back_in() ? log.WasHeld(epoch) : log.IsHeld(epoch);
  }
  // Whether its key is a miss all the same, and so may be put again.
  bool Hides(const Record& record) const {
    return IsFragment(record) || shared_state_.log.IsHeld(record.object.epoch);
  }
  // It may be read again without an operator, though not soon. So it is unavailable, and no Put replaces it.
  bool IsInDoubt(const Record& record) const {
    return !Hides(record) &&
           (IsUnwitnessed(record.object.epoch) || (!today().settling && MayHaveExpired(record.object)));
  }
  // It has been released, but a Remove that was put back may cover it; or its age will soon be known. So it
  // neither hits nor misses yet.
  bool AwaitsBars(const Record& record) const { return IsHeld(record.object) && !Hides(record); }

  // From when a quota may evict it, if it is not used again.
  Instant EvictableAt(const Record& record) const;
  // Its place among the tenant's objects: a little earlier if it lies deep in its prompt, or is a fragment.
  Instant RankUnderQuota(const Record& record, Instant not_before = kLongAgo) const;
  // Enters the record at that position in the eviction order of its quota, if it has one and is not there
  // yet. Returns whether it did.
  bool FileUnderQuota(RecordTable::Position position, const Record& record);

  // Applies the entry to this copy and logs it for the others.
  void Commit(const Entry& entry);
  // For a record that is as the index has it, but for one more replica at its end.
  void CommitLastReplica(const Record& record);

  // Logs the name of a namespace that has records here, if this server knows it and the index does not.
  void LogName(NamespaceId id);

  // An item to fill in. It is sent after the next round, or never.
  template <typename Item>
  Item& Say(const Address& peer) {
    return answers_.Hold<Item>(now(), shared_state_.log.NextRound(shard_), peer, shared_state_.payer,
                               shared_state_.outbox);
  }
  template <typename Item>
  Item& Answer(const Caller& caller) {
    Item& item = Say<Item>(caller.peer);
    item.set_tag(caller.tag);
    return item;
  }
  size_t answers_held() const { return answers_.size(); }
  // What is said now is sent once the first of these has become the second.
  Round next_round() const { return shared_state_.log.NextRound(shard_); }
  std::optional<Round> done_round() const { return done_round_; }
  void RoundDone(Instant at, Round round) {
    done_round_ = round;
    answers_.Release(at, round, shared_state_.outbox, counters().lookup_latency);
    for (; !unsent_tickets_.empty() && unsent_tickets_.front().first <= round; unsent_tickets_.pop_front())
      quotas().TicketSent(unsent_tickets_.front().second);
  }
  // Charges a ticket that is about to be sent, unless it is charged already.
  void ChargeTicket(Quota& quota, const Object& object) {
    if (quotas().ChargeTicket(now(), quota, shard_, object) && !index_.Find(object.key))
      unsent_tickets_.emplace_back(shared_state_.log.NextRound(shard_), object.id);
  }
  // Charges other space to the key's quota, if it has one. `id` is that of the object or the replica.
  void ChargeUntil(Instant until, const Key& key, Charge charge, uint64_t id, uint64_t bytes) const {
    if (Quota* quota = namespaces().QuotaOf(key.name_space))
      quotas().ChargeUntil(until, *quota, shard_, {charge, id}, bytes);
  }
  void End() { answers_.Redirect(shared_state_.outbox, shared_state_.misdirected); }

  // Work is shed in this order when rounds fall behind. A narrow token's answers shed only its own (R17).
  enum class Priority { kBackground, kNewPut, kRepair, kLookup, kWorkUnderWay };
  bool Admits(Priority priority) const;
  // What to tell a client whose request is not admitted.
  wire::Deferral::Reason TurnAway();

 private:
  // Adds the record's replicas to the spread of its quota, or takes them off.
  void CountInSpread(Quota& quota, const Record& record, int sign) const;
  // Before the wish to keep an object goes, if there is one.
  void ReleaseWish(const Key& key) const;
  // Before a record is replaced.
  void MoveInSpread(const Record& record) const;
  // After its replicas have changed, given the space that it was charged for.
  void Recharge(RecordTable::Position position, uint64_t before) const;

  SharedState& shared_state_;
  Index& index_;
  ShardId shard_;
  Epoch epoch_;
  Racks racks_{index_, shared_state_.fleet};
  bool old_leases_ended_ = false;
  HeldAnswers answers_;
  std::optional<Round> done_round_;
  std::deque<std::pair<Round, ObjectId>> unsent_tickets_;
  std::string encoded_;  // Kept for its capacity.
  // Of the latest spell in which it was stuck and clients kept asking.
  Instant first_turned_away_ = kLongAgo;
  Instant last_turned_away_ = kLongAgo;
};

}  // namespace kvtarn::meta
