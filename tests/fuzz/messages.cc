// Well-formed messages with hostile values. A simulated pool runs its usual traffic, and the input says which
// fields of which messages to spoil, so the ids around them are real and the logic is reached in depth.
// Meanwhile an intruder reads and writes at the nodes.
//
// Answers may then be anything, but no process may crash or spin, and every call must end in time and then
// leave its buffers alone. What metadata servers tell each other is left alone: replication tolerates
// failures, not lies. FUZZ_TRACE=1 prints all that happens.
#include "fuzz/intruder.h"
#include "fuzz/target.h"
#include "sim/workload.h"

namespace kvtarn::fuzz {
namespace {

bool Holds(const Message& message, const FieldDescriptor* field) {
  const auto& access = *message.GetReflection();
  return field->is_repeated() ? access.FieldSize(message, field) > 0 : access.HasField(message, field);
}

}  // namespace

void Fuzz(std::string_view bytes) {
  FuzzedDataProvider input(reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size());
  const uint64_t seed = input.ConsumeIntegral<uint8_t>();
  // Most lies go to one kind of message, or heartbeats would get them all. With few others, the pool gets
  // further.
  const auto& kinds = *wire::Message::descriptor();
  const FieldDescriptor* aim = kinds.field(input.ConsumeIntegralInRange(0, kinds.field_count() - 1));
  const int rarity = input.PickValueInArray({3, 15, 63, 255});
  sim::World world(seed, sim::Settings::Draw(seed), /*tracing=*/std::getenv("FUZZ_TRACE") != nullptr);
  world.network.on_sent.clear();  // The checks of the promises, which believe what they hear.
  world.network.on_received.clear();
  world.scheduler.excuses = [](std::string_view check) {
    return check != "spin" && check != "deadline" && check != "buffer" && check != "etcd";
  };
  Intruder intruder(world, input);
  world.network.filter = [&](sim::Packet& packet) {
    intruder.Overhear(*packet.message);
    if (packet.message->has_replication()) return true;
    const bool aimed = Holds(*packet.message, aim);
    if (const int odds = aimed ? 2 : rarity; input.ConsumeIntegralInRange(0, odds) != odds) return true;
    for (int n = input.ConsumeIntegralInRange(1, 3); n > 0; --n)
      Spoil(*packet.message, input, aimed ? aim : nullptr);
    if (world.scheduler.tracing()) world.scheduler.Trace("  spoilt: ", packet.message->ShortDebugString());
    return true;
  };
  sim::Workload workload(world);
  for (sim::Process* process : world.network.processes()) process->Start();
  workload.Start();
  intruder.Step();
  while (world.scheduler.now() < 2s && input.remaining_bytes() > 0 && world.scheduler.failure().empty()) {
    world.scheduler.RunFor(100ms);
    // So that lies come back from a backup, an inventory or a disk.
    const size_t victim = input.ConsumeIntegral<uint8_t>() % 64;
    if (victim == 0 || victim > world.metas.size() + world.nodes.size()) continue;
    intruder.HangUp();
    world.network.processes()[victim - 1]->Kill();
    world.network.processes()[victim - 1]->Start();
  }
  world.scheduler.RunFor(300ms);
  std::fputs(world.scheduler.failure().c_str(), stderr);
  KVTARN_CHECK(world.scheduler.failure().empty());
}

}  // namespace kvtarn::fuzz
