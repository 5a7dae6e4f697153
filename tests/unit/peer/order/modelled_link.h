// One direction of a server's link, as a queue that is served in order, and the schedules that use it.
#pragma once

#include <cmath>
#include <deque>
#include <map>
#include <set>

#include "peer/order/ledger.h"
#include "peer/schedule.h"

namespace kvtarn {

class ModelledLink {
 public:
  struct Flow {
    LinkSchedule* schedule;
    LinkSchedule::Demand demand;
    Instant added_at;
    uint64_t granted = 0;
    uint64_t through = 0;
    Instant ended_at = kNever;
    bool turned_away = false;
  };

  explicit ModelledLink(double rate, Duration trip = 100us) : bytes_per_s(rate), round_trip(trip) {}

  LinkSchedule& NewProcess(uint64_t cap = 0, decltype(MakeFetcher)* make = MakeFetcher) {
    Page& page = pages_.emplace_back(ledger, ledger.size());
    ledger.emplace_back();
    return *processes_.emplace_back(make({.cap_bytes_per_s = cap, .ledger = &page}), kNever).first;
  }

  // A job that began `age` ago, with a flow from each of `peers` peers, counted from `demand.peer`.
  std::vector<FlowId> Start(LinkSchedule& schedule, LinkSchedule::Demand demand, uint64_t peers = 4,
                            Duration age = {}) {
    demand.job.id = flows.size();
    demand.job.began_at = now - age;
    demand.job.lacking_bytes = demand.bytes;
    demand.bytes /= peers;
    std::vector<FlowId> job;
    for (; job.size() < peers; ++demand.peer) {
      job.push_back(FlowId{flows.size()});
      flows.push_back({&schedule, demand, now});
      schedule.Add(now, job.back(), demand);
      schedule.Ready(job.back(), demand.bytes);
    }
    Wake(schedule);
    return job;
  }

  // Somebody else keeps so many bytes on their way at all times.
  void AddForeignTraffic(uint64_t bytes) {
    for (uint64_t sent = 0; sent < bytes; sent += kForeignBytes) Carry(kForeign, kForeignBytes);
  }

  void Run(Duration time) {
    const Instant end = now + time;
    for (Instant next = now; next <= end; next = Step()) now = next;
    now = end;
  }

  // Runs until the job has ended, for a minute at most. Returns the seconds since it began.
  double Finish(const std::vector<FlowId>& job) {
    Instant ended_at = Instant::min();
    const Instant give_up_at = now + 1min;
    for (const FlowId id : job) {
      while (at(id).ended_at == kNever && now < give_up_at) Run(1ms);
      ended_at = std::max(ended_at, at(id).ended_at);
    }
    return ToSeconds(ended_at - at(job[0]).added_at);
  }

  Flow& at(FlowId id) { return flows[static_cast<size_t>(id)]; }
  double Moved(const std::vector<FlowId>& job) {
    uint64_t bytes = 0;
    for (const FlowId id : job) bytes += at(id).through;
    return static_cast<double>(bytes);
  }
  Duration queue() const { return std::max(busy_until_ - now - round_trip, Duration::zero()); }

  double bytes_per_s;
  const Duration round_trip;
  Duration lag{};                       // That each range spends in its connection, and a ping does not.
  double flows_bytes_per_s = HUGE_VAL;  // A cap on each connection, which adds to that.
  Instant now = Instant() + 24h;
  std::set<uint64_t> stalled_peers;
  bool foreign_traffic_ends = false;
  std::deque<Flow> flows;
  std::vector<LedgerEntry> ledger;
  uint64_t polls = 0;

 private:
  static constexpr FlowId kForeign{UINT64_MAX};
  static constexpr uint64_t kForeignBytes = 64 << 10;

  struct Page final : LinkLedger {
    Page(std::vector<LedgerEntry>& whole, size_t own) : all(whole), index(own) {}
    void Write(Direction /*direction*/, const LedgerEntry& entry) override { all[index] = entry; }
    void Read(Direction /*direction*/, std::vector<LedgerEntry>& entries) override {
      entries = all;
      entries[index] = {};
    }

    std::vector<LedgerEntry>& all;
    size_t index;
  };

  struct Arrival {
    Instant at;
    FlowId flow;
    uint64_t bytes;  // Zero for a pong.
    Instant sent_at;
  };

  void Wake(const LinkSchedule& schedule) {
    for (auto& [each, poll_at] : processes_) {
      if (each.get() == &schedule) poll_at = now;
    }
  }

  void Carry(FlowId flow, uint64_t bytes) {
    const Duration time(static_cast<int64_t>(static_cast<double>(bytes) / bytes_per_s * 1e9));
    busy_until_ = std::max(busy_until_, now + round_trip) + time;
    const Duration capped(static_cast<int64_t>(static_cast<double>(bytes) / flows_bytes_per_s * 1e9));
    arrivals_.push_back({busy_until_ + lag + capped, flow, bytes, now});
  }

  void Arrive(const Arrival& arrival) {
    if (arrival.flow == kForeign) return foreign_traffic_ends ? void() : Carry(kForeign, arrival.bytes);
    Flow& flow = at(arrival.flow);
    if (arrival.bytes == 0) {
      flow.schedule->NotePassage(arrival.flow, arrival.sent_at);
      return Wake(*flow.schedule);
    }
    flow.schedule->Through(now, arrival.flow, flow.through += arrival.bytes);
    Wake(*flow.schedule);
    if (flow.through < flow.demand.bytes) return;
    flow.schedule->Remove(now, arrival.flow);
    flow.ended_at = now;
  }

  Instant Poll(LinkSchedule& schedule) {
    ++polls;
    LinkSchedule::Decisions decisions;
    const Instant again_at = schedule.Poll(now, decisions);
    if (schedule.TakePing(now)) schedule.NoteRoundTrip(now, round_trip + queue());
    for (const auto& [id, until] : decisions.grants) {
      const uint64_t bytes = until - std::exchange(at(id).granted, until);
      if (!stalled_peers.contains(at(id).demand.peer)) Carry(id, bytes);
    }
    for (const FlowId id : decisions.to_ping) {
      if (!stalled_peers.contains(at(id).demand.peer)) Carry(id, 0);
    }
    for (const FlowId id : decisions.turned_away) {
      at(id).ended_at = now;
      at(id).turned_away = true;
    }
    return again_at;
  }

  // Does all that is due, and returns when more is.
  Instant Step() {
    for (; !arrivals_.empty() && arrivals_.front().at <= now; arrivals_.pop_front())
      Arrive(arrivals_.front());
    Instant next = kNever;
    for (auto& [schedule, poll_at] : processes_) {
      if (poll_at <= now) poll_at = Poll(*schedule);
      next = std::min(next, poll_at);
    }
    return arrivals_.empty() ? next : std::min(next, arrivals_.front().at);
  }

  std::deque<Page> pages_;
  std::vector<std::pair<std::unique_ptr<LinkSchedule>, Instant>> processes_;
  std::deque<Arrival> arrivals_;
  Instant busy_until_;
};

}  // namespace kvtarn
