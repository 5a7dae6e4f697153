// Retiring a server at an operator's request, by changing the pool's record.
#pragma once

#include <vector>

#include "meta/control/record.h"
#include "meta/replication/peers.h"

namespace kvtarn::meta {

// A request is held for a few seconds at most. Whoever still wants it by then has asked again.
class Retirements {
 public:
  Retirements(const PoolRecord& record, const Peers& peers) : record_(record), peers_(peers) {}

  // Returns why not, or nothing if the request is taken.
  std::string Receive(const Address& from, const wire::Retire& request);
  // Edits the record that is about to be proposed.
  void Plan(PoolRecord& next);
  // Those whose request is now recorded.
  std::vector<Address> Answer();

 private:
  struct Retiring {
    Address from;
    Incarnation server;
    bool dead;
    Duration expiry;
  };

  bool HasSuccessor(const PoolRecord& record, Incarnation leaving) const;

  const PoolRecord& record_;
  const Peers& peers_;
  std::vector<Retiring> retirings_;
};

}  // namespace kvtarn::meta
