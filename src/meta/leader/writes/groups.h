// Telling a writer in which placement group a prompt goes on: where its last chunk is, unless that is shared.
//
// To follow a chunk that many prompts share would pile all that stands behind one system prompt onto a few
// nodes. So the first few continuations of a chunk stay in its group, and later ones begin groups of their
// own. It takes a few rather than one because a conversation branches too, as when an answer is generated
// again.
//
// All this is advice. It needs no round and is in no log, and a new leader starts counting afresh.
#pragma once

#include "meta/leader/advice.h"
#include "meta/leader/writes/claims.h"

namespace kvtarn::meta {

class Groups {
 public:
  Groups(Leadership& leadership, const Claims& claims) : leadership_(leadership), claims_(claims) {}

  void Answer(const Address& from, const wire::GroupRequest& request);

 private:
  struct Branches {
    ObjectId object{};
    uint8_t last_proposal = 0;  // A few bits of it, so that a repeat counts once.
    uint8_t count = 0;
  };

  // The published object of the key, or else the one that is being written.
  std::optional<Object> ObjectOf(const Key& key) const;

  Leadership& leadership_;
  const Claims& claims_;
  Advice<Key, Branches> branches_;  // Each is spent when its object has gone.
};

}  // namespace kvtarn::meta
