#include "bench/meta/ledger.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <sys/mman.h>

#include <iostream>
#include <numeric>
#include <set>

#include "base/check.h"
#include "base/parity.h"
#include "base/timing.h"
#include "bench/tape.h"
#include "bench/tenants.h"
#include "client/call.h"
#include "meta/control/record.h"
#include "net/clock.h"
#include "wire/convert.h"

namespace kvtarn::bench {

namespace {

constexpr uint64_t kMostLossesShown = 10;
// Each of the first prompts is in one placement group, which has so many nodes.
constexpr uint32_t kGroupNodes = 8;
// Tenants take turns at this many keys, which is the longest group of them.
constexpr uint32_t kKeysInARow = 16;

// For one key, two and so on. They are as the leaders would choose them, in a pool of this size
// (meta/leader/writes/placement.h).
std::vector<Object> ShapesOf(const MetaBenchOptions& options) {
  std::vector<Object> shapes;
  for (uint32_t keys = 1; keys <= kMaxRunMembers && IsObjectSize(keys * options.object_bytes); ++keys) {
    const auto size_bytes = static_cast<uint32_t>(keys * options.object_bytes);
    const uint32_t pieces =
        options.replicas > 0 ? 1 : DataPiecesFor(size_bytes / kLeastPieceBytes, options.nodes, options.nodes);
    shapes.push_back({.size_bytes = size_bytes,
                      .wanted_replicas = options.replicas > 0 ? options.replicas : pieces + 1,
                      .data_pieces = pieces,
                      .member_count = keys > 1 ? keys : 0});
  }
  return shapes;
}

// The first kGroupNodes are the group's. Real placement pairs any rack with any other, so the sources of one
// rack's repair lie in all the rest.
std::array<uint8_t, Ledger::kRacks> ShuffledRacks(uint64_t group, uint32_t racks) {
  std::array<uint8_t, Ledger::kRacks> order{};
  std::iota(order.begin(), order.end(), uint8_t{0});
  uint64_t draws = Mix(~group);
  for (uint32_t i = 0; i < std::min(kGroupNodes, racks); ++i) {
    std::swap(order[i], order[i + draws % (racks - i)]);
    draws /= racks - i;
  }
  return order;
}

}  // namespace

using State = Ledger::Replica::State;

Ledger::Replica* Ledger::Row::Find(uint64_t replica) {
  const auto found = std::ranges::find(replicas, replica, &Replica::id);
  return found == std::end(replicas) ? nullptr : found;
}

Ledger::Replica* Ledger::Row::Find(uint32_t node, wire::Tier tier) {
  const auto found = std::ranges::find_if(
      replicas, [&](const Replica& each) { return each.exists() && each.node == node && each.tier == tier; });
  return found == std::end(replicas) ? nullptr : found;
}

// A freed replica's place is taken last, so that a leader which names it again is caught at that.
Ledger::Replica* Ledger::Row::Seal(uint64_t replica, uint32_t node, wire::Tier tier) {
  for (const State wanted : {State::kVacant, State::kFreed}) {
    for (Replica& place : replicas) {
      if (State expected = wanted; !place.state.compare_exchange_strong(expected, State::kSealed)) continue;
      place.node = static_cast<uint16_t>(node);
      place.tier = tier;
      place.leased_until = 0;
      place.id = replica;
      return &place;
    }
  }
  return nullptr;
}

// Pages that are never touched cost nothing.
template <typename Item>
std::span<Item> Ledger::Map(uint64_t count) {
  const size_t size_bytes = count * sizeof(Item);
  void* memory =
      mmap(nullptr, size_bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (memory == MAP_FAILED) throw std::bad_alloc();
  mappings_.emplace_back(static_cast<std::byte*>(memory), size_bytes);
  return {static_cast<Item*>(memory), count};
}

Ledger::Ledger(const MetaBenchOptions& options)
    : prompts_(options, options.run_bytes > 0 ? options.run_bytes : client::Settings().most_run_bytes),
      objects_(prompts_.first_objects()),
      nodes_(options.nodes),
      shapes_(ShapesOf(options)),
      origin_(Now()),
      header_(Map<Header>(1).data()),
      rows_(Map<Row>(std::min<uint64_t>(
          objects_ +
              static_cast<uint64_t>(2 * options.ramp * (options.puts_per_s + 1) * (options.seconds + 1000)),
          ~0U))),
      machines_(Map<Machine>(nodes_ + kSpareNodes)),
      sessions_(Map<std::atomic<uint64_t>>(machines_.size() * meta::kMaxShards)) {
  header_->size = objects_;
  header_->keys = options.objects;
  for (uint32_t tenant = 0; tenant < options.tenants; ++tenant)
    namespaces_.push_back(HashNamespace(NamespaceOfTenant(tenant)));
  for (Machine& machine : machines_.first(nodes_)) machine.life = Life::kRunning;
}

Ledger::~Ledger() {
  for (const auto mapping : mappings_) munmap(mapping.data(), mapping.size());
}

ObjectNumber Ledger::Add(KeySpan keys) const {
  const ObjectNumber object = header_->size++;
  if (object >= rows_.size())
    throw std::runtime_error("the run has made more Puts than it can keep track of");
  rows_[object].keys = keys;
  return object;
}

absl::InlinedVector<uint16_t, Ledger::kMostHolders> Ledger::FirstNodesOf(ObjectNumber object) const {
  const uint64_t group = Mix(prompts_.PromptOf(KeysOf(object).first));
  const uint32_t replicas = ShapeOf(object).wanted_replicas;
  const uint32_t racks = std::min(kRacks, nodes_);
  const auto order = ShuffledRacks(group, racks);
  absl::InlinedVector<uint16_t, kMostHolders> holders;
  for (uint32_t i = 0; i < replicas; ++i) {
    const uint32_t member = (object * replicas + i) % std::min(kGroupNodes, racks);
    const uint32_t rack = order[member];
    const uint32_t in_rack =
        static_cast<uint32_t>(Mix(group + member)) % ((nodes_ - rack + kRacks - 1) / kRacks);
    holders.push_back(static_cast<uint16_t>(rack + kRacks * in_rack));
  }
  return holders;
}

wire::Tier Ledger::FirstTierOf(ObjectNumber object) const {
  return std::min(object, objects_ - 1 - object) < objects_in_memory() / 2 ? wire::MEMORY : wire::SSD;
}

void Ledger::Preload(uint32_t part, uint32_t parts) const {
  const auto end = static_cast<ObjectNumber>(uint64_t{objects_} * (part + 1) / parts);
  for (auto object = static_cast<ObjectNumber>(uint64_t{objects_} * part / parts); object < end; ++object) {
    Row& row = rows_[object];
    uint64_t ids = 0;
    const auto next_id = [&] { return Mix(++ids << 32 | object); };
    row.id = next_id();
    row.keys = KeysOf(object);
    row.group = prompts_.PromptOf(row.keys.first) + 1;
    const Object& shape = ShapeOf(object);
    const auto holders = FirstNodesOf(object);
    for (uint32_t i = 0; i < holders.size(); ++i) {
      Replica& replica = row.replicas[i];
      replica.id = Raw(shape.NewReplicaId(i % shape.piece_count(), next_id()));
      replica.node = holders[i];
      replica.tier = FirstTierOf(object);
      replica.state.store(State::kPublished, std::memory_order_relaxed);
    }
    row.flags.store(kStored, std::memory_order_relaxed);
  }
}

void Ledger::MapFirstObjects() const { madvise(rows_.data(), objects_ * sizeof(Row), MADV_POPULATE_READ); }

double Ledger::StoredBytesPerKey() const {
  double bytes = 0;
  ObjectNumber object = 0;
  for (; object < objects_ && prompts_.PromptOf(KeysOf(object).first) == 0; ++object)
    bytes += static_cast<double>(ShapeOf(object).stored_bytes());
  return bytes / KeysOf(object - 1).end();
}

Key Ledger::KeyOf(ObjectNumber object, uint32_t place) const {
  const KeyNumber first = KeysOf(object).first;
  const uint64_t digest = Mix(uint64_t{object} * kMaxRunMembers + place);
  return {namespaces_[first / kKeysInARow % namespaces_.size()],
          (digest & ~kShardBits) | (Mix(prompts_.GroupOf(first)) & kShardBits), digest << 32 | object};
}

Key Ledger::KeyOf(ObjectNumber object) const {
  Key key = KeyOf(object, 0);
  if (ShapeOf(object).is_run()) key.low ^= ~uint64_t{0} << 32;
  return key;
}

Checksum Ledger::ChecksumOf(ObjectNumber object, uint32_t place) const {
  return {Mix(rows_[object].id), ~rows_[object].id + place};
}

std::string Ledger::ListOf(ObjectNumber object, bool with_checksums) const {
  absl::InlinedVector<RunMember, kKeysInARow> list(ShapeOf(object).member_count);
  for (uint32_t place = 0; place < list.size(); ++place) {
    const Key key = KeyOf(object, place);
    list[place] = {key.high, key.low, with_checksums ? ChecksumOf(object, place) : Checksum{}};
  }
  return std::string(Packed<RunMember>(list));
}

void Ledger::Describe(ObjectNumber object, wire::Object* out) const {
  Object whole = ShapeOf(object);
  whole.key = KeyOf(object);
  whole.generation = Generation{rows_[object].generation};
  whole.epoch = Epoch{rows_[object].epoch};
  whole.id = ObjectId{rows_[object].id};
  whole.group = GroupId{rows_[object].group};
  whole.checksum = ChecksumOf(object, whole.member_count);
  ToWire(whole, out);
  if (whole.is_run()) out->set_members(ListOf(object, /*with_checksums=*/true));
}

std::string Ledger::NameOf(uint32_t node) { return absl::StrCat("stand-in-", node); }

// As long as a real one, and too long for a string to hold without allocating.
std::string Ledger::AddressOf(uint32_t node) { return absl::StrCat("127.100.100.100:", node + 1); }

uint16_t Ledger::NodeAt(const std::string& address) {
  uint32_t port = 0;
  KVTARN_CHECK(absl::SimpleAtoi(address.substr(address.rfind(':') + 1), &port));
  return static_cast<uint16_t>(port - 1);
}

std::atomic<uint64_t>& Ledger::Session(uint32_t node, ShardId shard) const {
  return sessions_[Raw(shard) * machines_.size() + node];
}

void Ledger::NoteHeartbeat(uint32_t node, Instant now) const {
  const Millis before = machines_[node].beat_at.load();
  if (before != 0 && now - FromMillis(before) > Timing().grace) machines_[node].returned_at = ToMillis(now);
  machines_[node].beat_at = std::max<Millis>(ToMillis(now), 1);
}

bool Ledger::HoldersOutstayed(const Row& row, Instant now) const {
  const Duration grace = Timing().grace;
  const Object& shape = shapes_[row.keys.count - 1];
  bool any = false;
  std::set<uint32_t> at_hand;
  for (const Replica& replica : row.replicas) {
    const Machine& machine = machines_[replica.node];
    if (!replica.exists() || machine.life == Life::kDead) continue;
    // One that has returned gets as long again for its inventory.
    const bool outstayed = (machine.beat_at != 0 && now - FromMillis(machine.beat_at) > grace) ||
                           (machine.returned_at != 0 && now - FromMillis(machine.returned_at) < grace);
    any |= outstayed;
    if (!outstayed) at_hand.insert(shape.PieceOf(ReplicaId{replica.id}));
  }
  return any && at_hand.size() < shape.data_pieces;
}

Ledger::Audit Ledger::TakeAudit(uint64_t quota_evictions) const {
  Audit audit;
  for (const Row& row : rows_.first(size())) {
    const uint16_t flags = row.flags.load(std::memory_order_relaxed);
    const bool evicted = flags & kEvicted;
    const uint64_t keys = row.keys.count - ((flags & kRemoved) != 0);
    if (keys == 0) continue;
    if (!evicted && flags & (kStored | kFound)) audit.kept += keys;
    if (!(flags & kStored)) continue;
    if (evicted ? flags & kProposed : !(flags & kMissed)) continue;
    if (evicted && quota_evictions >= keys) {
      quota_evictions -= keys;
      continue;
    }
    if (std::exchange(audit.lost, audit.lost + keys) >= kMostLossesShown) continue;
    const auto object = static_cast<ObjectNumber>(&row - rows_.data());
    std::cerr << "lost " << ToString(KeyOf(object)) << (evicted ? ": freed unproposed;" : ": missed;");
    for (const Replica& replica : row.replicas) {
      if (replica.state == State::kVacant) continue;
      std::cerr << " " << NameOf(replica.node) << "/" << wire::Tier_Name(replica.tier)
                << (replica.exists() ? "" : "/freed");
    }
    std::cerr << "\n";
  }
  return audit;
}

}  // namespace kvtarn::bench
