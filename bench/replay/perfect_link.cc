#include "bench/replay/perfect_link.h"

#include <map>

#include "bench/replay/link_limit.h"

namespace kvtarn::bench {
namespace {

// A restore that takes much longer than this keeps its place by arrival.
constexpr double kBoostSeconds = 0.3;

using Waits = absl::flat_hash_map<const Sample*, double>;

class PerfectLink {
 public:
  void RunUntil(double until_s, Waits& waits_ms) {
    while (!by_due_time_.empty()) {
      auto& [sample, left_s] = by_due_time_.begin()->second;
      if (now_s_ + left_s > until_s) {
        left_s -= until_s - now_s_;
        break;
      }
      now_s_ += left_s;
      waits_ms[sample] = (now_s_ - sample->arrival_s()) * 1e3;
      by_due_time_.erase(by_due_time_.begin());
    }
    now_s_ = until_s;
  }

  void Add(const Sample* sample, double alone_s) {
    const double due_s = now_s_ + kBoostSeconds * std::log(-std::expm1(-alone_s / kBoostSeconds));
    by_due_time_.emplace(due_s, std::pair(sample, alone_s));
  }

 private:
  double now_s_ = 0;
  std::multimap<double, std::pair<const Sample*, double>> by_due_time_;
};

}  // namespace

Report AgainstPerfectLink(const Setup& setup, const Samples& all, const Samples& measured) {
  const auto alone_s = [&](const Sample* sample) {
    return Ratio(WantedBytes(*sample) * RemoteShare(setup), LinkBytesPerS(setup));
  };
  const auto has_hit = [&](const Sample& sample) { return alone_s(&sample) > 0; };

  Samples arrivals = Where(all, has_hit);
  std::ranges::stable_sort(arrivals, {}, &Sample::arrival_s);
  std::map<uint32_t, PerfectLink> links;
  Waits perfect_ms;
  for (const Sample* sample : arrivals) {
    links[sample->server()].RunUntil(sample->arrival_s(), perfect_ms);
    links[sample->server()].Add(sample, alone_s(sample));
  }
  for (auto& [server, link] : links) link.RunUntil(kInfinite, perfect_ms);

  Samples hits = Where(measured, has_hit);
  const auto count = static_cast<double>(hits.size());
  const double waited = Total(hits, WaitMs);
  const double perfect = Total(hits, [&](const Sample& sample) { return perfect_ms.at(&sample); });
  std::ranges::stable_sort(hits, {}, alone_s);
  hits.resize((hits.size() + 3) / 4);
  const auto slowdown = [&](const Sample& sample) { return WaitMs(sample) / 1e3 / alone_s(&sample); };
  return {{"mean_wait_ms", Figure(Ratio(waited, count))},
          {"perfect_mean_wait_ms", Figure(Ratio(perfect, count))},
          {"mean_over_perfect", Figure(Ratio(waited, perfect))},
          {"shortest_quarter_slowdown", Percentiles(Each(hits, slowdown))}};
}

}  // namespace kvtarn::bench
