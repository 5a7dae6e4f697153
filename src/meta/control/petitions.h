// Requests that are met by changing the pool's record: clearing a namespace, and retiring a server.
#pragma once

#include <functional>
#include <vector>

#include "base/random.h"
#include "meta/control/record.h"
#include "meta/replication/peers.h"

namespace kvtarn::meta {

// A Clear takes two requests, and each is met by one swap:
//   1. The first begins a new generation of the namespace, and voids nothing. When every leader knows of it,
//   the
//      client is told that generation: its horizon. Every ticket from before the call is now of an earlier
//      generation, and every ticket from now on is of this one or a later.
//   2. The second raises `cleared_before` to the horizon.
// So a first request that arrives again only begins a generation that nobody needs, and a second takes the
// same objects whenever, wherever and however often it arrives.
//
// The horizon must come from a swap that was made after the first request arrived. A generation that merely
// looks new to this server may be old, if its record is out of date, and objects of it may have been stored
// before the call began. So each swap carries a nonce, and only the server's own nonce counts.
//
// A request is held for a few seconds at most. Whoever still wants it by then has asked again.
class Petitions {
 public:
  Petitions(const PoolRecord& record, const Peers& peers, Random& random, Outbox& outbox)
      : record_(record), peers_(peers), random_(random), outbox_(outbox) {}

  void Clear(const Address& from, const wire::ClearNamespace& request);
  // Returns why not, or nothing if the request is taken.
  std::string Retire(const Address& from, const wire::Retire& request);

  void Plan(PoolRecord& next);
  // Answers each Clear that every shard's leader has heard of. Returns those whose Retire is recorded.
  std::vector<Address> Answer();

 private:
  struct Clearing {
    Address from;
    uint64_t tag;
    NamespaceId name_space;
    Duration expiry;
    bool first;                // Of the two requests.
    Generation horizon;        // For a first request, not known until it is recorded.
    uint64_t nonce = 0;        // Of the latest swap that was proposed for a first request.
    uint64_t recorded_by = 0;  // A version of the record that meets the request.
  };
  struct Retiring {
    Address from;
    Incarnation server;
    bool dead;
    Duration expiry;
  };

  void PlanClears(PoolRecord& next);
  // Answers the request if it has been met, and returns whether it was.
  bool AnswerClear(Clearing& clearing);
  bool LeadersHave(uint64_t version) const;

  const PoolRecord& record_;
  const Peers& peers_;
  Random& random_;
  Outbox& outbox_;
  std::vector<Clearing> clearings_;
  std::vector<Retiring> retirings_;
};

}  // namespace kvtarn::meta
