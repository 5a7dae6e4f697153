#include "bench/replay/plan.h"

#include <map>

#include "bench/memory.h"
#include "bench/replay/ideal_lru.h"
#include "bench/replay/link_limit.h"
#include "bench/stats.h"
#include "bench/tape.h"

namespace kvtarn::bench {
namespace {

// A request is expected to hold its buffers for three times the link limit, and a generous time for the rest.
void SizeBuffers(Plan& plan, const Setup& setup) {
  const double least_hold_s = setup.servers() > 0 ? 1 : 0.35;
  Samples all;
  for (const Script& script : plan.scripts) {
    for (const Sample& sample : script) all.push_back(&sample);
  }
  const LinkLimit limit(setup, all, IdealBytes);
  for (const Script& script : plan.scripts) {
    uint64_t longest = 0, held = 0, most_held = 0;
    std::multimap<double, uint64_t> returns;  // Bytes, by when they come back.
    for (const Sample& sample : script) {
      while (!returns.empty() && returns.begin()->first < sample.arrival_s()) {
        held -= returns.extract(returns.begin()).mapped();
      }
      const uint64_t bytes = Arena::Footprint(sample.ids_size(), sample.chunk_bytes());
      const double hold_s = least_hold_s + std::min(3 * limit.Ms(sample) / 1e3, setup.timeout_s());
      returns.emplace(sample.arrival_s() + hold_s, bytes);
      held += bytes;
      most_held = std::max(most_held, held);
      longest = std::max(longest, bytes);
    }
    plan.least_buffer_bytes.push_back(longest);
    plan.ample_buffer_bytes.push_back(most_held);
  }
}

// Takes from each request the chunks that its server's engine still has, and returns those. One that needs no
// more does not reach the pool, and goes.
std::vector<std::vector<uint64_t>> TakeHeldByEngines(Trace& trace, const Setup& setup) {
  if (setup.engine_cache_bytes() == 0) return std::vector<std::vector<uint64_t>>(trace.size());
  std::map<uint32_t, IdealLru> engines;
  std::vector<std::vector<uint64_t>> held;
  for (Request& request : trace) {
    IdealLru& engine =
        engines.try_emplace(*request.client % setup.servers(), setup.engine_cache_bytes()).first->second;
    const auto lacking = std::ranges::find_if_not(request.ids, [&](uint64_t id) { return engine.Holds(id); });
    engine.Use(request.ids, request.chunk_bytes);
    if (lacking != request.ids.end()) held.emplace_back(request.ids.begin(), lacking);
    request.ids.erase(request.ids.begin(), lacking);
  }
  std::erase_if(trace, [](const Request& request) { return request.ids.empty(); });
  return held;
}

}  // namespace

double PackedShare(const Setup& setup) { return setup.packed_share() > 0 ? setup.packed_share() : 1; }

uint64_t CacheBytes(const Setup& setup) {
  return static_cast<uint64_t>(static_cast<double>(setup.capacity_bytes()) /
                               std::max(setup.redundancy(), 1.0) / PackedShare(setup));
}

Plan MakePlan(Trace trace, uint64_t run, const Setup& setup) {
  const uint32_t clients = setup.clients();
  if (setup.servers() > 0)
    Route(trace, setup.servers(), clients, setup.has_stickiness() ? setup.stickiness() : kUsualStickiness);
  // The same id at another size is another model's chunk.
  for (Request& request : trace) {
    for (uint64_t& id : request.ids) id = Mix(Mix(id ^ run) + request.chunk_bytes);
  }
  const std::vector<std::vector<uint64_t>> held = TakeHeldByEngines(trace, setup);
  const std::vector<uint32_t> ideal = IdealPrefixes(trace, CacheBytes(setup));
  const auto whole_bytes =
      static_cast<uint64_t>(static_cast<double>(setup.capacity_bytes()) / PackedShare(setup));
  const std::vector<uint32_t> ideal_raw = IdealPrefixes(trace, whole_bytes);
  const std::vector<uint32_t> ideal_three_quarters = IdealPrefixes(trace, whole_bytes / 4 * 3);

  Plan plan{.scripts = std::vector<Script>(clients)};
  std::vector<double> restore_bytes;
  for (size_t i = 0; i < trace.size(); ++i) {
    const Request& request = trace[i];
    const uint32_t client = request.client.value_or(i) % clients;
    Sample& sample = plan.scripts[client].emplace_back();
    sample.set_client(client);
    sample.set_server(setup.servers() > 0 ? client % setup.servers() : 0);
    sample.set_arrival_s(ToSeconds(request.arrival));
    sample.mutable_ids()->Add(request.ids.begin(), request.ids.end());
    sample.mutable_held_ids()->Add(held[i].begin(), held[i].end());
    sample.set_chunk_bytes(request.chunk_bytes);
    sample.set_ideal(ideal[i]);
    sample.set_ideal_raw(ideal_raw[i]);
    sample.set_ideal_three_quarters(ideal_three_quarters[i]);
    plan.largest_chunk_bytes = std::max(plan.largest_chunk_bytes, request.chunk_bytes);
    if (request.arrival < trace.back().arrival * kWarmUpShare) continue;
    restore_bytes.push_back(static_cast<double>(ideal[i]) * request.chunk_bytes);
    if (ideal[i] == 1) plan.one_chunk_sizes.push_back(request.chunk_bytes);
  }
  plan.floor_bytes = static_cast<uint64_t>(Percentile(restore_bytes, 0.99));
  if (plan.floor_bytes == 0) plan.floor_bytes = plan.largest_chunk_bytes;  // Next to nothing ever hits.
  SizeBuffers(plan, setup);
  return plan;
}

}  // namespace kvtarn::bench
