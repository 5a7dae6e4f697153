// One direction of a link, or of the loopback: a window in bytes, and the two lines that wait for it
// (docs/transfers.md).
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/node_hash_map.h>

#include <cmath>
#include <deque>

#include "peer/order/copy_brake.h"
#include "peer/order/gauge.h"
#include "peer/order/ledger.h"
#include "peer/order/line.h"
#include "peer/order/waits.h"

namespace kvtarn::order {

inline constexpr Duration kRangeTime = 1ms;
// The queue that a window aims for. The fetcher's is in the network, and covers peers that answer late. The
// sender's is on this machine, and covers only its own late wake-ups. Every lookup and pull waits behind
// both.
inline constexpr Duration kFetchersSlack = 5ms;
inline constexpr Duration kFetchersBackgroundSlack = 4ms;
inline constexpr Duration kSendersSlack = 500us;

// Its calls are those of LinkSchedule.
class Channel {
 public:
  Channel(Direction direction, const LinkSettings& settings);

  void Add(Instant now, FlowId id, const LinkSchedule::Demand& demand);
  void Ready(FlowId id, uint64_t until);
  void Postpone(FlowId id);
  void Through(Instant now, FlowId id, uint64_t until);
  void Hasten(Instant now, FlowId id, Instant due);
  void Remove(FlowId id);
  Instant Poll(Instant now, LinkSchedule::Decisions& decisions);

  bool Has(FlowId id) const { return flows_.contains(id); }
  LinkSchedule::Demand DemandOf(FlowId id) const;
  bool full() const { return lines_[kRestores].waits() || lines_[kBackground].waits(); }
  bool TakePing(Instant now);
  void NoteRoundTrip(Instant now, Duration took);
  void NoteServedRestore(Instant now) { brake_.NoteRestore(now); }
  void NotePassage(FlowId id, Instant pinged_at);
  bool IsSwamped(Instant now) const { return now < swamped_until_; }
  InboundLink link() const;
  double ProvenRate(Instant now) const;
  double RecentRate(Instant now, bool only_if_full) const;

 private:
  enum Priority : uint8_t { kRestores, kBackground };
  using Flow = Line::Flow;

  // What follows from the link's rate.
  struct Sizes {
    uint64_t range;
    Duration range_time;
    // These are by priority.
    std::array<uint64_t, 2> window;
    std::array<Line::PeerLimits, 2> peer;
    std::array<Duration, 2> horizon;  // How long a range takes if the link is full.
  };

  struct Granted {
    FlowId flow;
    uint64_t until;
    Instant at;
  };

  bool inbound() const { return direction_ == Direction::kInbound; }

  Flow* Find(FlowId id);
  Priority PriorityOf(const LinkSchedule::Demand& demand) const;
  Line& LineOf(const Flow& flow) { return lines_[PriorityOf(flow.demand)]; }
  double WithinCap(double measured) const;
  bool FetchesRestore(const LinkSchedule::Demand& demand) const;
  void LeaveLine(Flow& flow);
  bool CountsInWaits(const Flow& flow) const;

  // These are in sizes.cc.
  double SizingRate() const;
  double SlackInRanges(Priority priority) const;
  double CongestedPace(Instant now) const;
  double WidestWindow(Instant now) const;
  Sizes Measure(double widest_window = HUGE_VAL) const;
  Duration TimeAtBest(uint64_t bytes) const;
  Duration LateAfter() const;

  // Each of these returns when it next has something to do.
  Instant Lapse(Instant now, Priority priority, const Sizes& sizes);
  Instant AskForPassage(Instant now, LinkSchedule::Decisions& decisions);
  Instant GrantAll(Instant now, const Sizes& sizes, LinkSchedule::Decisions& decisions);
  Instant TellNeighbours(Instant now, const Sizes& sizes);
  Instant WhenToLookForRoom(Instant now, const Sizes& sizes) const;

  bool MayLapse(const Flow& flow, Instant granted_at) const;
  Flow* Next(Instant now, const Sizes& sizes);
  bool KeepsCommonOrder(Priority priority) const;
  bool HasRoom(Instant now, const Flow& flow, const Sizes& sizes) const;
  bool IsStarved(Instant now, const Flow& flow) const;
  // Returns how many bytes.
  uint64_t Grant(Instant now, Flow& flow, uint64_t range, LinkSchedule::Decisions& decisions);

  // These are in admission.cc.
  double RateFor(Instant now, const Line& line, const Line::Strand& strand) const;
  bool WouldWaitTooLong(Instant now, const Line::Work& work, double pace) const;
  void Suspect(const Flow& flow, Instant granted_at);
  void FindSilentWriters(Instant now);
  void JudgeNewcomers(Instant now, LinkSchedule::Decisions& decisions);
  Instant TurnAwayLate(Instant now, LinkSchedule::Decisions& decisions);
  void TurnAway(const Line::Work& work, LinkSchedule::Decisions& decisions);

  const Direction direction_;
  const LinkSettings settings_;
  Gauge gauge_;
  Waits waits_;
  CopyBrake brake_;
  Neighbours neighbours_;
  absl::node_hash_map<FlowId, Flow> flows_;
  std::array<Line, 2> lines_;
  std::array<std::deque<Granted>, 2> granted_;  // Oldest first. Some are through already.
  std::vector<FlowId> newcomers_;
  absl::btree_set<std::pair<Instant, FlowId>>
      suspects_;                            // Late writes, by when they were last known to move.
  Seats<Line::Rank, Line::Work> admitted_;  // Optional jobs, by when they must have begun.
  uint64_t restored_bytes_ = 0;             // Granted to restores since anything else was.
  Instant paced_until_;
  std::array<Instant, 2> had_room_at_{};  // When each line last had a grant that was not for being starved.
  Instant ping_at_;
  Instant passed_until_ = Instant::min();
  std::array<bool, 2> held_{};  // Whether each line has a late range that may not lapse yet.
  Instant asking_since_ = kNever;
  Instant ask_again_at_;
  Instant swamped_until_ = Instant::min();
};

}  // namespace kvtarn::order
