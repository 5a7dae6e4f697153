#include "bench/meta/meta_bench.h"

#include <sys/prctl.h>
#include <sys/resource.h>

#include <map>
#include <thread>

#include "base/status.h"
#include "bench/crew.h"
#include "bench/meta/servers.h"
#include "bench/meta/stand_ins.h"
#include "bench/tenants.h"
#include "net/actor_loop.h"
#include "net/clock.h"
#include "net/thread.h"

namespace kvtarn::bench {
namespace {

constexpr int kMaxDrivers = 16;
// In lookups a second; a Put counts as eight. Drivers that are mostly idle add the time it takes to wake
// them.
constexpr double kWorkPerDriver = 60'000;
// How long a server stays dead, paused or cut off.
constexpr Duration kOutage = 3s;
constexpr Duration kPatience = 900s;
constexpr uint32_t kRemovesAtOnce = 500;

struct Panel {
  Controls controls;
  Gauges gauges[2 * kMaxDrivers];
};

// As many as a server may open files for: each client and each node takes one.
uint32_t MostClients(uint32_t nodes) {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  const int64_t left = static_cast<int64_t>(std::min<rlim_t>(files.rlim_max, 1 << 20)) - nodes - 1000;
  return static_cast<uint32_t>(std::max<int64_t>(left, kMaxDrivers));
}

uint64_t SumOf(const launch::Survey& survey, const std::string& counter) {
  uint64_t sum = 0;
  for (const launch::Survey::Meta& server : survey.meta) sum += CounterOf(server, counter);
  return sum;
}

// What the servers together have been sent, by kind.
std::map<std::string, uint64_t> MessagesReceived(const launch::Survey& survey) {
  std::map<std::string, uint64_t> received;
  for (const launch::Survey::Meta& server : survey.meta) {
    for (const auto& [name, count] : server.status.counters()) {
      if (std::string_view kind = name; kind.starts_with("received_")) received[name.substr(9)] += count;
    }
  }
  return received;
}

const launch::Survey::Meta& Busiest(const launch::Survey& survey) {
  return *std::ranges::max_element(survey.meta, {},
                                   [](const auto& each) { return each.status.leads_size(); });
}

double MostGained(const std::vector<double>& before, const std::vector<double>& after) {
  double most = 0;
  for (size_t i = 0; i < after.size(); ++i) most = std::max(most, after[i] - before[i]);
  return most;
}

uint64_t QuotaEvictions(const launch::Survey& survey) {
  uint64_t evictions = 0;
  for (const launch::Survey::Meta& server : survey.meta) {
    for (const wire::QuotaUsage& quota : server.status.quotas()) evictions += quota.evictions();
  }
  return evictions;
}

Report Shed(const GaugeReading& reading, uint64_t by_servers) {
  const uint64_t failed = reading.Failures(kLookupWait) + reading.Failures(kPutWait);
  return {{"all", by_servers + failed},
          {"by_servers", by_servers},
          {"calls_failed", failed},
          {"puts_refused", reading[kPutsRefused]},
          {"calls_repeated", reading[kRepeats]}};
}

void Drive(const Member& member, const Part& part, bool plays_nodes, const net::Identity& identity) {
  net::RaiseFileLimit();
  prctl(PR_SET_TIMERSLACK, 1);  // The default makes every arrival 50 us late.
  if (plays_nodes) part.ledger.Preload(part.index, part.count);
  member.AwaitStart();
  part.ledger.MapFirstObjects();
  const std::unique_ptr<Actor> actor = plays_nodes ? MakeStandInNodes(part) : MakeStandInClients(part);
  net::ActorLoop(identity).Run(*actor);
}

class MetaBench {
 public:
  explicit MetaBench(const MetaBenchOptions& options) : options_(options), ledger_(options) {}

  absl::StatusOr<Report> Run() {
    if (clients_ > MostClients(options_.nodes))
      return absl::InvalidArgumentError("--clients needs a higher limit on open files; see ulimit -Hn");
    KVTARN_TRY(servers_.Start());
    KVTARN_TRY(AwaitSettled("starting"));
    KVTARN_TRY(Load());
    KVTARN_TRY(AddTenants());
    panel_->controls.stage = Stage::kRunning;
    Pass(2s, "warming up");
    if (options_.faults.empty()) TakeLongLeases();
    KVTARN_TRY(Measure());
    if (!options_.faults.empty()) TakeLongLeases();
    for (const std::string& fault : options_.faults) {
      KVTARN_TRY(StrikesServers(fault) ? Suffer(fault) : Burden(fault));
    }
    NoteOverstay();
    Ramp();
    KVTARN_TRY(Audit());
    return report_;
  }

