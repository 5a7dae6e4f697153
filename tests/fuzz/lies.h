// A simulated pool that runs its usual traffic while it is told lies. The input says which fields of which
// messages to spoil, so the ids around them are real and the logic is reached in depth.
//
// Answers may then be anything, but no process may crash or spin, and every call must end in time and then
// leave its buffers alone. FUZZ_TRACE=1 prints all that happens.
#pragma once

#include "fuzz/spoil.h"
#include "fuzz/target.h"
#include "sim/workload.h"

namespace kvtarn::fuzz {

class LiedToPool {
 public:
  explicit LiedToPool(FuzzedDataProvider& input) : LiedToPool(input, input.ConsumeIntegral<uint8_t>()) {}

  sim::World& world() { return world_; }

  // Most lies go to one field of `Kind`, or heartbeats would get them all. With few others, the pool gets
  // further.
  template <typename Kind>
  void Aim() {
    aim_ = Kind::descriptor()->field(input_.ConsumeIntegralInRange(0, Kind::descriptor()->field_count() - 1));
    rarity_ = input_.PickValueInArray({3, 15, 63, 255});
  }

  // Takes a message of the kind that was aimed at.
  void MaybeSpoil(Message& message) {
    const auto& access = *message.GetReflection();
    const bool aimed =
        aim_->is_repeated() ? access.FieldSize(message, aim_) > 0 : access.HasField(message, aim_);
    if (const int odds = aimed ? 2 : rarity_; input_.ConsumeIntegralInRange(0, odds) != odds) return;
    for (int n = input_.ConsumeIntegralInRange(1, 3); n > 0; --n)
      Spoil(message, input_, aimed ? aim_ : nullptr);
    if (world_.scheduler.tracing()) world_.scheduler.Trace("  spoilt: ", message.ShortDebugString());
  }

  // Restarts a server now and then, so that lies come back from a backup, an inventory or a disk.
  void Run(const std::function<void()>& before_restart) {
    sim::Workload workload(world_);
    for (sim::Process* process : world_.network.processes()) process->Start();
    workload.Start();
    while (world_.scheduler.now() < 2s && input_.remaining_bytes() > 0 &&
           world_.scheduler.failure().empty()) {
      world_.scheduler.RunFor(100ms);
      const size_t victim = input_.ConsumeIntegral<uint8_t>() % 64;
      if (victim == 0 || victim > world_.metas.size() + world_.nodes.size()) continue;
      before_restart();
      world_.network.processes()[victim - 1]->Kill();
      world_.network.processes()[victim - 1]->Start();
    }
    world_.scheduler.RunFor(300ms);
    std::fputs(world_.scheduler.failure().c_str(), stderr);
    KVTARN_CHECK(world_.scheduler.failure().empty());
  }

 private:
  LiedToPool(FuzzedDataProvider& input, uint64_t seed)
      : input_(input),
        world_(seed, sim::Settings::Draw(seed), /*tracing=*/std::getenv("FUZZ_TRACE") != nullptr) {
    world_.network.on_sent.clear();  // The checks of the promises, which believe what they hear.
    world_.network.on_received.clear();
    world_.scheduler.excuses = [](std::string_view check) {
      return check != "spin" && check != "deadline" && check != "buffer" && check != "etcd";
    };
  }

  FuzzedDataProvider& input_;
  sim::World world_;
  const FieldDescriptor* aim_ = nullptr;
  int rarity_ = 0;
};

}  // namespace kvtarn::fuzz
