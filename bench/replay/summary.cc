#include "bench/replay/summary.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>

#include <map>
#include <set>

#include "bench/fault.h"
#include "bench/replay/ideal_lru.h"
#include "bench/replay/link_limit.h"
#include "bench/replay/lost_hits.h"
#include "bench/replay/perfect_link.h"
#include "bench/replay/plan.h"
#include "bench/replay/samples.h"
#include "bench/replay/surge_cost.h"

namespace kvtarn::bench {
namespace {

constexpr double kHitRateSlack = 0.05;

Samples AllOf(const Record& record) {
  Samples all;
  for (const Sample& sample : record.samples()) all.push_back(&sample);
  return all;
}

class Summary {
 public:
  explicit Summary(const Record& record) : record_(record), setup_(record.setup()) {
    measured_ = Arriving(all_, warm_up_s_, kInfinite);
    const double large = Percentile(Each(measured_, PromptBytes), 0.9);
    largest_tenth_ = Where(measured_, [&](const Sample& sample) { return PromptBytes(sample) >= large; });
    lost_ = MissesOfSavedData(all_, CacheBytes(setup_));
  }

  Report Whole() const {
    const std::vector<std::string> flaws = Flaws();
    Report report = {{"setup", SetupReport()}, {"valid", flaws.empty()}};
    if (!flaws.empty()) report["invalid_because"] = absl::StrJoin(flaws, "; ");
    report["wait_ms"] = Percentiles(Each(measured_, WaitMs));
    report["answer_ms"] = Percentiles(Each(measured_, AnswerMs));
    report.update(has_links_ ? AgainstLinkLimit() : AgainstFloor());
    if (has_links_) report.update(AgainstPerfectLink(setup_, all_, measured_));
    report.update({{"plain_miss_ms", PlainMisses()},
                   {"hit_rate", HitRates(measured_)},
                   {"hit_rate_largest_tenth", HitRates(largest_tenth_)},
                   {"lost_hits", LostHits(all_, measured_)},
                   {"lost_hits_largest_tenth", LostHits(all_, largest_tenth_)},
                   {"wrong_chunks", WrongChunks()},
                   {"restores", Restores()},
                   {"puts", PutCounts()},
                   {"gbit_per_s", Throughput()}});
    if (has_links_) report["links"] = Links();
    if (const Report bytes = Amplification(); !bytes.empty()) report["bytes_per_byte_published"] = bytes;
    if (!record_.fill().empty()) {
      report["fill"] = Fill();
      report["nodes_marked_slow"] = record_.marked_slow_size();
    }
    if (record_.counters().contains("bytes_rebuilt"))
      report["rebuilt_share"] = Figure(Ratio(Counter("bytes_rebuilt"), Counter("bytes_restored")));
    if (setup_.near_copies()) report["near_share"] = Figure(NearShare());
    AddCpu(report);
    if (!record_.fault().empty()) report["fault"] = FaultCost();
    if (setup_.surge() > 1) report["surge"] = SurgeCost(setup_, all_);
    report["most_resident_bytes"] = std::map<std::string, uint64_t>(record_.most_resident_bytes().begin(),
                                                                    record_.most_resident_bytes().end());
    report["harness"] = Harness();
    report["counters"] =
        std::map<std::string, uint64_t>(record_.counters().begin(), record_.counters().end());
    report["traffic"] = std::map<std::string, uint64_t>(record_.traffic().begin(), record_.traffic().end());
    report["series"] = Series();
    return report;
  }

 private:
  uint64_t WrongChunks() const { return Count(all_, &Sample::wrong_chunks) + record_.idle_wrong_chunks(); }

  std::vector<std::string> Flaws() const {
    const auto short_of_ideal = [](const Samples& samples) {
      return Total(samples, IdealBytes) - Total(samples, RestoredBytes) >
             kHitRateSlack * Total(samples, PromptBytes);
    };
    std::vector<std::string> flaws;
    if (WrongChunks() > 0) flaws.push_back("WRONG BYTES were restored");
    if (short_of_ideal(measured_)) flaws.push_back("the hit rate is over 5 points below the ideal LRU's");
    if (short_of_ideal(largest_tenth_))
      flaws.push_back("the largest prompts' hit rate is over 5 points below");
    if (static_cast<uint32_t>(record_.parts_size()) < setup_.parts())
      flaws.push_back(absl::StrCat("this is only ", record_.parts_size(), " of ", setup_.parts(), " parts"));
    return flaws;
  }

