// Retiring a server at an operator's request, by changing the pool's record.
#pragma once

#include <vector>

#include "meta/control/change_queue.h"

namespace kvtarn::meta {

class Retirements {
 public:
  Retirements(const PoolRecord& record, const Peers& peers, ChangeQueue& queue)
      : record_(record), peers_(peers), queue_(queue) {}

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
  };

  bool HasSuccessor(const PoolRecord& record, Incarnation leaving) const;

  const PoolRecord& record_;
  const Peers& peers_;
  ChangeQueue& queue_;
};

}  // namespace kvtarn::meta