 private:
  absl::Status Load() {
    const double work =
        options_.ramp * (options_.lookups_per_s + 8 * options_.puts_per_s) + options_.leases / 10.0;
    const int needed =
        std::min({static_cast<int>(work / kWorkPerDriver), net::UsableCores() / 4, kMaxDrivers});
    const uint32_t drivers = std::min<uint32_t>(options_.drivers > 0 ? options_.drivers : std::max(needed, 1),
                                                std::min(options_.nodes, clients_));
    const std::vector<Address> seeds = net::ParseAddressList(servers_.address()).value();
    gauges_ = std::span(panel_->gauges).first(2 * drivers);
    crew_.emplace(2 * drivers, [&](const Member& member) {
      const auto index = static_cast<uint32_t>(member.index());
      const bool plays_nodes = index % 2;
      const uint32_t machines = plays_nodes ? options_.nodes + Ledger::kSpareNodes : clients_;
      Drive(member,
            {options_, seeds, ledger_, panel_->controls, gauges_[index], machines, index / 2, drivers},
            plays_nodes, plays_nodes ? servers_.identity() : servers_.ClientIdentity());
      return std::string();
    });
    KVTARN_TRY(crew_->AwaitReady(kPatience));
    const Instant began = Now();
    crew_->Start(began);
    const absl::Status loaded = Await("loading", [&] {
      const launch::Survey survey = servers_.Survey();
      return servers_.IsSettled(survey) && survey.objects == options_.objects && survey.under_replicated == 0;
    });
    load_s_ = ToSeconds(Now() - began);
    return loaded;
  }

  absl::Status AddTenants() {
    const double share = ledger_.StoredBytesPerKey() * options_.objects / options_.tenants;
    for (uint32_t tenant = 0; tenant < options_.tenants; ++tenant)
      KVTARN_TRY(AddTenant(servers_.address(), servers_.identity(), tenant,
                           static_cast<uint64_t>(options_.quota * share)));
    return absl::OkStatus();
  }

  void TakeLongLeases() {
    panel_->controls.takes_long_leases = true;
    if (options_.leases > 0) Pass(Timing().max_lease, "taking leases");
  }

  absl::Status Measure() {
    const launch::Survey survey_before = servers_.Survey();
    const std::map<std::string, uint64_t> received_before = MessagesReceived(survey_before);
    const Instant surveyed = Now();
    const std::vector<double> cpu_before = servers_.CpuSecondsOfEach();
    const std::vector<double> drivers_before = DriversCpuSeconds();
    const GaugeReading before = Read();
    Pass(FromSeconds(options_.seconds), "measuring");
    const GaugeReading steady = Read().Since(before);
    const uint64_t live_leases = LiveLeases();
    const double cores = MostGained(cpu_before, servers_.CpuSecondsOfEach());
    const double driver_cores = MostGained(drivers_before, DriversCpuSeconds());

    const launch::Survey survey = servers_.Survey();
    if (!survey.ready()) return absl::AbortedError("the metadata servers cannot carry this load here");
    Report received;
    for (const auto& [kind, count] : MessagesReceived(survey)) {
      const uint64_t before_count = received_before.contains(kind) ? received_before.at(kind) : 0;
      received[kind] = Figure(static_cast<double>(count - before_count) / ToSeconds(Now() - surveyed));
    }
    const auto quota_evictions = static_cast<double>(QuotaEvictions(survey) - QuotaEvictions(survey_before));
    const auto records = [](const auto& server) { return CounterOf(server, "records_held"); };
    const launch::Survey::Meta& fullest = *std::ranges::max_element(survey.meta, {}, records);
    const auto rss_bytes = static_cast<double>(servers_.ResidentBytesOf(fullest.name));
    report_ = {{"objects", survey.objects},
               {"lookups_per_s", Figure(steady.Rate(kLookups))},
               {"puts_per_s", Figure(steady.Rate(kPuts))},
               {"evictions_per_s", Figure(steady.Rate(kEvictions))},
               {"quota_evictions_per_s", Figure(quota_evictions / ToSeconds(Now() - surveyed))},
               {"demotions_per_s", Figure(steady.Rate(kDemotions))},
               {"promotions_per_s", Figure(steady.Rate(kPromotions))},
               {"renewals_per_s", Figure(steady.Rate(kRenewals))},
               {"plans_per_s", Figure(steady.Rate(kPlans))},
               {"orders_per_s", Figure(steady.Rate(kOrders))},
               {"lookups_in_time_per_s", Figure(steady.Rate(kLookupsInTime))},
               {"shed", Shed(steady, SumOf(survey, "requests_shed") - SumOf(survey_before, "requests_shed"))},
               {"lookup_p50_ms", Figure(steady.PercentileMs(kLookupWait, 0.5))},
               {"lookup_p99_ms", Figure(steady.PercentileMs(kLookupWait, 0.99))},
               {"lookup_p999_ms", Figure(steady.PercentileMs(kLookupWait, 0.999))},
               {"put_p99_ms", Figure(steady.PercentileMs(kPutWait, 0.99))},
               {"hit_rate", Figure(Ratio(steady.Rate(kHits), steady.Rate(kLookups)))},
               {"evictions_declined_per_s", Figure(steady.Rate(kEvictionsDeclined))},
               {"rss_bytes_per_object", Figure(Ratio(rss_bytes, static_cast<double>(records(fullest))))},
               {"busiest_server_cores", Figure(cores / options_.seconds)},
               {"busiest_driver_cores", Figure(driver_cores / options_.seconds)},
               {"live_leases", live_leases},
               {"failover_ms", 0},
               {"load_s", Figure(load_s_)},
               {"nodes", options_.nodes},
               {"clients", clients_},
               {"meta", options_.meta},
               {"received_per_s", received}};
    return absl::OkStatus();
  }