  Report SetupReport() const {
    const double load_gbit_per_s = Ratio(Total(all_, PromptBytes) * 8 / kGB,
                                         setup_.seconds() * SurgeStretch(std::max(setup_.surge(), 1.0)));
    Report report = {{"store", setup_.store()},
                     {"traffic", setup_.traffic()},
                     {"seed", setup_.seed()},
                     {"load_gbit_per_s", Figure(load_gbit_per_s)},
                     {"seconds", Figure(setup_.seconds())},
                     {"capacity_bytes", setup_.capacity_bytes()},
                     {"replicas", setup_.replicas()},
                     {"clients", setup_.clients()},
                     {"machines", setup_.parts()},
                     {"cores", record_.cores()}};
    if (setup_.like_state()) report["packed_share"] = Figure(PackedShare(setup_));
    if (!has_links_) return report;
    report.update({{"servers", setup_.servers()},
                   {"link_gbit_per_s", Figure(setup_.link_gbit_per_s())},
                   {"load_share", Figure(load_gbit_per_s / setup_.link_gbit_per_s() / setup_.servers())},
                   {"scale", Figure(setup_.scale())},
                   {"redundancy", Figure(setup_.redundancy())},
                   {"ssd_bytes", setup_.ssd_bytes()},
                   {"disk_bytes_per_s", setup_.disk_bytes_per_s()},
                   {"racks", setup_.racks()}});
    if (setup_.has_stickiness()) report["stickiness"] = Figure(setup_.stickiness());
    if (setup_.engine_cache_bytes() > 0) report["engine_cache_bytes"] = setup_.engine_cache_bytes();
    return report;
  }

  Report AgainstFloor() const {
    return {{"wait_floors", Percentiles(Each(measured_, WaitMs), record_.floor_ms())},
            {"floor", FloorReport()},
            {"one_chunk", OneChunk()}};
  }

  Report AgainstLinkLimit() const {
    return {{"link_limit_ms", Percentiles(limit_.EachMs(measured_))},
            {"p99_over_link_limit", Figure(Ratio(P99Ms(measured_), limit_.P99Ms(measured_)))}};
  }

  // Requests of which nothing was cached, and that therefore wait only for the answer.
  Report PlainMisses() const {
    const Samples misses = Where(measured_, [](const Sample& sample) {
      return sample.restored() == 0 && (!Failed(sample) || sample.ideal_raw() == 0);
    });
    Report report = Percentiles(Each(misses, WaitMs));
    report["count"] = misses.size();
    return report;
  }

  double Traffic(const std::string& name) const {
    return record_.traffic().contains(name) ? static_cast<double>(record_.traffic().at(name)) : 0;
  }

  double Counter(const std::string& name) const {
    return record_.counters().contains(name) ? static_cast<double>(record_.counters().at(name)) : 0;
  }

  // Of the bytes restored after the warm-up.
  double NearShare() const {
    return Ratio(Traffic("near_bytes"), RestoredBetween(all_, warm_up_s_, kInfinite));
  }

  Report Links() const {
    const double could_carry = LinkBytesPerS(setup_) * setup_.servers() * (setup_.seconds() - warm_up_s_);
    return {{"used_out", Figure(Ratio(Traffic("link_bytes_sent"), could_carry))},
            {"used_in", Figure(Ratio(Traffic("link_bytes_received"), could_carry))}};
  }

