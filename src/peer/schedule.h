// Whose bytes cross one direction of a server's link next, and how many (docs/transfers.md).
//
// The *fetcher* says what to pull, and the *sender* what to send of that which peers have pulled. Both are
// logic, and know flows only by their numbers and sizes.
#pragma once

#include <memory>
#include <vector>

#include "peer/mover.h"

namespace kvtarn {

// Unique among all the connections of an endpoint.
enum class FlowId : uint64_t {};

class LinkSchedule {
 public:
  struct Demand {
    Job job;  // On a node it is the caller's word, and may be a lie. Its id means something only within the
              // party.
    bool begun = false;  // As in wire::Job.
    Party party = {};
    uint64_t peer = 0;  // The same for all connections that this process has dialled to one node.
    uint64_t bytes = 0;
    bool crosses_link = true;  // Otherwise the peer is on this host.
    bool capped = true;  // The operator's cap holds for all but a reader that has named this node as its own.
    bool at_hand = true;  // Otherwise the peer must first get the bytes, from a drive or from another node.
  };

  struct Grant {
    FlowId flow;
    uint64_t until;  // So many of its leading bytes may move now. It need not be the end of a block.
  };

  struct Decisions {
    std::vector<Grant> grants;
    std::vector<FlowId> turned_away;  // These have been removed.
    std::vector<FlowId> to_ping;      // The sender passes over their peers until NotePassage.
  };

  virtual ~LinkSchedule() = default;

  // Of one job's flows, those that were added first are needed first. None of its bytes is ready yet.
  virtual void Add(Instant now, FlowId flow, const Demand& demand) = 0;
  // So many of the flow's leading bytes could move. If that is fewer than were granted, it takes the rest of
  // the grant back: the memory for them turned out not to be there.
  virtual void Ready(FlowId flow, uint64_t until) = 0;
  // Its peer has yet to get the bytes that were granted, so they leave the window. The grant stands.
  virtual void Postpone(FlowId flow) = 0;
  // So many have arrived, or for the sender, have left this machine.
  virtual void Through(Instant now, FlowId flow, uint64_t until) = 0;
  // The flow's job is `wanted` from now on.
  virtual void Hasten(Instant now, FlowId flow, Instant due) = 0;
  // Ignores a flow that is not there, as the three above do.
  virtual void Remove(Instant now, FlowId flow) = 0;
  // Adds to `decisions`, and returns when to call again at the latest. It is cheap if nothing has changed.
  virtual Instant Poll(Instant now, Decisions& decisions) = 0;

  // The flow's demand as it is now, for telling its peer: the job has its `due`, and lacks fewer bytes.
  virtual Demand DemandOf(FlowId flow) const = 0;
  // Whether bytes wait for room. Otherwise the sender can do without prompt calls of Through, which cost
  // system calls.
  virtual bool full() const = 0;
  // Whether a ping sent now would measure an idle round trip, and one is wanted. Asking counts as sending it.
  virtual bool TakePing(Instant now) = 0;
  virtual void NoteRoundTrip(Instant now, Duration took) = 0;
  // A ping from that time has been answered. So whatever had left before it is in no queue of this link.
  virtual void NotePassage(FlowId flow, Instant pinged_at) = 0;
  // Whether it has lately waited long for that.
  virtual bool IsSwamped(Instant now) const = 0;
  // This process has served a restore on another server, so the network has such work for copies to delay.
  virtual void NoteServedRestore(Instant now) = 0;

  virtual InboundLink link() const = 0;
  // A rate by which others may call this link slow. Zero until it is well measured under the present load.
  virtual uint64_t ProvenBytesPerSecond(Instant now) const = 0;
  // The best rate of the last second or so, whether or not the link was full. It can carry that much at
  // least.
  virtual uint64_t RecentBytesPerSecond(Instant now) const = 0;
};

// What the processes of one server tell each other, so that they keep one window.
class LinkLedger;

struct LinkSettings {
  uint64_t cap_bytes_per_s = 0;           // The operator's. Zero if there is none.
  uint64_t least_range_bytes = 64 << 10;  // The simulator's objects are tiny.
  LinkLedger* ledger = nullptr;           // Null for a process that is alone.
};

std::unique_ptr<LinkSchedule> MakeFetcher(const LinkSettings& settings);
std::unique_ptr<LinkSchedule> MakeSender(const LinkSettings& settings);

}  // namespace kvtarn
