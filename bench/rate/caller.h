// One client process of the benchmark in rate.h.
#pragma once

#include <pthread.h>

#include <atomic>

#include "bench/crew.h"
#include "bench/rate/rate.h"

namespace kvtarn::bench {

// Keeps the processes in step. It lives in shared memory.
class Rounds {
 public:
  void Expect(uint32_t processes);
  void AwaitAll() { pthread_barrier_wait(&barrier_); }
  // Waits for all, and gives each the first process's answer.
  bool Agree(const Member& member, bool answer);

 private:
  pthread_barrier_t barrier_{};
  std::atomic<bool> answer_ = false;
};

// Of the timed rounds; but wrong chunks count wherever they are found.
struct CallerTally {
  double bytes = 0;
  uint64_t checked_chunks = 0;
  uint64_t wrong_chunks = 0;
  uint64_t failed_chunks = 0;  // Not restored; or not stored, and then read back.
  std::map<std::string, double> cpu_s;
  // Only the first process keeps the time.
  double seconds = 0;
  std::vector<double> rounds_ms;

  void Add(const CallerTally& other);
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CallerTally, bytes, checked_chunks, wrong_chunks, failed_chunks, cpu_s,
                                   seconds, rounds_ms)

// Throws if the prompts that are to be restored cannot be stored.
CallerTally Call(const RateOptions& options, const Member& member, Rounds& rounds, const Tape& tape,
                 const StoreOpener& open, const std::vector<Server>& servers);

// The same by `options.caller`. Throws if that fails.
CallerTally CallByCommand(const RateOptions& options, const Member& member,
                          const std::vector<Server>& servers);

}  // namespace kvtarn::bench
