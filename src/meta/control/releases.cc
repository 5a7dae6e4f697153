#include "meta/control/releases.h"

#include "base/probe.h"

namespace kvtarn::meta {

void Releases::Receive(const Address& from, const wire::ReleaseHold& request) {
  if (!queue_.Add(Request{from, request.hold()}))
    outbox_.To(from).mutable_release_answer()->set_refusal(ChangeQueue::kFull);
}

void Releases::Plan(PoolRecord& next) const {
  for (const Request& request : queue_.All<Request>()) {
    if (request.hold == next.held_before || KVTARN_MUTANT("release_acts_twice")) next.holding = false;
  }
}

void Releases::Answer() {
  queue_.Answer<Request>([this](Request& request) { return Answer(request); });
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
  if (!queue_.LeadersKnow(request.recorded_by)) return false;
  outbox_.To(request.from).mutable_release_answer();
  return true;
}

}  // namespace kvtarn::meta
