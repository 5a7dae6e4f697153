#include "bench/replay/replay.h"

#include <absl/strings/str_format.h>

#include <future>
#include <thread>

#include "base/random.h"
#include "base/status.h"
#include "bench/crew.h"
#include "bench/floor.h"
#include "bench/replay/merge.h"
#include "bench/replay/player.h"
#include "bench/report.h"
#include "bench/stats.h"
#include "net/clock.h"
#include "net/thread.h"

namespace kvtarn::bench {
namespace {

constexpr Duration kGettingReady = 5min;

// Adds up the CPU that servers use between readings. One that dies keeps what it had at its last.
class CpuMeter {
 public:
  explicit CpuMeter(const std::vector<Server>& servers) : servers_(servers), last_(servers.size() + 1) {}

  void Read(Record& record) {
    for (size_t i = 0; i <= servers_.size(); ++i) {
      const bool machine = i == servers_.size();
      const std::optional<double> now = machine ? MachineCpuSeconds() : CpuSeconds(servers_[i].pid);
      if (now && last_[i])
        (*record.mutable_cpu_s())[machine ? "machine" : servers_[i].role] += *now - *last_[i];
      last_[i] = now;
    }
  }

 private:
  const std::vector<Server>& servers_;
  std::vector<std::optional<double>> last_;
};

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
    const int clients = static_cast<int>(setup_.clients() / setup_.parts());
    const auto client_of = [&](int member) { return member * setup_.parts() + options_.part; };
    double ample_bytes = 0;
    for (int i = 0; i < clients; ++i)
      ample_bytes += static_cast<double>(plan_.ample_buffer_bytes[client_of(i)]);
    const double affordable =
        std::min(1.0, Ratio(0.7 * static_cast<double>(AvailableMemoryBytes()), ample_bytes));
    Crew crew(clients, [&](const Member& member) {
      const uint32_t client = client_of(member.index());
      const uint32_t server = setup_.servers() > 0 ? client % setup_.servers() : 0;
      if (options_.fleet != nullptr) options_.fleet->Enter(server);
      const Script& script = plan_.scripts[client];
      const auto fitted =
          static_cast<uint64_t>(static_cast<double>(plan_.ample_buffer_bytes[client]) * affordable);
      const Prefaulted buffers(std::max(plan_.least_buffer_bytes[client],
                                        options_.buffer_bytes > 0 ? options_.buffer_bytes : fitted));
      const auto store = subject_.open(tape_, buffers.bytes(), server);
      const Instant start = member.AwaitStart();
      const Record record = Play(script, MakeStage(*store, buffers, start));
      // Giving memory back is work, which would disturb the clients that are still playing.
      std::this_thread::sleep_until(start + FromSeconds(setup_.seconds()) + 500ms);
      return record.SerializeAsString();
    });
    KVTARN_TRY(crew.AwaitReady(kGettingReady));
    const auto start = SharedStart(setup_.start_at());
    KVTARN_TRY(start.status());
    crew.Start(*start);

    std::jthread saboteur;
    if (const auto& fault = options_.fault) {
      record_.set_fault(fault->text);
      record_.set_fault_s(ToSeconds(fault->at));
      if (setup_.servers() > 0 && fault->victim.place) record_.set_fault_server(*fault->victim.place);
      saboteur = std::jthread([&](const std::stop_token& stop) { fault->Inflict(*start, stop); });
    }
    // Asking the nodes can take a while, so this has a thread of its own.
    auto traffic = std::async(std::launch::async, [&] { return MeasureTraffic(*start); });
    Watch(crew, *start);
    for (const auto& [name, count] : traffic.get()) (*record_.mutable_traffic())[name] = count;
    return Collect(crew);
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
    if (!options_.device.empty()) links.push_back(DeviceBytes(options_.device));
    for (int i = 0; options_.fleet != nullptr && i < options_.fleet->size(); ++i) {
      links.push_back(options_.fleet->Carried(i));
    }
    Counters counters = options_.part == 0 && subject_.counters ? subject_.counters() : Counters();
    for (const LinkBytes& link : links) {
      counters["link_bytes_sent"] += link.sent;
      counters["link_bytes_received"] += link.received;
    }
    return counters;
  }

