// What one metadata server believes about the others, and its frames to them. Beliefs decide only how soon
// things move; no answer's truth rests on them (R9).
//
// A peer is alive if it echoes this server's heartbeats. They travel with the log, over TCP, where a lost
// packet holds up all that follows it: for 200 ms if nothing shows the loss sooner, and twice as long each
// time that it is lost again. On one connection that looks just like a death. So while an echo is overdue,
// each heartbeat is also sent on one of a few spare connections, in turn. Their losses are independent, and
// they carry so little that they can afford to retransmit promptly (journal/busy-is-not-dead.md).
//
// Two servers whose link is broken both go on leading, with a third as their backup. What each must know of
// the other then goes through that one (wire::Relayed). Heartbeats and the log do not.
#pragma once

#include <absl/container/btree_map.h>

#include "base/timing.h"
#include "meta/control/record.h"
#include "wire/actor.h"

namespace kvtarn::meta {

class Peers {
 public:
  // What every frame says of its sender.
  struct Greeting {
    const PoolRecord& record;
    const std::string& record_bytes;
    bool etcd_lost;
    bool stopping;
    uint32_t overtaken;
  };

  Peers(Incarnation self, const Timing& timing, Outbox& outbox)
      : self_(self), timing_(timing), outbox_(outbox) {}

  Incarnation self() const { return self_; }

  // How long this server has been paying attention. A gap between two turns counts for little, so every
  // timeout is measured on this clock: a server that was paused or busy must not blame others for it.
  Duration awake() const { return awake_; }
  void AdvanceClock(Instant now);

  // Follows the record's list of servers.
  void Track(const PoolRecord& record);
  // Returns false for a frame that is not from a known peer to this incarnation.
  bool Hear(const wire::Replication& frame);
  // Returns whether that peer has just become silent.
  bool Disconnected(const Address& address);
  // Returns whether a heartbeat is due, in which case this turn's frames go to everyone.
  bool Beat(Instant now);
  Instant next_beat() const { return next_beat_; }
  void BeatNow() { next_beat_ = {}; }
  // Sends everyone a frame in this turn, which counts as no heartbeat.
  void GreetAll() {
    for (auto& [id, peer] : peers_) peer.frame_due = true;
  }

  // Only between Beat and Send, and only for a server that is not gone.
  wire::Replication& FrameTo(Incarnation id);
  // After all else that this turn has for the other servers is in the outbox.
  void Send(const Greeting& greeting);

  bool Gone(Incarnation id) const { return id != self_ && !peers_.contains(id); }
  // A peer that has only just appeared is neither of these.
  bool Responsive(Incarnation id) const;
  bool Silent(Incarnation id) const;
  // It has been slow to answer for a long time, and since another peer is prompt, the fault is not here. It
  // keeps what it has, and gets nothing new. A full queue on the way looks just the same, and moves from one
  // link to another (journal/late-is-not-dead.md). It has failed only if it is too late to store a Put.
  bool Slow(Incarnation id) const;
  // The same for a tenth of that time.
  bool Lags(Incarnation id) const;
  // Whether to go on without it. A server that hears nobody suspects itself first, and waits longer,
  // so that the other side of a partition gets to etcd before it.
  bool Failed(Incarnation id) const;
  // For the log, of one that has.
  std::string WhyFailed(Incarnation id) const;
  // How long it may hold up a round. One that still echoes heartbeats is probably waiting for a lost packet,
  // and gets longer: to go on without it would mean copying all its shards again.
  Duration LagAllowed(Incarnation id) const;
  bool isolated() const;
  // Every peer has been heard lately.
  bool calm() const;

  // It was silent or slow. It gets no new copy for a while, and for longer each time if it goes on.
  void Shun(Incarnation id);
  bool Shunned(Incarnation id) const { return awake_ < Of(id).shunned_until || Slow(id); }

  // Rounds and heartbeats wait behind a snapshot's parts. So these start small, and grow only while the peer
  // acknowledges them well within the silence that is allowed.
  uint32_t ItemsPerPart(Incarnation id) const { return Of(id).items_per_part; }
  void NotePart(Incarnation id, Duration took);

