// What all the flows and connections of one endpoint share. Events leave notes here, so that Poll looks only
// at what has changed.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "base/counts.h"
#include "peer/endpoint.h"

namespace kvtarn::flows {

class Flow;

struct Hub {
  // Null once it has ended.
  Flow* Find(FlowId id) const {
    const auto found = flows.find(id);
    return found == flows.end() ? nullptr : found->second.get();
  }

  template <typename Kind, typename... Arguments>
  Kind& Make(Arguments&&... arguments) {
    auto flow = std::make_unique<Kind>(*this, std::forward<Arguments>(arguments)...);
    Kind& made = *flow;
    flows.emplace(made.id(), std::move(flow));
    return made;
  }

  // Fewer bytes cost less to copy than a loan's system calls do, and a short piece less than finding its
  // pages.
  bool WorthLending(uint64_t bytes, size_t pieces = 1) const {
    const uint64_t least = settings.link.least_range_bytes;
    return bytes >= 2 * least && bytes / pieces >= least / 4;
  }

  // How often a connection that is in use is reviewed.
  Duration review_period() const {
    return std::min(settings.timing.node_heartbeat, settings.timing.write_stall / 4);
  }

  // Each reminder costs a system call, so an end with thousands of busy connections sends them less often.
  // So does one whose link is swamped.
  Duration longest_respite() const { return 3 * review_period(); }
  Duration RespiteOf(const wire::Reminder& reminder) const {
    return FromMicros(std::min(reminder.respite_us(), ToMicros(longest_respite())));
  }
  Duration respite(Instant now) const {
    if (sender->IsSwamped(now)) return longest_respite();
    constexpr int kConnectionsPerPeriod = 1000;
    return std::min<Duration>(review_period() * (std::ssize(reviews) / kConnectionsPerPeriod),
                              longest_respite());
  }

  // How fast this end can send, for others to call it slow by. A sender with few readers measures their links
  // and not its own, so what has lately come the other way counts too.
  uint64_t ProvenBytesPerSecond(Instant now) const {
    const uint64_t sent = sender->ProvenBytesPerSecond(now);
    return sent == 0 ? 0 : std::max(sent, fetcher->RecentBytesPerSecond(now));
  }

  const EndpointSettings settings;
  Carrier& carrier;
  const std::unique_ptr<LinkSchedule> fetcher = MakeFetcher(settings.link);
  const std::unique_ptr<LinkSchedule> sender = MakeSender(settings.link);

  uint64_t last_id = 0;          // Of flows, connections, peers and transfers.
  bool changed = false;          // Since the schedules were last polled.
  uint64_t abandoned_flows = 0;  // As in wire::LinkReport.
  std::vector<FlowId> woken = {};
  std::vector<FlowId> newly_keeping = {};  // They have begun to keep their peers waiting.
  std::vector<ConnectionId> touched = {};
  std::vector<ConnectionId> departing = {};  // Their payload may not all have left this machine.
  absl::btree_set<std::pair<Instant, ConnectionId>> reviews = {};
  absl::flat_hash_map<FlowId, std::unique_ptr<Flow>> flows = {};
  Counts<uint64_t> reads_by_token = {};  // Of visitors.
  Counts<uint64_t> writes_by_token = {};
  std::vector<std::unique_ptr<Flow>> ended = {};  // Poll destroys them, so a flow may end itself.
};

}  // namespace kvtarn::flows
