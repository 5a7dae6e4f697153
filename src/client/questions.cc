#include "client/questions.h"

#include <span>

#include "base/probe.h"

namespace kvtarn::client {

Questions::Questions(std::vector<Address> seeds, const Timing& timing, Random& random, Outbox& outbox)
    : timing_(timing),
      random_(random),
      outbox_(outbox),
      leaders_(std::move(seeds), timing, random),
      routes_(timing, random),
      last_tag_(random.Next() >> 16) {}  // An answer to an earlier life of this client fits no question.

Tag Questions::Ask(Instant now, const Key& key, Writer writer, Listener listener) {
  const Tag tag{++last_tag_};
  open_.emplace(
      tag, std::make_unique<Question>(Question{key, std::move(writer), std::move(listener), now, now, now}));
  open_.at(tag)->asked_while_cut_off = routes_.cut_off();
  schedule_.emplace(now, tag);
  return tag;
}

void Questions::RepeatAt(Tag tag, Instant when) {
  Question& question = *open_.at(tag);
  question.sends = 0;
  question.asked_at = question.resend_at = when;
  CheckAt(tag, question, when);
}

void Questions::Withdraw(Tag& tag) {
  if (const auto it = open_.find(tag); it != open_.end()) {
    schedule_.erase({it->second->check_at, tag});
    open_.erase(it);
  }
  tag = {};
}

void Questions::ReportSlow(const Address& node) {
  for (const Address& server : leaders_.servers()) {
    if (!refusing_.contains(server)) outbox_.To(server).add_slow_nodes(node);
  }
}

void Questions::ReportUnreachable(const std::vector<Address>& nodes) {
  for (const Address& server : leaders_.servers()) {
    if (refusing_.contains(server)) continue;
    outbox_.To(server).mutable_unreachable_nodes()->mutable_addresses()->Assign(nodes.begin(), nodes.end());
  }
}

void Questions::Receive(Instant now, const Address& connection, const wire::Message& message) {
  const Address from = routes_.Receive(connection, message);
  refusing_.erase(from);
  if (message.has_map() && leaders_.Learn(message.map())) {
    for (auto& [tag, question] : open_) {
      if (EpochOf(question->key) != question->sent_in) CheckAt(tag, *question, now);
    }
  }
  for (const auto& answer : message.lookup_answers()) Deliver(now, answer.tag(), &answer);
  for (const auto& answer : message.claim_answers()) Deliver(now, answer.tag(), &answer);
  for (const auto& answer : message.publish_answers()) Deliver(now, answer.tag(), &answer);
  for (const auto& answer : message.horizons()) Deliver(now, answer.tag(), &answer);
  for (const auto& answer : message.dones()) Deliver(now, answer.tag(), &answer);
  for (const auto& answer : message.group_answers()) Deliver(now, answer.tag(), &answer);
  for (const auto& deferral : message.deferrals()) {
    const auto it = open_.find(Tag{deferral.tag()});
    if (it == open_.end()) continue;
    if (deferral.reason() != wire::Deferral::NOT_LEADER) {
      // A former leader's trouble is no reason to give up on its heir.
      if (from != leaders_.LeaderOf(it->second->key)) continue;
      const bool stalled = deferral.reason() == wire::Deferral::STALLED;
      Deliver(now, deferral.tag(), stalled ? NoAnswer::kUnreachable : NoAnswer::kOverloaded);
    } else {
      // Either the map is old, or the leader that it names is still taking over.
      KVTARN_REACHED("client_asked_a_server_that_does_not_lead");
      leaders_.Doubt(from);
      Question& question = *it->second;
      question.resend_at = now + random_.Jitter(timing_.resend * std::min(question.sends, 10) / 10);
      CheckAt(it->first, question, question.resend_at);
    }
  }
}

void Questions::Disconnected(Instant now, const Address& connection) {
  const std::optional<Address> server = routes_.Disconnected(connection);
  if (!server) return;
  const Address& peer = *server;
  refusing_.try_emplace(peer, now);
  if (!open_.empty()) leaders_.Doubt(peer);
  for (auto& [tag, question] : open_) {
    if (question->sent_to != peer) continue;
    question->resend_at = now + random_.Jitter(timing_.resend / 10);
    CheckAt(tag, *question, question->resend_at);
  }
}

Instant Questions::Poll(Instant now) {
  bool gave_up = false;
  // One draw for all, so that questions which left in one frame are sent again in one.
  const Instant next_check = now + random_.Jitter(timing_.resend);
  while (!schedule_.empty() && schedule_.begin()->first <= now) {
    const Tag tag = schedule_.begin()->second;
    Question& question = *open_.at(tag);
    // One that was asked earlier gets the time that its caller allowed: the servers may only be paused.
    const bool hopeless =
        question.asked_while_cut_off && routes_.cut_off() && !KVTARN_MUTANT("cut_off_client_waits");
    if (hopeless) KVTARN_REACHED("client_is_cut_off");
    if (!hopeless) Check(now, tag, question);
    CheckAt(tag, question, next_check);
    // One failure proves little: a connection can time out after the cut that broke it has healed.
    if (hopeless || std::max(RefusingSince(question.sent_to), question.asked_at) < now - timing_.Failover()) {
      Deliver(now, Raw(tag), NoAnswer::kUnreachable);
      gave_up = true;
    }
  }
  Instant wake = gave_up ? now : leaders_.Poll(now, outbox_);  // A call that was given up on needs a turn.
  if (!schedule_.empty()) wake = std::min(wake, schedule_.begin()->first);
  return std::min(wake, routes_.Poll(now, leaders_.known(), outbox_));
}

void Questions::Deliver(Instant now, uint64_t tag, Answer answer) {
  const auto it = open_.find(Tag{tag});
  if (it == open_.end()) return;
  const Listener listener = it->second->listener;  // It may withdraw its own question.
  listener(now, answer);
}

void Questions::CheckAt(Tag tag, Question& question, Instant when) {
  schedule_.erase({question.check_at, tag});
  question.check_at = when;
  schedule_.emplace(when, tag);
}

// The map is doubted at a steady pace, so that a failover is noticed soon. The request itself backs off, so
// that a leader which is merely behind is not pushed further behind.
void Questions::Check(Instant now, Tag tag, Question& question) {
  const Address& leader = leaders_.LeaderOf(question.key);
  if (const Epoch epoch = EpochOf(question.key); epoch != question.sent_in || leader != question.sent_to) {
    question.sent_to = leader;
    question.sent_in = epoch;
    question.sends = 0;
    question.resend_at = now;
  }
  if (leader.empty() || question.sends > 0 || refusing_.contains(leader)) leaders_.Doubt(leader);
  if (!leader.empty() && now >= question.resend_at) {
    question.writer(Raw(tag), outbox_.To(leader));
    question.resend_at = now + timing_.ResendAfter(++question.sends);
  }
}

Epoch Questions::EpochOf(const Key& key) const {
  const uint32_t count = leaders_.shard_count();
  return Epoch{count == 0 ? 0 : leaders_.map().shards(static_cast<int>(ShardOf(key, count))).epoch()};
}

Instant Questions::RefusingSince(const Address& leader) const {
  Instant since = Instant::min();
  for (const Address& server : leader.empty() ? std::span(leaders_.servers()) : std::span(&leader, 1)) {
    const auto found = refusing_.find(server);
    since = std::max(since, found == refusing_.end() ? kNever : found->second);
  }
  return since;
}

}  // namespace kvtarn::client
