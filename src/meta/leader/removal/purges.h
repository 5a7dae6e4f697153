// Has the nodes free what a large Clear or a new greatest age has taken, ahead of the sweeper
// (journal/erasure.md).
//
// The sweeper frees replicas one by one, in a time that grows with the pool. So whenever it is called on,
// this notes what can never be leased again. A lease term later none of that is leased (R8). If the sweeper
// is still behind then, every node is told to free it all, which takes a time that grows only with the node.
//
// None of this is in the log, and no answer depends on it. The sweeper still drops every record.
#pragma once

#include <deque>

#include "meta/leader/removal/sweeper.h"

namespace kvtarn::meta {

class Purges {
 public:
  Purges(Leadership& leadership, Sessions& sessions, const Sweeper& sweeper)
      : leadership_(leadership), sessions_(sessions), sweeper_(sweeper) {}

  Instant Poll();

 private:
  struct Note {
    Instant due;
    uint64_t calls = 0;  // The sweeper's, by then.
    std::vector<std::pair<Spaces::Name, ObjectId>> gone_below;
  };

  // Every object of the space with a lower id is cleared or has expired.
  ObjectId GoneBelow(const Spaces::Name& space) const;
  void TakeNote();
  void Decide(const Note& note);
  void TellSome();

  Leadership& leadership_;
  Sessions& sessions_;
  const Sweeper& sweeper_;
  uint64_t calls_noted_ = 0;
  Instant next_note_{};
  std::deque<Note> notes_;
  wire::Purge purge_;  // Empty, unless the sessions from `next_slot_` on have yet to be told.
  uint32_t next_slot_ = 0;
};

}  // namespace kvtarn::meta
