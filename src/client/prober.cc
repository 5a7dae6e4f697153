#include "client/prober.h"

#include "base/probe.h"
#include "peer/sample_size.h"

namespace kvtarn::client {
namespace {

// Each holds one of the client's connections.
constexpr size_t kMostProbes = 4;

}  // namespace

void Prober::Receive(const wire::Message& message) {
  for (const std::string& address : message.absent_nodes()) nodes_.StopAvoiding(address);
}

Instant Prober::Poll(Instant now) {
  if (stopped_) return kNever;
  Instant wake = std::min(StartProbes(now), Report(now));
  for (auto& [address, probe] : probes_) {
    if (now >= probe.give_up_at) {
      // One that has had no connection of this process's yet says nothing of its node.
      const TransferProgress progress = mover_.ProgressOf(probe.transfer);
      const bool moved = std::exchange(probe.moved_bytes, progress.moved_bytes) < progress.moved_bytes;
      probe.give_up_at = (moved ? now : std::min(progress.awaited_since, now)) + timing_.node_absent;
    }
    if (now >= probe.give_up_at) {
      probe.give_up_at = kNever;
      mover_.Cancel(probe.transfer);
    }
    wake = std::min(wake, probe.give_up_at);
  }
  return wake;
}

// The node that has waited longest goes first.
Instant Prober::StartProbes(Instant now) {
  while (probes_.size() < kMostProbes) {
    const KnownNode* next = nullptr;
    for (const KnownNode* node : nodes_.failed()) {
      if (!node->unreachable || probes_.contains(node->address)) continue;
      if (next == nullptr || node->tried_at < next->tried_at) next = node;
    }
    if (next == nullptr) break;
    if (const Instant due = next->tried_at + timing_.node_heartbeat; now < due) return due;
    const auto done = [this, address = next->address](Instant then, const std::vector<PartResult>& results) {
      const bool answered = results.front().status == wire::OK;
      if (answered && !stopped_ && !KVTARN_MUTANT("probe_carries_no_payload"))
        return ReadSample(then, address);
      Finish(then, address, answered);
    };
    probes_[next->address] = {mover_.Start({.node = next->address}, done), now + timing_.node_absent};
  }
  return kNever;
}

void Prober::ReadSample(Instant now, const Address& address) {
  Probe& probe = probes_.at(address);
  probe.sample.resize(SampleBytes());
  // It must not fail for waiting in a line.
  Transfer transfer{
      .node = address,
      .job = {.id = Raw(probe.transfer), .began_at = now, .lacking_bytes = SampleBytes(), .due = now - 1min}};
  ReadPart& read = transfer.reads.emplace_back();
  read.request.set_trial(true);
  read.request.mutable_probe()->resize(SampleBytes() / 4);  // More than a jumbo frame.
  read.request.set_length(SampleBytes());
  read.into = {probe.sample};
  probe.give_up_at = now + timing_.node_absent;
  probe.transfer = mover_.Start(std::move(transfer),
                                [this, address](Instant then, const std::vector<PartResult>& results) {
                                  Finish(then, address, results.front().status == wire::OK);
                                });
}

void Prober::Finish(Instant now, const Address& address, bool answered) {
  probes_.erase(address);
  if (answered) {
    KVTARN_REACHED("unreachable_node_answers_again");
    return nodes_.StopAvoiding(address);
  }
  KnownNode& node = nodes_[address];
  node.tried_at = now;
  node.failed_probe = node.unreachable;
}

// A report replaces the last. It is repeated, since it may be lost or overtaken, and a server forgets it.
Instant Prober::Report(Instant now) {
  std::vector<Address> addresses;
  for (const KnownNode* node : nodes_.failed()) {
    if (node->failed_probe) addresses.push_back(node->address);
  }
  if (addresses == reported_ && now < report_due_) return report_due_;
  pending_requests_.ReportUnreachable(addresses, machine_);
  if (std::exchange(reported_, addresses) != addresses) return report_due_ = now + timing_.resend;
  return report_due_ = reported_.empty() ? kNever : now + timing_.node_absent / 2;
}

void Prober::Stop() {
  if (std::exchange(stopped_, true)) return;
  for (const auto& [address, probe] : probes_) mover_.Cancel(probe.transfer);
}

}  // namespace kvtarn::client
