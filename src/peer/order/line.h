// The order in which the flows of one priority get a link (docs/transfers.md).
//
// Tenants share by bytes, and so do the tokens of a tenant. One token's jobs go by due time. A job's bytes
// come from the peer that owes least, and of that peer's flows from the one that was added first. Each level
// seats only what could be granted, so no call costs more than the logarithm of what waits.
#pragma once

#include <absl/container/inlined_vector.h>

#include <map>

#include "peer/order/fair_shares.h"
#include "peer/schedule.h"

namespace kvtarn::order {

// Each is a count of a flow's leading bytes.
struct Progress {
  uint64_t owed() const { return granted - through; }
  uint64_t counted() const { return granted - std::clamp(lapsed, through, granted); }

  uint64_t size = 0;
  uint64_t ready = 0;
  uint64_t granted = 0;
  uint64_t through = 0;
  uint64_t lapsed = 0;  // These are so late that they must be waiting elsewhere, and leave the window.
};

class Line {
 public:
  struct Flow;
  struct Strand;
  struct Peer;
  struct Token;
  struct Tenant;
  using Rank = std::pair<Instant, uint64_t>;

  // One job's part in this line.
  struct Work {
    Job job;  // It has its `due`.
    Token* token = nullptr;
    uint64_t number = 0;
    Rank rank;
    Instant since;            // When it began, as far as that can be believed.
    bool begun = false;       // As in wire::Job.
    bool granted = false;     // Here.
    bool all_here = false;    // All that it lacks will cross this link.
    uint64_t left_bytes = 0;  // Of its flows.
    uint64_t backlog = 0;     // With those that are yet to be added, if they are known.
    size_t waiting_flows = 0;
    std::map<uint64_t, Strand> strands;  // By peer.
    std::optional<Rank> seat;            // Admission's.
    uint64_t weighed_bytes = 0;          // Likewise: the most of its backlog that it has counted.
  };

  struct Flow {
    using Key = std::pair<size_t, uint64_t>;
    struct Range {
      uint64_t until;
      uint64_t bytes;
      Instant granted_at;
      uint64_t link_bytes;  // What the link had carried by then.
    };

    FlowId id{};
    LinkSchedule::Demand demand;
    Progress progress;
    absl::InlinedVector<Range, 2> ranges;  // Granted, and not yet through.
    Strand* strand = nullptr;
    uint64_t number = 0;
    std::optional<Key> seat;
  };

  // One job's flows with one peer.
  struct Strand {
    Work* work = nullptr;
    Peer* peer = nullptr;
    uint64_t owed = 0;
    absl::btree_map<uint64_t, FlowId> flows;
    Seats<Flow::Key, Flow> waiting;
    std::optional<Rank> seat;
  };

  struct Peer {
    using Key = std::tuple<Rank, uint64_t, uint64_t>;

    Instant since;  // When it last joined the line.
    Instant moved_at = Instant::min();
    bool silent = false;  // The jobs that depend on it alone then have no backlog.
    size_t strands = 0;
    uint64_t owed = 0;
    uint64_t counted = 0;
    std::optional<FlowId> pinged_for;  // It gets no grant until it has answered, or that flow has ended.
    Seats<Rank, Strand> waiting;
    std::optional<Key> seat;
  };

  struct Token : Share {
    Tenant* tenant = nullptr;
    Instant since;  // When it last joined the line.
    uint64_t backlog = 0;
    std::map<uint64_t, Work> works;
    absl::btree_map<Rank, const Work*> by_rank;
    std::map<uint64_t, Peer> peers;
    Seats<Peer::Key, Peer> waiting;
  };

  struct Tenant : Share {
    uint64_t id = 0;
    uint64_t backlog = 0;
    std::map<uint64_t, Token> tokens;
    FairShares<Token> waiting;
  };

  // A peer is passed over once it has its share of the window. So is a job to which it owes that much.
  struct PeerLimits {
    uint64_t share;
    uint64_t share_among_many;  // If its token has more than two peers.
    bool lapsed_counts;         // Against the peer, and not only against the job.
  };

  static bool IsRepair(const LinkSchedule::Demand& demand) {
    return demand.party == Party{} && demand.job.kind == wire::Job::REPAIR;
  }

  // The flow has its id and demand, and must stay where it is until it is removed.
  void Add(Instant now, Flow& flow, bool all_here);
  void Remove(Flow& flow);
  // `charge` is what the change costs the flow's token and tenant of their shares.
  void Update(Flow& flow, const Progress& progress, int64_t charge = 0);

  // Of the flow's peer.
  void NoteMoved(Instant now, const Flow& flow);
  void NoteSilent(const Flow& flow) { SetSilent(*flow.strand, true); }

  // The flow to be granted next, if any.
  Flow* First(const PeerLimits& limits);
  // First passes over the pool's repairs while this holds.
  void HoldRepairs(bool held);
  // Adds the next flow of each token. Its peer is then passed over until NotePong.
  void PickToPing(std::vector<FlowId>& flows);
  void NotePong(Flow& flow);
  // About how many bytes of other jobs this line will carry before the last of this one.
  uint64_t BytesAhead(const Work& work) const;

  uint64_t counted() const { return counted_; }
  uint64_t owed() const { return owed_; }
  // Those that have flows here. One that has several tokens counts for each.
  size_t peers() const { return peers_; }
  uint64_t backlog() const { return backlog_; }
  // Whether bytes are ready and not granted.
  bool waits() const { return waiting_flows_ > 0; }
  bool holds_up_repairs() const;
  bool has_narrow_tokens() const { return !tenant_of_narrow_token_.empty(); }

 private:
  static void Describe(Work& work, const LinkSchedule::Demand& demand);
  Tenant& TenantFor(const LinkSchedule::Demand& demand);
  void Seat(Tenant& tenant, int64_t charge);
  void Recount(Work& work);
  void SetSilent(const Strand& strand, bool silent);
  void Seat(Strand& strand, int64_t charge);
  void Seat(Token& token, Peer& peer, bool has_room, int64_t charge);

  std::map<uint64_t, Tenant> tenants_;
  std::map<uint64_t, uint64_t> tenant_of_narrow_token_;  // Of those that have flows here.
  FairShares<Tenant> waiting_;
  uint64_t last_number_ = 0;
  uint64_t counted_ = 0;
  uint64_t owed_ = 0;
  uint64_t backlog_ = 0;
  size_t waiting_flows_ = 0;
  size_t peers_ = 0;
  bool repairs_held_ = false;
};

}  // namespace kvtarn::order
