#include "bench/replay/replay.h"

#include <absl/strings/str_format.h>

#include <future>
#include <thread>

#include "base/random.h"
#include "base/status.h"
#include "bench/crew.h"
#include "bench/floor.h"
#include "bench/replay/players.h"
#include "bench/report.h"
#include "bench/stats.h"
#include "net/clock.h"
#include "net/thread.h"

namespace kvtarn::bench {
namespace {

constexpr Duration kGettingReady = 5min;

class Run {
 public:
  Run(const Plan& plan, const Tape& tape, const Subject& subject, const ReplayOptions& options)
      : plan_(plan), tape_(tape), subject_(subject), options_(options), setup_(options.setup) {
    *record_.mutable_setup() = setup_;
    record_.add_parts(options.part);
    record_.set_cores(net::UsableCores());
  }

  absl::StatusOr<Record> All() {
    // Where there are links, the link limit is the yardstick instead.
    const bool first = options_.part == 0 && setup_.servers() == 0;
    absl::Status status = first ? TimeFloor() : absl::OkStatus();
    if (status.ok()) status = PlayScripts();
    if (status.ok() && first) status = TimeIdleRestores();
    if (status.ok() && first) status = TimeFloor();
    if (!status.ok()) return status;
    return std::move(record_);
  }

 private:
  // Before the run and after it. The faster counts, since a disturbed floor would flatter the store.
  absl::Status TimeFloor() {
    progress_.Show(record_.samples().empty() ? 0 : 1, "measuring the floor");
    const auto floor = MeasureFloor(plan_.floor_bytes, options_.floor_source);
    KVTARN_TRY(floor.status());
    record_.set_floor_bytes(plan_.floor_bytes);
    const double floor_ms = Percentile(floor->copies_ms, 0.5);
    if (record_.floor_ms() == 0 || floor_ms < record_.floor_ms()) record_.set_floor_ms(floor_ms);
    record_.set_congestion_control(floor->congestion_control);
    return absl::OkStatus();
  }

  absl::Status PlayScripts() {
    progress_.Show(0, "starting the clients");
    Players players(plan_, tape_, subject_.open, options_);
    KVTARN_TRY(players.AwaitReady());
    const auto start = SharedStart(setup_.start_at());
    KVTARN_TRY(start.status());
    players.Start(*start);

    bool struck = true;
    std::jthread saboteur;
    if (const auto& fault = options_.fault) {
      record_.set_fault(fault->text);
      record_.set_victim(fault->victim.name);
      record_.set_fault_s(ToSeconds(fault->at));
      if (setup_.servers() > 0 && fault->victim.place) record_.set_fault_server(*fault->victim.place);
      saboteur = std::jthread([&](const std::stop_token& stop) { struck = fault->Inflict(*start, stop); });
    }
    // Asking the nodes can take a while, so this has a thread of its own.
    auto traffic = std::async(std::launch::async, [&] { return MeasureTraffic(*start); });
    Watch(players, *start);
    for (const auto& [name, count] : traffic.get()) (*record_.mutable_traffic())[name] = count;
    saboteur = {};
    if (!struck)
      return absl::FailedPreconditionError("the fault did not strike; cut and jumbo need nftables");
    return players.Collect(record_);
  }

  using Counters = std::map<std::string, uint64_t>;

  Counters MeasureTraffic(Instant start) const {
    std::this_thread::sleep_until(WarmedUp(start));
    Counters before = ReadCounters();
    std::this_thread::sleep_until(start + FromSeconds(setup_.seconds()));
    Counters growth = ReadCounters();
    // A node that has died takes its counters with it.
    for (auto& [name, count] : growth) count -= std::min(count, before[name]);
    return growth;
  }

  Counters ReadCounters() const {
    std::vector<LinkBytes> links;
    if (options_.fleet != nullptr) links = options_.fleet->Carried();
    if (!options_.device.empty()) links.push_back(DeviceBytes(options_.device));
    Counters counters = options_.part == 0 && subject_.counters ? subject_.counters() : Counters();
    const CoreTimes cores = UsableCoreTimes();
    counters["core_ticks"] = static_cast<uint64_t>(cores.all);
    counters["busy_core_ticks"] = static_cast<uint64_t>(cores.busy);
    for (const LinkBytes& link : links) {
      counters["link_bytes_sent"] += link.sent;
      counters["link_bytes_received"] += link.received;
    }
    return counters;
  }

