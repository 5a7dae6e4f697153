// Requests that are met by changing the pool's record: clearing a namespace, and retiring a server.
#pragma once

#include <functional>
#include <vector>

#include "base/random.h"
#include "meta/control/record.h"
#include "meta/replication/peers.h"

namespace kvtarn::meta {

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
    uint64_t clear_id;
    Duration expiry;
    uint64_t recorded_by = 0;  // A version of the record that has it.
  };
  struct Retiring {
    Address from;
    Incarnation server;
    bool dead;
    Duration expiry;
  };

  bool LeadersHave(uint64_t version) const;

  const PoolRecord& record_;
  const Peers& peers_;
  Random& random_;
  Outbox& outbox_;
  std::vector<Clearing> clearings_;
  std::vector<Retiring> retirings_;
};

}  // namespace kvtarn::meta
