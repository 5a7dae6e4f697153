// Clearing namespaces, by changing the pool's record.
#pragma once

#include "base/random.h"
#include "meta/control/change_queue.h"

namespace kvtarn::meta {

// A Clear takes two requests, and each is met by one swap:
//   1. The first begins a new generation of the namespace, and voids nothing. When every leader knows of it,
//      the client is told that generation: its cutoff. Every ticket from before the call is now of an earlier
//      generation, and every ticket from now on is of this one or a later.
//   2. The second raises `cleared_before` to the cutoff.
// So a first request that arrives again only begins a generation that nobody needs, and a second takes the
// same objects whenever, wherever and however often it arrives.
//
// A prefix is cleared in the same way, and has generations of its own. A namespace's are the greatest of all
// that cover it. Once a prefix has been cleared, the entries within it say nothing more, and are dropped.
//
// The cutoff must come from a swap that was made after the first request arrived. A generation that merely
// looks new to this server may be old, if its record is out of date, and objects of it may have been stored
// before the call began. So each swap carries a nonce, and only the server's own nonce counts.
//
// A cutoff from after a restore of etcd outranks every generation that etcd has lost (eras.h).
//
// A tenant's token is enough to clear, so a tenant must not be able to use up what Clears need:
//   - Room in the record, and places among the requests that wait here. A tenant may take more of either only
//     while it has less than a sixteenth of what is still free, so some is always left for the next.
//   - etcd's disk. Each swap leaves a copy of the whole record there until etcd next compacts, and has every
//     node fetch the map again. So tenants' swaps are paced. One swap meets all the requests that are
//     waiting, so one tenant's flood delays another's request by one pause and no more.
// The pool's own token is held to none of this, but only to the size of the record.
class Clears {
 public:
  Clears(const PoolRecord& record, const Peers& peers, ChangeQueue& queue, Random& random, Outbox& outbox)
      : record_(record), peers_(peers), queue_(queue), random_(random), outbox_(outbox) {}

  // Returns whether there is now something to plan. What is held back by a pause waits for the next plan, of
  // which there is one at every heartbeat.
  bool Receive(const Address& from, const wire::ClearNamespace& request);
  bool WantsSwap() const;
  // Edits the record that is about to be proposed.
  void Plan(PoolRecord& next);
  // Answers each request that every shard's leader has heard of.
  void Answer();

 private:
  struct Request {
    Address from;
    uint64_t tag;
    NamespaceId name_space;
    std::string pattern;  // Of a prefix, or empty.
    std::string tenant;
    bool narrow;               // It came with a tenant's token.
    bool first;                // Of the two.
    Generation cutoff;         // For a first request, not known until it is recorded.
    uint64_t nonce = 0;        // Of the latest swap that was proposed for a first request.
    uint64_t recorded_by = 0;  // A version of the record that meets the request.
    bool refused = false;
  };

  // The entry that the request is about, or null.
  static const Generations* EntryOf(const Request& request, const PoolRecord& record);
  static bool HasRoomFor(const Request& request, const PoolRecord& record);
  bool IsPaused(const Request& request) const;
  bool IsToPlan(const Request& request) const;
  bool HasPlaceFor(const Request& request) const;
  // Returns false if the record has no room for it.
  bool Apply(Request& request, PoolRecord& next);
  // Returns whether the request is finished with.
  bool Answer(Request& request);

  const PoolRecord& record_;
  const Peers& peers_;
  ChangeQueue& queue_;
  Random& random_;
  Outbox& outbox_;
  // Until when tenants' swaps would last, if each were followed by its pause.
  Duration paced_until_{};
};

}  // namespace kvtarn::meta
