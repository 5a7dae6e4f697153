#include "bench/fanout/summary.h"

#include <map>
#include <numeric>

#include "bench/fleet.h"
#include "bench/stats.h"

namespace kvtarn::bench {
namespace {

std::vector<double> Values(const auto& field) { return {field.begin(), field.end()}; }
double Sum(const auto& field) { return std::accumulate(field.begin(), field.end(), 0.0); }
double PromptBytes(const FanoutSetup& setup) {
  return static_cast<double>(setup.chunk_bytes()) * setup.chunks();
}
double LinkBytesPerS(const FanoutSetup& setup) { return setup.link_gbit_per_s() * kGB / 8; }

Report SetupReport(const FanoutRecord& record) {
  const FanoutSetup& setup = record.setup();
  Report report = {{"chunks", setup.chunks()},
                   {"chunk_bytes", setup.chunk_bytes()},
                   {"holders", record.holders()},
                   {"on_ssd_share", Figure(record.on_ssd_share())},
                   {"buffers", static_cast<uint64_t>(Sum(record.buffers()))}};
  if (setup.servers() == 0) return report;
  const double crossing_s = PromptBytes(setup) / (LinkBytesPerS(setup) * PayloadShare(kUsualMtu));
  report.update({{"servers", setup.servers()},
                 {"link_gbit_per_s", Figure(setup.link_gbit_per_s())},
                 {"load_share", Figure(setup.load_share())},
                 {"prompt_link_limit_ms", Figure(crossing_s * 1e3)}});
  return report;
}

Report Others(const auto& waits_ms, const auto& limits_ms) {
  Report report = Percentiles(Values(waits_ms));
  report["count"] = waits_ms.size();
  report["failed"] = std::ranges::count(waits_ms, kInfinite);
  if (!limits_ms.empty()) report["link_limit_p99"] = Figure(Percentile(Values(limits_ms), 0.99));
  return report;
}

Report Links(const FanoutSetup& setup, const CrowdWatch& watch) {
  const auto prompts = [&](const auto& bytes, double fraction) {
    return Figure(Percentile(Values(bytes), fraction) / PromptBytes(setup));
  };
  const double could_carry = LinkBytesPerS(setup) * setup.servers() * watch.seconds();
  return {{"most_sent_x_prompt", prompts(watch.link_bytes_sent(), 1)},
          {"median_sent_x_prompt", prompts(watch.link_bytes_sent(), 0.5)},
          {"most_received_x_prompt", prompts(watch.link_bytes_received(), 1)},
          {"median_received_x_prompt", prompts(watch.link_bytes_received(), 0.5)},
          {"used_in", Figure(Ratio(Sum(watch.link_bytes_received()), could_carry))}};
}

void AddWatch(const FanoutSetup& setup, const CrowdWatch& watch, Report& report) {
  report.update({{"nodes", watch.nodes()},
                 {"nodes_marked_slow", watch.nodes_marked_slow()},
                 {"extra_copies", watch.extra_copies()},
                 {"busiest_node_share", Figure(watch.busiest_node_share())}});
  // Under other load some Put always holds space.
  if (setup.load_share() == 0) report["space_back_s"] = Figure(watch.space_back_s());
  if (setup.servers() > 0) report["links"] = Links(setup, watch);
  report["cores"] = {{"count", watch.cores()},
                     {"busy_share", Figure(watch.cores_busy_share())},
                     {"busiest_share", Figure(watch.cores_busiest_share())}};
  for (const auto& [role, seconds] :
       std::map<std::string, double>(watch.cpu_s().begin(), watch.cpu_s().end())) {
    if (role != "machine") report["cores_used_by"][role] = Figure(Ratio(seconds, watch.seconds()));
  }
  report["most_descriptors"] =
      std::map<std::string, uint64_t>(watch.most_descriptors().begin(), watch.most_descriptors().end());
}

}  // namespace

Report Summarize(const FanoutRecord& record) {
  const FanoutSetup& setup = record.setup();
  const std::vector<double> waits = Values(record.reader_ms());
  const double lone_ms = Percentile(Values(record.lone_ms()), 0.5);
  Report report = {{"setup", SetupReport(record)},
                   {"readers", waits.size()},
                   {"failed_readers", std::ranges::count(waits, kInfinite)},
                   {"wrong_chunks", record.wrong_chunks_size()},
                   {"prompt_bytes", setup.chunk_bytes() * setup.chunks()},
                   {"lone_reader_ms", Figure(lone_ms)},
                   {"slowest_reader_x_lone", Figure(Ratio(Percentile(waits, 1), lone_ms))},
                   {"reader_ms", Percentiles(waits)},
                   {"longest_call_ms", Figure(Percentile(Values(record.answer_ms()), 1))},
                   {"last_finished_ms", Figure(Percentile(Values(record.finished_ms()), 1))}};
  if (setup.parts() > 1) report["missing_parts"] = setup.parts() - record.parts_size();
  if (!record.other_quiet_ms().empty()) {
    report["other_quiet_ms"] = Others(record.other_quiet_ms(), record.other_quiet_limit_ms());
    report["other_storm_ms"] = Others(record.other_storm_ms(), record.other_storm_limit_ms());
    report["other_p99_x_quiet"] = Figure(Ratio(Percentile(Values(record.other_storm_ms()), 0.99),
                                               Percentile(Values(record.other_quiet_ms()), 0.99)));
  }
  if (!record.fault().empty()) {
    report.update(
        {{"fault", record.fault()}, {"fault_struck", !record.victim().empty()}, {"victim", record.victim()}});
  }
  if (record.has_watch()) AddWatch(setup, record.watch(), report);
  std::map<std::string, uint64_t> counters;
  for (const FanoutRecord::Count& count : record.reader_counters()) counters[count.name()] += count.value();
  report["counters"] = counters;
  return report;
}

}  // namespace kvtarn::bench
