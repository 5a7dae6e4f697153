#include "node/replicas/memory_wiper.h"

#include <gtest/gtest.h>

#include <map>

#include "base/random.h"

namespace kvtarn::node {
namespace {

TEST(MemoryWiperTest, LeavesExactlyTheBytesOfReplicasThatAreHeldOrPinned) {
  std::vector<std::byte> memory(4 << 20);
  ReplicaTable table(memory, {.granule_bytes = 4096}, 1);
  MemoryWiper wiper(table, memory, Timing());
  Random random(1);
  Instant now = Instant{} + 1h;
  std::map<uint64_t, Pin> pins;
  for (int round = 0; round < 20; ++round) {
    for (int step = 0; step < 100; ++step) {
      const uint64_t id = 1 + random.Below(40);
      if (Replica* held = table.Find(ReplicaId{id})) {
        table.Drop(*held);
      } else if (pins.contains(id)) {
        pins.erase(id);
      } else {
        const Object object{.key = {.low = id},
                            .size_bytes = static_cast<uint32_t>(1 + random.Below(100'000))};
        Replica& replica = *table.Add(ReplicaId{id}, object, wire::MEMORY);
        ASSERT_TRUE(table.Reserve(replica));
        const Pin& pin = pins.emplace(id, Pin(table, replica)).first->second;
        for (const auto piece : pin.bytes(0, object.size_bytes))
          std::ranges::fill(piece, static_cast<std::byte>(id));
      }
      wiper.Poll(now += 100ms);
    }
    for (const Instant end = now + Timing().max_lease + 1s; now < end;) now = wiper.Poll(now);

    std::array<uint64_t, 41> counts{};
    for (const std::byte byte : memory) ++counts.at(std::to_integer<size_t>(byte));
    for (uint64_t id = 1; id <= 40; ++id)
      ASSERT_EQ(counts.at(id), pins.contains(id) ? pins.at(id).replica().object.size_bytes : 0) << round;
  }
}

}  // namespace
}  // namespace kvtarn::node
