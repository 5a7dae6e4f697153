#include "near/no_fork.h"

#include <pthread.h>
#include <sys/stat.h>
#include <unistd.h>

#include <map>

namespace kvtarn::near {
namespace {

using File = std::pair<dev_t, ino_t>;

std::mutex forks;
// By descriptor. An entry outlives its file, and then matches nothing. It is never destroyed, since other
// threads may use it during exit.
std::map<int, File>* withheld = nullptr;

std::optional<File> FileOf(int descriptor) {
  struct stat status {};
  if (fstat(descriptor, &status) != 0) return std::nullopt;
  return File(status.st_dev, status.st_ino);
}

void CloseInChild() {
  if (withheld != nullptr) {
    for (const auto& [descriptor, file] : *withheld) {
      if (FileOf(descriptor) == file) close(descriptor);
    }
  }
  forks.unlock();
}

[[gnu::constructor]] void WatchForks() {
  pthread_atfork([] { forks.lock(); }, [] { forks.unlock(); }, CloseInChild);
}

}  // namespace

NoFork::NoFork() : lock_(forks) {}

// NOLINTNEXTLINE(readability-convert-member-functions-to-static): the object holds the lock.
net::Fd NoFork::Withhold(int descriptor) const {
  if (descriptor < 0) return net::Fd();
  net::Fd owned(descriptor);
  if (withheld == nullptr) withheld = new std::map<int, File>;
  if (const std::optional<File> file = FileOf(descriptor)) (*withheld)[descriptor] = *file;
  return owned;
}

}  // namespace kvtarn::near
