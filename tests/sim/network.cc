#include "sim/network.h"

namespace kvtarn::sim {
namespace {

constexpr Duration kRetransmission = 25ms;
constexpr uint64_t kStatusBytes = 2000;  // Its true size does not replay.

// As in production, a server knows a peer that called it only by a name for the connection.
Address NameOfConnection(const Process& opener, uint32_t connection, const Process* relay) {
  const Address name = absl::StrCat(opener.name(), "#", connection);
  return relay != nullptr ? Via(relay->name(), name) : name;
}

Address AddressOf(const Process& server, const Process* relay) {
  return relay != nullptr ? Via(relay->name(), server.name()) : server.name();
}

}  // namespace

size_t Network::Add(Process& process) {
  processes_.push_back(&process);
  by_name_[process.name()] = &process;
  links_.resize(processes_.size());
  for (auto& row : links_) row.resize(processes_.size());
  return processes_.size() - 1;
}

Process* Network::Find(const Address& address) const {
  const auto it = by_name_.find(absl::string_view(address).substr(0, address.find('#')));
  return it == by_name_.end() ? nullptr : it->second;
}

Duration Network::Latency() {
  if (scheduler_.Chance(weather.straggling)) return scheduler_.Spread(weather.latency, weather.longest_delay);
  return scheduler_.Between(weather.latency / 4, weather.latency);
}

void Network::Send(Process& from, const Address& to, std::shared_ptr<wire::Message> message) {
  // Packets overtake one another anyway, so a spare connection need not be kept apart from the usual one.
  const size_t spare_mark = to.find(kHeartbeatMark);
  const Way way = SplitVia(to.substr(0, spare_mark));
  Process* receiver = Find(way.server);
  if (receiver == nullptr) return;  // Such as the leader of a shard that has none.
  Packet packet{from, *receiver, from.life(), scheduler_.now(), std::move(message)};
  if (scheduler_.tracing())
    scheduler_.Trace(from.name(), " -> ", to, " ", packet.message->ShortDebugString());
  if (digest_messages && !packet.message->has_meta_status()) {
    scheduler_.Digest(std::hash<std::string>()(to + packet.message->SerializeAsString()));
  }

  packet.is_reply = way.server.size() > receiver->name().size();
  packet.spare = spare_mark != Address::npos;
  packet.relay = Find(way.relay);
  Link& link = packet.is_reply ? ConnectionOf(*receiver, from, packet.relay)
                               : ConnectionOf(from, *receiver, packet.relay);
  packet.connection = link.connection;
  packet.to_life = receiver->life();
  for (const Tap& tap : on_sent) tap(packet);
  if (packet.is_reply && (!link.open || to != NameOfConnection(*receiver, link.connection, packet.relay)))
    return;
  link.open = true;

  if (IsCut(from, *receiver, packet.relay) || (filter && !filter(packet))) return;
  if (scheduler_.Chance(weather.loss)) return scheduler_.Trace("  lost");
  CrossPorts(packet, 0);
  while (scheduler_.Chance(weather.repetition)) Launch(packet);
}

// A message is one packet, however long it is.
void Network::CrossPorts(const Packet& packet, int losses) {
  if (!ports.Limits(packet.from, packet.to)) return Launch(packet);
  const uint64_t bytes = packet.message->has_meta_status() ? kStatusBytes : packet.message->ByteSizeLong();
  if (const auto queued = ports.Cross(packet.from, packet.to, bytes)) return Launch(packet, *queued);
  const std::optional<Duration> pause = ports.PauseAfter(losses + 1);
  if (!pause) return;
  scheduler_.After(*pause, [this, packet, losses] {
    if (packet.from.life() == packet.from_life && !IsCut(packet.from, packet.to, packet.relay))
      CrossPorts(packet, losses + 1);
  });
}

void Network::Launch(const Packet& packet, Duration held_for) {
  scheduler_.After(held_for + Latency(), [this, packet] { Deliver(packet); });
}

void Network::Deliver(const Packet& packet) {
  Process& to = packet.to;
  if (Process* dead = packet.relay != nullptr && !packet.relay->up() ? packet.relay
                      : to.up()                                      ? nullptr
                                                                     : &to) {
    const bool refused = dead->powered() && !packet.is_reply && !IsCut(to, packet.from, packet.relay);
    if (refused && ConnectionOf(packet.from, to, packet.relay).connection == packet.connection)
      Reset(packet.from, to, packet.relay);
    return;
  }
  if (packet.relay != nullptr && !packet.relay->running()) return Launch(packet, kRetransmission);
  // A request may have waited for its connection, and so reach a later life. A reply cannot.
  to.Post(packet.is_reply ? packet.to_life : to.life(), [this, packet](Instant now) {
    if (scheduler_.tracing() && scheduler_.now() - packet.sent_at > weather.latency) {
      scheduler_.Trace(packet.to.name(), " gets what ", packet.from.name(), " sent at ",
                       ToSeconds(packet.sent_at));
    }
    if (intake == nullptr || !intake(packet)) Receive(now, packet);
  });
}

void Network::Receive(Instant now, const Packet& packet) {
  for (const Tap& tap : on_received) tap(packet);
  packet.to.actor().Receive(now,
                            packet.is_reply ? AddressOf(packet.from, packet.relay)
                                            : NameOfConnection(packet.from, packet.connection, packet.relay),
                            *packet.message);
}

void Network::Carry(Process& from, Process& to, Process::Life life, std::function<bool()> wanted,
                    Process::Event event) {
  const bool lost = IsCut(from, to) || scheduler_.Chance(weather.loss);
  const std::optional<Duration> queued = lost ? std::nullopt : ports.Cross(from, to, 0);
  const bool held = !queued;
  scheduler_.After(
      queued ? *queued + Latency() : (lost ? kRetransmission : *ports.PauseAfter(1)),
      [this, &from, &to, life, held, wanted = std::move(wanted), event = std::move(event)]() mutable {
        if (!held) return to.Post(life, std::move(event));
        if (to.life() == life && wanted()) Carry(from, to, life, std::move(wanted), std::move(event));
      });
}

void Network::Mend(const Process& from, const Process& to) {
  if (IsCut(from, to)) --LinkOf(from, to).cuts;
}

void Network::MendAll() {
  for (auto& row : links_) {
    for (Link& link : row) link.cuts = 0, link.loses_payload = false;
  }
}

Network::Link& Network::ConnectionOf(Process& opener, Process& server, Process* relay) {
  return relay != nullptr ? detours_[{opener.index(), server.index(), relay->index()}]
                          : LinkOf(opener, server);
}

bool Network::IsCut(const Process& from, const Process& to, const Process* relay) {
  return relay != nullptr ? IsCut(from, *relay) || IsCut(*relay, to) : IsCut(from, to);
}

void Network::Reset(Process& opener, Process& server) {
  opener.BreakConnectionsTo(server);
  ResetMessages(opener, server);
}

void Network::ResetMessages(Process& opener, Process& server) {
  Reset(opener, server, nullptr);
  for (const auto& [ends, link] : detours_) {
    if (ends[0] == opener.index() && ends[1] == server.index()) Reset(opener, server, processes_[ends[2]]);
  }
}

void Network::Reset(Process& opener, Process& server, Process* relay) {
  Link& link = ConnectionOf(opener, server, relay);
  if (!std::exchange(link.open, false)) return;
  const auto tells = [&](const Process& from, const Process& to) {
    return from.powered() && (relay == nullptr || relay->powered()) && !IsCut(from, to, relay);
  };
  if (tells(server, opener)) Hint(opener, AddressOf(server, relay));
  if (tells(opener, server)) Hint(server, NameOfConnection(opener, link.connection, relay));
  ++link.connection;
}

void Network::Stopped(Process& process) {
  for (Process* peer : processes_) {
    ResetMessages(process, *peer);
    ResetMessages(*peer, process);
  }
  for (const auto& [ends, link] : detours_) {
    if (ends[2] == process.index()) Reset(*processes_[ends[0]], *processes_[ends[1]], &process);
  }
}

void Network::Hint(Process& process, Address peer) {
  if (!process.up()) return;
  process.PostAfter(Latency(), [this, &process, peer = std::move(peer)](Instant now) {
    scheduler_.Trace(process.name(), " loses its connection with ", peer);
    process.actor().Disconnected(now, peer);
  });
}

}  // namespace kvtarn::sim
