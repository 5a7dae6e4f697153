// The entries that a server's backups have learned but not yet applied.
//
// A round brings a shard one or two entries, and each costs several cache misses, one after the other.
// Gathered from all the shards and applied a few dozen at a time, the misses overlap.
#pragma once

#include <string_view>
#include <vector>

#include "meta/index/index.h"

namespace kvtarn::meta {

class ApplyQueue {
 public:
  // Returns false, having taken a part, if the bytes are not a sequence of entries.
  bool Add(Instant learned_at, Index& index, std::string_view entries);

  // Call it before reading or destroying any of the indexes.
  void Flush();

 private:
  struct Queued {
    Index* index;
    Instant learned_at;
    Entry entry;
  };

  std::vector<Queued> queued_;
};

}  // namespace kvtarn::meta
