#include "peer/socket_mover.h"

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <list>

#include "base/log.h"
#include "net/clock.h"
#include "net/handshake.h"
#include "net/workers.h"
#include "peer/payload.h"
#include "wire/convert.h"

namespace kvtarn {
namespace {

// One transfer. Between its launch and its report, a worker owns all but the atomics, the signal and the
// stream's Abort.
struct Job {
  TransferId id;
  Transfer transfer;
  Mover::Done done;
  std::vector<PartResult> results;
  std::shared_ptr<net::Stream> stream;  // Null while the job waits for a connection.
  bool same_host = false;
  std::atomic<uint64_t> moved = 0;
  std::atomic<bool> awaits_turn = false;
  std::atomic<bool> told_to_wait = false;
  net::Signal signal;
  bool outdated = false;  // Its connection was opened under an earlier token. Only the loop uses this.
};

net::Task<bool> AwaitTurn(Job& job, net::Task<bool> waiting) {
  job.awaits_turn = true;
  const bool begun = co_await std::move(waiting);
  job.awaits_turn = false;
  if (!begun && !job.stream->aborted()) job.results.front().status = wire::BEHIND;
  co_return begun;
}

// This and DoWrites return whether the connection is fit for another transfer.
net::Task<bool> DoReads(Job& job, Link& link) {
  net::Stream& stream = *job.stream;
  Pace pace(link.From(job.same_host), Priority::kBackground, stream, job.signal);
  if (const wire::Read& first = job.transfer.reads.front().request;
      first.background() && first.length() >= kUnscheduledBytes) {
    const bool begun = co_await AwaitTurn(job, pace.Begin(job.transfer.due, job.transfer.begin_by));
    if (!begun) co_return !stream.aborted();
  }
  wire::NodeMessage frame;
  for (const ReadPart& part : job.transfer.reads) {
    *frame.mutable_read() = part.request;
    stream.QueueFrame(frame);
  }
  const bool asked = co_await stream.Flush();
  if (!asked) co_return false;

  bool owes_receipt = false;
  for (size_t i = 0; i < job.results.size(); ++i) {
    const ReadPart& part = job.transfer.reads[i];
    PartResult& result = job.results[i];
    const bool answered = co_await stream.ReadFrame(frame, kMaxNodeFrameBytes);
    if (!answered || !frame.has_read_answer()) co_return false;
    if (frame.read_answer().status() != wire::OK) {
      if (wire::TransferStatus_IsValid(frame.read_answer().status()))
        result.status = frame.read_answer().status();
      continue;
    }
    owes_receipt |= frame.read_answer().lent() || frame.read_answer().holds_turn();
    result.stored_sum = FromWire(frame.read_answer().payload_sum());
    PayloadSummer summer(part.request.offset(), part.request.length());
    uint64_t arrived = 0;
    const Progress progress = [&](uint64_t bytes) {
      job.moved.fetch_add(bytes, std::memory_order_relaxed);
      if (part.on_bytes) part.on_bytes(arrived += bytes, result.stored_sum);
    };
    std::optional<XorFilter> filter;
    if (!part.xor_with.empty()) filter.emplace(part.xor_with, part.request.offset());
    const bool received =
        co_await ReceivePayload(stream, part.into, summer, progress, pace, filter ? &*filter : nullptr);
    if (filter) result.xored_sum = filter->sum();
    result.bytes = summer.summed_bytes();
    result.sum = summer.sum();
    if (!received) co_return false;
    result.status = wire::OK;
  }
  frame.mutable_receipt();
  if (owes_receipt) stream.QueueFrame(frame);
  co_return co_await stream.Flush();
}

// Sends a write's bytes, and notes their sums.
net::Task<bool> SendPart(net::Stream& stream, const WritePart& part, Progress progress, Pace& pace,
                         PartResult& result) {
  if (!part.xor_with.empty()) {
    XorFilter filter(part.xor_with, 0, /*sum_inputs=*/true);
    const bool sent = co_await SendXored(stream, part.from, filter, progress, pace);
    result.sum = filter.sum();
    result.input_sums = filter.input_sums();
    co_return sent;
  }
  PayloadSummer summer(0, SizeOf(part.from));
  // The node's answer is the receipt. Without one, no seal comes of these bytes: see docs/client.md.
  std::optional<net::Lender> lender;
  if (SizeOf(part.from) >= net::kLeastLoanBytes && stream.tls() == nullptr) lender.emplace();
  const bool sent =
      co_await SendPayload(stream, part.from, &summer, progress, pace, lender ? &*lender : nullptr);
  result.sum = summer.sum();
  co_return sent;
}

// Waits for a turn on this server's link, and then for the node to have one, and space. Returns whether the
// connection is sound. The write may go on if its pace has begun.
net::Task<bool> AskToWrite(Job& job, Pace& pace) {
  net::Stream& stream = *job.stream;
  const Transfer& transfer = job.transfer;
  bool going = co_await AwaitTurn(job, pace.Begin(transfer.due, transfer.begin_by));
  if (!going) co_return !stream.aborted();

  wire::NodeMessage frame;
  wire::Write& request = *frame.mutable_write() = transfer.writes.front().request;
  request.set_asks(true);
  request.set_waited_us(ToMicros(Now() - transfer.due));
  // Half, which leaves time to try another node.
  request.set_patience_us(ToMicros((transfer.begin_by - Now()) / 2));
  stream.QueueFrame(frame);
  going = co_await stream.Flush();
  while (going) {
    going = co_await stream.ReadFrame(frame, kMaxNodeFrameBytes);
    if (!going || !frame.has_write_answer()) break;
    const wire::TransferStatus status = frame.write_answer().status();
    if (status == wire::SEND && pace.begun()) co_return true;
    if (status == wire::SEND) co_return co_await AwaitTurn(job, pace.Resume());
    pace.End();
    if (status != wire::WAIT) {
      job.results.front().status = status == wire::BEHIND ? wire::BEHIND : wire::BUSY;
      co_return true;
    }
    job.told_to_wait = true;
  }
  pace.End();
  co_return false;
}

net::Task<bool> DoWrites(Job& job, Link& link) {
  net::Stream& stream = *job.stream;
  Pace pace(link.To(job.same_host), Priority::kBackground, stream, job.signal);
  const bool asks = job.results.size() == 1 && SizeOf(job.transfer.writes.front().from) >= kUnscheduledBytes;
  if (asks) {
    const bool sound = co_await AskToWrite(job, pace);
    if (!pace.begun()) co_return sound;
  }
  wire::NodeMessage frame;
  const Progress progress = [&](uint64_t bytes) { job.moved.fetch_add(bytes, std::memory_order_relaxed); };
  for (size_t i = 0; i < job.results.size(); ++i) {
    const WritePart& part = job.transfer.writes[i];
    *frame.mutable_write() = part.request;
    if (!asks) stream.QueueFrame(frame);
    const bool sent = co_await SendPart(stream, part, progress, pace, job.results[i]);
    if (!sent) co_return false;
    job.results[i].bytes = SizeOf(part.from);
    ToWire(job.results[i].sum, frame.mutable_write_end()->mutable_payload_sum());
    stream.QueueFrame(frame);
  }
  const bool flushed = co_await stream.Flush();
  if (!flushed) co_return false;

  for (PartResult& result : job.results) {
    const bool answered = co_await stream.ReadFrame(frame, kMaxNodeFrameBytes);
    if (!answered || !frame.has_write_answer()) co_return false;
    if (wire::TransferStatus_IsValid(frame.write_answer().status()))
      result.status = frame.write_answer().status();
    result.attachment = frame.write_answer().attachment();
  }
  co_return true;
}

}  // namespace

class SocketMover::Impl {
 public:
  Impl(net::ActorLoop& loop, net::Workers& workers, Link& link, net::Identity identity,
       size_t max_connections)
      : loop_(loop),
        workers_(workers),
        link_(link),
        identity_(std::move(identity)),
        max_connections_(max_connections) {}