  void Ramp() {
    for (int load = 2; load <= options_.ramp; ++load) {
      panel_->controls.load = load;
      const GaugeReading before = Read();
      Pass(FromSeconds(options_.seconds), absl::StrCat("measuring ", load, " times the load"));
      const GaugeReading step = Read().Since(before);
      report_[absl::StrCat("at_", load, "x")] = {
          {"lookups_per_s", Figure(step.Rate(kLookups))},
          {"lookups_in_time_per_s", Figure(step.Rate(kLookupsInTime))},
          {"puts_per_s", Figure(step.Rate(kPuts))},
          {"lookup_p99_ms", Figure(step.PercentileMs(kLookupWait, 0.99))},
          {"put_p99_ms", Figure(step.PercentileMs(kPutWait, 0.99))}};
      if (step.PercentileMs(kPutWait, 0.5) > ToMillis(Timing().resend)) return;
    }
  }

  absl::Status Suffer(const std::string& fault) {
    const launch::Survey survey = servers_.Survey();
    if (!survey.ready()) return absl::AbortedError("the metadata servers did not stay ready");
    const launch::Survey::Meta& busiest = Busiest(survey);
    std::vector<std::string> victims = {busiest.name};
    if (fault == "lose-all") {
      NoteOverstay();
      rebuilt_ = true;
      victims.clear();
      for (const launch::Survey::Meta& server : survey.meta) victims.push_back(server.name);
    }

    const uint64_t live_leases = LiveLeases();
    const GaugeReading before = Read();
    for (const std::string& victim : victims) {
      KVTARN_TRY(servers_.Strike(fault, victim));
    }
    if (fault != "lose-all") Pass(kOutage, fault);
    const GaugeReading struck = Read();
    const GaugeReading outage = struck.Since(before);
    const Instant healed = Now();
    for (const std::string& victim : victims) {
      KVTARN_TRY(servers_.Heal(fault, victim));
    }
    KVTARN_TRY(AwaitSettled("recovering"));
    const double recovered_s = ToSeconds(Now() - healed);
    const GaugeReading recovery = Read().Since(struck);
    // Every lease that was live at the fault is tested, and every call that it held up ends.
    Pass(healed + Timing().max_lease - kOutage - Now(), "testing the leases");
    const GaugeReading whole = Read().Since(before);

    Report& entry = report_[absl::StrCat("fault_", ++faults_, "_", fault)];
    entry = {{"shards_led", fault == "lose-all" ? survey.shards : busiest.status.leads_size()},
             {"live_leases", live_leases},
             {"longest_lookup_ms", Figure(whole.PercentileMs(kLookupWait, 1))},
             {"longest_put_ms", Figure(whole.PercentileMs(kPutWait, 1))},
             {"longest_in_outage_ms",
              Figure(std::max(outage.PercentileMs(kLookupWait, 1), outage.PercentileMs(kPutWait, 1)))},
             {"longest_eviction_ms", Figure(whole.PercentileMs(kEvictionWait, 1))},
             {"puts_refused", whole[kPutsRefused]},
             {"engine_lookups_timed_out", whole[kLateEngineLookups]},
             {"other_lookups_timed_out", whole[kLateLookups]},
             {"lookups_unavailable", whole[kUnavailableLookups]},
             {"puts_timed_out", whole[kLatePuts]},
             {"puts_denied", whole[kDeniedPuts]},
             {"recovered_s", Figure(recovered_s)},
             {"recovery_lookup_p99_ms", Figure(recovery.PercentileMs(kLookupWait, 0.99))}};
    if (fault == "lose-all") return absl::OkStatus();
    failover_ms_ =
        std::max({failover_ms_, whole.PercentileMs(kLookupWait, 1), whole.PercentileMs(kPutWait, 1)});
    fewest_leases_ = std::min(fewest_leases_, live_leases);
    report_["failover_ms"] = Figure(failover_ms_);
    report_["live_leases"] = fewest_leases_;
    return absl::OkStatus();
  }

