#include "node/trials/examiner.h"

#include "node/trials/sample.h"

namespace kvtarn::node {
namespace {

constexpr size_t kMostTrials = 64;
constexpr Duration kPatience = 5s;

// A trial asks whether payload moves at all, so it must not fail for waiting in a line. It is due long ago.
Job JobOf(Instant now, const wire::TrialOrder& order) {
  return {.id = order.id(), .began_at = now, .lacking_bytes = SampleBytes(), .due = now - 1min};
}

}  // namespace

void Examiner::Begin(Instant now, const Address& server, const wire::TrialOrder& order) {
  if (order.has_unpack()) return unpack_check_.Begin(now, server, order.unpack());
  if (trials_.size() >= kMostTrials || trials_.contains(order.id()) || order.id() == 0) return;
  // Its request would wait behind that payload, and the node would take the wait for lag (trials.h).
  const auto is_in_the_way = [&](const auto& each) { return each.second.writes_to == order.node(); };
  if (!order.for_report() && std::ranges::any_of(trials_, is_in_the_way)) return;
  Trial& trial = trials_[order.id()];
  trial.bytes.resize(SampleBytes());
  trial.give_up_at = now + kPatience;

  Transfer transfer{.node = order.node(), .job = JobOf(now, order)};
  ReadPart& read = transfer.reads.emplace_back();
  read.request.set_trial(true);
  read.request.set_length(SampleBytes());
  read.into = {trial.bytes};
  trial.transfer = mover_.Start(std::move(transfer),
                                [this, server, order](Instant then, const std::vector<PartResult>& results) {
                                  const bool passed = results.front().status == wire::OK;
                                  if (order.for_report()) return Report(server, order, passed);
                                  passed ? WriteBack(then, order) : void(trials_.erase(order.id()));
                                });
}

void Examiner::Report(const Address& server, const wire::TrialOrder& order, bool passed) {
  wire::TrialResult& result = *outbox_.To(server).add_trial_results();
  result.set_node(order.node());
  result.set_passed(passed);
  trials_.erase(order.id());
}

void Examiner::WriteBack(Instant now, const wire::TrialOrder& order) {
  Trial& trial = trials_.at(order.id());
  trial.writes_to = order.node();
  Transfer transfer{.node = order.node(), .job = JobOf(now, order)};
  WritePart& write = transfer.writes.emplace_back();
  write.request.set_trial(order.id());
  write.from = {trial.bytes};
  trial.transfer =
      mover_.Start(std::move(transfer),
                   [this, id = order.id()](Instant, const std::vector<PartResult>&) { trials_.erase(id); });
}

void Examiner::Tick(Instant now) {
  unpack_check_.Tick(now);
  for (auto& [id, trial] : trials_) {
    const uint64_t moved = mover_.ProgressOf(trial.transfer).moved_bytes;
    if (std::exchange(trial.moved_bytes, moved) != moved) trial.give_up_at = now + kPatience;
    if (now < trial.give_up_at) continue;
    trial.give_up_at = now + kPatience;  // A read may end well in spite of this, and a write follow.
    mover_.Cancel(trial.transfer);
  }
}

}  // namespace kvtarn::node
