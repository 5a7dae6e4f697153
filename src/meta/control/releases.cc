#include "meta/control/releases.h"

#include "base/probe.h"

namespace kvtarn::meta {
namespace {

constexpr size_t kMaxWaiting = 256;
constexpr Duration kKeptFor = 5s;

}  // namespace

void Releases::Receive(const Address& from, const wire::ReleaseHold& request) {
  if (waiting_.size() < kMaxWaiting) waiting_.push_back({from, request.hold(), peers_.awake() + kKeptFor});
}

void Releases::Plan(PoolRecord& next) const {
  for (const Request& request : waiting_) {
    if (request.hold == next.held_before || KVTARN_MUTANT("release_acts_twice")) next.holding = false;
  }
}

void Releases::Answer() {
  for (auto it = waiting_.begin(); it != waiting_.end();)
    it = Answer(*it) || peers_.awake() > it->expiry ? waiting_.erase(it) : it + 1;
}

bool Releases::Answer(Request& request) {
  if (record_.hold() > request.hold) {
    outbox_.To(request.from)
        .mutable_release_answer()
        ->set_refusal("etcd has since been found to have lost more, and objects are held anew");
    return true;
  }
  if (record_.holding || record_.held_before < request.hold) return false;
  if (request.recorded_by == 0) request.recorded_by = record_.version;
  if (!peers_.LeadersHave(record_, request.recorded_by)) return false;
  outbox_.To(request.from).mutable_release_answer();
  return true;
}

}  // namespace kvtarn::meta