  TransferId Start(Transfer transfer, Done done) {
    FollowToken();
    const TransferId id{++started_};
    const size_t parts = transfer.reads.size() + transfer.writes.size();
    auto& job = jobs_[id];
    job.reset(new Job{id, std::move(transfer), std::move(done), std::vector<PartResult>(parts)});
    LineOf(*job).push_back(job.get());
    LaunchWaiting();
    return id;
  }

  void Cancel(TransferId id) {
    const auto it = jobs_.find(id);
    if (it == jobs_.end()) return;
    Job* job = it->second.get();
    if (job->stream) {
      job->stream->Abort();
      job->signal.Raise();
    } else if (std::erase(LineOf(*job), job) > 0) {
      loop_.Post([this, id](Instant now) { Report(now, id, false); });
    }
  }

  uint64_t BytesMoved(TransferId id) const {
    const auto it = jobs_.find(id);
    return it == jobs_.end() ? 0 : it->second->moved.load(std::memory_order_relaxed);
  }

  bool Queued(TransferId id) {
    const auto it = jobs_.find(id);
    if (it == jobs_.end()) return false;
    Job& job = *it->second;
    return job.stream == nullptr || job.awaits_turn || job.told_to_wait.exchange(false);
  }

 private:
  struct Idle {
    Address node;
    std::shared_ptr<net::Stream> stream;
    bool same_host;
  };

