#include "sim/ledger.h"

#include <cstring>

#include "pack/codec.h"
#include "sim/bytes.h"
#include "sim/network.h"
#include "wire/convert.h"

namespace kvtarn::sim {

std::vector<Key> KeysOf(const wire::Key& key, const std::string& members) {
  if (members.empty()) return {FromWire(key)};
  std::vector<Key> keys;
  ForEachPacked<RunMember>(
      members, [&](const RunMember& member) { keys.push_back(member.KeyIn(NamespaceId{key.name_space()})); });
  return keys;
}

uint32_t ReplicaFacts::piece() const {
  return object == nullptr || object->data_pieces == 1 ? 0 : Raw(id) % object->wanted_replicas;
}

const std::vector<std::byte>& ReplicaFacts::RightBytes() const {
  const size_t count = object->data_pieces;
  if (object->pieces.empty()) {
    const auto stored = object->packed ? &PutFacts::packed : &PutFacts::bytes;
    const size_t length = ((object->puts.front()->*stored).size() + count - 1) / count;
    object->pieces.assign(count + 2, std::vector<std::byte>(length * object->puts.size()));
    for (size_t member = 0; member < object->puts.size(); ++member) {
      const std::vector<std::byte>& whole = object->puts[member]->*stored;
      for (size_t at = 0; at < whole.size(); ++at) {
        const size_t place = member * length + at % length;
        object->pieces[count][place] ^= object->pieces[at / length][place] = whole[at];
        std::byte multiple = whole[at];
        for (size_t i = 0; i < at / length; ++i)
          multiple = multiple << 1 ^ (multiple >= std::byte{0x80} ? std::byte{0x1d} : std::byte{});
        object->pieces[count + 1][place] ^= multiple;
      }
    }
  }
  return object->pieces[piece()];
}

bool ReplicaFacts::MayHave(Time now, uint64_t offset, std::span<const std::byte> bytes) const {
  const std::vector<std::byte>& right = RightBytes();
  if (offset + bytes.size() > right.size()) return false;
  MemberSet erasable = 0;
  for (const auto& [members, from] : object->dropped) erasable |= now >= from ? members : 0;
  if (erasable == 0) return std::memcmp(&right[offset], bytes.data(), bytes.size()) == 0;
  const uint64_t stride = right.size() / object->puts.size();
  for (uint64_t at = offset; const std::byte byte : bytes) {
    if (byte != right[at] && (erasable & OnlyMember(at / stride)) == 0) return false;
    ++at;
  }
  return true;
}

PutFacts* ObjectFacts::PutOf(const Key& of) const {
  const auto place = static_cast<size_t>(std::ranges::find(keys, of) - keys.begin());
  return place < puts.size() && puts[place]->key.key == of ? puts[place] : nullptr;
}

bool ObjectFacts::Predates(const Key& of, Time time) const {
  const PutFacts* put = PutOf(of);
  return granted_at < time || (put != nullptr && put->shown && *put->shown < time);
}

Ledger::Ledger(Scheduler& scheduler, Network& network, const Settings& settings)
    : scheduler_(scheduler), network_(network), settings_(settings) {
  network.on_sent.push_back([this](const Packet& packet) { Sent(*packet.message, packet.to); });
  network.on_received.push_back([this](const Packet& packet) { Received(*packet.message); });
}

std::string Ledger::RackOf(const Process& node) const {
  const auto label = labels_.find(node.index());
  return label != labels_.end() ? label->second : settings_.RackOf(node.index());
}

PutFacts& Ledger::NewPut(const HashedKey& key, uint32_t size_bytes, const std::optional<Layout>& layout) {
  uint64_t word = puts_.size();
  PutFacts& put = puts_.emplace_back(PutFacts{.key = key, .began_at = scheduler_.now()});
  put.bytes.resize(size_bytes + sizeof word);
  for (size_t at = 0; at < size_bytes; at += sizeof word) {
    std::memcpy(&put.bytes[at], &word, sizeof word);
    word = word * 0x5851f42d4c957f2d + 0x14057b7ef767814f;
  }
  put.bytes.resize(size_bytes);
  if (layout && scheduler_.Chance(0.9)) MakeState(put, *layout);
  return put;
}

// Values of four exponents pack. If every seventh has any exponent, they still look like state, but overflow.
void Ledger::MakeState(PutFacts& put, const Layout& layout) {
  const bool overflows = scheduler_.Chance(0.15);
  for (size_t at = sizeof(uint64_t) + 1; at < put.bytes.size(); at += 2) {
    if (!overflows || at / 2 % 7 != 0) put.bytes[at] = (put.bytes[at] & std::byte{0x81}) | std::byte{0x3c};
  }
  if (!pack::LooksLikeState(layout, {put.bytes})) return;
  put.packed.resize(*pack::PackedBytes(layout, put.bytes.size()));
  if (!pack::Pack(layout, {put.bytes}, put.packed)) return put.packed.clear();
  by_header_[{put.packed.begin(), put.packed.begin() + pack::kHeaderBytes}] = &put;
}

// One of many pieces may be shorter than the header. The rest of that follows it in the writer's staging.
PutFacts* Ledger::PackerOf(const ConstPieces& bytes) {
  const auto found = by_header_.find({bytes.front().data(), bytes.front().data() + pack::kHeaderBytes});
  return found == by_header_.end() ? nullptr : found->second;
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
    facts = {ObjectId{ticket.id()},    FromWire(ticket.key()), Generation{ticket.generation()},
             ticket.wanted_replicas(), scheduler_.now(),       std::max(ticket.data_pieces(), 1u)};
    facts.packed = ticket.unpacked_bytes() > 0;
    facts.keys = KeysOf(ticket.key(), ticket.members());
    for (const Key& key : facts.keys) by_key_[key].push_back(&facts);
    for (const auto& target : answer.targets())
      AddReplica(facts, target.replica(), network_.Find(target.node()));
    CheckApart(facts);
  }
  // A node's word is taken only if it has freed the replica in this very turn: it may have heard that it is
  // published and that it is free between two inspections.
  for (const auto& report : message.replica_reports()) {
    ReplicaFacts& facts = replica(report.replica());
    const bool just_freed = !facts.held && facts.freed_at == scheduler_.now();
    if (report.state() == wire::ReplicaReport::HELD && just_freed && facts.confirmed_at == kNotYet)
      facts.confirmed_at = scheduler_.now();
  }
  for (const auto& verdict : message.verdicts()) {
    if (verdict.dropped() == 0) continue;
    ObjectFacts* run = replica(verdict.replica()).object;
    if (run == nullptr) continue;
    const Time from = scheduler_.now() + FromMicros(verdict.retry_after_us());
    Time& earliest = run->dropped.try_emplace(verdict.dropped(), from).first->second;
    earliest = std::min(earliest, from);
  }
  for (const auto& order : message.copy_orders())
    AddReplica(object(order.object().id()), order.replica(), &to);
  for (const auto& answer : message.lookup_answers()) {
    wire::Plan plan;
    plan.ParseFromString(answer.plan().plan());
    for (const wire::Plan::Place& relay : plan.relays()) {
      AddReplica(object(plan.object().id()), relay.replica(), network_.Find(relay.node()));
      replica(relay.replica()).relayed = true;
      if (plan.into_full_pool()) replica(relay.replica()).no_room_at = scheduler_.now();
    }
  }
}

