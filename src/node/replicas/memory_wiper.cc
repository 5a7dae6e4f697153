#include "node/replicas/memory_wiper.h"

#include <cstring>

namespace kvtarn::node {
namespace {

// Transfers wait for a step, which takes about a tenth of the time between two.
constexpr uint64_t kBytesPerStep = 1 << 20;
constexpr size_t kStretchesPerStep = 256;
constexpr Duration kStepPeriod = 1ms;

}  // namespace

MemoryWiper::MemoryWiper(ReplicaTable& table, std::span<std::byte> memory, const Timing& timing)
    : table_(table), memory_(memory), period_(timing.max_lease / 2) {
  table_.OnMemory(std::bind_front(&MemoryWiper::WipePadding, this), [this](const Replica& replica) {
    for (const Extent& extent : replica.extents) fresh_.Include(extent.offset, extent.offset + extent.length);
  });
}

MemoryWiper::~MemoryWiper() {
  table_.OnMemory([](const Replica&) {}, [](const Replica&) {});
}

// Its writer overwrites the rest.
void MemoryWiper::WipePadding(const Replica& replica) {
  uint64_t payload_bytes = replica.object.piece_bytes();
  for (const Extent& extent : replica.extents) {
    const uint64_t used = std::min(payload_bytes, extent.length);
    payload_bytes -= used;
    std::memset(memory_.data() + extent.offset + used, 0, extent.length - used);
  }
}

Instant MemoryWiper::Poll(Instant now) {
  if (now < next_step_) return next_step_;
  if (due_.total_bytes() == 0) {
    if (now < next_period_) return next_period_;
    next_period_ = now + period_;
    due_ = std::exchange(waiting_, std::exchange(fresh_, {}));
  }
  uint64_t left = kBytesPerStep;
  for (size_t step = 0; step < kStretchesPerStep && left > 0 && due_.total_bytes() > 0; ++step) {
    const auto [begin, end] = due_.First().value();
    const Extent free = table_.memory().FreeWithin({begin, end - begin}, left).value_or(Extent{end, 0});
    std::memset(memory_.data() + free.offset, 0, free.length);
    due_.Take(begin, free.offset + free.length);
    left -= free.length;
  }
  return due_.total_bytes() > 0 ? next_step_ = now + kStepPeriod : next_period_;
}

}  // namespace kvtarn::node
