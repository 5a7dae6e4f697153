#include "sim/network.h"

namespace kvtarn::sim {
namespace {

constexpr Duration kRetransmission = 25ms;

// As in production, a server knows a peer that called it only by a name for the connection.
Address NameOfConnection(const Process& opener, uint32_t connection) {
  return absl::StrCat(opener.name(), "#", connection);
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
  Process* receiver = Find(to);
  if (receiver == nullptr) return;  // Such as the leader of a shard that has none.
  Packet packet{from, *receiver, from.life(), scheduler_.now(), std::move(message)};
  if (scheduler_.tracing())
    scheduler_.Trace(from.name(), " -> ", to, " ", packet.message->ShortDebugString());
  if (digest_messages && !packet.message->has_meta_status()) {
    scheduler_.Digest(std::hash<std::string>()(to + packet.message->SerializeAsString()));
  }

  packet.is_reply = to.size() > receiver->name().size();
  Link& link = packet.is_reply ? LinkOf(*receiver, from) : LinkOf(from, *receiver);
  packet.connection = link.connection;
  packet.to_life = receiver->life();
  for (const Tap& tap : on_sent) tap(packet);
  if (packet.is_reply && (!link.open || to != NameOfConnection(*receiver, link.connection))) return;
  link.open = true;

  if (IsCut(from, *receiver) || (filter && !filter(packet))) return;
  if (scheduler_.Chance(weather.loss)) return scheduler_.Trace("  lost");
  Launch(packet);
  while (scheduler_.Chance(weather.repetition)) Launch(packet);
}

void Network::Launch(const Packet& packet) {
  scheduler_.After(Latency(), [this, packet] { Deliver(packet); });
}

void Network::Deliver(const Packet& packet) {
  Process& to = packet.to;
  if (!to.up()) {
    const bool refused = to.powered() && !packet.is_reply && !IsCut(to, packet.from);
    if (refused && LinkOf(packet.from, to).connection == packet.connection) Reset(packet.from, to);
    return;
  }
  // A request may have waited for its connection, and so reach a later life. A reply cannot.
  to.Post(packet.is_reply ? packet.to_life : to.life(), [this, packet](Instant now) {
    if (scheduler_.tracing() && scheduler_.now() - packet.sent_at > weather.latency) {
      scheduler_.Trace(packet.to.name(), " gets what ", packet.from.name(), " sent at ",
                       ToSeconds(packet.sent_at));
    }
    for (const Tap& tap : on_received) tap(packet);
    packet.to.actor().Receive(
        now, packet.is_reply ? packet.from.name() : NameOfConnection(packet.from, packet.connection),
        *packet.message);
  });
}

void Network::Carry(Process& from, Process& to, Process::Life life, std::function<bool()> wanted,
                    Process::Event event) {
  const bool held = IsCut(from, to) || scheduler_.Chance(weather.loss);
  scheduler_.After(
      held ? kRetransmission : Latency(),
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
    for (Link& link : row) link.cuts = 0;
  }
}

void Network::Reset(Process& opener, Process& server) {
  Link& link = LinkOf(opener, server);
  if (!std::exchange(link.open, false)) return;
  if (server.powered() && !IsCut(server, opener)) Hint(opener, server.name());
  if (opener.powered() && !IsCut(opener, server)) Hint(server, NameOfConnection(opener, link.connection));
  ++link.connection;
}

void Network::Stopped(Process& process) {
  for (Process* peer : processes_) {
    Reset(process, *peer);
    Reset(*peer, process);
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
