#include "bench/fanout/other_load.h"

#include <thread>

#include "base/status.h"
#include "bench/replay/link_limit.h"
#include "bench/replay/workload.h"
#include "bench/wide.h"
#include "net/clock.h"

namespace kvtarn::bench {
namespace {

ReplayOptions MakeOptions(const Pool& pool, const Fleet& fleet, const ClientOptions& client,
                          Duration length) {
  ReplayOptions options{.fleet = &fleet};
  Setup& setup = options.setup;
  setup.set_parts(1);
  setup.set_clients(fleet.size());
  setup.set_servers(fleet.size());
  setup.set_link_gbit_per_s(fleet.link().gbit_per_s);
  setup.set_mtu(kUsualMtu);
  setup.set_scale(WideScale(fleet.link().gbit_per_s));
  setup.set_capacity_bytes(pool.capacity_bytes());
  setup.set_seconds(ToSeconds(length));
  setup.set_timeout_s(ToSeconds(client.timeout));
  return options;
}

Trace MakeTrace(const Setup& setup, const OtherLoadOptions& options) {
  const double gbit_per_s = options.share * setup.link_gbit_per_s() * setup.servers();
  const auto cache_bytes = static_cast<uint64_t>(static_cast<double>(setup.capacity_bytes()) / setup.scale());
  Trace trace = Generate(Workload::kMix, options.seed, cache_bytes,
                         setup.seconds() * gbit_per_s * kGB / 8 / setup.scale(), kWideLongestPromptBytes);
  Scale(trace, setup.scale());
  Pace(trace, gbit_per_s);
  return trace;
}

}  // namespace

OtherLoad::OtherLoad(const Pool& pool, const Fleet& fleet, const OtherLoadOptions& options,
                     const ClientOptions& client, const std::vector<std::string>& local_nodes,
                     Duration longest, uint64_t run)
    : lead_(options.lead),
      replay_(MakeOptions(pool, fleet, client, lead_ + longest)),
      plan_(MakePlan(MakeTrace(replay_.setup, options), run, replay_.setup)),
      tape_(MakeTape(plan_, replay_.setup)),
      players_(plan_, tape_, PoolOpener(client, local_nodes), replay_) {}

void OtherLoad::PlayLead() {
  start_ = Now();
  players_.Start(start_);
  std::this_thread::sleep_until(start_ + lead_);
}

void OtherLoad::End() {
  ended_s_ = ToSeconds(Now() - start_);
  players_.EndEarly();
}

absl::Status OtherLoad::Collect(Instant first_arrival, FanoutRecord& record) {
  if (ended_s_ > replay_.setup.seconds())
    return absl::AbortedError("the other load ran out before the crowd");
  players_.AwaitEnd(Now() + 2 * FromSeconds(replay_.setup.timeout_s()) + 1min);
  Record played;
  KVTARN_TRY(players_.Collect(played));

  Samples all;
  for (const Sample& sample : played.samples()) {
    all.push_back(&sample);
    for (uint32_t i = 0; i < sample.wrong_chunks(); ++i) record.add_wrong_chunks(sample.ids(0));
  }
  const LinkLimit limit(replay_.setup, all);
  for (const Sample* sample : Arriving(all, ToSeconds(lead_) / 2, ToSeconds(lead_))) {
    record.add_other_quiet_ms(WaitMs(*sample));
    record.add_other_quiet_limit_ms(limit.Ms(*sample));
  }
  for (const Sample* sample : Arriving(all, ToSeconds(first_arrival - start_), ended_s_)) {
    record.add_other_storm_ms(WaitMs(*sample));
    record.add_other_storm_limit_ms(limit.Ms(*sample));
  }
  return absl::OkStatus();
}

}  // namespace kvtarn::bench