  // Watches the lookups while the servers deal with one of kFleetFaults.
  absl::Status Burden(const std::string& fault) {
    const GaugeReading before = Read();
    const Instant began = Now();
    const std::function<bool()> is_over = Inflict(fault);
    double worst_second_ms = 0;
    bool over = false;
    for (GaugeReading last = before; !over && Now() - began < FromSeconds(options_.fault_seconds);) {
      Pass(1s, fault);
      const GaugeReading reading = Read();
      worst_second_ms = std::max(worst_second_ms, reading.Since(last).PercentileMs(kLookupWait, 0.99));
      last = reading;
      over = is_over();
    }
    const GaugeReading whole = Read().Since(before);
    for (uint32_t node = 0; node < options_.nodes; ++node) {
      if (ledger_.LifeOf(node) == Ledger::Life::kDraining) ledger_.LifeOf(node) = Ledger::Life::kRunning;
    }

    const double p99_ms = whole.PercentileMs(kLookupWait, 0.99);
    report_["fault_lookup_p99_ms"] = Figure(fault_p99_ms_ = std::max(fault_p99_ms_, p99_ms));
    Report& entry = report_[absl::StrCat("fault_", ++faults_, "_", fault)];
    entry = {{"lookup_p99_ms", Figure(p99_ms)},
             {"worst_second_lookup_p99_ms", Figure(worst_second_ms)},
             {"put_p99_ms", Figure(whole.PercentileMs(kPutWait, 0.99))},
             {"puts_refused", whole[kPutsRefused]},
             {"watched_s", Figure(ToSeconds(Now() - began))},
             {"finished", over}};
    if (fault == "removes") entry["longest_remove_ms"] = Figure(whole.PercentileMs(kRemoveWait, 1));
    if (fault != "removes") entry["copies"] = whole[kRepairs];
    return absl::OkStatus();
  }

  // Returns a test of whether the servers have done all that the fault asks of them.
  std::function<bool()> Inflict(const std::string& fault) {
    if (fault == "removes") {
      const uint32_t removes = panel_->controls.removes += kRemovesAtOnce;
      return [this, removes] { return Read()[kRemoves] == removes; };
    }
    // Each fault strikes in a rack of its own.
    const auto victim = static_cast<uint32_t>(faults_) % options_.nodes;
    if (fault == "drain") {
      ledger_.LifeOf(victim) = Ledger::Life::kDraining;
      return [this, victim] { return ledger_.ReplicasAt(victim) == 0; };
    }
    for (uint32_t node = victim; node < options_.nodes;
         node += fault == "rack" ? Ledger::kRacks : options_.nodes) {
      ledger_.LifeOf(node) = Ledger::Life::kDead;
    }
    if (fault == "node" && spares_ < Ledger::kSpareNodes)
      ledger_.LifeOf(options_.nodes + spares_++) = Ledger::Life::kRunning;
    return [this, given_up_at = Now() + Timing().node_absent + Timing().grace] {
      const launch::Survey survey = servers_.Survey();
      return Now() > given_up_at && survey.ready() && survey.under_replicated == 0;
    };
  }

