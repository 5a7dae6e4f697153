// Timers and knobs for trials (journal/full-turns.md). KVTARN_TRIAL names a folder that has a file `knobs`.
#pragma once

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <cstdlib>
#include <functional>
#include <string>

#include "net/clock.h"

namespace kvtarn::trial {

inline int64_t* Map(const std::string& name, size_t words) {
  const char* folder = getenv("KVTARN_TRIAL");
  if (folder == nullptr) return static_cast<int64_t*>(calloc(words, 8));
  const int fd = open((folder + ("/" + name)).c_str(), O_RDWR | O_CREAT, 0644);
  if (ftruncate(fd, words * 8) != 0) abort();
  return static_cast<int64_t*>(mmap(nullptr, words * 8, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0));
}
inline int64_t Knob(int number) {
  static volatile int64_t* knobs = Map("knobs", 512);
  return knobs[number];
}
inline int64_t Ns() { return Now().time_since_epoch().count(); }
// A row of 32 figures in one of the tables, which are kept while knob 0 is set.
template <int kTable>
int64_t* Row() {
  constexpr size_t kRows = 1 << 20;
  static thread_local int64_t unused[32];
  if (Knob(0) == 0) return unused;
  static int64_t* rows = Map("table" + std::to_string(kTable) + "." + std::to_string(getpid()), kRows * 32);
  static std::atomic<size_t> next = 0;
  int64_t* row = rows + next++ % kRows * 32;
  row[0] = Knob(0);
  return row;
}
inline std::function<void()> acknowledge;
inline int64_t none[32];
inline int64_t* turn = none;

}  // namespace kvtarn::trial
