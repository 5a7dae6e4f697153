#include "meta/leader/writes/confirmations.h"

#include "base/log.h"
#include "base/probe.h"

namespace kvtarn::meta {

void Confirmations::Await(const Object& object, const Replicas& replicas, std::optional<Caller> writer) {
  const Key& key = object.key;
  if (const auto earlier = awaited_.find(key); earlier != awaited_.end()) {
    Awaited& awaited = earlier->second;
    if (awaited.object.id != object.id) {
      GiveUp(key);
    } else if (writer && awaited.writer) {
      KVTARN_REACHED("publish_repeated_while_confirming");
      awaited.writer = std::move(writer);
      // On a slow way, a round and a node's round trip together outlast a term.
      const auto answers = [&](const Unconfirmed& each) { return sessions_.IsReachable(each.slot); };
      if (std::ranges::all_of(awaited.replicas, answers) && !KVTARN_MUTANT("late_confirmation_is_given_up"))
        awaited.give_up_at = awaited.began_at + 2 * leadership_.timing().claim_term;
      return;
    }
  }
  const auto [found, added] = awaited_.try_emplace(key);
  Awaited& awaited = found->second;
  awaited.object = object;
  awaited.began_at = leadership_.now();
  awaited.give_up_at = awaited.began_at + leadership_.timing().claim_term;
  if (writer) awaited.writer = std::move(writer);
  for (const Replica& replica : replicas) {
    if (std::ranges::find(awaited.replicas, replica.id, &Unconfirmed::replica) != awaited.replicas.end())
      continue;
    awaited.replicas.push_back({replica.id, replica.slot, sessions_.IdOf(replica.slot), replica.unconfirmed});
  }
  Tell(key, awaited);
}

bool Confirmations::Pursue(const Record& record) {
  Replicas copies;
  std::ranges::copy_if(record.replicas, std::back_inserter(copies), [&](const Replica& replica) {
    return replica.unconfirmed && sessions_.IsReachable(replica.slot);
  });
  if (!copies.empty() && !IsAwaiting(record.object.key)) {
    KVTARN_REACHED("unconfirmed_copy_pursued");
    Await(record.object, copies, std::nullopt);
  }
  return !copies.empty();
}

void Confirmations::Unmark(const Key& key, ReplicaId replica) {
  std::optional<Record> record = leadership_.index().Find(key);
  if (!record || record->Find(replica) == nullptr) return;
  std::ranges::find(record->replicas, replica, &Replica::id)->unconfirmed = false;
  leadership_.Commit(SetRecord{*record});
}

void Confirmations::Held(const Key& key, ReplicaId replica) {
  const auto found = awaited_.find(key);
  if (found == awaited_.end()) return;
  auto& replicas = found->second.replicas;
  const auto confirmed = std::ranges::find(replicas, replica, &Unconfirmed::replica);
  if (confirmed != replicas.end()) {
    if (confirmed->marked) Unmark(key, replica);
    replicas.erase(confirmed);
  }
  const bool lacks_only_parity =
      replicas.size() == 1 && found->second.object.IsParity(replicas.front().replica);
  if (!replicas.empty() && !KVTARN_MUTANT("stored_after_one_node") &&
      !(lacks_only_parity && KVTARN_MUTANT("stored_with_a_piece_missing")))
    return;

  // This answer needs no round of its own: a node hears of a publish only after one, so the entry is on every
  // in-sync copy, and that stays true whoever leads.
  if (const std::optional<Caller>& writer = found->second.writer) {
    const Object object = leadership_.index().WithList(found->second.object);
    for (uint32_t place = 0; object.has_list() && place < object.key_count(); ++place) {
      KVTARN_LOG(kDebug, "object stored", {"key", ToString(object.KeyAt(place))}, {"object", object.id},
                 {"pieces", object.data_pieces}, {"nodes", NodesOf(key)});
    }
    wire::PublishAnswer& answer = *leadership_.shared_state().outbox.To(writer->peer).add_publish_answers();
    answer.set_tag(writer->tag);
    answer.set_outcome(wire::PublishAnswer::STORED);
  }
  awaited_.erase(found);
}

bool Confirmations::NotHeld(const Key& key, ReplicaId replica) {
  const auto found = awaited_.find(key);
  if (found == awaited_.end()) return false;
  const auto& replicas = found->second.replicas;
  if (std::ranges::find(replicas, replica, &Unconfirmed::replica) == replicas.end()) return false;
  const bool had_writer = found->second.writer.has_value();
  GiveUp(key);
  return had_writer;
}

Instant Confirmations::Poll() {
  while (const std::optional<Key> key = repeats_.TakeDue(leadership_.now())) {
    const auto found = awaited_.find(*key);
    if (found == awaited_.end() || found->second.repeat_at > leadership_.now()) continue;
    if (leadership_.now() < found->second.give_up_at) {
      Tell(*key, found->second);
    } else {
      GiveUp(*key);
    }
  }
  return repeats_.next();
}

void Confirmations::Tell(const Key& key, Awaited& awaited) {
  for (const auto& [replica, slot, session, marked] : awaited.replicas) {
    if (!sessions_.IsOpen(slot) || sessions_.IdOf(slot) != session) return GiveUp(key);
    sessions_.TellVerdict(slot, awaited.object, replica, wire::Verdict::PUBLISHED);
  }
  awaited.repeat_at =
      std::min(leadership_.now() + leadership_.timing().ResendAfter(++awaited.tells), awaited.give_up_at);
  repeats_.Set(awaited.repeat_at, key);
}

void Confirmations::GiveUp(const Key& key) {
  const auto awaited = awaited_.extract(key);
  if (!awaited.mapped().writer) return;
  KVTARN_REACHED("publish_unconfirmed");
  ++leadership_.counters().publishes_unconfirmed;
  leadership_.Answer<wire::PublishAnswer>(*awaited.mapped().writer)
      .set_outcome(wire::PublishAnswer::UNCONFIRMED);
}

std::string Confirmations::NodesOf(const Key& key) const {
  std::string names;
  if (const std::optional<Record> record = leadership_.index().Find(key)) {
    for (const Replica& replica : record->replicas)
      absl::StrAppend(&names, names.empty() ? "" : ",", leadership_.index().session(replica.slot).node);
  }
  return names;
}

}  // namespace kvtarn::meta
