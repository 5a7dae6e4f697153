#include "meta/replication/peers.h"

#include <absl/strings/str_cat.h>

#include "base/log.h"
#include "base/probe.h"

namespace kvtarn::meta {
namespace {

// One broken connection may be an accident. When the next attempt fails too, nobody is listening.
constexpr int kFailuresOfTheDead = 2;

// An echo that is this many heartbeats old took more than two of them to come back.
constexpr uint64_t kBeatsOfTheSlow = 3;
constexpr Duration kBetweenWarnings = 1min;

// On a quiet network, the latest echo is at most this many heartbeats old when the next one comes.
constexpr int64_t kBeatsOfThePunctual = 2;
// Patience is this many times the lateness seen, and at most this many times the usual: still under a second.
constexpr int kMarginOverLateness = 4;
constexpr int kMostPatience = 3;
// Lateness is forgotten by this fraction at each heartbeat, which halves it in five seconds.
constexpr int kFading = 256;

constexpr uint64_t kSpareConnections = 3;
// While they are not needed, one heartbeat in so many keeps them open.
constexpr uint64_t kBeatsPerIdleSpare = 16;

}  // namespace

void Peers::AdvanceClock(Instant now) {
  if (now > last_turn_) awake_ += std::min(now - last_turn_, timing_.copy_heartbeat * 3 / 2);
  last_turn_ = now;
}

void Peers::Track(const PoolRecord& record) {
  absl::erase_if(peers_, [&](const auto& entry) { return record.Server(entry.first) == nullptr; });
  for (const ServerRecord& server : record.servers) {
    if (server.id == self_) continue;
    Peer& peer =
        peers_
            .try_emplace(server.id, Peer{.address = server.address, .echoed_at = awake_, .prompt_at = awake_})
            .first->second;
    peer.holds_copies =
        std::ranges::any_of(record.shards, [&](const auto& shard) { return shard.Has(server.id); });
  }
}

bool Peers::Hear(const wire::Replication& frame) {
  const auto it = peers_.find(Incarnation{frame.from()});
  if (it == peers_.end() || Incarnation{frame.to()} != self_) return false;
  Peer& peer = it->second;
  if (peer.beat == 0) peer.frame_due = true;
  if (frame.beat() >= peer.beat) {
    peer.beat = frame.beat();
    if (!std::exchange(peer.etcd_lost, frame.etcd_lost())) peer.lacks_etcd_since = awake_;
    peer.unheard.assign(frame.unheard().begin(), frame.unheard().end());
    peer.nodes_heard = frame.nodes_heard();
  }
  peer.stopping |= frame.stopping();
  peer.record_version = std::max(peer.record_version, frame.record_version());
  if (frame.echo() > peer.echo && frame.echo() <= beat_) {
    const bool prompt = beat_ - frame.echo() < kBeatsOfTheSlow;
    const bool was_silent = Silent(it->first);
    if (peer.echo != 0 && (was_silent || (prompt && Slow(it->first)))) Shun(it->first);
    if (was_silent || peer.echo == 0) peer.returned_at = awake_;
    NoteLateness(peer);
    if (prompt) {
      peer.prompt_at = awake_;
      peer.lagged_for = {};
    }
    peer.echo = frame.echo();
    peer.echoed_at = awake_;
    peer.failed_connections = 0;
  }
  for (const wire::Relayed& relayed : frame.relayed()) HearRelayed(relayed);
  return true;
}

void Peers::HearRelayed(const wire::Relayed& relayed) {
  const Incarnation to{relayed.to()};
  if (to != self_) {
    if (Responsive(to)) peers_.at(to).to_relay.push_back(relayed);
  } else if (const auto from = peers_.find(Incarnation{relayed.from()}); from != peers_.end()) {
    KVTARN_REACHED("heard_through_another_server");
    from->second.record_version = std::max(from->second.record_version, relayed.record_version());
  }
}

// One that is catching up after an outage of its own says nothing about the network.
void Peers::NoteLateness(Peer& peer) {
  if (awake_ - peer.returned_at < timing_.copy_silence) return;
  const int64_t beats_late = static_cast<int64_t>(beat_ - peer.echo) - kBeatsOfThePunctual;
  peer.lateness = std::clamp(beats_late * timing_.copy_heartbeat, peer.lateness, MostPatience());
}

void Peers::WarnOfSlowness(Peer& peer) {
  if (awake_ < peer.next_warning_at) return;
  peer.next_warning_at = awake_ + kBetweenWarnings;
  KVTARN_LOG(kWarn,
             "a metadata server is slow to answer, and lookups wait for it; check its link and its load",
             {"server", peer.address}, {"round_trip_ms", RoundTripOf(peer) / 1ms});
}

Duration Peers::RoundTripOf(const Peer& peer) const {
  return static_cast<int64_t>(beat_ - peer.echo) * timing_.copy_heartbeat;
}

Duration Peers::MostPatience() const { return kMostPatience * timing_.copy_silence; }

// It follows the best peer, since going on without a server helps only if some other is easier to reach.
//
// A peer's lateness is known only once its echo has come. So when queues fill suddenly, the one whose echo is
// still on its way has the best record of all. It does not count while any other is being heard.
void Peers::ReviewPatience() {
  std::optional<Duration> least, least_of_heard;
  for (auto& [id, peer] : peers_) {
    peer.lateness -= peer.lateness / kFading;
    const Duration quiet = awake_ - peer.echoed_at;
    if (quiet <= 2 * MostPatience()) least = std::min(least.value_or(peer.lateness), peer.lateness);
    if (quiet < timing_.copy_silence * 3 / 4 && !KVTARN_MUTANT("overdue_peer_counts_as_prompt"))
      least_of_heard = std::min(least_of_heard.value_or(peer.lateness), peer.lateness);
  }
  const Duration lateness = least_of_heard.value_or(least.value_or(0s));
  patience_ = std::clamp(kMarginOverLateness * lateness, timing_.copy_silence, MostPatience());
}

bool Peers::Disconnected(const Address& address) {
  for (auto& [id, peer] : peers_) {
    if (peer.address != address || peer.failed_connections == kFailuresOfTheDead) continue;
    if (++peer.failed_connections == kFailuresOfTheDead) return true;
    peer.frame_due = true;
  }
  return false;
}

bool Peers::Beat(Instant now) {
  if (now < next_beat_) return false;
  next_beat_ = now + timing_.copy_heartbeat;
  ++beat_;
  ReviewPatience();
  const bool one_is_prompt = OneIsPrompt();
  for (auto& [id, peer] : peers_) {
    if (one_is_prompt) peer.lagged_for += timing_.copy_heartbeat;
    const bool too_late = one_is_prompt && RoundTripOf(peer) > LongestRoundTrip();
    peer.too_late_for = too_late ? peer.too_late_for + timing_.copy_heartbeat : 0s;
    if (Slow(id) && !Silent(id)) WarnOfSlowness(peer);
    peer.frame_due = true;
    if (beat_ - peer.echo >= kBeatsOfTheSlow) peer.spares_until = awake_ + timing_.copy_silence;
    peer.spare_frame_due = awake_ < peer.spares_until || beat_ % kBeatsPerIdleSpare == 0;
    if (Responsive(id)) peer.record_version_sent = 0;  // In case it was lost.
  }
  return true;
}

wire::Replication& Peers::FrameTo(Incarnation id) {
  Peer& peer = peers_.at(id);
  if (peer.frame == nullptr) peer.frame = outbox_.To(peer.address).mutable_replication();
  return *peer.frame;
}

void Peers::SendThroughAnother(const Greeting& greeting, Incarnation id, const Peer& peer) {
  const auto relay = std::ranges::find_if(
      peers_, [&](const auto& other) { return Responsive(other.first) && !Misses(other.first, id); });
  const bool has_batch =
      std::ranges::any_of(outbox_.batches(), [&](const auto& batch) { return batch.first == peer.address; });
  const bool news = peer.record_version_sent < greeting.record.version;
  if (relay == peers_.end() || !(peer.frame_due || news || has_batch)) return;
  wire::Relayed& relayed = *FrameTo(relay->first).add_relayed();
  relayed.set_from(Raw(self_));
  relayed.set_to(Raw(id));
  relayed.set_record_version(greeting.record.version);
  const wire::Message& batch = outbox_.To(peer.address);
  if (batch.has_quota_report()) *relayed.mutable_quota_report() = batch.quota_report();
  *relayed.mutable_awaited_nodes() = batch.awaited_nodes();
}

void Peers::Send(const Greeting& greeting) {
  for (auto& [id, peer] : peers_) {
    if (Silent(id)) SendThroughAnother(greeting, id, peer);
    for (wire::Relayed& relayed : std::exchange(peer.to_relay, {}))
      *FrameTo(id).add_relayed() = std::move(relayed);
  }
  const uint64_t version = greeting.record.version;
  for (auto& [id, peer] : peers_) {
    if (greeting.etcd_lost) peer.lacks_etcd_since = awake_;
    const bool news = peer.record_version_sent < version;
    if (!peer.frame_due && !news && peer.frame == nullptr) continue;
    wire::Replication& frame = FrameTo(id);
    Greet(greeting, id, frame);
    if (std::exchange(peer.spare_frame_due, false) && !KVTARN_MUTANT("no_spare_connections")) {
      const Address spare = ForHeartbeats(peer.address, beat_ % kSpareConnections);
      Greet(greeting, id, *outbox_.To(spare).mutable_replication());
    }
    if (news && peer.record_version < version) frame.set_record(greeting.record_bytes);
    peer.record_version_sent = version;
    peer.frame_due = false;
    peer.frame = nullptr;
  }
}

void Peers::Greet(const Greeting& greeting, Incarnation id, wire::Replication& frame) const {
  frame.set_pool(Raw(greeting.record.id));
  frame.set_from(Raw(self_));
  frame.set_to(Raw(id));
  frame.set_beat(beat_);
  frame.set_echo(Of(id).beat);
  frame.set_record_version(greeting.record.version);
  frame.set_etcd_lost(greeting.etcd_lost);
  frame.set_nodes_heard(nodes_heard_);
  frame.set_stopping(greeting.stopping);
  frame.set_overtaken(greeting.overtaken);
  for (const auto& [other, peer] : peers_) {
    if (Silent(other)) frame.add_unheard(Raw(other));
  }
}

bool Peers::OneLacksEtcd() const {
  return std::ranges::any_of(peers_,
                             [&](const auto& peer) { return peer.second.etcd_lost && !Silent(peer.first); });
}

// When etcd returns from an outage, one server may find that out a call's timeout later than another.
bool Peers::CutOffFromEtcd(Incarnation id) const {
  return etcd_just_proven_ && EtcdLost(id) && awake_ - Of(id).lacks_etcd_since >= 10 * timing_.copy_silence;
}

bool Peers::Responsive(Incarnation id) const { return id == self_ || (Of(id).echo != 0 && !Silent(id)); }

bool Peers::Silent(Incarnation id) const {
  if (id == self_) return false;
  const Peer& peer = Of(id);
  return Gone(id) || peer.failed_connections == kFailuresOfTheDead || awake_ - peer.echoed_at > patience_;
}

bool Peers::OneIsPrompt() const {
  return std::ranges::any_of(peers_, [&](const auto& peer) {
    return peer.second.echo != 0 && awake_ - peer.second.prompt_at < timing_.copy_silence / 2;
  });
}

bool Peers::Slow(Incarnation id) const { return Of(id).lagged_for >= LongTime() && OneIsPrompt(); }

bool Peers::Lags(Incarnation id) const { return Of(id).lagged_for >= timing_.copy_silence && OneIsPrompt(); }

bool Peers::Failed(Incarnation id) const {
  const bool too_late = Of(id).too_late_for >= LongTime() || KVTARN_MUTANT("slow_server_deposed");
  return Gone(id) || (Silent(id) && !isolated()) || (Slow(id) && too_late);
}

std::string Peers::WhyFailed(Incarnation id) const {
  const Peer& peer = Of(id);
  if (Gone(id)) return "it has restarted, or has been retired";
  if (peer.failed_connections == kFailuresOfTheDead) return "connections to it fail";
  if (!Silent(id)) {
    return absl::StrCat("its round trips have taken over ", LongestRoundTrip() / 1ms, " ms for ",
                        peer.too_late_for / 1ms, " ms, while another server's have not");
  }
  return absl::StrCat("silent for ", (awake_ - peer.echoed_at) / 1ms, " ms, of ", patience_ / 1ms,
                      " allowed");
}

Duration Peers::LagAllowed(Incarnation id) const {
  return awake_ - Of(id).echoed_at < timing_.copy_silence ? MostPatience() : timing_.copy_silence;
}

bool Peers::isolated() const {
  int lately_lost = 0;
  for (const auto& [id, peer] : peers_) {
    const Duration quiet = awake_ - peer.echoed_at;
    if (quiet < timing_.copy_silence / 2 && !Silent(id)) return false;
    // Congestion refuses no connections, and a client that is refused waits only for Timing::Failover.
    const Duration allowed = peer.failed_connections == kFailuresOfTheDead ? timing_.copy_silence : patience_;
    lately_lost += peer.holds_copies && quiet < allowed + timing_.copy_silence;
  }
  return lately_lost >= 2;
}

bool Peers::calm() const {
  return std::ranges::all_of(
      peers_, [&](const auto& peer) { return awake_ - peer.second.echoed_at < timing_.copy_silence / 2; });
}

void Peers::Shun(Incarnation id) {
  const auto it = peers_.find(id);
  if (it == peers_.end() || awake_ < it->second.shunned_until) return;
  Peer& peer = it->second;
  const Duration unit = timing_.copy_silence;
  const bool relapse = awake_ - peer.shunned_until < 16 * unit;
  peer.penalty = relapse ? std::clamp(2 * peer.penalty, unit, 16 * unit) : unit;
  peer.shunned_until = awake_ + peer.penalty;
}

void Peers::NotePart(Incarnation id, Duration took) {
  uint32_t& items = peers_.at(id).items_per_part;
  if (took < timing_.copy_silence / 6) items = std::min(2 * items, kItemsPerPart);
  if (took > timing_.copy_silence / 2) items = std::max(items / 2, kLeastItemsPerPart);
}

const Peers::Peer& Peers::Of(Incarnation id) const {
  static const Peer kBlank;
  const auto it = peers_.find(id);
  return it == peers_.end() ? kBlank : it->second;
}

// A greater version from another era may be of a history that etcd has lost.
bool Peers::Has(Incarnation id, const PoolRecord& record, uint64_t version) const {
  return !Gone(id) && Of(id).record_version >= version && record.eras.IsOwn(Of(id).record_version);
}

bool Peers::LeadersHave(const PoolRecord& record, uint64_t version) const {
  return std::ranges::all_of(record.shards, [&](const ShardRecord& shard) {
    return shard.leader == self() || Gone(shard.leader) || Has(shard.leader, record, version);
  });
}

}  // namespace kvtarn::meta