  bool Stopping(Incarnation id) const { return Of(id).stopping; }
  bool EtcdLost(Incarnation id) const { return Of(id).etcd_lost; }
  bool OneLacksEtcd() const;
  // For a long time, in all of which this server has had etcd. It holds only just after a call through etcd's
  // log, since a backup that resigns and then cannot swap stalls a shard that was serving.
  bool CutOffFromEtcd(Incarnation id) const;
  void NoteEtcdProofs(uint64_t total) { etcd_just_proven_ = std::exchange(etcd_proofs_, total) != total; }
  // Whether `id` has said that it finds `other` silent.
  bool Misses(Incarnation id, Incarnation other) const {
    return std::ranges::count(Of(id).unheard, Raw(other)) > 0;
  }
  // It hears fewer storage nodes than this server does, as one that has just started is bound to.
  bool HearsFewerNodes(Incarnation id) const { return id != self_ && Of(id).nodes_heard < nodes_heard_; }
  void set_nodes_heard(uint32_t count) { nodes_heard_ = count; }
  // Whether the peer has that version of `record`, or one that follows it.
  bool Has(Incarnation id, const PoolRecord& record, uint64_t version) const;
  // Whether every shard's leader has that version of the record. It is enough to ask those that `record`
  // names. Earlier ones are fenced, and later ones will learn that they lead from a later record.
  bool LeadersHave(const PoolRecord& record, uint64_t version) const;

 private:
  static constexpr uint32_t kLeastItemsPerPart = kItemsPerPart / 8;

  struct Peer {
    Address address;
    bool holds_copies = false;
    uint64_t beat = 0;
    uint64_t echo = 0;
    Duration echoed_at{};
    Duration prompt_at{};
    Duration returned_at{};      // From silence.
    Duration lagged_for{};       // Since it was last prompt, but only while another peer was.
    Duration too_late_for{};     // Likewise, since its round trip was last within the longest.
    Duration next_warning_at{};  // That it is slow.
    Duration lateness{};         // The worst of its recent echoes.
    int failed_connections = 0;  // Since it last echoed.
    uint64_t record_version = 0;
    uint64_t record_version_sent = 0;
    uint32_t nodes_heard = 0;
    uint32_t items_per_part = kLeastItemsPerPart;
    std::vector<uint64_t> unheard = {};
    std::vector<wire::Relayed> to_relay = {};  // To it, in this turn.
    Duration lacks_etcd_since{};               // While this server has it.
    bool etcd_lost = false;
    bool stopping = false;
    Duration shunned_until{};
    Duration penalty{};
    bool frame_due = true;
    bool spare_frame_due = false;
    Duration spares_until{};
    wire::Replication* frame = nullptr;
  };

  // A blank for this server itself, or one that is gone.
  const Peer& Of(Incarnation id) const;
  void Greet(const Greeting& greeting, Incarnation id, wire::Replication& frame) const;
  void HearRelayed(const wire::Relayed& relayed);
  void SendThroughAnother(const Greeting& greeting, Incarnation id, const Peer& peer);
  bool OneIsPrompt() const;
  void NoteLateness(Peer& peer);
  void WarnOfSlowness(Peer& peer);
  Duration RoundTripOf(const Peer& peer) const;
  // A claim must last through the round that grants it, and the writer's own round trip.
  Duration LongestRoundTrip() const { return timing_.claim_term / 2; }
  Duration LongTime() const { return 10 * timing_.copy_silence; }
  void ReviewPatience();
  Duration MostPatience() const;

  Incarnation self_;
  const Timing& timing_;
  Outbox& outbox_;
  absl::btree_map<Incarnation, Peer> peers_;
  Duration awake_{};
  // The silence that is put up with: copy_silence, or more if every peer has lately been late.
  Duration patience_ = timing_.copy_silence;
  Instant last_turn_ = kNever;
  Instant next_beat_{};
  uint64_t beat_ = 1;
  uint32_t nodes_heard_ = 0;
  uint64_t etcd_proofs_ = 0;
  bool etcd_just_proven_ = false;
};

}  // namespace kvtarn::meta
