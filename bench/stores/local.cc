#include "bench/stores/local.h"

#include <algorithm>
#include <mutex>

#include "bench/replay/ideal_lru.h"
#include "bench/stores/lanes.h"

namespace kvtarn::bench {
namespace {

constexpr int kLanes = 4;

class Local final : public Store {
 public:
  Local(const Tape& tape, uint64_t capacity_bytes) : tape_(tape), held_(capacity_bytes) {}

  void Restore(Restoring call) override {
    const std::lock_guard lock(mutex_);
    std::vector<Lanes::Job> copies;
    for (size_t i = 0; i < call.ids.size() && held_.Holds(call.ids[i]); ++i) {
      copies.emplace_back(
          [from = tape_.Chunk(call.ids[i], call.buffers[i].size()), into = call.buffers[i]](int) {
            std::ranges::copy(from, into.begin());
            return true;
          });
    }
    const size_t count = copies.size();
    if (count > 0) held_.Use(std::span(call.ids).first(count), call.buffers.front().size());
    const StopReason why = count == call.ids.size() ? StopReason::kNone : StopReason::kMiss;
    Run(std::move(copies), [done = std::move(call.done), count, why](bool) { done(count, why); });
  }

  void Publish(Publishing call) override {
    const std::lock_guard lock(mutex_);
    call.prefix.insert(call.prefix.end(), call.ids.begin(), call.ids.end());
    held_.Use(call.prefix, call.chunks.front().size());
    Run({}, [done = std::move(call.done), count = call.ids.size()](bool) {
      done(std::vector(count, PutResult::kStored));
    });
  }

 private:
  // With no job, `done` would be called under the lock.
  void Run(std::vector<Lanes::Job> jobs, std::function<void(bool)> done) {
    if (jobs.empty()) jobs.emplace_back([](int) { return true; });
    lanes_.Run(Lanes::kUrgent, std::move(jobs), std::move(done));
  }

  const Tape& tape_;
  std::mutex mutex_;
  IdealLru held_;
  Lanes lanes_{kLanes};
};

}  // namespace

StoreOpener LocalOpener(uint64_t capacity_bytes) {
  return [capacity_bytes](const Tape& tape, std::span<std::byte>, uint32_t) {
    return std::make_unique<Local>(tape, capacity_bytes);
  };
}

}  // namespace kvtarn::bench