  // Links also carry the restores, whose share is taken off. Whatever they waste stays in.
  Report Amplification() const {
    const double stored = StoredBetween(all_, warm_up_s_, setup_.seconds());
    Report report = Report::object();
    if (record_.traffic().contains("link_bytes_sent")) {
      const double restores = RestoredBetween(all_, warm_up_s_, setup_.seconds()) * (1 - NearShare()) *
                              PackedShare(setup_) * RemoteShare(setup_);
      report["on_links"] = Figure(Ratio(Traffic("link_bytes_sent") - restores, stored));
    }
    if (record_.traffic().contains("payload_bytes_received")) {
      report["to_nodes"] = Figure(Ratio(Traffic("payload_bytes_received"), stored));
      report["to_ssd"] = Figure(Ratio(Traffic("ssd_bytes_written"), stored));
    }
    return report;
  }

  Report FloorReport() const {
    return {{"ms", Figure(record_.floor_ms())},
            {"bytes", record_.floor_bytes()},
            {"gb_per_s", Figure(Ratio(static_cast<double>(record_.floor_bytes()) / 1e6, record_.floor_ms()))},
            {"congestion_control", record_.congestion_control()}};
  }

  Report OneChunk() const {
    const Samples ones = Where(measured_, [](const Sample& sample) {
      return (Failed(sample) ? sample.ideal() : sample.restored()) == 1;
    });
    const double idle_ms =
        Percentile({record_.idle_one_chunk_ms().begin(), record_.idle_one_chunk_ms().end()}, 0.99);
    return {{"restores", ones.size()},
            {"p99_ms", Figure(P99Ms(ones))},
            {"idle_p99_ms", Figure(idle_ms)},
            {"times_idle", Figure(Ratio(P99Ms(ones), idle_ms))}};
  }

  static Report HitRates(const Samples& samples) {
    const double offered = Total(samples, PromptBytes);
    const auto rate = [&](uint32_t (Sample::*chunks)() const) {
      return Figure(Ratio(Total(samples, [&](const Sample& s) { return Bytes(s, (s.*chunks)()); }), offered));
    };
    return {{"bytes", rate(&Sample::restored)},
            {"ideal_lru", rate(&Sample::ideal)},
            {"ideal_lru_three_quarters", rate(&Sample::ideal_three_quarters)},
            {"ideal_lru_raw", rate(&Sample::ideal_raw)}};
  }

  uint64_t Lost(const Samples& samples) const {
    return Count(samples, [&](const Sample& sample) { return lost_.contains(&sample); });
  }

  Report Restores() const {
    std::map<std::string, uint64_t> stops;
    for (const Sample* sample : measured_) ++stops[std::string(ToString(StoppedBy(*sample)))];
    const auto avoidable = [&](const Sample& s) {
      return Failed(s) && limit_.Ms(s) <= setup_.timeout_s() * 500;
    };
    return {{"count", measured_.size()},
            {"errors", Count(measured_, Failed)},
            {"errors_within_link_limit", Count(measured_, avoidable)},
            {"misses_of_saved_data", Lost(measured_)},
            {"stopped_by", stops}};
  }

  Report PutCounts() const {
    const auto count = [&](PutResult result) {
      return Count(measured_, [&](const Sample& sample) { return Puts(sample, result); });
    };
    const Samples publishes = Where(measured_, [](const Sample& sample) { return !sample.puts().empty(); });
    return {
        {"stored", count(PutResult::kStored)},
        {"exists", count(PutResult::kExists)},
        {"refused", count(PutResult::kRefused)},
        {"unknown", count(PutResult::kUnknown)},
        {"refused_share", Figure(Ratio(count(PutResult::kRefused), Total(measured_, &Sample::puts_size)))},
        {"publish_p50_ms", Figure(Percentile(Each(publishes, PublishMs), 0.5))},
        {"publish_p99_ms", Figure(Percentile(Each(publishes, PublishMs), 0.99))}};
  }

  Report Throughput() const {
    const auto rate = [&](auto bytes) {
      return Figure(Ratio(Total(measured_, bytes) * 8 / kGB, setup_.seconds() - warm_up_s_));
    };
    return {{"offered", rate(PromptBytes)}, {"restored", rate(RestoredBytes)}, {"stored", rate(StoredBytes)}};
  }

  Report Fill() const {
    std::vector<double> fills;
    for (const auto& [second, fill] : record_.fill()) {
      if (second >= std::floor(warm_up_s_)) fills.push_back(fill);
    }
    return {{"median", Figure(Percentile(fills, 0.5))}, {"least", Figure(Percentile(fills, 0))}};
  }

