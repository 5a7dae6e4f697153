// The one way to make a copy: a ticket for a node to copy an object from a replica, verify it, and publish
// it.
//
// Like a claim, a ticket lives only in its leader (R2). Meanwhile it keeps its source from eviction: see
// IsSource.
//
// A ticket of which nothing is heard for a claim term is *overdue*. It then holds nothing: neither its
// sources, nor a place among the repairs, nor its object's turn. But its copy is still welcome (R15), until
// its session ends or it has been silent for as long as a node may be.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "meta/leader/removal/removals.h"
#include "meta/leader/timers.h"
#include "meta/leader/writes/confirmations.h"

namespace kvtarn::meta {

class CopyTickets {
 public:
  using Purpose = wire::CopyOrder::Purpose;

  CopyTickets(Leadership& leadership, Sessions& sessions, Removals& removals, Confirmations& confirmations)
      : leadership_(leadership), sessions_(sessions), removals_(removals), confirmations_(confirmations) {}
  ~CopyTickets();

  // Of one source, a copy. Of several, which are enough to read the object, that piece, rebuilt. Every
  // session must be open.
  void Order(const Object& object, uint32_t piece, const Replicas& sources, Slot target, Tier tier,
             Purpose purpose, bool protects = false, bool into_room = false, bool paced_by_source = false);

  // The object is about to lose a replica by a writer's doing. Its repairs then have no more rights than a
  // Put (R18).
  void BlameWriter(const Object& object);

  // Has the source's node copy it to its other tier, or repeats that order. False if too much is being
  // copied.
  bool ChangeTier(const Object& object, const Replica& source);
  // A node asks to promote a replica.
  void Request(Slot from, const wire::CopyRequest& request);
  // For a key that is being removed. Its copies to SSD are then freed without their nodes having to ask.
  void CondemnDemotions(const Key& key);

  // Returns false if the replica is left with neither a ticket nor a verdict.
  bool Progress(Slot from, const wire::CopyProgress& progress);

  bool HasTicket(const Key& key, ReplicaId replica) const { return Find({key, replica}) != nullptr; }
  // Whether a copy needs the replica to stay. A repair does only at first: after that it has either pinned
  // the source, or is waiting for space that the source of another repair may hold.
  bool IsSource(const Key& key, ReplicaId replica) const;
  bool IsDemoting(const Key& key) const;
  bool IsRepairing(const Key& key) const;
  size_t size() const { return size_; }
  uint64_t repairs_made() const { return repairs_made_; }
  uint64_t repairs_ended() const { return repairs_ended_; }

  Instant Poll();

 private:
  struct Source {
    Replica replica;
    NodeId node;
  };
  struct CopyTicket {
    ReplicaId replica;  // The one to be.
    ObjectId object;
    absl::InlinedVector<Source, 1> sources;
    NodeId target_node;
    SessionId target_session;
    Tier tier;
    Purpose purpose;
    bool protects;
    bool into_room = false;
    bool paced_by_source = false;  // It takes none of that node's places for repairs.
    Instant ordered_at;
    Instant lapses_at;
    bool overdue = false;

    bool Reads(ReplicaId id) const {
      return std::ranges::any_of(sources, [&](const Source& source) { return source.replica.id == id; });
    }
  };
  using Name = std::pair<Key, ReplicaId>;  // Of a ticket.

  // The pointer lasts until a ticket is made or ended.
  const CopyTicket* Find(const Key& key, absl::FunctionRef<bool(const CopyTicket&)> matches) const;
  const CopyTicket* Find(const Name& name) const;
  void Send(const Object& object, Slot target, const CopyTicket& ticket);
  CopyTicket& At(const Name& name);
  void Renew(const Name& name);
  void MarkOverdue(const Name& name);
  bool Publish(const Name& name, const CopyTicket& ticket, Slot target);
  void ReplaceDuplicate(Record& record, const Replica& rebuilt);
  void Fail(const Name& name, const CopyTicket& ticket);
  CopyTicket End(const Name& name);
  void JudgeNodes(const CopyTicket& ticket, bool sealed);
  void CountRepair(const CopyTicket& ticket, int change);

  Leadership& leadership_;
  Sessions& sessions_;
  Removals& removals_;
  Confirmations& confirmations_;
  absl::flat_hash_map<Key, std::vector<CopyTicket>> tickets_;  // No list is empty.
  size_t size_ = 0;
  Advice<Key, ObjectId> blamed_;
  Timers<Name> lapses_;
  Timers<Name> last_lapses_;  // Of those that are overdue.
  uint64_t repairs_made_ = 0;
  uint64_t repairs_ended_ = 0;
};

}  // namespace kvtarn::meta
