#include "bench/replay/plan.h"

#include "bench/memory.h"
#include "bench/replay/ideal_lru.h"
#include "bench/stats.h"
#include "bench/tape.h"

namespace kvtarn::bench {

Plan MakePlan(Trace trace, uint64_t run, uint32_t clients, uint64_t cache_bytes) {
  // The same id at another size is another model's chunk.
  for (Request& request : trace) {
    for (uint64_t& id : request.ids) id = Mix(Mix(id ^ run) + request.chunk_bytes);
  }
  const std::vector<uint32_t> ideal = IdealPrefixes(trace, cache_bytes);

  Plan plan{.scripts = std::vector<Script>(clients)};
  std::vector<double> restore_bytes;
  for (size_t i = 0; i < trace.size(); ++i) {
    const Request& request = trace[i];
    Sample& sample = plan.scripts[request.client.value_or(i) % clients].emplace_back();
    sample.set_arrival_s(ToSeconds(request.arrival));
    sample.mutable_ids()->Add(request.ids.begin(), request.ids.end());
    sample.set_chunk_bytes(request.chunk_bytes);
    sample.set_ideal(ideal[i]);
    plan.largest_chunk_bytes = std::max(plan.largest_chunk_bytes, request.chunk_bytes);
    if (request.arrival < trace.back().arrival * kWarmUpShare) continue;
    restore_bytes.push_back(static_cast<double>(ideal[i]) * request.chunk_bytes);
    if (ideal[i] == 1) plan.one_chunk_sizes.push_back(request.chunk_bytes);
  }
  plan.floor_bytes = static_cast<uint64_t>(Percentile(restore_bytes, 0.99));
  if (plan.floor_bytes == 0) plan.floor_bytes = plan.largest_chunk_bytes;  // Next to nothing ever hits.
  return plan;
}

uint64_t BufferBytes(const Script& script, uint64_t least_bytes, uint64_t most_bytes) {
  constexpr double kHoldSeconds = 0.35;  // A generous time for a restore and its check.
  const auto footprint = [](const Sample& sample) {
    return Arena::Footprint(sample.ids_size(), sample.chunk_bytes());
  };
  uint64_t longest = 0, held = 0, most_held = 0;
  auto oldest = script.begin();
  for (const Sample& sample : script) {
    for (; oldest->arrival_s() + kHoldSeconds < sample.arrival_s(); ++oldest) held -= footprint(*oldest);
    held += footprint(sample);
    most_held = std::max(most_held, held);
    longest = std::max(longest, footprint(sample));
  }
  return std::max(longest, std::clamp(most_held, least_bytes, most_bytes));
}

}  // namespace kvtarn::bench
