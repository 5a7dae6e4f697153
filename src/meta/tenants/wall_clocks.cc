#include "meta/tenants/wall_clocks.h"

#include <algorithm>
#include <tuple>

#include "base/probe.h"

namespace kvtarn::meta {

Duration LeadOf(Date date, Instant now) {
  return std::chrono::microseconds(Raw(std::min(date, kLatestDate))) - now.time_since_epoch();
}

Date DateOf(Duration lead, Instant now) {
  return Date{static_cast<uint64_t>(std::max<int64_t>((now.time_since_epoch() + lead) / 1us, 0))};
}

void WallClocks::Stamp(Instant now) {
  for (const auto& [process, machine, of_server, date] : unstamped_) {
    if (date == Date{} || (!of_server && KVTARN_MUTANT("nodes_clocks_ignored"))) continue;
    const bool is_own = machine == 0 || KVTARN_MUTANT("shared_clock_counts_twice");
    heard_[process] = {is_own ? process : machine, of_server, LeadOf(date, now), now};
    has_node_ |= !of_server;
  }
  unstamped_.clear();
}

std::optional<WallClocks::Vote> WallClocks::Count(Instant now, Duration own, Duration least) {
  absl::erase_if(heard_,
                 [&](const auto& entry) { return now - entry.second.heard_at >= timing_.node_absent; });
  std::vector<Clock> clocks;
  if (own >= least) clocks.push_back({machine_, true, own, now});
  for (const auto& [process, clock] : heard_) {
    if (clock.lead < least) continue;
    clocks.push_back(clock);
    if (std::chrono::abs(own - clock.lead) <= kAgreement) clocks.back().lead = own;
  }
  if (clocks.empty()) return std::nullopt;
  std::ranges::sort(clocks, {}, [](const Clock& clock) { return std::tie(clock.machine, clock.lead); });

  std::vector<Duration> all;
  std::vector<Duration> servers;
  Vote vote{.servers = own};
  for (auto first = clocks.begin(); first != clocks.end();) {
    const auto end = std::find_if(first, clocks.end(),
                                  [&](const Clock& clock) { return clock.machine != first->machine; });
    all.push_back(first[(end - first) / 2].lead);
    if (std::any_of(first, end, [](const Clock& clock) { return clock.of_server; }))
      servers.push_back(all.back());
    first = end;
  }
  std::ranges::sort(all);
  std::ranges::sort(servers, std::greater());
  vote.machines = all.size();
  vote.servers_machines = servers.size();
  vote.lower = all[(all.size() - 1) / 2];
  vote.upper = all[all.size() / 2];
  vote.furthest = all.back();
  if (!servers.empty()) vote.servers = servers.front();
  if (servers.size() > 1) vote.upper = std::max(vote.upper, servers[1]);
  return vote;
}

}  // namespace kvtarn::meta