  double MovedGB() const { return (Total(measured_, RestoredBytes) + Total(measured_, StoredBytes)) / kGB; }

  double CpuSecondsOf(const std::string& role) const {
    return record_.cpu_s().contains(role) ? record_.cpu_s().at(role) : 0;
  }

  std::map<std::string, double> SystemCpuSeconds() const {
    std::map<std::string, double> by_role(record_.cpu_s().begin(), record_.cpu_s().end());
    by_role.erase("harness");
    by_role.erase("machine");
    return by_role;
  }

  double TotalSystemCpuSeconds() const {
    double total = 0;
    for (const auto& [role, seconds] : SystemCpuSeconds()) total += seconds;
    return total;
  }

  // Without the servers' share there is no total.
  void AddCpu(Report& report) const {
    Report& per_gb = report["cpu_s_per_gb"];
    for (const auto& [role, seconds] : SystemCpuSeconds()) per_gb[role] = Figure(Ratio(seconds, MovedGB()));
    if (!record_.cpu_s().contains("node")) return;
    per_gb["total"] = Figure(Ratio(TotalSystemCpuSeconds(), MovedGB()));
    report["gb_per_s_per_core"] = Figure(Ratio(MovedGB(), TotalSystemCpuSeconds()));
  }

  Report FaultCost() const {
    const Samples before = Arriving(measured_, 0, record_.fault_s() - 1);
    const Samples after = Arriving(all_, record_.fault_s() - 1, record_.fault_s() + ToSeconds(kFaultWindow));
    Report report = {{"what", record_.fault()},
                     {"p99_before_ms", Figure(P99Ms(before))},
                     {"p99_after_ms", Figure(P99Ms(after))},
                     {"longest_after_ms", Figure(Percentile(Each(after, WaitMs), 1))},
                     {"errors", Count(after, Failed)},
                     {"misses_of_saved_data", Lost(after)}};
    if (!record_.fill().empty())
      report["victim_marked_slow"] = std::ranges::count(record_.marked_slow(), record_.victim()) > 0;
    if (!record_.victim_state().empty())
      report["status"] = {{"state", record_.victim_state()}, {"after_s", Figure(record_.victim_named_s())}};
    if (!has_links_) return report;
    const auto elsewhere = [&](const Sample& sample) {
      return !record_.has_fault_server() || sample.server() != record_.fault_server();
    };
    const Samples others = Where(after, elsewhere), others_before = Where(before, elsewhere);
    report["other_servers"] = {{"restores", others.size()},
                               {"p99_ms", Figure(P99Ms(others))},
                               {"longest_ms", Figure(Percentile(Each(others, WaitMs), 1))},
                               {"link_limit_p99_ms", Figure(limit_.P99Ms(others))},
                               {"p99_before_ms", Figure(P99Ms(others_before))},
                               {"link_limit_p99_before_ms", Figure(limit_.P99Ms(others_before))},
                               {"errors", Count(others, Failed)},
                               {"misses_of_saved_data", Lost(others)}};
    return report;
  }

  // Whether the harness, or anything else on the machine, got in the way.
  Report Harness() const {
    const double others_s = CpuSecondsOf("machine") - CpuSecondsOf("harness") - TotalSystemCpuSeconds();
    return {{"cpu_s_per_gb", Figure(Ratio(CpuSecondsOf("harness"), MovedGB()))},
            {"late_p99_ms", Figure(Percentile(Each(measured_, LateMs), 0.99))},
            {"buffer_waits", Count(measured_, &Sample::waited_for_buffers)},
            {"buffer_bytes", record_.buffer_bytes()},
            {"cores_busy_share", Figure(Ratio(Traffic("busy_core_ticks"), Traffic("core_ticks")))},
            {"other_busy_cores", Figure(Ratio(std::max(others_s, 0.0), setup_.seconds() - warm_up_s_))}};
  }

