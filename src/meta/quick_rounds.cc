#include "meta/quick_rounds.h"

#include "base/probe.h"
#include "wire/convert.h"

namespace kvtarn::meta {

Desk::Outcome QuickRounds::Attend(Instant now, const Address& from, const wire::Message& message,
                                  Outbox& outbox) {
  for (const wire::QuickRound& round : message.quick_rounds()) Acknowledge(now, from, round, outbox);
  for (const wire::QuickAck& ack : message.quick_acks()) Hear(now, ack, outbox);
  const auto could_gain = [&](const wire::Lookup& each) { return !BackupsFor(ShardFor(each), each).empty(); };
  if ((message.pool() != 0 && PoolId{message.pool()} != record_.id) || !shards_.HasFollowed(record_) ||
      std::ranges::none_of(message.lookups(), could_gain) || OneIsOverdue(now))
    return {};
  return {.took_lookups = true, .wants_turn = Begin(now, from, message, outbox)};
}

// One that was lost or refused is forgotten in the end, and the next lookups then try again.
bool QuickRounds::OneIsOverdue(Instant now) {
  while (!open_.empty() && now - open_.begin()->second.began > timing_.resend) open_.erase(open_.begin());
  return !open_.empty() && now - open_.begin()->second.began > kQuickRoundOverdue;
}

ShardId QuickRounds::ShardFor(const wire::Lookup& lookup) const {
  return ShardOf(FromWire(lookup.key()), record_.shards.size());
}

// None if there can be no shortcut. A lookup of any other intent changes more than a lease, or has no answer.
LeaderLog::Backups QuickRounds::BackupsFor(ShardId shard, const wire::Lookup& lookup) const {
  if (lookup.intent() != wire::Lookup::LEASE && lookup.intent() != wire::Lookup::PROBE) return {};
  return copies_.Serving(shard) ? copies_.Leading(shard)->QuickBackups() : LeaderLog::Backups();
}

bool QuickRounds::Begin(Instant now, const Address& from, const wire::Message& message, Outbox& outbox) {
  const uint64_t number = ++last_number_;
  Open open{now};
  absl::InlinedVector<wire::QuickRound*, kCopies> rounds;  // One for each of those awaited.
  const auto round_for = [&](Incarnation backup) -> wire::QuickRound& {
    const auto place = static_cast<size_t>(std::ranges::find(open.awaited, backup) - open.awaited.begin());
    if (place < rounds.size()) return *rounds[place];
    open.awaited.push_back(backup);
    wire::QuickRound& round = *outbox.To(record_.Server(backup)->address).add_quick_rounds();
    round.set_from(Raw(self_));
    round.set_to(Raw(backup));
    round.set_number(number);
    return *rounds.emplace_back(&round);
  };

  bool wants_turn = false;
  shards_.CountFrameAtDesk(message);
  for (const wire::Lookup& lookup : message.lookups()) {
    const ShardId shard = ShardFor(lookup);
    const LeaderLog::Backups backups = BackupsFor(shard, lookup);
    Shortcut shortcut{.number = number, .open = !backups.empty()};
    shards_.LookUpAtDesk(now, from, message, lookup, shortcut);
    wants_turn |= shortcut.wants_turn;
    if (!shortcut.open) continue;
    open.shards.push_back(shard);
    for (const Incarnation backup : backups) {
      wire::QuickRound::Part& part = *round_for(backup).add_parts();
      part.set_shard(Raw(shard));
      part.set_epoch(Raw(record_.shards[Raw(shard)].epoch));
      part.set_sequence(copies_.Leading(shard)->committed());
      part.set_leases(shortcut.leases);
    }
  }
  if (open.shards.empty()) return wants_turn;
  open_.emplace(number, std::move(open));
  if (KVTARN_MUTANT("answer_before_quick_round")) {
    for (wire::QuickRound* round : rounds) round->clear_parts();
    Finish(now, number, outbox);
  }
  return wants_turn;
}

void QuickRounds::Acknowledge(Instant now, const Address& from, const wire::QuickRound& round,
                              Outbox& outbox) {
  if (Incarnation{round.to()} != self_ || !copies_.AcceptQuick(now, round)) return;
  wire::QuickAck& ack = *outbox.To(from).add_quick_acks();
  ack.set_from(Raw(self_));
  ack.set_to(round.from());
  ack.set_number(round.number());
}

void QuickRounds::Hear(Instant now, const wire::QuickAck& ack, Outbox& outbox) {
  const auto found = open_.find(ack.number());
  if (Incarnation{ack.to()} != self_ || found == open_.end()) return;
  LeaderLog::Backups& awaited = found->second.awaited;
  awaited.erase(std::ranges::remove(awaited, Incarnation{ack.from()}).begin(), awaited.end());
  if (awaited.empty() || KVTARN_MUTANT("one_quick_ack_is_enough")) Finish(now, ack.number(), outbox);
}

void QuickRounds::Finish(Instant now, uint64_t number, Outbox& outbox) {
  const auto done = open_.extract(number);
  for (const ShardId shard : done.mapped().shards) shards_.ReleaseAtDesk(now, shard, number, outbox);
}

}  // namespace kvtarn::meta
