#include "unit/node/ssd/write_cache.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>

namespace kvtarn::node {
namespace {

namespace fs = std::filesystem;

constexpr char kSegment[] = "segment-0000";
std::atomic<WriteCache*> watcher = nullptr;

}  // namespace

WriteCache::WriteCache(const fs::path& folder) : folder_(fs::canonical(folder)) {
  fs::copy_file(folder_ / kSegment, flushed_.path() / kSegment);
  watcher = this;
}

WriteCache::~WriteCache() { watcher = nullptr; }

const Scratch& WriteCache::CutPower() {
  const std::lock_guard lock(mutex_);
  const Scratch& cut = cuts_.emplace_back();
  for (const fs::directory_entry& entry : fs::directory_iterator(folder_)) {
    const fs::path& file = entry.path();
    fs::copy_file(file.filename() == kSegment ? flushed_.path() / kSegment : file,
                  cut.path() / file.filename());
  }
  return cut;
}

int WriteCache::Flushing(int fd) {
  if (fs::read_symlink("/proc/self/fd/" + std::to_string(fd)) != folder_ / kSegment) return 0;
  if (const int error = error_.exchange(0)) return error;
  const std::lock_guard lock(mutex_);
  CutPower();
  fs::copy_file(folder_ / kSegment, flushed_.path() / kSegment, fs::copy_options::overwrite_existing);
  return 0;
}

}  // namespace kvtarn::node

// Takes the place of the C library's, in this program.
extern "C" int fdatasync(int fd) {
  kvtarn::node::WriteCache* cache = kvtarn::node::watcher;
  if (const int error = cache != nullptr ? cache->Flushing(fd) : 0) return errno = error, -1;
  return static_cast<int>(syscall(SYS_fdatasync, fd));
}
