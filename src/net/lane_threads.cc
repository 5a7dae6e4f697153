#include "net/lane_threads.h"

#include <absl/container/inlined_vector.h>

#include "base/check.h"
#include "net/thread.h"
#include "net/trial.h"

namespace kvtarn::net {
namespace {

// Less work than this, in all, is done before another thread could wake.
constexpr Duration kWorthSharing = 60us;

template <typename Value>
void AwaitChange(const std::atomic<Value>& value, Value from, int64_t spin_us) {
  for (const int64_t until = trial::Ns() + spin_us * 1000; value == from && trial::Ns() < until;) {
  }
  value.wait(from);
}

}  // namespace

LaneThreads::LaneThreads(size_t stints) : posts_(stints) {
  for (size_t place = 1; place < stints; ++place)
    posts_[place].thread = std::jthread([=, this] { Serve(place); });
}

LaneThreads::~LaneThreads() {
  for (Post& post : posts_) post.Tell(kStopped);
}

void LaneThreads::Run(std::span<Stint* const> stints, absl::FunctionRef<void(size_t)> untimed) {
  int64_t* const row = trial::turn;
  row[7] = trial::Ns();
  const auto timed = [&](size_t place) {
    row[16 + 2 * place] = trial::Ns();
    untimed(place);
    row[17 + 2 * place] = trial::Ns();
  };
  const absl::FunctionRef<void(size_t)> work = timed;
  KVTARN_CHECK(stints.size() <= posts_.size());
  absl::InlinedVector<size_t, 8> due;
  Duration length{};
  for (size_t place = 0; place < stints.size(); ++place) {
    const Duration own = stints[place]->Length();
    if (own > 0s) due.push_back(place);
    length += own;
  }
  const size_t kept = length < (trial::Knob(3) ? trial::Knob(3) * 1us : kWorthSharing) ? due.size() : 1;
  const auto offered = std::span(due).subspan(kept);
  work_.emplace(work);
  for (const size_t place : offered) posts_[place].Tell(kOffered);
  row[10] = length.count();
  row[11] = offered.size();
  row[12] = trial::Ns();
  for (const size_t place : std::span(due).first(kept)) work(place);
  for (const size_t place : offered) {
    if (State state = kOffered; posts_[place].state.compare_exchange_strong(state, kIdle)) ++row[13], work(place);
  }
  row[14] = trial::Ns();
  for (const size_t place : offered) AwaitChange(posts_[place].state, kBusy, trial::Knob(1));
  row[8] = trial::Ns();
}

void LaneThreads::Post::Tell(State news) {
  state = news;
  state.notify_one();
}

void LaneThreads::Serve(size_t place) {
  pthread_setname_np(pthread_self(), "kvtarn-lane");
  PreferShortWaits();
  Post& post = posts_[place];
  while (post.state != kStopped) {
    AwaitChange(post.state, kIdle, trial::Knob(2));
    if (State state = kOffered; !post.state.compare_exchange_strong(state, kBusy)) continue;
    (*work_)(place);
    post.state = kIdle;
    post.state.notify_one();
  }
}

}  // namespace kvtarn::net
