#include "sim/ledger.h"

#include <cstring>

#include "sim/network.h"
#include "wire/convert.h"

namespace kvtarn::sim {

Ledger::Ledger(Scheduler& scheduler, Network& network) : scheduler_(scheduler), network_(network) {
  network.on_sent.push_back([this](const Packet& packet) { Sent(*packet.message, packet.to); });
  network.on_received.push_back([this](const Packet& packet) { Received(*packet.message); });
}

PutFacts& Ledger::NewPut(const HashedKey& key, uint32_t size_bytes) {
  uint64_t word = puts_.size();
  PutFacts& put = puts_.emplace_back(PutFacts{.key = key, .began_at = scheduler_.now()});
  put.bytes.resize(size_bytes + sizeof word);
  for (size_t at = 0; at < size_bytes; at += sizeof word) {
    std::memcpy(&put.bytes[at], &word, sizeof word);
    word = word * 0x5851f42d4c957f2d + 0x14057b7ef767814f;
  }
  put.bytes.resize(size_bytes);
  return put;
}

PutFacts* Ledger::WriterOf(const ConstPieces& bytes) {
  uint64_t number = 0;
  auto* next = reinterpret_cast<std::byte*>(&number);
  for (const auto piece : Slice(bytes, 0, sizeof number)) next = std::ranges::copy(piece, next).out;
  return number < puts_.size() ? &puts_[number] : nullptr;
}

void Ledger::Sent(const wire::Message& message, Process& to) {
  for (const auto& answer : message.claim_answers()) {
    if (answer.outcome() != wire::ClaimAnswer::GRANTED) continue;
    const wire::Object& ticket = answer.object();
    ObjectFacts& facts = object(ticket.id());
    if (facts.id != ObjectId{}) continue;  // A renewal.
    facts = {ObjectId{ticket.id()}, FromWire(ticket.key()), Generation{ticket.generation()},
             ticket.wanted_replicas(), scheduler_.now()};
    by_key_[facts.key].push_back(&facts);
    for (const auto& target : answer.targets())
      AddReplica(facts, target.replica(), network_.Find(target.node()));
  }
  // A node's word is taken only if it has freed the replica in this very turn: it may have heard that it is
  // published and that it is free between two inspections.
  for (const auto& report : message.replica_reports()) {
    ReplicaFacts& facts = replica(report.replica());
    const bool just_freed = !facts.held && facts.freed_at == scheduler_.now();
    if (report.state() == wire::ReplicaReport::HELD && just_freed && facts.confirmed_at == kNotYet)
      facts.confirmed_at = scheduler_.now();
  }
  for (const auto& order : message.copy_orders())
    AddReplica(object(order.object().id()), order.replica(), &to);
}

void Ledger::AddReplica(ObjectFacts& object, uint64_t id, Process* node) {
  ReplicaFacts& facts = replica(id);
  if (facts.object != nullptr) return;
  facts.id = ReplicaId{id};
  facts.object = &object;
  facts.node = node;
  object.replicas.push_back(&facts);
}

void Ledger::Received(const wire::Message& message) {
  const Time now = scheduler_.now();
  for (const auto& publish : message.publishes()) object(publish.object().id()).published_at = now;
  for (const auto& inventory : message.inventories()) {
    for (const auto& listed : inventory.replicas())
      object(listed.object().id()).listed_at = replica(listed.id()).listed_at = now;
  }
  for (const auto& eviction : message.evictions()) {
    ReplicaFacts& facts = replica(eviction.replica());
    if (eviction.leaving() || eviction.spare() || eviction.demotion() == wire::Eviction::WANTED) {
      facts.moving = true;
    } else if (eviction.demotion() == wire::Eviction::UNABLE) {
      facts.lost = true;
    } else if (facts.object != nullptr) {
      facts.object->proposed_at = now;
    }
  }
}

void Ledger::CheckServed(const Process& node, const wire::Read& request, uint64_t offset,
                         std::span<const std::byte> bytes) {
  const ObjectFacts* facts = replica(request.replica()).object;
  if (facts != nullptr && facts->garbled) return;
  const bool right = facts != nullptr && facts->put != nullptr && facts->key == FromWire(request.key()) &&
                     offset + bytes.size() <= facts->put->bytes.size() &&
                     std::memcmp(&facts->put->bytes[offset], bytes.data(), bytes.size()) == 0;
  if (!right) scheduler_.Fail("served", node.name(), " gave other bytes for replica ", request.replica());
}

}  // namespace kvtarn::sim
