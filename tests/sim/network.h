// The simulated network. It does everything that wire/actor.h says a network may do.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <map>
#include <memory>
#include <vector>

#include "sim/ports.h"

namespace kvtarn::sim {

struct Weather {
  Duration latency = 200us;  // One way, at most.
  double loss = 0;
  double repetition = 0;
  // A message that straggles is delayed by anything up to `longest_delay`.
  double straggling = 0;
  Duration longest_delay = 1s;
  double garbling = 0;  // Of payload, which has no other protection than the writer's checksum.
};

struct Packet {
  Process& from;
  Process& to;
  Process::Life from_life;
  Time sent_at;
  std::shared_ptr<wire::Message> message;
  // Private to the network.
  uint32_t connection = 0;
  bool spare = false;  // On a connection for heartbeats alone.
  bool is_reply = false;
  Process::Life to_life{};
  Process* relay = nullptr;  // The metadata server that passes this connection's bytes on, if any.
};

class Network {
 public:
  using Tap = std::function<void(const Packet&)>;
  // May edit the message. Returns false to drop it.
  using Filter = std::function<bool(Packet&)>;

  explicit Network(Scheduler& scheduler, const Timing& timing = {}, const Port& usual_port = {})
      : ports(scheduler, timing, usual_port), scheduler_(scheduler) {}

  // For Process.
  size_t Add(Process& process);
  void Send(Process& from, const Address& to, std::shared_ptr<wire::Message> message);
  void Stopped(Process& process);

  // Runs `event` at `to` after a delay, as a stream would: it waits out a cut for as long as it is `wanted`.
  void Carry(Process& from, Process& to, Process::Life life, std::function<bool()> wanted,
             Process::Event event);
  Duration Latency();
  Process* Find(const Address& address) const;
  const std::vector<Process*>& processes() const { return processes_; }

  // Cuts are one-way, and are counted: each needs its own Mend.
  void Cut(const Process& from, const Process& to) { ++LinkOf(from, to).cuts; }
  void Mend(const Process& from, const Process& to);
  void MendAll();
  bool IsCut(const Process& from, const Process& to) { return LinkOf(from, to).cuts > 0; }
  // Until MendAll, messages and requests pass that way and payload does not, as behind a wrong MTU.
  void CutPayload(const Process& from, const Process& to) { LinkOf(from, to).loses_payload = true; }
  bool LosesPayload(const Process& from, const Process& to) { return LinkOf(from, to).loses_payload; }
  // Breaks the connections that `opener` has to `server`, directly or not, and tells both.
  void Reset(Process& opener, Process& server);
  // Hands over a packet that a filter kept.
  void Deliver(const Packet& packet);
  // The same for one that `intake` kept, in a turn of its receiver.
  void Receive(Instant now, const Packet& packet);

  Weather weather;
  Ports ports;
  Filter filter;
  std::function<bool(const Packet&)> intake;  // Returns true to keep a packet that has arrived.
  std::vector<Tap> on_sent;
  std::vector<Tap> on_received;  // Just before the receiver acts on it.
  // Makes the digest cover every byte of every message, which is slow.
  bool digest_messages = false;

 private:
  struct Link {
    uint32_t cuts = 0;
    bool loses_payload = false;
    // The connection that the sender opened. Each one has a new number, and so a new name at the server.
    uint32_t connection = 0;
    bool open = false;
  };

  Link& LinkOf(const Process& from, const Process& to) { return links_[from.index()][to.index()]; }
  Link& ConnectionOf(Process& opener, Process& server, Process* relay);
  bool IsCut(const Process& from, const Process& to, const Process* relay);
  void Reset(Process& opener, Process& server, Process* relay);
  void ResetMessages(Process& opener, Process& server);
  void Launch(const Packet& packet, Duration held_for = {});
  void CrossPorts(const Packet& packet, int losses);
  void Hint(Process& process, Address peer);

  Scheduler& scheduler_;
  std::vector<Process*> processes_;
  absl::flat_hash_map<Address, Process*> by_name_;
  std::vector<std::vector<Link>> links_;
  std::map<std::array<size_t, 3>, Link> detours_;  // By opener, server and relay.
};

}  // namespace kvtarn::sim