  void Watch(Crew& crew, Instant start) {
    const Instant give_up = start + FromSeconds(setup_.seconds()) + 2 * timeout_ + 2min;
    CpuMeter cpu(subject_.servers);
    uint32_t next_second = 0;
    for (bool ended = false; !ended && Now() < give_up;) {
      const Instant tick = Now() + 200ms;
      ended = crew.AwaitEnd(Now() < WarmedUp(start) ? std::min(tick, WarmedUp(start)) : tick);
      if (Now() >= WarmedUp(start)) cpu.Read(record_);
      for (const Server& server : subject_.servers) {
        uint64_t& most = (*record_.mutable_most_resident_bytes())[server.role];
        most = std::max(most, ResidentBytes(server.pid));
      }
      const double seconds = ToSeconds(Now() - start);
      if (options_.part == 0 && subject_.fill && seconds >= next_second) {
        next_second = static_cast<uint32_t>(seconds) + 1;
        if (const auto fill = subject_.fill()) (*record_.mutable_fill())[next_second - 1] = *fill;
      }
      const auto offered = static_cast<double>(tally_->offered_bytes);
      progress_.Show(
          Ratio(seconds, setup_.seconds()),
          absl::StrFormat("%.0f of %.0f s, %.1f GB, %.0f%% hits, %d errors%s", seconds, setup_.seconds(),
                          offered / kGB, 100 * Ratio(static_cast<double>(tally_->restored_bytes), offered),
                          tally_->errors.load(), Now() < WarmedUp(start) ? ", warming up" : ""));
    }
  }

  absl::Status TimeIdleRestores() {
    progress_.Show(1, "timing one-chunk restores on the idle pool");
    Crew crew(1, [&](const Member& member) {
      const Prefaulted buffers(plan_.largest_chunk_bytes);
      const auto store = subject_.open(tape_, buffers.bytes(), 0);
      const Stage stage = MakeStage(*store, buffers, member.AwaitStart());
      return TimeLoneRestores(plan_.one_chunk_sizes, FreshSeed(), stage).SerializeAsString();
    });
    KVTARN_TRY(crew.AwaitReady(kGettingReady));
    crew.Start(Now());
    crew.AwaitEnd(Now() + 2 * timeout_ + 2min);
    return Collect(crew);
  }

  absl::Status Collect(const Crew& crew) {
    for (int i = 0; i < crew.size(); ++i) {
      const std::optional<std::string> result = crew.Result(i);
      Record record;
      if (!result || !record.ParseFromString(*result)) {
        return absl::AbortedError(
            absl::StrFormat("client process %d died or hung, so there is no result", i));
      }
      Merge(record, record_);
    }
    return absl::OkStatus();
  }

  Instant WarmedUp(Instant start) const { return start + FromSeconds(setup_.seconds() * kWarmUpShare); }

  Stage MakeStage(Store& store, const Prefaulted& buffers, Instant start) const {
    return {store, tape_, buffers.bytes(), *tally_, start, WarmedUp(start), timeout_};
  }

  const Plan& plan_;
  const Tape& tape_;
  const Subject& subject_;
  const ReplayOptions& options_;
  const Setup& setup_;
  const Duration timeout_ = FromSeconds(setup_.timeout_s());
  Shared<Tally> tally_;
  Progress progress_;
  Record record_;
};

}  // namespace

Tape MakeTape(const Plan& plan, const Setup& setup) {
  const auto spread_bytes = std::clamp<uint64_t>(setup.capacity_bytes() / std::max(setup.parts(), 1u) / 8,
                                                 64 << 20, uint64_t{2} << 30);
  return Tape(spread_bytes, plan.largest_chunk_bytes);
}

absl::StatusOr<Record> Replay(const Plan& plan, const Tape& tape, const Subject& subject,
                              const ReplayOptions& options) {
  return Run(plan, tape, subject, options).All();
}

}  // namespace kvtarn::bench
