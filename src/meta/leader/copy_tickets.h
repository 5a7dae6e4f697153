// The one way to make a copy: a ticket for a node to copy an object from a replica, verify it, and publish
// it.
//
// Like a claim, a ticket lives only in its leader (R2). Meanwhile it keeps its source from eviction: see
// IsSource.
#pragma once

#include <absl/container/btree_map.h>

#include "meta/leader/confirmations.h"
#include "meta/leader/removals.h"
#include "meta/leader/timers.h"

namespace kvtarn::meta {

class CopyTickets {
 public:
  using Purpose = wire::CopyOrder::Purpose;

  CopyTickets(Tenure& tenure, Attachments& attachments, Removals& removals, Confirmations& confirmations)
      : tenure_(tenure), attachments_(attachments), removals_(removals), confirmations_(confirmations) {}
  ~CopyTickets();

  // Of one source, a copy. Of several, which are all of an object's pieces but one, that one, rebuilt. Every
  // attachment must be open.
  void Order(const Object& object, const Replicas& sources, Slot target, Tier tier, Purpose purpose);

  // Has the source's node copy it to its other tier, or repeats that order. False if too much is being
  // copied.
  bool ChangeTier(const Object& object, const Replica& source);
  // A node asks to promote a replica.
  void Request(Slot from, const wire::CopyRequest& request);
  // For a key that is being removed. An SSD copy is durable before it is published, so a crash could
  // otherwise bring the key back.
  void CondemnDemotions(const Key& key);

  // Returns false if the replica is left with neither a ticket nor a verdict.
  bool Progress(Slot from, const wire::CopyProgress& progress);

  bool HasTicket(const Key& key, ReplicaId replica) const { return tickets_.contains({key, replica}); }
  // Whether a copy needs the replica to stay. A repair does only at first: after that it has either pinned
  // the source, or is waiting for space that the source of another repair may hold.
  bool IsSource(const Key& key, ReplicaId replica) const;
  bool IsDemoting(const Key& key) const;
  bool IsRepairing(const Key& key) const;
  size_t size() const { return tickets_.size(); }
  uint64_t repairs_ended() const { return repairs_ended_; }
  uint64_t repairs_under_way() const { return repairs_under_way_; }

  Instant Poll();

 private:
  struct Source {
    Replica replica;
    NodeId node;
  };
  struct CopyTicket {
    ObjectId object;
    absl::InlinedVector<Source, 1> sources;
    NodeId target_node;
    AttachmentId target_attachment;
    Tier tier;
    Purpose purpose;
    Instant ordered_at;
    Instant lapses_at;

    bool Reads(ReplicaId replica) const {
      return std::ranges::any_of(sources, [&](const Source& source) { return source.replica.id == replica; });
    }
  };
  using Name = std::pair<Key, ReplicaId>;  // The replica is the one to be.
  using Tickets = absl::btree_map<Name, CopyTicket>;

  Tickets::const_iterator FindTicket(const Key& key,
                                     absl::FunctionRef<bool(const CopyTicket&)> matches) const;
  void Send(const Object& object, Slot target, ReplicaId replica, const CopyTicket& ticket);
  void Renew(Tickets::iterator ticket);
  bool Publish(const Name& name, const CopyTicket& ticket, Slot target);
  void Fail(const Name& name, const CopyTicket& ticket);
  CopyTicket End(Tickets::iterator ticket);
  void CountRepair(const CopyTicket& ticket, int change);

  Tenure& tenure_;
  Attachments& attachments_;
  Removals& removals_;
  Confirmations& confirmations_;
  Tickets tickets_;
  Timers<Name> lapses_;
  uint64_t repairs_ended_ = 0;
  uint64_t repairs_under_way_ = 0;
};

}  // namespace kvtarn::meta
