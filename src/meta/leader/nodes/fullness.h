// Whether the pool has filled up, and has gained no real room since.
//
// An eviction frees an object's pieces on all its nodes, so a full pool has gaps that come and go. They may
// be an eighth of it, and are seldom on the node that needs them. So it takes more to stop counting as full
// than to begin.
#pragma once

#include <algorithm>

#include "wire/room.h"

namespace kvtarn::meta {

// Nodes that join a full pool take all its Puts until they are full too, if they are this much of it. Fewer
// would be flooded, first by the Puts and then by the reads of all that is new.
inline constexpr double kLeastShareToFill = 0.195;

class Fullness {
 public:
  // Of the nodes that take replicas. Fan-out copies count as room.
  class Census {
   public:
    void Add(const wire::NodeStats& stats) {
      const uint64_t used = stats.memory_used_bytes() + stats.ssd_used_bytes();
      const auto stored = static_cast<double>(used - std::min(used, stats.relay_bytes()));
      const auto capacity = static_cast<double>(CapacityOf(stats));
      capacity_ += capacity;
      stored_ += stored;
      if (stored <= capacity * 3 / 4) quarter_empty_ += capacity;
      if (stored <= capacity / 2) half_empty_ += capacity;
    }

   private:
    friend class Fullness;

    double capacity_ = 0;
    double stored_ = 0;
    double quarter_empty_ = 0;  // These two are the capacity of such nodes.
    double half_empty_ = 0;
  };

  // `room_may_return` with nodes that are away.
  void Update(const Census& census, bool room_may_return) {
    const double enough = kLeastShareToFill * census.capacity_;
    stored_share_ = census.capacity_ > 0 ? census.stored_ / census.capacity_ : 0;
    // Puts keep about a fifth of a full pool's nodes just short of full, so those are no sign of room.
    if (stored_share_ > 0.875 && census.quarter_empty_ < enough && !room_may_return) filled_ = true;
    if (census.half_empty_ >= enough || stored_share_ <= 0.75) filled_ = false;
  }

  bool filled() const { return filled_; }
  double stored_share() const { return stored_share_; }

 private:
  bool filled_ = false;
  double stored_share_ = 0;
};

}  // namespace kvtarn::meta
