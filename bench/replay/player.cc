#include "bench/replay/player.h"

#include <sched.h>
#include <unistd.h>

#include <condition_variable>
#include <deque>
#include <future>
#include <mutex>
#include <thread>

#include "bench/replay/ideal_lru.h"
#include "bench/stats.h"
#include "bench/usage.h"
#include "net/clock.h"

namespace kvtarn::bench {
namespace {

// Each request goes: arrived, has buffers, restored, and then both checked and published.
class Player {
 public:
  Player(Script script, const Stage& stage)
      : stage_(stage), script_(std::move(script)), arena_(stage.buffers) {}

  Record Run() {
    const std::jthread checker([this](const std::stop_token& stop) { CheckRestores(stop); });
    DispatchUntil([&] { return Now() >= std::min(stage_.warmed_up, stage_.tally.end.load()); });
    const double cpu_s = *CpuSeconds(getpid());
    const double checking_s = checking_s_;
    const uint64_t near_bytes = stage_.store.NearBytes();
    DispatchUntil([&] { return AllBegun() && unfinished_ == 0; });

    Record record;
    record.mutable_samples()->Add(script_.begin(), script_.begin() + static_cast<ptrdiff_t>(begun_));
    (*record.mutable_cpu_s())["harness"] = checking_s_ - checking_s;
    (*record.mutable_cpu_s())["client"] = *CpuSeconds(getpid()) - cpu_s - (checking_s_ - checking_s);
    for (const auto& [name, count] : stage_.store.Counters()) (*record.mutable_counters())[name] = count;
    (*record.mutable_traffic())["near_bytes"] = stage_.store.NearBytes() - near_bytes;
    record.set_buffer_bytes(stage_.buffers.size());
    return record;
  }

 private:
  using Buffers = std::vector<std::span<std::byte>>;

  Instant At(double seconds) const { return stage_.start + FromSeconds(seconds); }
  double Elapsed() const { return ToSeconds(Now() - stage_.start); }
  bool AllBegun() const {
    return begun_ == script_.size() || At(script_[begun_].arrival_s()) > stage_.tally.end.load();
  }

  // Calls the store when it is time, and never under the lock: a callback may come at once.
  template <typename Predicate>
  void DispatchUntil(Predicate finished) {
    std::unique_lock lock(mutex_);
    while (!finished()) {
      Instant wake = std::min(Now() < stage_.warmed_up ? stage_.warmed_up : kNever, Now() + 1s);
      if (TryRestore(lock, wake) || TryPublish(lock, wake)) continue;
      dispatcher_wakes_.wait_until(lock, wake);
    }
  }

  // These two either act, or bring `wake` forward to when they might.
  bool TryRestore(std::unique_lock<std::mutex>& lock, Instant& wake) {
    if (AllBegun()) return false;
    Sample& sample = script_[begun_];
    const Instant arrival = At(sample.arrival_s());
    const Instant deadline = arrival + stage_.timeout;
    if (Now() < arrival) {
      wake = std::min(wake, arrival);
      return false;
    }
    const bool too_late = Now() >= deadline;
    const auto buffers = too_late ? Buffers() : arena_.Take(sample.ids_size(), sample.chunk_bytes());
    if (!buffers) {
      sample.set_waited_for_buffers(true);
      wake = std::min(wake, deadline);
      return false;
    }
    ++begun_;
    unfinished_ += 2;
    sample.set_began_s(Elapsed());
    const auto done = [this, &sample, held = *buffers](size_t count, StopReason stopped_by) {
      Restored(sample, held, count, stopped_by);
    };
    lock.unlock();
    if (too_late) {
      done(0, StopReason::kTimeout);
    } else {
      stage_.store.Restore({{sample.ids().begin(), sample.ids().end()},
                            *buffers,
                            sample.ideal(),
                            deadline,
                            done,
                            stage_.wait,
                            {sample.held_ids().begin(), sample.held_ids().end()},
                            [this, &sample](const auto& account) { ExplainRestore(sample, account); }});
    }
    lock.lock();
    return true;
  }

  bool TryPublish(std::unique_lock<std::mutex>& lock, Instant& wake) {
    if (computing_.empty()) return false;
    Sample& sample = *computing_.front();
    if (const Instant due = At(sample.ended_s()) + kPublishDelay; Now() < due) {
      wake = std::min(wake, due);
      return false;
    }
    computing_.pop_front();
    Store::Publishing call{
        .ids = {sample.ids().begin() + sample.restored(), sample.ids().end()},
        .deadline = Now() + stage_.timeout,
        .done = [this, &sample](const auto& results) { Published(sample, results); },
        .prefix = {sample.held_ids().begin(), sample.held_ids().end()},
        .explain = [this, &sample](const auto& account) { ExplainPublish(sample, account); }};
    call.prefix.insert(call.prefix.end(), sample.ids().begin(), sample.ids().begin() + sample.restored());
    for (const uint64_t id : call.ids) call.chunks.push_back(stage_.tape.Chunk(id, sample.chunk_bytes()));
    lock.unlock();
    stage_.store.Publish(std::move(call));
    lock.lock();
    return true;
  }

