#include "bench/rate/rate.h"

#include <absl/strings/str_format.h>

#include <thread>

#include "base/status.h"
#include "bench/rate/caller.h"
#include "bench/rate/streams.h"
#include "bench/stats.h"
#include "net/clock.h"
#include "net/thread.h"

namespace kvtarn::bench {
namespace {

constexpr uint32_t kFloorStreams = 16;
constexpr uint64_t kTapeBytes = 1 << 30;

// `count` ways that payload takes between the clients' server and, in turn, `peers` servers from `first` on.
std::vector<Way> PayloadWays(const RateOptions& options, uint32_t count, uint32_t first, uint32_t peers) {
  std::vector<Way> ways;
  for (uint32_t i = 0; i < count; ++i) {
    Way& way = ways.emplace_back(Way{static_cast<int>(first + i % peers), static_cast<int>(options.nodes)});
    if (options.publishes) std::swap(way.from, way.to);
  }
  return ways;
}

// A node's connections are told apart by eight bits of their callers' ports, so a few may share one cap.
absl::Status CapFlows(const RateOptions& options, const Fleet& fleet) {
  const std::string script = absl::StrFormat(
      "tc qdisc add dev eth0 root handle 1: htb; for n in $(seq 256); do"
      " echo class add dev eth0 classid 1:$n htb rate %fgbit burst 256k cburst 256k quantum 65536;"
      " echo filter add dev eth0 protocol ip prio 1 u32 match ip dport $((n %% 256 * 2)) 0x1fe flowid 1:$n;"
      " done | tc -batch -",
      options.flow_gbit_per_s);
  for (int node = 0; std::cmp_less(node, options.nodes); ++node) KVTARN_TRY(fleet.Run(node, script));
  return absl::OkStatus();
}

double GbitPerS(double bytes, double seconds) { return Ratio(bytes * 8 / kGB, seconds); }

absl::StatusOr<Report> MeasureStreams(const RateOptions& options, const Fleet& fleet) {
  const auto streams = Streams::Start(fleet, PayloadWays(options, kFloorStreams, 0, options.nodes));
  KVTARN_TRY(streams.status());
  std::this_thread::sleep_for(options.length / 3);
  const Instant began = Now();
  const uint64_t bytes_before = (*streams)->received_bytes();
  const double cpu_before = (*streams)->cpu_seconds();
  std::this_thread::sleep_for(options.length);
  const auto bytes = static_cast<double>((*streams)->received_bytes() - bytes_before);
  return Report{{"gbit_per_s", Figure(GbitPerS(bytes, ToSeconds(Now() - began)))},
                {"cpu_s_per_gb", Figure(Ratio((*streams)->cpu_seconds() - cpu_before, bytes / kGB))}};
}

Report Summarize(const RateOptions& options, const Link& link, const CallerTally& all,
                 const Report& streams) {
  const double rate = GbitPerS(all.bytes, all.seconds);
  Report report = {{"call", options.publishes ? "publish" : "restore"},
                   {"gbit_per_s", Figure(rate)},
                   {"streams", streams},
                   {"share_of_streams", Figure(Ratio(rate, streams["gbit_per_s"].get<double>()))}};
  if (link.gbit_per_s > 0) report["share_of_link"] = Figure(rate / link.gbit_per_s / PayloadShare(link.mtu));
  double total = 0;
  for (const auto& [role, seconds] : all.cpu_s) {
    report["cpu_s_per_gb"][role] = Figure(Ratio(seconds, all.bytes / kGB));
    total += seconds;
  }
  report["cpu_s_per_gb"]["total"] = Figure(Ratio(total, all.bytes / kGB));
  report.update({{"round_ms", Percentiles(all.rounds_ms)},
                 {"checked_chunks", all.checked_chunks},
                 {"wrong_chunks", all.wrong_chunks},
                 {"failed_chunks", all.failed_chunks},
                 {"cores", net::UsableCores()}});
  return report;
}

}  // namespace

absl::StatusOr<Report> MeasureRate(const RateOptions& options, const Fleet& fleet, const StoreOpener& open,
                                   const std::vector<Server>& servers) {
  // Before any connection is opened, since TCP tunes itself for good to the round trip that it first meets.
  std::vector<Way> back = PayloadWays(options, options.round_trip > 0s ? options.nodes : 0, 0, options.nodes);
  for (Way& way : back) std::swap(way.from, way.to);
  const auto delay = Delay(fleet, back, options.round_trip);
  KVTARN_TRY(delay.status());
  if (options.flow_gbit_per_s > 0) KVTARN_TRY(CapFlows(options, fleet));

  const Tape tape(kTapeBytes, options.chunk_bytes);
  const Shared<Rounds> rounds;
  rounds->Expect(options.clients);
  Crew callers(static_cast<int>(options.clients), [&](const Member& member) {
    fleet.Enter(static_cast<int>(options.nodes));
    if (!options.caller.empty()) return nlohmann::json(CallByCommand(options, member, servers)).dump();
    return nlohmann::json(Call(options, member, *rounds, tape, open, servers)).dump();
  });
  KVTARN_TRY(callers.AwaitReady(5min));

  absl::StatusOr<std::unique_ptr<Streams>> foreign = nullptr;
  if (options.foreign_streams > 0)
    foreign = Streams::Start(fleet, PayloadWays(options, options.foreign_streams, options.nodes + 1, 2));
  KVTARN_TRY(foreign.status());

  callers.Start(Now());
  callers.AwaitEnd(Now() + 5min + 20 * options.length);
  CallerTally all;
  for (int i = 0; i < callers.size(); ++i) {
    const std::optional<std::string> result = callers.Result(i);
    if (!result) return absl::AbortedError("a client process failed, or its call did not end");
    all.Add(nlohmann::json::parse(*result).get<CallerTally>());
  }
  const absl::StatusOr<Report> streams = MeasureStreams(options, fleet);
  KVTARN_TRY(streams.status());
  return Summarize(options, fleet.link(), all, *streams);
}

}  // namespace kvtarn::bench
