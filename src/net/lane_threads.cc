#include "net/lane_threads.h"

#include <absl/container/inlined_vector.h>

#include "base/check.h"
#include "net/clock.h"
#include "net/thread.h"

namespace kvtarn::net {
namespace {

// Less work than this, in all, is done before another thread could wake.
constexpr Duration kWorthSharing = 60us;
// The caller mostly waits for less than this, and the time that it took to wake would add to every turn. The
// other threads sleep at once, since they are idle for most of each turn (journal/full-turns.md).
constexpr Duration kLongestSpin = 300us;

}  // namespace

LaneThreads::LaneThreads(size_t stints) : posts_(stints) {
  for (size_t place = 1; place < stints; ++place)
    posts_[place].thread = std::jthread([=, this] { Serve(place); });
}

LaneThreads::~LaneThreads() {
  for (Post& post : posts_) post.Tell(kStopped);
}

void LaneThreads::Run(std::span<Stint* const> stints, absl::FunctionRef<void(size_t)> work) {
  KVTARN_CHECK(stints.size() <= posts_.size());
  absl::InlinedVector<size_t, 8> due;
  Duration length{};
  for (size_t place = 0; place < stints.size(); ++place) {
    const Duration own = stints[place]->Length();
    if (own > 0s) due.push_back(place);
    length += own;
  }
  const size_t kept = length < kWorthSharing ? due.size() : 1;
  const auto offered = std::span(due).subspan(kept);
  work_.emplace(work);
  for (const size_t place : offered) posts_[place].Tell(kOffered);
  for (const size_t place : std::span(due).first(kept)) work(place);
  for (const size_t place : offered) {
    if (State state = kOffered; posts_[place].state.compare_exchange_strong(state, kIdle)) work(place);
  }
  if (offered.empty()) return;
  // It does not yield, which on a busy machine would give the core away for milliseconds.
  const Instant spins_until = Now() + kLongestSpin;
  for (const size_t place : offered) {
    while (posts_[place].state == kBusy) {
      if (Now() >= spins_until) posts_[place].state.wait(kBusy);
    }
  }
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
    post.state.wait(kIdle);
    if (State state = kOffered; !post.state.compare_exchange_strong(state, kBusy)) continue;
    (*work_)(place);
    post.state = kIdle;
    post.state.notify_one();
  }
}

}  // namespace kvtarn::net