  void ExplainRestore(Sample& sample, const Store::Account& account) {
    const std::lock_guard lock(mutex_);
    for (const Duration time : account.phases)
      sample.add_restore_phases_s(static_cast<float>(ToSeconds(time)));
    sample.set_slowest_node(account.slowest_node);
    sample.set_slowest_node_s(static_cast<float>(ToSeconds(account.slowest_node_time)));
  }

  void ExplainPublish(Sample& sample, const Store::Account& account) {
    const std::lock_guard lock(mutex_);
    for (const Duration time : account.phases)
      sample.add_publish_phases_s(static_cast<float>(ToSeconds(time)));
  }

  void Restored(Sample& sample, const Buffers& buffers, size_t count, StopReason stopped_by) {
    const double ended_s = Elapsed();
    // A store that cannot keep to a deadline does not get more time for that.
    if (At(ended_s) > At(sample.arrival_s()) + stage_.timeout) stopped_by = StopReason::kTimeout;
    stage_.tally.offered_bytes += uint64_t{sample.chunk_bytes()} * sample.ids_size();
    stage_.tally.restored_bytes += sample.chunk_bytes() * count;
    if (stopped_by != StopReason::kNone && stopped_by != StopReason::kMiss) ++stage_.tally.errors;

    const std::lock_guard lock(mutex_);
    sample.set_ended_s(ended_s);
    sample.set_restored(count);
    sample.set_stopped_by(static_cast<uint32_t>(stopped_by));
    for (size_t i = count; i < buffers.size(); ++i) arena_.Return(buffers[i]);
    unchecked_.emplace_back(&sample, Buffers(buffers.begin(), buffers.begin() + count));
    if (count < static_cast<size_t>(sample.ids_size())) {
      computing_.push_back(&sample);
    } else {
      --unfinished_;
    }
    checker_wakes_.notify_one();
    dispatcher_wakes_.notify_one();
  }

  void Published(Sample& sample, const std::vector<PutResult>& results) {
    const std::lock_guard lock(mutex_);
    sample.set_published_s(Elapsed());
    for (const PutResult result : results) sample.add_puts(static_cast<uint32_t>(result));
    --unfinished_;
    dispatcher_wakes_.notify_one();
  }

  void CheckRestores(const std::stop_token& stop) {
    const sched_param no_priority{};
    sched_setscheduler(0, SCHED_BATCH, &no_priority);  // So that waking it never preempts the store.
    std::unique_lock lock(mutex_);
    while (checker_wakes_.wait(lock, stop, [&] { return !unchecked_.empty(); })) {
      const auto [sample, buffers] = std::move(unchecked_.front());
      unchecked_.pop_front();
      for (size_t i = 0; i < buffers.size(); ++i) {
        lock.unlock();
        const bool right = stage_.tape.CheckAndSpoil(sample->ids(i), buffers[i]);
        checking_s_ = ThreadCpuSeconds();
        lock.lock();
        if (!right) sample->set_wrong_chunks(sample->wrong_chunks() + 1);
        arena_.Return(buffers[i]);
        if (begun_ < script_.size() && script_[begun_].waited_for_buffers()) dispatcher_wakes_.notify_one();
      }
      if (--unfinished_ == 0) dispatcher_wakes_.notify_one();
    }
  }

  const Stage& stage_;
  std::atomic<double> checking_s_ = 0;

  std::mutex mutex_;  // Guards all that follows.
  std::condition_variable dispatcher_wakes_;
  std::condition_variable_any checker_wakes_;
  Script script_;
  Arena arena_;
  size_t begun_ = 0;
  size_t unfinished_ = 0;          // A check and a publish for each request that has begun.
  std::deque<Sample*> computing_;  // Waiting out the publish delay.
  std::deque<std::pair<Sample*, Buffers>> unchecked_;
};

}  // namespace

Record Play(Script script, const Stage& stage) { return Player(std::move(script), stage).Run(); }

Record TimeLoneRestores(std::span<const uint32_t> sizes, uint64_t run, const Stage& stage) {
  constexpr size_t kUntimed = 32;  // These open the connections.
  constexpr size_t kTimed = 100;
  const Instant enough = Now() + 10s;
  Record record;
  for (size_t i = 0; i < kUntimed + kTimed && !sizes.empty() && Now() < enough; ++i) {
    const uint64_t id = Mix(run + i);
    const auto buffer = stage.buffers.first(sizes[Mix(i) % sizes.size()]);
    const auto published = std::make_shared<std::promise<void>>();
    stage.store.Publish(
        {{id}, {stage.tape.Chunk(id, buffer.size())}, Now() + stage.timeout, [published](const auto&) {
           published->set_value();
         }});
    published->get_future().wait();

    const auto restored = std::make_shared<std::promise<Instant>>();
    const Instant began = Now();
    stage.store.Restore({{id}, {buffer}, 1, began + stage.timeout, [restored](size_t count, StopReason) {
                           restored->set_value(count == 1 ? Now() : kNever);
                         }});
    const Instant ended = restored->get_future().get();
    if (ended == kNever || i < kUntimed) continue;
    const bool right = stage.tape.CheckAndSpoil(id, buffer);
    record.add_idle_one_chunk_ms(right ? ToMillis(ended - began) : kInfinite);
    record.set_idle_wrong_chunks(record.idle_wrong_chunks() + !right);
  }
  return record;
}

}  // namespace kvtarn::bench