  void Watch(Players& players, Instant start) {
    const Instant give_up = start + FromSeconds(setup_.seconds()) + 2 * timeout_ + 2min;
    CpuMeter cpu(subject_.servers);
    uint32_t next_second = 0;
    std::set<std::string> marked_slow;
    for (bool ended = false; !ended && Now() < give_up;) {
      const Instant tick = Now() + 200ms;
      ended = players.AwaitEnd(Now() < WarmedUp(start) ? std::min(tick, WarmedUp(start)) : tick);
      if (Now() >= WarmedUp(start)) cpu.Read();
      for (const Server& server : subject_.servers) {
        uint64_t& most = (*record_.mutable_most_resident_bytes())[server.role];
        most = std::max(most, ResidentBytes(server.pid));
      }
      const double seconds = ToSeconds(Now() - start);
      if (options_.part == 0 && subject_.look && seconds >= next_second) {
        next_second = static_cast<uint32_t>(seconds) + 1;
        Subject::Look look = subject_.look();
        if (look.fill) (*record_.mutable_fill())[next_second - 1] = *look.fill;
        marked_slow.merge(look.marked_slow);
      }
      if (options_.fault && options_.part == 0 && subject_.look) LookForVictim(start + options_.fault->at);
      const Tally& tally = players.tally();
      const auto offered = static_cast<double>(tally.offered_bytes);
      progress_.Show(
          Ratio(seconds, setup_.seconds()),
          absl::StrFormat("%.0f of %.0f s, %.1f GB, %.0f%% hits, %d errors%s", seconds, setup_.seconds(),
                          offered / kGB, 100 * Ratio(static_cast<double>(tally.restored_bytes), offered),
                          tally.errors.load(), Now() < WarmedUp(start) ? ", warming up" : ""));
    }
    record_.mutable_cpu_s()->insert(cpu.seconds().begin(), cpu.seconds().end());
    record_.mutable_marked_slow()->Add(marked_slow.begin(), marked_slow.end());
  }

  void LookForVictim(Instant struck_at) {
    if (Now() < struck_at || Now() > struck_at + kFaultWindow || !record_.victim_state().empty()) return;
    record_.set_victim_state(subject_.look().unwell[record_.victim()]);
    record_.set_victim_named_s(ToSeconds(Now() - struck_at));
  }

  absl::Status TimeIdleRestores() {
    progress_.Show(1, "timing one-chunk restores on the idle pool");
    Crew crew(1, [&](const Member& member) {
      const Prefaulted buffers(plan_.largest_chunk_bytes);
      const auto store = subject_.open(tape_, buffers.bytes(), 0);
      Tally tally;
      const Instant start = member.AwaitStart();
      const Stage stage{*store, tape_, buffers.bytes(), tally, start, start, timeout_};
      return TimeLoneRestores(plan_.one_chunk_sizes, FreshSeed(), stage).SerializeAsString();
    });
    KVTARN_TRY(crew.AwaitReady(kGettingReady));
    crew.Start(Now());
    crew.AwaitEnd(Now() + 2 * timeout_ + 2min);
    return Players::CollectRecords(crew, record_);
  }

  Instant WarmedUp(Instant start) const { return bench::WarmedUp(setup_, start); }

  const Plan& plan_;
  const Tape& tape_;
  const Subject& subject_;
  const ReplayOptions& options_;
  const Setup& setup_;
  const Duration timeout_ = FromSeconds(setup_.timeout_s());
  Progress progress_;
  Record record_;
};

}  // namespace

Tape MakeTape(const Plan& plan, const Setup& setup) {
  const auto spread_bytes = std::clamp<uint64_t>(setup.capacity_bytes() / std::max(setup.parts(), 1u) / 8,
                                                 64 << 20, uint64_t{2} << 30);
  return Tape(spread_bytes, plan.largest_chunk_bytes,
              setup.like_state() ? Tape::Kind::kState : Tape::Kind::kRandom);
}

absl::StatusOr<Record> Replay(const Plan& plan, const Tape& tape, const Subject& subject,
                              const ReplayOptions& options) {
  return Run(plan, tape, subject, options).All();
}

}  // namespace kvtarn::bench
