#include "bench/fanout/summary.h"

#include <thread>

#include "bench/stats.h"
#include "net/clock.h"

namespace kvtarn::bench {
namespace {

constexpr Duration kLongestWaitForSpace = 15s;

}  // namespace

Report Summarize(const FanoutSamples& samples, uint64_t prompt_bytes) {
  const auto values = [](const auto& field) { return std::vector<double>(field.begin(), field.end()); };
  const std::vector<double> waits = values(samples.reader_ms());
  const double lone_ms = Percentile(values(samples.lone_ms()), 0.5);
  return {{"readers", waits.size()},
          {"failed_readers", std::ranges::count(waits, kInfinite)},
          {"wrong_chunks", samples.wrong_chunks_size()},
          {"prompt_bytes", prompt_bytes},
          {"lone_reader_ms", Figure(lone_ms)},
          {"slowest_reader_x_lone", Figure(Ratio(Percentile(waits, 1), lone_ms))},
          {"reader_ms", Percentiles(waits)},
          {"last_finished_ms", Figure(Percentile(values(samples.finished_ms()), 1))},
          {"other_quiet_ms", Percentiles(values(samples.other_quiet_ms()))},
          {"other_storm_ms", Percentiles(values(samples.other_storm_ms()))}};
}

void AddPoolFigures(const Pool& pool, const launch::Survey& before, Report& report) {
  const Instant ended = Now();
  const launch::Survey after = pool.Survey();
  double total_sent = 0;
  double most_sent = 0;
  for (const wire::NodeStatus& node : after.nodes) {
    const auto earlier = std::ranges::find(before.nodes, node.name(), &wire::NodeStatus::name);
    if (!node.up() || earlier == before.nodes.end()) continue;
    const auto sent = static_cast<double>(node.stats().payload_bytes_sent()) -
                      static_cast<double>(earlier->stats().payload_bytes_sent());
    total_sent += sent;
    most_sent = std::max(most_sent, sent);
  }
  const auto copies = [](const launch::Survey& survey) {
    int64_t total = 0;
    for (const auto& server : survey.meta) total += CounterOf(server, "fan_out_copies");
    return total;
  };
  report["nodes"] = after.nodes.size();
  report["busiest_node_share"] = Figure(Ratio(most_sent, total_sent));
  report["extra_copies"] = copies(after) - copies(before);

  const auto held = [&] {
    const launch::Survey survey = pool.Survey();
    return survey.nodes.empty() || Total(survey, &wire::NodeStats::reserved_bytes) > 0;
  };
  while (held() && Now() - ended < kLongestWaitForSpace) std::this_thread::sleep_for(100ms);
  report["space_back_s"] = Figure(held() ? kInfinite : ToSeconds(Now() - ended));
}

}  // namespace kvtarn::bench
