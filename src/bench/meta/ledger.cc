#include "bench/meta/ledger.h"

#include <absl/strings/str_cat.h>
#include <sys/mman.h>

#include <cstdio>

#include "base/check.h"
#include "bench/tape.h"
#include "meta/control/record.h"
#include "net/clock.h"
#include "wire/convert.h"

namespace kvtarn::bench {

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
    : objects_(options.objects),
      nodes_(options.nodes),
      origin_(Now()),
      header_(Map<Header>(1).data()),
      rows_(Map<Row>(std::min<uint64_t>(
          objects_ +
              static_cast<uint64_t>(2 * options.ramp * (options.puts_per_s + 1) * (options.seconds + 1000)),
          ~0U))),
      attachments_(Map<std::atomic<uint64_t>>(uint64_t{nodes_} * meta::kMaxShards)),
      pins_(Map<std::atomic<Pin>>(uint64_t{options.leases} * 4 + 1024)) {
  header_->size = objects_;
}

Ledger::~Ledger() {
  for (const auto mapping : mappings_) munmap(mapping.data(), mapping.size());
}

ObjectNumber Ledger::Add() const {
  const ObjectNumber object = header_->size++;
  if (object >= rows_.size())
    throw std::runtime_error("the run has made more Puts than it can keep track of");
  return object;
}

std::pair<uint16_t, uint16_t> Ledger::FirstNodesOf(ObjectNumber object) const {
  const uint64_t draw = Mix(~uint64_t{object});
  const uint32_t first = static_cast<uint32_t>(draw) % nodes_;
  const uint32_t second = (first + 1 + static_cast<uint32_t>(draw >> 32) % (nodes_ - 1)) % nodes_;
  return {first, second};
}

void Ledger::Preload(uint32_t part, uint32_t parts) const {
  const auto end = static_cast<ObjectNumber>(uint64_t{objects_} * (part + 1) / parts);
  for (auto object = static_cast<ObjectNumber>(uint64_t{objects_} * part / parts); object < end; ++object) {
    Row& row = rows_[object];
    row.id = Mix(uint64_t{1} << 32 | object);
    row.replicas[0] = Mix(uint64_t{2} << 32 | object);
    row.replicas[1] = Mix(uint64_t{3} << 32 | object);
    std::tie(row.nodes[0], row.nodes[1]) = FirstNodesOf(object);
    row.flags.store(kStored | kHeld | kHeld << 1, std::memory_order_relaxed);
  }
}

ObjectNumber Ledger::LatestAt(uint64_t place) const {
  const ObjectNumber newest = size() - 1;
  return newest - (newest - static_cast<ObjectNumber>(place % objects_)) % objects_;
}

Key Ledger::KeyOf(ObjectNumber object) {
  static const NamespaceId kNamespace = HashNamespace("bench");
  return {kNamespace, Mix(object), Mix(object) << 32 | object};
}

void Ledger::Describe(ObjectNumber object, wire::Object* out) const {
  ToWire(KeyOf(object), out->mutable_key());
  out->set_epoch(rows_[object].epoch);
  out->set_id(rows_[object].id);
  out->set_size_bytes(kObjectBytes);
  out->set_wanted_replicas(2);
  ToWire(Checksum{Mix(rows_[object].id), ~rows_[object].id}, out->mutable_checksum());
}

std::string Ledger::AddressOf(uint32_t node) {
  return absl::StrCat("127.100.", node / 256, ".", node % 256, ":1");
}

uint16_t Ledger::NodeAt(const std::string& address) {
  unsigned high = 0;
  unsigned low = 0;
  KVTARN_CHECK(std::sscanf(address.c_str(), "127.100.%u.%u", &high, &low) == 2);
  return static_cast<uint16_t>(high * 256 + low);
}

std::atomic<uint64_t>& Ledger::Attachment(uint32_t node, ShardId shard) const {
  return attachments_[uint64_t{Raw(shard)} * nodes_ + node];
}

Ledger::Audit Ledger::TakeAudit() const {
  Audit audit;
  for (const Row& row : rows_.first(size())) {
    const uint16_t flags = row.flags.load(std::memory_order_relaxed);
    if (!(flags & kStored)) continue;
    const bool freed = flags & kEitherFreed;
    audit.kept += !freed;
    audit.lost += freed ? !(flags & kProposed) : (flags & kMissed) != 0;
  }
  return audit;
}

}  // namespace kvtarn::bench
