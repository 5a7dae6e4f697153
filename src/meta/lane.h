// Some of the shards that a server leads, whose decisions one thread makes while others make the rest.
//
// In each turn the server's own thread first deals the items of its frames out to the lanes. Then the lanes
// work, side by side, while nothing else in the server changes. Only when all have finished does the server
// send what they have logged, and begin their rounds. So to replication a turn is what it would be with one
// thread, and R9 and R10 need nothing more.
#pragma once

#include <memory>
#include <variant>
#include <vector>

#include "meta/leader/leader.h"
#include "wire/stint.h"

namespace kvtarn::meta {

// Who sent a frame.
struct Sender {
  Address peer;
  const wire::Message& message;
  NodeId node{};  // If it is one.
};

// An item of a frame, which must last until the lane has worked.
struct Task {
  template <typename... Items>
  using OneOf = std::variant<const Items*...>;

  // Every lane gets a heartbeat, after the other items of its frame. It has no shard.
  OneOf<wire::Lookup, wire::Publish, wire::Abandon, wire::Claim, wire::GroupRequest, wire::Remove,
        wire::Complaint, wire::Explain, wire::Inventory, wire::KeyQuestion, wire::ReplicaReport,
        wire::CopyProgress, wire::VerdictRequest, wire::CopyRequest, wire::Eviction, wire::UnlistedReplica,
        wire::Heartbeat>
      item;
  const Sender* sender;
  ShardId shard{};
  Key key{};  // If the item has one.
};

class alignas(64) Lane : public Stint {
 public:
  explicit Lane(ServerState& server) : state_{server, outbox()}, seats_(server.shard_count) {}

  Duration Length() const override;
  void Work() override;

  // ---- The rest is for the server's own thread, while no lane is at work. ----

  SharedState& state() { return state_; }
  size_t shards_led() const { return led_.size(); }
  void StartLeading(ShardId shard, Index& index, Epoch epoch, Succession succession);
  void StopLeading(ShardId shard);
  // Null unless this lane leads the shard. Wake is for a leader that is about to be used.
  Leader* Find(ShardId shard) const { return seats_[Raw(shard)].leader.get(); }
  Leader* Wake(ShardId shard);
  void WakeAll();

  // These leave something for Work to do.
  void Add(const Task& task, Duration length);
  void NoteArrival(NodeId node);
  void NoteLoss(NodeId node);
  void RoundDone(ShardId shard, Round round);
  void AllowChore();

  // About how long the tasks will take.
  Duration backlog() const { return backlog_; }
  Instant poll_due() const { return poll_due_; }
  Instant chores_due() const { return chores_due_; }

 private:
  using Priority = Leadership::Priority;

  struct Seat {
    std::unique_ptr<Leader> leader;
    Instant poll_due = kNever;
    Instant chores_due = kNever;
    std::optional<Round> done;  // Its answers have yet to be released.
  };

  void FollowFleet();
  void ReleaseAnswers(Seat& seat);
  void DoTasks();
  void DoChore();
  void PollLeaders();

  // In lane_tasks.cc.
  void Prefetch(std::span<const Task> tasks);
  void Do(const Task& task);
  // The task's leader, if it is here and has room for a client's request. If not, one with a tag is deferred.
  Leader* Admit(const Task& task, Priority priority, std::optional<uint64_t> tag);
  void Decide(const Task& task, const wire::Lookup& item);
  void Decide(const Task& task, const wire::Publish& item);
  void Decide(const Task& task, const wire::Abandon& item);
  void Decide(const Task& task, const wire::Claim& item);
  void Decide(const Task& task, const wire::GroupRequest& item);
  void Decide(const Task& task, const wire::Remove& item);
  void Decide(const Task& task, const wire::Complaint& item);
  void Decide(const Task& task, const wire::Explain& item);
  void Decide(const Task& task, const wire::Heartbeat& item);
  template <typename NodesItem>
  void Decide(const Task& task, const NodesItem& item);

  SharedState state_;
  std::vector<Seat> seats_;   // By shard.
  std::vector<ShardId> led_;  // The one whose turn it is for chores comes first.
  std::vector<Task> tasks_;
  std::vector<NodeId> arrived_;
  std::vector<NodeId> lost_;
  Duration backlog_{};
  size_t answers_due_ = 0;  // At most.
  bool chore_allowed_ = false;
  // The earliest of the seats'.
  Instant poll_due_ = kNever;
  Instant chores_due_ = kNever;
};

}  // namespace kvtarn::meta