  // Leaves the old token's connections between transfers, so that its revocation later cuts none short.
  void FollowToken() {
    if (identity_.token_file.empty()) return;
    std::vector<std::string> tokens = identity_.Tokens();
    if (tokens == tokens_) return;
    tokens_ = std::move(tokens);
    idle_.clear();
    for (const auto& [id, job] : jobs_) job->outdated = job->stream != nullptr;
    loop_.CheckTokens();  // Tickets are signed with the token of the connection that asked for them.
  }

  std::deque<Job*>& LineOf(const Job& job) {
    return job.transfer.writes.empty() ? waiting_reads_ : waiting_writes_;
  }

  // Reads go first, and writes, which may wait long for space, never hold all the connections. But a write
  // is not kept waiting while none is under way, so neither kind starves.
  std::deque<Job*>* NextLine() {
    const bool may_write = !waiting_writes_.empty() && 2 * writing_ < max_connections_;
    if (waiting_reads_.empty()) return may_write ? &waiting_writes_ : nullptr;
    return may_write && writing_ == 0 && busy_ > 0 ? &waiting_writes_ : &waiting_reads_;
  }

  void LaunchWaiting() {
    for (auto* line = NextLine(); line != nullptr && busy_ < max_connections_; line = NextLine()) {
      Job& job = *line->front();
      line->pop_front();
      writing_ += line == &waiting_writes_;
      const bool dial = !TakeIdle(job);
      if (dial) {
        if (busy_ + idle_.size() >= max_connections_) idle_.pop_back();
        job.stream = std::make_shared<net::Stream>(workers_.io());
      }
      ++busy_;
      net::Spawn(workers_.io(), Run(job, dial));
    }
  }

  // The most recently used, whose congestion window is likeliest to be open.
  bool TakeIdle(Job& job) {
    for (auto it = idle_.begin(); it != idle_.end();) {
      if (it->node != job.transfer.node) {
        ++it;
        continue;
      }
      Idle idle = std::move(*it);
      it = idle_.erase(it);
      if (idle.stream->Spoiled()) continue;
      job.stream = std::move(idle.stream);
      job.same_host = idle.same_host;
      return true;
    }
    return false;
  }

  net::Task<void> Run(Job& job, bool dial) {
    absl::Status connected;
    if (dial) connected = co_await net::Dial(*job.stream, job.transfer.node, identity_);
    if (dial && connected.ok()) job.same_host = link_.NoteConnection(*job.stream);
    for (PartResult& result : job.results) result.same_host = job.same_host;
    bool reusable = false;
    if (absl::IsPermissionDenied(connected)) {
      KVTARN_LOG(kError, "turned away", {"reason", std::string(connected.message())});
      for (PartResult& result : job.results) result.status = wire::FORBIDDEN;
    } else if (connected.ok() && job.transfer.writes.empty()) {
      reusable = co_await DoReads(job, link_);
    } else if (connected.ok()) {
      reusable = co_await DoWrites(job, link_);
    }
    loop_.Post([this, id = job.id, reusable](Instant now) { Report(now, id, reusable); });
  }

  void Report(Instant now, TransferId id, bool reusable) {
    const std::unique_ptr<Job> job = std::move(jobs_.extract(id).mapped());
    if (job->stream) --busy_;
    if (job->stream && !job->transfer.writes.empty()) --writing_;
    if (reusable && !job->outdated)
      idle_.push_front({job->transfer.node, std::move(job->stream), job->same_host});
    job->stream.reset();
    LaunchWaiting();
    job->done(now, std::move(job->results));
  }

  net::ActorLoop& loop_;
  net::Workers& workers_;
  Link& link_;
  const net::Identity identity_;
  std::vector<std::string> tokens_ = identity_.Tokens();
  const size_t max_connections_;
  uint64_t started_ = 0;
  absl::flat_hash_map<TransferId, std::unique_ptr<Job>> jobs_;
  std::deque<Job*> waiting_reads_;
  std::deque<Job*> waiting_writes_;
  std::list<Idle> idle_;  // Most recently used first.
  size_t busy_ = 0;
  size_t writing_ = 0;  // Of those.
};

SocketMover::SocketMover(net::ActorLoop& loop, net::Workers& workers, Link& link, net::Identity identity,
                         size_t max_connections)
    : impl_(std::make_unique<Impl>(loop, workers, link, std::move(identity), max_connections)) {}
SocketMover::~SocketMover() = default;

TransferId SocketMover::Start(Transfer transfer, Done done) {
  return impl_->Start(std::move(transfer), std::move(done));
}
void SocketMover::Cancel(TransferId transfer) { impl_->Cancel(transfer); }
bool SocketMover::Queued(TransferId transfer) { return impl_->Queued(transfer); }
uint64_t SocketMover::BytesMoved(TransferId transfer) const { return impl_->BytesMoved(transfer); }

}  // namespace kvtarn
