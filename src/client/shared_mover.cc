#include "client/shared_mover.h"

namespace kvtarn::client {

SharedMover::SharedMover(const EndpointSettings& settings, const net::Identity& identity, int threads,
                         net::ActorLoop& actor)
    : carrier_(settings, identity, threads, actor, [] { return false; }) {
  WorkQueue& work = carrier_.loops().work();
  work.AskForReportsBy([&work, &actor] { actor.Post([&work](Instant now) { work.Report(now); }); });
}

void SharedMover::RunReports(Instant now) {
  std::unique_lock lock(carrier_.mutex());
  const std::vector<SocketCarrier::Event> reports = carrier_.TakeReports();
  lock.unlock();
  for (const SocketCarrier::Event& report : reports) report(now);
}

void SharedMover::EndTurn() {
  followed_tokens_ = false;
  if (std::exchange(added_work_, false)) carrier_.loops().WakeForWork();
  const SocketCarrier::Turn turn(carrier_);
}

TransferId SharedMover::Start(Transfer transfer, Done done) {
  const net::Identity& identity = carrier_.identity();
  if (!identity.token_file.empty() && !std::exchange(followed_tokens_, true))
    carrier_.FollowTokens(identity.RecentTokens());
  const std::lock_guard lock(carrier_.mutex());
  return endpoint_.Start(std::move(transfer), std::move(done));
}

void SharedMover::Cancel(TransferId transfer) {
  const std::lock_guard lock(carrier_.mutex());
  endpoint_.Cancel(transfer);
}

void SharedMover::Hasten(TransferId transfer, Instant due) {
  const std::lock_guard lock(carrier_.mutex());
  endpoint_.Hasten(transfer, due);
}

TransferProgress SharedMover::ProgressOf(TransferId transfer) const {
  const std::lock_guard lock(carrier_.mutex());
  return endpoint_.ProgressOf(transfer);
}

WorkId SharedMover::StartWork(Work work, WorkDone done) {
  added_work_ = true;
  return carrier_.loops().work().Add(std::move(work), std::move(done));
}

InboundLink SharedMover::inbound() const {
  const std::lock_guard lock(carrier_.mutex());
  return endpoint_.inbound();
}

}  // namespace kvtarn::client