  Report Series() const {
    std::map<uint32_t, Samples> by_second;
    for (const Sample* sample : all_) by_second[static_cast<uint32_t>(sample->arrival_s())].push_back(sample);
    Report series = Report::array();
    for (const auto& [second, samples] : by_second) {
      const Samples in_time = Where(samples, std::not_fn(Failed));
      Report row = {{"second", second},
                    {"restores", samples.size()},
                    {"p50_ms", Figure(Percentile(Each(samples, WaitMs), 0.5))},
                    {"p99_ms", Figure(P99Ms(samples))},
                    {"errors", Count(samples, Failed)},
                    {"misses_of_saved_data", Lost(samples)},
                    {"offered_gb", Figure(Total(samples, PromptBytes) / kGB)},
                    {"restored_gb", Figure(Total(in_time, RestoredBytes) / kGB)},
                    {"stored_gb", Figure(Total(samples, StoredBytes) / kGB)}};
      if (record_.fill().contains(second)) row["fill"] = Figure(record_.fill().at(second));
      series.push_back(std::move(row));
    }
    return series;
  }

  const Record& record_;
  const Setup& setup_;
  const double warm_up_s_ = setup_.seconds() * kWarmUpShare;
  const bool has_links_ = setup_.servers() > 0;
  const Samples all_ = AllOf(record_);
  const LinkLimit limit_{setup_, all_};
  Samples measured_;
  Samples largest_tenth_;
  std::set<const Sample*> lost_;
};

}  // namespace

Report Summarize(const Record& record) { return Summary(record).Whole(); }

std::string Brief(const Report& report) {
  // Each {path} is replaced by that figure of the report, and a line is left out if it has none of its
  // figures.
  constexpr std::string_view kLines[] = {
      "{setup/store}, {setup/traffic}, seed {setup/seed}: {setup/load_gbit_per_s} Gbit/s for {setup/seconds} "
      "s, "
      "{restores/count} restores, {wrong_chunks} wrong chunks; valid: {valid}",
      "p99 {wait_ms/p99} ms, p50 {wait_ms/p50} ms; plain miss p99 {plain_miss_ms/p99} ms; failed "
      "{restores/errors}"
      " ({restores/errors_within_link_limit} within the link limit)",
      "link limit p99 {link_limit_ms/p99} ms, p50 {link_limit_ms/p50} ms; p99 over it {p99_over_link_limit}; "
      "links used {links/used_in}",
      "mean over a perfect link's {mean_over_perfect}; slowdown of the shortest quarter: p50 "
      "{shortest_quarter_slowdown/p50}, p99 {shortest_quarter_slowdown/p99}",
      "floor {floor/ms} ms; p99 over it {wait_floors/p99}",
      "hits {hit_rate/bytes} (ideal {hit_rate/ideal_lru}, raw {hit_rate/ideal_lru_raw}); Puts refused "
      "{puts/refused_share}; for each byte published: links {bytes_per_byte_published/on_links}, SSD "
      "{bytes_per_byte_published/to_ssd}",
      "fill {fill/median}; nodes marked slow {nodes_marked_slow}; share rebuilt from parity {rebuilt_share}",
      "share restored from near copies {near_share}",
      "{fault/what}: other servers' p99 {fault/other_servers/p99_ms} ms (link limit "
      "{fault/other_servers/link_limit_p99_ms}), failed {fault/other_servers/errors}; all: p99 "
      "{fault/p99_after_ms} ms, failed {fault/errors}, misses of saved data {fault/misses_of_saved_data}",
      "surge: useful share of links {surge/useful_share_of_links}; normal after {surge/recovery_s} s; from 2 "
      "s "
      "after, p99 {surge/p99_from_2_s_after_ms} ms (link limit {surge/link_limit_from_2_s_after_ms})",
      "CPU {cpu_s_per_gb/total} s/GB; harness: late p99 {harness/late_p99_ms} ms, buffer waits "
      "{harness/buffer_waits}, share of cores busy {harness/cores_busy_share}, other busy cores "
      "{harness/other_busy_cores}",
  };
  std::string text;
  for (const std::string_view line : kLines) text += FillIn(line, report);
  return text;
}

}  // namespace kvtarn::bench