  // An object is lost if a lookup has missed it with no eviction to explain that, or if the servers' count
  // falls short of the ledger's, which covers the objects that nobody looked up.
  absl::Status Audit() {
    panel_->controls.stage = Stage::kAuditing;
    const auto idle = [&] {
      return std::ranges::none_of(gauges_, [](const Gauges& g) { return g.busy.load(); });
    };
    KVTARN_TRY(Await("auditing", idle));
    launch::Survey survey;
    KVTARN_TRY(Await("auditing", [&] { return servers_.IsSettled(survey = servers_.Survey()); }));
    for (const char* counter : {"requests_shed", "lookup_misses_absent"})
      report_[counter] = SumOf(survey, counter);
    const Ledger::Audit audit = ledger_.TakeAudit(QuotaEvictions(survey));
    const GaugeReading total = Read();
    report_["lost_objects"] = std::max(audit.lost, audit.kept - std::min(audit.kept, survey.objects));
    report_["lease_violations"] = total[kLeaseViolations];
    report_["wrong_answers"] = total[kWrongAnswers];
    report_["objects_audited"] = total[kAudited];
    report_["leases_tested"] = total[kLeasesTested];
    report_["longest_lease_overstay_ms"] = overstay_;
    return TestRounds(Busiest(survey).name);
  }

  // A leader that answered without a round would seldom be caught at it by a failover, since the harm lasts
  // for a moment. But while its backups and etcd are all stopped, it may answer nothing at all (R9).
  absl::Status TestRounds(const std::string& leader) {
    servers_.StallAllBut(leader);
    panel_->controls.stage = Stage::kStalled;
    const absl::Status sent = Await("testing the rounds", [&] { return Read()[kRoundsTested] > 0; });
    Pass(Timing().resend, "testing the rounds");
    panel_->controls.stage = Stage::kOver;
    servers_.EndStall();
    report_["answers_without_round"] = Read()[kAnswersWithoutRound];
    return sent;
  }

  // A rebuild's grace period keeps everything, and is no lease.
  void NoteOverstay() {
    if (rebuilt_) return;
    for (const Gauges& gauges : gauges_) overstay_ = std::max<Millis>(overstay_, gauges.overstay);
  }

  std::vector<double> DriversCpuSeconds() const {
    std::vector<double> seconds;
    for (int i = 0; i < crew_->size(); ++i) seconds.push_back(CpuSeconds(crew_->pid(i)).value_or(0));
    return seconds;
  }

  GaugeReading Read() const { return GaugeReading(gauges_, Now()); }

  uint64_t LiveLeases() const {
    uint64_t live = 0;
    for (const Gauges& gauges : gauges_) live += gauges.LeasesLiveAt(ledger_.ToMillis(Now()));
    return live;
  }

  void Pass(Duration duration, std::string_view activity) {
    for (const Instant began = Now(); Now() - began < duration;) {
      progress_.Show(ToSeconds(Now() - began) / ToSeconds(duration), activity);
      std::this_thread::sleep_for(std::min<Duration>(100ms, began + duration - Now()));
    }
  }

  absl::Status Await(const std::string& activity, const std::function<bool()>& done) {
    for (const Instant began = Now(); !done(); std::this_thread::sleep_for(250ms)) {
      progress_.Show(0, activity);
      if (Now() - began > kPatience)
        return absl::DeadlineExceededError(absl::StrCat(activity, " took too long"));
      for (int i = 0; crew_ && i < crew_->size(); ++i) {
        if (ResidentBytes(crew_->pid(i)) == 0) return absl::InternalError("a driver process has died");
      }
    }
    return absl::OkStatus();
  }

  absl::Status AwaitSettled(const std::string& activity) {
    return Await(activity, [&] { return servers_.IsSettled(servers_.Survey()); });
  }

  const MetaBenchOptions& options_;
  const uint32_t clients_ = options_.clients > 0 ? options_.clients
                                                 : std::min(options_.nodes, MostClients(options_.nodes));
  Ledger ledger_;
  Shared<Panel> panel_;
  std::span<Gauges> gauges_;
  MetaServers servers_{options_};
  std::optional<Crew> crew_;
  Progress progress_;
  Report report_;
  double load_s_ = 0;
  int faults_ = 0;
  uint32_t spares_ = 0;  // That have joined.
  double fault_p99_ms_ = 0;
  bool rebuilt_ = false;
  Millis overstay_ = 0;
  double failover_ms_ = 0;
  uint64_t fewest_leases_ = ~uint64_t{0};
};

}  // namespace

absl::StatusOr<Report> RunMetaBench(const MetaBenchOptions& options) { return MetaBench(options).Run(); }

}  // namespace kvtarn::bench
