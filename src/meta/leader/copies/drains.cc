#include "meta/leader/copies/drains.h"

#include "base/log.h"
#include "base/probe.h"
#include "wire/leave.h"

namespace kvtarn::meta {

using wire::Verdict;

void Drains::TellUse(Slot asker, const Record& record, const wire::Eviction& question) {
  Verdict& verdict =
      sessions_.TellVerdict(asker, record.object.key, ReplicaId{question.replica()}, Verdict::USE);
  // A rebuilt index knows of no use.
  verdict.set_idle_us(record.used_at > kLongAgo
                          ? ToMicros(std::max<Duration>(leadership_.now() - record.used_at, 0s))
                          : question.idle_us());
  verdict.set_uses(record.uses);
  verdict.set_depth(record.depth);
}

void Drains::Ask(Record& record, ReplicaId leaving) {
  const Key key = record.object.key;
  const Replica replica = *record.Find(leaving);
  const Instant now = leadership_.now();
  const Timing& timing = leadership_.timing();
  if (const auto found = requests_.find(key); found != requests_.end()) {
    auto& each = found->second.each;
    each.erase(std::ranges::remove(each, leaving, &Request::replica).begin(), each.end());
  }
  Request request{leaving, sessions_.NodeIdOf(replica.slot), now + 2 * timing.DrainReminder()};
  if (Advance(record, request)) return;
  // Only a heartbeat could end the request, by showing that the drain is cancelled. So one must begin it.
  if (!sessions_.StandingOf(replica).leaving)
    return Tell(replica.slot, key, leaving, Verdict::STUCK, now + timing.resend);

  const auto [found, added] = requests_.try_emplace(key);
  found->second.each.push_back(request);
  if (added) ScheduleReview(key, found->second);
  Tell(replica.slot, key, leaving, Verdict::UNDER_WAY, now + timing.DrainReminder());
}

void Drains::Resume(const Key& key) {
  if (requests_.empty() || KVTARN_MUTANT("leader_forgets_drain")) return;
  const auto found = requests_.find(key);
  if (found == requests_.end()) return;
  const auto ends = [&](Request& request) {
    const std::optional<Slot> slot = sessions_.OpenOf(request.node);
    if (!slot || leadership_.now() >= request.lapses_at) return true;
    std::optional<Record> record = removals_.Find(key);
    const Replica* replica = record ? record->Find(request.replica) : nullptr;
    if (replica == nullptr) {
      Tell(*slot, key, request.replica, Verdict::MOVED, removals_.FreeAt(request.replica));
      return true;
    }
    const bool wanted = replica->slot == *slot &&
                        (sessions_.StandingOf(*replica).leaving || KVTARN_MUTANT("cancelled_drain_goes_on"));
    return !wanted || Advance(*record, request);
  };
  auto& each = found->second.each;
  for (auto* request = each.begin(); request != each.end();)
    request = ends(*request) ? each.erase(request) : request + 1;
  if (each.empty()) requests_.erase(found);
}

Instant Drains::Poll() {
  while (const std::optional<Key> key = reviews_.TakeDue(leadership_.now())) {
    const auto found = requests_.find(*key);
    if (found == requests_.end() || found->second.review_at > leadership_.now()) continue;
    ScheduleReview(*key, found->second);
    Resume(*key);
  }
  return reviews_.next();
}

void Drains::ScheduleReview(const Key& key, Requests& requests) {
  requests.review_at = leadership_.now() + leadership_.timing().resend;
  reviews_.Set(requests.review_at, key);
}

bool Drains::Advance(Record& record, Request& request) {
  const Key key = record.object.key;
  const Replica leaving = *record.Find(request.replica);
  if (confirmations_.IsAwaiting(key)) return false;
  if (repairs_.MayLeave(record, leaving)) {
    const auto stays = [&](const Replica& replica) { return replica.slot != leaving.slot; };
    if (!leadership_.racks().OutliveAny(record, stays) && !KVTARN_MUTANT("drain_trusts_silent_successors")) {
      LetGoOnceSuccessorsAnswer(record, leaving);
      return false;
    }
    KVTARN_REACHED("replica_drained");
    LetGo(record, leaving);
    return true;
  }
  if (const std::optional<Verdict::Move> lack = LacksNode(record)) {
    KVTARN_REACHED("drain_lacks_node");
    if (sessions_.NodeOf(leaving.slot).draining) {
      KVTARN_LOG(kWarn, "a drain is stuck: no other node can take its replicas");
      leadership_.shared_state().drain_lacked_node_at = leadership_.now();
    }
    Tell(leaving.slot, key, leaving.id, *lack, leadership_.now() + leadership_.timing().resend);
    return true;
  }
  if (repairs_.IsBusyWith(key)) return false;
  if (std::exchange(request.tried, true)) {
    KVTARN_REACHED("drain_is_stuck");
    Tell(leaving.slot, key, leaving.id, Verdict::STUCK, leadership_.now() + leadership_.timing().resend);
    return true;
  }
  repairs_.MakeWayFor(record, leaving.id);
  return false;
}

// Once the replica has left the index it gets no new lease, however hot the object is.
void Drains::LetGo(Record& record, const Replica& leaving) {
  Tell(leaving.slot, record.object.key, leaving.id, Verdict::MOVED, record.leased_until);
  removals_.DropOne(record, Cause::kDrained, leaving.id);
}

// A drain that has too few racks leaves an object with two replicas in one. That rack may have been taken
// away a moment ago, with the blessing of the restart gate, which counted on the replica that is now to go:
//   1. The gate says that rack A may restart. An object has two pieces there, but one of them is also on node
//      N.
//   2. A loses power. For up to 1.5 s its nodes still count as present.
//   3. N is drained, and its piece goes since A has that too. The object is lost.
// So the successors must first answer. Once the replica has gone, the object counts as exposed, and the gate
// says no. But a yes from before then still stands for ten seconds: see WouldBreakAYes.
void Drains::LetGoOnceSuccessorsAnswer(const Record& record, const Replica& leaving) {
  if (WouldBreakAYes(record, leaving)) return;  // The next review looks again.
  const Replicas successors = StandInsFor(sessions_, record, leaving);
  rechecks_.Begin(record.object, successors,
                  [this, key = record.object.key, leaving, successors](const auto&) {
                    std::optional<Record> latest = removals_.Find(key);
                    if (!latest || latest->Find(leaving.id) == nullptr || !sessions_.IsOpen(leaving.slot) ||
                        !sessions_.StandingOf(leaving).leaving || confirmations_.IsAwaiting(key) ||
                        StandInsFor(sessions_, *latest, leaving) != successors ||
                        !repairs_.MayLeave(*latest, leaving) || WouldBreakAYes(*latest, leaving))
                      return;
                    KVTARN_REACHED("replica_drained_into_a_shared_rack");
                    removals_.DropOne(*latest, Cause::kDrained, leaving.id);
                  });
}

// The gate leaves word with every metadata server before it looks at the objects. So either it sees what a
// drain has done, or the drain sees the leave. A server that has only just started may have missed one.
bool Drains::WouldBreakAYes(const Record& record, const Replica& leaving) const {
  if (KVTARN_MUTANT("drain_ignores_leave")) return false;
  if (!leadership_.fleet().HasListenedFor(wire::kLeaveTerm)) return true;
  const auto stays = [&](const Replica& replica) {
    return StaysReadable(sessions_, replica, leadership_.now());
  };
  const auto is_left = [&](const Replica& replica) { return replica.slot != leaving.slot && stays(replica); };
  return CountPieces(record, is_left) <
         std::min<uint32_t>(CountPieces(record, stays), record.object.data_pieces);
}

std::optional<Verdict::Move> Drains::LacksNode(const Record& record) const {
  const Fleet& fleet = leadership_.fleet();
  if (!fleet.KnowsWhoIsAbsent()) return std::nullopt;
  const uint32_t pieces =
      CountPieces(record, [&](const Replica& each) { return sessions_.StandingOf(each).stands_in; });
  uint32_t staying = 0;
  for (uint32_t i = 0; i < fleet.size() && staying <= pieces; ++i)
    staying += fleet[NodeId{i}].standing().may_take_later;
  if (staying > pieces) return std::nullopt;
  return pieces >= record.object.data_pieces ? Verdict::NO_NODE : Verdict::NO_NODE_AND_NEEDED;
}

void Drains::Tell(Slot slot, const Key& key, ReplicaId replica, Verdict::Move move, Instant ask_again_at) {
  Verdict& verdict = sessions_.TellVerdict(slot, key, replica, Verdict::KEEP);
  verdict.set_move(move);
  verdict.set_retry_after_us(ToMicros(std::max<Duration>(ask_again_at - leadership_.now(), 0s)));
}

}  // namespace kvtarn::meta
