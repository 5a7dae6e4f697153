#include "sim/keeper_host.h"

namespace kvtarn::sim {

using near::Note;
using near::RankId;

void KeeperHost::Serve(ClientHost& client) {
  clients_.push_back(&client);
  client.settings.least_near_bytes = 0;
  client.settings.shares = stage_.settings.near == Settings::Near::kByRank;
  client.on_boot = [this, &client] { Connect(client); };
  client.on_destroy = [this, &client] { HangUp(client); };
}

Actor& KeeperHost::Boot() {
  memory_ = std::make_shared<Memory>(std::vector<std::byte>(stage_.settings.near_bytes));
  disturbed_ = false;
  const auto damaged = [this](const near::Item&) {
    if (!disturbed_)
      scheduler_.Fail("slot", "one of ", name(), " did not deliver, though nothing had harmed it");
  };
  keeper_.emplace(
      memory_->region, stage_.settings.timing,
      near::Keeper::Hooks{.send = std::bind_front(&KeeperHost::Answer, this), .damaged = damaged});
  keeper_->SetLimit(stage_.settings.near_bytes);
  paged_bytes_ = keeper_->limit_bytes();
  for (ClientHost* client : clients_) {
    if (client->up()) Connect(*client);
  }
  return *this;
}

void KeeperHost::Destroy() {
  const bool another_follows = stage_.settings.near == Settings::Near::kByRank;
  for (auto& [rank, connection] : connections_)
    ToClient(connection, another_follows ? &client::Rank::Seek : &client::Rank::Leave);
  connections_.clear();
  keeper_.reset();
  memory_.reset();
}

Instant KeeperHost::Poll(Instant now) {
  while (keeper_->Wipe()) continue;
  if (paged_bytes_ <= keeper_->limit_bytes()) {
    paged_bytes_ = keeper_->limit_bytes();
    patient_until_ = kNever;
    return kNever;
  }
  patient_until_ = std::min(patient_until_, pressed_ ? now : now + near::kLongestRecall);
  const uint64_t kept = std::min(keeper_->Recall(now, pressed_), paged_bytes_);
  const auto freed = std::span(memory_->slots).subspan(kept, paged_bytes_ - kept);
  if (!freed.empty() && kept < keeper_->reach()) {
    if (now < patient_until_) scheduler_.Fail("slot", name(), " frees a pinned one, though it could wait");
    for (ClientHost* client : clients_) client->NoteDamaged(freed);
    disturbed_ = true;
  }
  std::ranges::fill(freed, std::byte{});
  keeper_->Freed(kept, std::exchange(paged_bytes_, kept));
  return now + stage_.settings.timing.resend / 4;
}

// ---- Connections ----

// A client keeps the order of its events, as it has one thread for all its keepers.
void KeeperHost::Connect(ClientHost& client) {
  if (!keeper_) return;
  const RankId rank{++last_rank_};
  Connection& connection =
      connections_[rank] = {&client, client.life(), {}, scheduler_.now() + kLongestDelay};
  const auto send = [this, rank](std::vector<Note> notes) {
    ToKeeper(rank, [this, rank, notes = std::move(notes)](Instant now) { Hear(now, rank, notes); });
  };
  const client::Rank::Keeping keeping{
      {memory_, &memory_->region}, send, stage_.settings.near == Settings::Near::kByNode};
  ToClient(connection, [keeping](client::Rank& to, Instant now) { to.Join(now, keeping); });
}

void KeeperHost::HangUp(ClientHost& client) {
  for (const auto& [rank, connection] : connections_) {
    if (connection.client != &client) continue;
    ToKeeper(rank, [this, gone = rank](Instant) {
      keeper_->Forget(gone);
      connections_.erase(gone);
    });
  }
}

Duration KeeperHost::Delay(Time& latest) {
  const Duration delay = scheduler_.Spread(5us, scheduler_.Chance(0.05) ? kLongestDelay : 200us);
  latest = std::max(latest, scheduler_.now() + delay);
  return latest - scheduler_.now();
}

void KeeperHost::ToKeeper(RankId rank, Event event) {
  const auto connection = connections_.find(rank);
  if (connection != connections_.end()) PostAfter(Delay(connection->second.to_keeper_at), std::move(event));
}

void KeeperHost::ToClient(Connection& connection, std::function<void(client::Rank&, Instant)> event) {
  scheduler_.After(Delay(connection.to_client_at),
                   [client = connection.client, life = connection.life, event = std::move(event)] {
                     client->Post(life, [=](Instant now) { event(client->rank(), now); });
                   });
}

void KeeperHost::Hear(Instant now, RankId rank, const std::vector<Note>& notes) {
  Connection& connection = connections_.at(rank);
  for (const Note& note : notes) {
    scheduler_.Trace(connection.client->name(), " > ", name(), ": note ", Raw(note.kind), " of ",
                     note.want.call, ".", note.want.number, ", key ", note.item.key.high);
    if (note.item.size_bytes > 0) connection.sizes[note.want] = note.item.size_bytes;
  }
  const auto silences = [] {
    const auto count = ReachedBranches().find("keeper_did_without_a_silent_rank");
    return count == ReachedBranches().end() ? 0 : count->second;
  };
  const uint64_t before = silences();
  // A socket's reader may take them in parts.
  const size_t cut = scheduler_.Chance(0.2) ? scheduler_.Between(1, notes.size()) : notes.size();
  keeper_->Receive(now, rank, std::span(notes).first(cut));
  disturbed_ |= silences() > before;
  if (cut < notes.size()) keeper_->Receive(now, rank, std::span(notes).subspan(cut));
}

void KeeperHost::Answer(RankId rank, std::span<const Note> notes) {
  Connection& connection = connections_.at(rank);
  for (const Note& note : notes) {
    scheduler_.Trace(name(), " > ", connection.client->name(), ": note ", Raw(note.kind), " of ",
                     note.want.call, ".", note.want.number, " at ", note.offset);
    if (on_answer) on_answer(*connection.client, note);
    if (note.kind != Note::Kind::kFill) continue;
    ++fills_;
    const auto slot = std::span(memory_->slots).subspan(note.offset, connection.sizes.at(note.want));
    if (std::ranges::any_of(clients_, [&](const ClientHost* client) { return client->Uses(slot); }))
      scheduler_.Fail("slot", name(), " gives out one that a transfer may still write");
  }
  ToClient(connection, [copy = std::vector(notes.begin(), notes.end())](client::Rank& to, Instant now) {
    to.Receive(now, copy);
  });
}

// ---- Faults ----

void KeeperHost::SetLimit(uint64_t bytes, bool pressed) {
  scheduler_.Trace(name(), "'s limit is ", bytes);
  Post(life(), [this, bytes, pressed](Instant) {
    keeper_->SetLimit(bytes);
    pressed_ = pressed;
  });
}

void KeeperHost::Damage(uint64_t offset, uint64_t bytes) {
  if (!memory_) return;
  scheduler_.Trace(name(), " has ", bytes, " bytes damaged at ", offset);
  const auto damaged =
      std::span(memory_->slots).subspan(offset, std::min(bytes, memory_->slots.size() - offset));
  for (std::byte& byte : damaged) byte ^= static_cast<std::byte>(scheduler_.Between(1, 255));
  for (ClientHost* client : clients_) client->NoteDamaged(damaged);
  disturbed_ = true;
}

void KeeperHost::GarbleBoard() {
  if (!memory_) return;
  scheduler_.Pick(memory_->board) =
      static_cast<uint32_t>(scheduler_.random().Next() >> scheduler_.Between(32, 63));
}

}  // namespace kvtarn::sim
