// Clients' wishes that objects be kept (docs/retention.md): granting them, and ending them on time.
//
// A wish is in the shard's log, so it outlives a failover. Nodes know nothing of it until they propose to
// evict its object. Each server gives out its shards' share of the room, so none has to ask another.
#pragma once

#include "meta/leader/leadership.h"

namespace kvtarn::meta {

class Wishes {
 public:
  explicit Wishes(Leadership& leadership);
  Wishes(const Wishes&) = delete;
  ~Wishes();

  // A wish that was sent before a taking back must not undo it. So after one, a request must show the key's
  // present mark. Returns the one to ask with, or zero if the request may go on to Keep.
  uint64_t MarkToShow(const Key& key, uint64_t shown) const;
  // Returns false if there is no room for it. It never shortens an earlier wish.
  // `tenant` is as in wire::Lookup.
  bool Keep(const Object& object, Duration term, uint64_t tenant);
  // Gives the wish to an object that has just replaced so many bytes of kept ones. It needs room only if it
  // is larger than those, since a pool that has shrunk may have less than it had granted.
  void PassOn(Wish wish, uint64_t replaced_bytes, const Object& heir);
  // Ends only the wish with this id, so a late copy of the request ends no later one. Given no id, it returns
  // the one to ask with. Zero means that nothing is left to do.
  uint64_t TakeBack(const Key& key, uint64_t id);

  // Zero unless the object with this key is kept.
  Duration TimeLeft(const Key& key) const;
  // Whether the quota is to evict other objects first.
  bool Spares(const Quota& quota, const Key& key) const;

  Instant Poll();

 private:
  // Changes with each taking back of this key, and of some others. No two leaders of a shard have one in
  // common.
  uint64_t MarkOf(const Key& key) const;
  // The part of so many bytes that falls to the shards which this server leads.
  uint64_t ShareOf(double bytes) const;
  bool FitsUnder(const Quota& quota, uint64_t bytes) const;

  Leadership& leadership_;
  const WishTable& table_ = leadership_.index().wishes();
  WishedSpace& space_ = leadership_.shared_state().server.wished_space;
  absl::btree_map<uint64_t, uint32_t> takings_back_;  // How many, by a few bits of their keys.
};

}  // namespace kvtarn::meta
