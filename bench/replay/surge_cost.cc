#include "bench/replay/surge_cost.h"

#include "bench/replay/ideal_lru.h"
#include "bench/replay/link_limit.h"
#include "bench/replay/plan.h"

namespace kvtarn::bench {
namespace {

Samples Succeeded(const Samples& all) { return Where(all, std::not_fn(Failed)); }

double GoodGbitPerS(const Samples& all, double from_s, double until_s) {
  const double bytes = RestoredBetween(Succeeded(all), from_s, until_s) + StoredBetween(all, from_s, until_s);
  return Ratio(bytes * 8 / kGB, until_s - from_s);
}

Report LinkUse(const Setup& setup, const Samples& all, double from_s, double until_s) {
  const double middle_s = (from_s + until_s) / 2;
  const double stored = StoredBetween(all, middle_s, until_s) * setup.redundancy();
  const auto share = [&](const Samples& restores) {
    return Figure(Ratio((RestoredBetween(restores, middle_s, until_s) + stored) * RemoteShare(setup),
                        LinkBytesPerS(setup) * setup.servers() * (until_s - middle_s)));
  };
  // The limit is worked out as if the surge had left no queue.
  const Samples after = Arriving(all, until_s + 2, kInfinite);
  return {{"useful_share_of_links", share(all)},
          {"without_short_restores", share(Succeeded(all))},
          {"link_limit_from_2_s_after_ms", Figure(LinkLimit(setup, after).P99Ms(after))},
          {"errors_from_2_s_after", Count(after, Failed)}};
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
  Report report = {
      {"offered_gbit_per_s", Figure(Ratio(Total(during, PromptBytes) * 8 / kGB, until_s - from_s))},
      {"goodput_gbit_per_s", Figure(GoodGbitPerS(all, (from_s + until_s) / 2, until_s))},
      {"early_goodput_gbit_per_s",
       Figure(GoodGbitPerS(all, from_s + ToSeconds(kPublishDelay), until_s - setup.timeout_s()))},
      {"restores", during.size()},
      {"errors", Count(during, Failed)},
      {"longest_call_ms", Figure(Percentile(Each(all, call_ms), 1))},
      {"p99_before_ms", Figure(P99Ms(before))},
      {"recovery_s", Figure(recovered_s - until_s)},
      {"p99_from_2_s_after_ms", Figure(P99Ms(Arriving(all, until_s + 2, kInfinite)))}};
  if (setup.servers() > 0) report.update(LinkUse(setup, all, from_s, until_s));
  return report;
}

}  // namespace kvtarn::bench
