#include "bench/fanout/watcher.h"

#include <condition_variable>

#include "bench/stats.h"
#include "net/clock.h"

namespace kvtarn::bench {
namespace {

// The kernel counts a core's time in hundredths of a second, so a shorter interval would be mostly noise.
constexpr Duration kBetweenReadings = 250ms;
constexpr Duration kLongestWaitForSpace = 30s;
constexpr char kCopiesCounter[] = "fan_out_copies";

// Returns whether it slept all that time.
bool SleepUntil(Instant time, const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_until(lock, stop, time, [] { return false; });
  return !stop.stop_requested();
}

}  // namespace

Watcher::Watcher(const Pool& pool, const Fleet* fleet, std::vector<Server> clients, Instant first_arrival)
    : pool_(pool),
      fleet_(fleet),
      first_arrival_(first_arrival),
      before_(pool.Survey()),
      processes_(std::move(clients)) {
  processes_.insert(processes_.end(), pool.servers().begin(), pool.servers().end());
  machine_thread_ = std::jthread([this](const std::stop_token& stop) { WatchMachine(stop); });
  pool_thread_ = std::jthread([this](const std::stop_token& stop) {
    while (SleepUntil(std::max(first_arrival_, Now()) + kBetweenReadings, stop)) AskMetaServers();
  });
}

void Watcher::WatchMachine(const std::stop_token& stop) {
  const auto carried = [&] { return fleet_ != nullptr ? fleet_->Carried() : std::vector<LinkBytes>(); };
  SleepUntil(first_arrival_, stop);
  const std::vector<LinkBytes> links_before = carried();
  const CoreTimes cores_before = UsableCoreTimes();
  CpuMeter cpu(processes_);
  cpu.Read();
  for (CoreTimes last = cores_before; SleepUntil(Now() + kBetweenReadings, stop);) {
    const CoreTimes cores = UsableCoreTimes();
    watch_.set_cores_busiest_share(std::max(watch_.cores_busiest_share(), cores.BusyShareSince(last)));
    last = cores;
    cpu.Read();
    for (const Server& process : processes_) {
      uint64_t& most = (*watch_.mutable_most_descriptors())[process.role];
      most = std::max(most, OpenDescriptors(process.pid));
    }
  }
  const CoreTimes cores = UsableCoreTimes();
  cpu.Read();
  watch_.mutable_cpu_s()->insert(cpu.seconds().begin(), cpu.seconds().end());
  watch_.set_cores(cores.count);
  watch_.set_cores_busy_share(cores.BusyShareSince(cores_before));
  watch_.set_cores_busiest_share(std::max(watch_.cores_busiest_share(), watch_.cores_busy_share()));
  watch_.set_seconds(ToSeconds(Now() - first_arrival_));
  const std::vector<LinkBytes> links = carried();
  for (size_t i = 0; i < links.size(); ++i) {
    watch_.add_link_bytes_sent(links[i].sent - links_before[i].sent);
    watch_.add_link_bytes_received(links[i].received - links_before[i].received);
  }
}

void Watcher::AskMetaServers() {
  const launch::Survey survey = pool_.SurveyMeta();
  marked_.merge(MarkedSlow(survey));
  for (const launch::Survey::Meta& server : survey.meta) {
    if (server.up) copies_[server.name] = CounterOf(server, kCopiesCounter);
  }
}

void Watcher::AddNodeFigures() {
  const launch::Survey after = pool_.Survey();
  double total_sent = 0;
  double most_sent = 0;
  for (const wire::NodeStatus& node : after.nodes) {
    const auto earlier = std::ranges::find(before_.nodes, node.name(), &wire::NodeStatus::name);
    if (!node.up() || earlier == before_.nodes.end()) continue;
    const auto sent = static_cast<double>(node.stats().payload_bytes_sent()) -
                      static_cast<double>(earlier->stats().payload_bytes_sent());
    total_sent += sent;
    most_sent = std::max(most_sent, sent);
  }
  watch_.set_nodes(after.nodes.size());
  watch_.set_busiest_node_share(Ratio(most_sent, total_sent));
}

CrowdWatch Watcher::Finish(bool await_space) {
  const Instant ended = Now();
  machine_thread_ = {};
  pool_thread_ = {};
  AskMetaServers();
  watch_.set_nodes_marked_slow(marked_.size());
  for (const launch::Survey::Meta& server : before_.meta) {
    if (!copies_.contains(server.name)) continue;
    const auto made = static_cast<int64_t>(copies_[server.name] - CounterOf(server, kCopiesCounter));
    watch_.set_extra_copies(watch_.extra_copies() + made);
  }
  AddNodeFigures();
  if (!await_space) return watch_;

  const auto held = [&] {
    const launch::Survey survey = pool_.SurveyMeta();
    return survey.nodes.empty() || Total(survey, &wire::NodeStats::reserved_bytes) > 0;
  };
  while (held() && Now() - ended < kLongestWaitForSpace) std::this_thread::sleep_for(100ms);
  watch_.set_space_back_s(held() ? kInfinite : ToSeconds(Now() - ended));
  return watch_;
}

}  // namespace kvtarn::bench
