#include "bench/replay/surge_cost.h"

#include "bench/replay/ideal_lru.h"
#include "bench/replay/plan.h"

namespace kvtarn::bench {
namespace {

// Of the restores that succeeded and the Puts that stored. A call's bytes are spread evenly over its time.
double GoodGbitPerS(const Samples& all, double from_s, double until_s) {
  const auto share = [&](double began_s, double ended_s) {
    return Ratio(std::max(0.0, std::min(ended_s, until_s) - std::max(began_s, from_s)), ended_s - began_s);
  };
  const double bytes = Total(all, [&](const Sample& s) {
    return (Failed(s) ? 0 : RestoredBytes(s) * share(s.began_s(), s.ended_s())) +
           StoredBytes(s) * share(s.ended_s() + ToSeconds(kPublishDelay), s.published_s());
  });
  return Ratio(bytes * 8 / kGB, until_s - from_s);
}

}  // namespace

Report SurgeCost(const Setup& setup, const Samples& all) {
  const double from_s = setup.seconds() * kSurgeFrom;
  const double until_s = setup.seconds() * kSurgeUntil;
  const Samples before = Arriving(all, setup.seconds() * kWarmUpShare / 2, from_s - setup.timeout_s() / 10);
  const Samples during = Arriving(all, from_s, until_s);
  const double normal_ms = 2 * Percentile(Each(before, WaitMs), 1);
  const Samples slow = Where(all, [&](const Sample& sample) { return WaitMs(sample) > normal_ms; });
  const double recovered_s = std::max(until_s, Percentile(Each(slow, &Sample::arrival_s), 1));
  const auto call_ms = [](const Sample& s) {
    return std::max(s.ended_s() - s.arrival_s(), s.published_s() - s.ended_s() - ToSeconds(kPublishDelay)) *
           1e3;
  };
  return {{"offered_gbit_per_s", Figure(Ratio(Total(during, PromptBytes) * 8 / kGB, until_s - from_s))},
          {"goodput_gbit_per_s", Figure(GoodGbitPerS(all, (from_s + until_s) / 2, until_s))},
          {"early_goodput_gbit_per_s",
           Figure(GoodGbitPerS(all, from_s + ToSeconds(kPublishDelay), until_s - setup.timeout_s()))},
          {"restores", during.size()},
          {"errors", Count(during, Failed)},
          {"longest_call_ms", Figure(Percentile(Each(all, call_ms), 1))},
          {"p99_before_ms", Figure(P99Ms(before))},
          {"recovery_s", Figure(recovered_s - until_s)},
          {"p99_from_2_s_after_ms", Figure(P99Ms(Arriving(all, until_s + 2, kInfinite)))}};
}

}  // namespace kvtarn::bench
