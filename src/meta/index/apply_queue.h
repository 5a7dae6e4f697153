// The entries that a server's backups have learned but not yet applied.
//
// Nobody reads a backup's index until it comes to lead, and an acknowledgement promises only that the entries
// are held. So they are gathered from all the shards, and applied a few hundred at a time: their cache misses
// then overlap, and another thread can do the work.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "meta/index/executor.h"
#include "meta/index/index.h"

namespace kvtarn::meta {

class ApplyQueue {
 public:
  // Without one, the caller's thread applies the entries.
  void set_executor(Executor executor) { executor_ = std::move(executor); }

  // Returns false, having taken nothing, if the bytes are not a sequence of entries.
  bool Add(Instant learned_at, Index& index, std::string_view entries);

  // Call it before reading or destroying any index that was given to Add.
  void Flush();

 private:
  struct Batch {
    struct Part {
      Index* index;
      Instant learned_at;
      size_t size_bytes;
    };

    // Leaves it empty.
    void Apply();

    std::vector<Part> parts;
    std::string entries;  // Of each part in turn.
  };

  Executor executor_;
  Batch gathered_;
  Batch handed_over_;  // The executor's, until `applied_` is ready.
  std::future<void> applied_;
};

}  // namespace kvtarn::meta
