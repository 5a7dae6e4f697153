#include "peer/socket_mover.h"

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <list>

#include "base/log.h"
#include "net/handshake.h"
#include "net/workers.h"
#include "peer/exchange.h"

namespace kvtarn {
namespace {

struct Errand : Exchange {
  TransferId id;
  Mover::Done done;
  bool outdated = false;  // Its connection was opened under an earlier token.
};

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
    const size_t parts = transfer.result_count();
    auto& job = jobs_[id];
    job.reset(new Errand{{std::move(transfer), std::vector<PartResult>(parts)}, id, std::move(done)});
    LineOf(*job).push_back(job.get());
    LaunchWaiting();
    return id;
  }

  void Cancel(TransferId id) {
    const auto it = jobs_.find(id);
    if (it == jobs_.end()) return;
    Errand* job = it->second.get();
    if (job->stream) {
      job->stream->Abort();
      job->signal.Raise();
    } else if (std::erase(LineOf(*job), job) > 0) {
      loop_.Post([this, id](Instant now) { Report(now, id, false); });
    }
  }

  uint64_t BytesMoved(TransferId id) const {
    const auto it = jobs_.find(id);
    return it == jobs_.end() ? 0 : it->second->moved_bytes.load(std::memory_order_relaxed);
  }

  bool Queued(TransferId id) {
    const auto it = jobs_.find(id);
    if (it == jobs_.end()) return false;
    Errand& job = *it->second;
    return job.stream == nullptr || job.awaits_turn;
  }

  Reminders RemindersOf(TransferId id) const {
    const auto it = jobs_.find(id);
    if (it == jobs_.end()) return {};
    return {it->second->reminders, it->second->told_to_wait, it->second->node_bytes_per_s};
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
    std::vector<std::string> tokens = identity_.RecentTokens();
    if (tokens == tokens_) return;
    tokens_ = std::move(tokens);
    idle_.clear();
    for (const auto& [id, job] : jobs_) job->outdated = job->stream != nullptr;
    loop_.CheckTokens();  // Tickets are signed with the token of the connection that asked for them.
  }

  std::deque<Errand*>& LineOf(const Errand& job) {
    return job.transfer.writes.empty() ? waiting_reads_ : waiting_writes_;
  }

  // Reads go first, and writes, which may wait long for space, never hold all the connections. But a write
  // is not kept waiting while none is under way, so neither kind starves.
  std::deque<Errand*>* NextLine() {
    const bool may_write = !waiting_writes_.empty() && 2 * writing_ < max_connections_;
    if (waiting_reads_.empty()) return may_write ? &waiting_writes_ : nullptr;
    return may_write && writing_ == 0 && busy_ > 0 ? &waiting_writes_ : &waiting_reads_;
  }

  void LaunchWaiting() {
    for (auto* line = NextLine(); line != nullptr && busy_ < max_connections_; line = NextLine()) {
      Errand& job = *line->front();
      line->pop_front();
      writing_ += line == &waiting_writes_;
      const bool dial = job.transfer.is_probe() || !TakeIdle(job);
      if (dial) {
        if (busy_ + idle_.size() >= max_connections_) idle_.pop_back();
        job.stream = std::make_shared<net::Stream>(workers_.io());
      }
      ++busy_;
      net::Spawn(workers_.io(), Run(job, dial));
    }
  }

  // The most recently used, whose congestion window is likeliest to be open.
  bool TakeIdle(Errand& job) {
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

  net::Task<void> Run(Errand& job, bool dial) {
    absl::Status connected;
    if (dial) connected = co_await net::Dial(*job.stream, job.transfer.node, identity_);
    if (dial && connected.ok()) job.same_host = link_.NoteConnection(*job.stream);
    for (PartResult& result : job.results) result.same_host = job.same_host;
    bool reusable = false;
    if (net::IsRefusal(connected)) {
      KVTARN_LOG(kError, "turned away", {"reason", std::string(connected.message())});
      for (PartResult& result : job.results) result.status = wire::FORBIDDEN;
    } else if (connected.ok() && job.transfer.is_probe()) {
      job.results.front().status = wire::OK;
    } else if (connected.ok()) {
      reusable = co_await RunExchange(job, link_);
    }
    loop_.Post([this, id = job.id, reusable](Instant now) { Report(now, id, reusable); });
  }

  void Report(Instant now, TransferId id, bool reusable) {
    const std::unique_ptr<Errand> job = std::move(jobs_.extract(id).mapped());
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
  absl::flat_hash_map<TransferId, std::unique_ptr<Errand>> jobs_;
  std::deque<Errand*> waiting_reads_;
  std::deque<Errand*> waiting_writes_;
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
Reminders SocketMover::RemindersOf(TransferId transfer) const { return impl_->RemindersOf(transfer); }
uint64_t SocketMover::BytesMoved(TransferId transfer) const { return impl_->BytesMoved(transfer); }

}  // namespace kvtarn
