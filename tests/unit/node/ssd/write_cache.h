// A drive whose write cache forgets: of a folder's payload, a power cut leaves only what had been flushed.
// A loop device has no such cache, and the simulator's disk replaces the code that flushes. So this watches
// the real system call.
#pragma once

#include <atomic>
#include <filesystem>
#include <list>
#include <mutex>
#include <string>

#include "unit/node/ssd/scratch.h"

namespace kvtarn::node {

// One at a time, for a folder with one segment.
class WriteCache {
 public:
  explicit WriteCache(const std::filesystem::path& folder);
  ~WriteCache();

  // Keeps a folder as a power cut at this moment could leave it, with all of the catalogue. Also happens just
  // before each flush of the payload.
  const Scratch& CutPower();
  // Once the disk has been closed.
  const std::list<Scratch>& cuts() const { return cuts_; }

  // The next flush of the payload fails with this.
  void FailNextFlush(int error) { error_ = error; }

  // Returns the error, if any.
  int Flushing(int fd);

 private:
  const std::filesystem::path folder_;
  Scratch flushed_;
  std::atomic<int> error_ = 0;
  std::recursive_mutex mutex_;
  std::list<Scratch> cuts_;
};

}  // namespace kvtarn::node