// A ticket's replicas must be on different nodes and, unless there is only one, outlive any one rack.
void Ledger::CheckApart(const ObjectFacts& object) {
  for (const ReplicaFacts* lost : object.replicas) {
    const std::string rack = RackOf(*lost->node);
    const auto survives = [&](const ReplicaFacts* other) {
      return other->node != lost->node && (rack.empty() || RackOf(*other->node) != rack);
    };
    const size_t needed = object.wanted_replicas == 1 ? 0 : object.data_pieces;
    if (std::ranges::count(object.replicas, lost->node, &ReplicaFacts::node) > 1 ||
        std::cmp_less(std::ranges::count_if(object.replicas, survives), needed)) {
      scheduler_.Fail("apart", "object ", Raw(object.id), " would not outlive ", lost->node->name(),
                      " and its rack");
    }
  }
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
  for (const auto& report : message.replica_reports()) {
    if (report.has_verified_sum()) replica(report.replica()).verified_at = now;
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
  const ReplicaFacts& served = replica(request.replica());
  const ObjectFacts* facts = served.object;
  if (facts != nullptr && facts->garbled) return;
  const bool right = facts != nullptr && !facts->puts.empty() && facts->key == FromWire(request.key()) &&
                     served.MayHave(scheduler_.now(), offset, bytes);
  if (!right) scheduler_.Fail("served", node.name(), " gave other bytes for replica ", request.replica());
}

}  // namespace kvtarn::sim
