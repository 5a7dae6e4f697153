// Making a Remove final. The index cannot tell who holds a copy of a key: a FREE may have been lost, and a
// copy may be durable before it is published. An inventory would bring any of them back. So every node that
// is present is asked to withdraw the key, and the Remove is confirmed when they all have.
//
// None of this is logged. The client repeats its Remove to the next leader, which starts again.
#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "meta/leader/attachments.h"

namespace kvtarn::meta {

class Withdrawals {
 public:
  Withdrawals(Tenure& tenure, Attachments& attachments) : tenure_(tenure), attachments_(attachments) {}

  // The index must hold no object of the key from before `horizon`. `remover` gets Done, if it goes on
  // asking.
  void Await(const Key& key, Birth horizon, const Caller& remover);
  void Withdrawn(Slot from, const wire::Withdrawal& answer);

  // Whether the object is being withdrawn, and so must not be adopted from a node that has yet to hear.
  bool Covers(const Object& object) const;

  Instant Poll();

 private:
  using Name = std::pair<Key, Birth>;
  struct Awaited {
    Caller remover;
    std::vector<bool> answered;  // By node.
    uint32_t laggard = 0;        // Where the search for a node that owes its answer goes on.
    Instant repeat_at;
    Instant give_up_at;
  };

  bool Owes(const Awaited& awaited, NodeId node) const;
  bool IsComplete(Awaited& awaited) const;
  void Ask(const Name& name, Awaited& awaited);

  Tenure& tenure_;
  Attachments& attachments_;
  absl::btree_map<Name, Awaited> awaited_;
};

}  // namespace kvtarn::meta
