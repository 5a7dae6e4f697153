#include "client/client_thread.h"

#include <sys/resource.h>

#include "base/log.h"
#include "net/clock.h"
#include "net/thread.h"

namespace kvtarn::client {
namespace {

// Calls that are ending need what the reserve has just given up.
constexpr Duration kRefillPause = 100ms;

// By default most of the process's descriptors are left to the application.
size_t MostConnections(const ClientOptions& options) {
  if (options.max_connections > 0) return options.max_connections;
  rlimit descriptors{};
  getrlimit(RLIMIT_NOFILE, &descriptors);
  return std::max<size_t>(descriptors.rlim_cur / 4, 1);
}

}  // namespace

ClientThread::ClientThread(const Settings& settings, const net::Identity& identity,
                           const ClientOptions& options)
    : seeds_(settings.seeds),
      whereabouts_{settings.pool},
      loop_(identity),
      mover_({.most_connections = MostConnections(options)}, identity, options.threads, loop_),
      logic_(settings, random_, mover_, counters_),
      keeper_search_(options, settings.timing, identity, loop_, logic_.rank()),
      thread_([this] {
        const net::OwnThread own;
        pthread_setname_np(pthread_self(), "kvtarn-client");
        loop_.TuneDialled(net::GiveUpPromptly);
        logic_.SeekMap();
        loop_.Run(*this);
      }) {
  FillMemoryReserve();  // Only now, since the threads' stacks come first.
}

ClientThread::~ClientThread() {
  const OnNoMemory must_end(OnNoMemory::kDrawOrWait);
  BeginClosing();
  thread_.join();
  mover_.Stop();
}

void ClientThread::BeginClosing() {
  const OnNoMemory must_end(OnNoMemory::kDrawOrWait);
  loop_.Post([this](Instant) { closing_ = true; });
}

CallId ClientThread::Start(Duration timeout, std::function<void(ClientActor&, CallStart)> begin) {
  const CallId id{++last_call_};
  // A call starts winding up a little early, so that it has ended by the deadline.
  const Instant deadline = Now() + timeout - std::min<Duration>(timeout / 20, 10ms);
  loop_.Post([this, id, deadline, begin = std::move(begin)](Instant now) {
    EndCallsAfterShortage(now);
    begin(logic_, {id, now, deadline});
  });
  return id;
}

void ClientThread::Cancel(CallId call) {
  const OnNoMemory must_end(OnNoMemory::kDrawOrWait);
  loop_.Post([this, call](Instant) { logic_.Cancel(call); });
}

void ClientThread::Receive(Instant now, const Address& from, const wire::Message& message) {
  failed_.clear();
  if (rejected_) NoteRejection(absl::OkStatus());
  logic_.Receive(now, from, message);
  if (!message.has_map()) return;
  NoteWhereabouts();
  keeper_search_.BelongTo(now, logic_.pool());
}

void ClientThread::NoteWhereabouts() {
  if (logic_.whereabouts() != whereabouts_.back())
    latest_whereabouts_ = &whereabouts_.emplace_back(logic_.whereabouts());
}

void ClientThread::Dialled(Instant now, const Address& peer, const std::vector<Address>& pinned) {
  logic_.Dialled(now, peer, pinned);
}

void ClientThread::Disconnected(Instant now, const Address& peer) {
  logic_.Disconnected(now, peer);
  // One server's refusal may be that server's fault, so every address gets its chance.
  failed_.insert(peer);
  NoteRejection(loop_.RefusalByMostOf(logic_.Servers()));
  if (rejected_ && std::ranges::all_of(seeds_, [&](const Address& seed) { return failed_.contains(seed); })) {
    failed_.clear();
    logic_.CancelAll(StopReason::kUnavailable);
  }
}

void ClientThread::NoteRejection(const absl::Status& rejection) {
  rejected_ = !rejection.ok();
  const std::lock_guard lock(rejection_mutex_);
  rejection_ = rejection;
}

absl::Status ClientThread::rejection() const {
  const std::lock_guard lock(rejection_mutex_);
  return rejection_;
}

void ClientThread::EndCallsAfterShortage(Instant now) {
  if (const uint64_t shortages = MemoryShortages(); std::exchange(shortages_, shortages) != shortages) {
    refill_at_ = now + kRefillPause;
    if (!logic_.idle()) KVTARN_LOG(kError, "this process has run out of memory; ending the client's calls");
    logic_.CancelAll(StopReason::kOverloaded);
  }
}

Instant ClientThread::Poll(Instant now) {
  mover_.RunReports(now);
  EndCallsAfterShortage(now);
  if (now >= refill_at_ && !MemoryReserveIsFull()) {
    refill_at_ = now + kRefillPause;
    FillMemoryReserve();
  }
  if (closing_) logic_.Close();
  if (logic_.HasMovedOnFrom(whereabouts_.back())) NoteWhereabouts();  // Before any call can report.
  const Instant wake = logic_.Poll(now);
  if (logic_.HasMovedOnFrom(whereabouts_.back())) NoteWhereabouts();
  mover_.EndTurn();
  outbox() = std::exchange(logic_.outbox(), {});
  if (closing_ && logic_.idle()) {
    // Behind any call that the last callback has started.
    loop_.Post([this](Instant) {
      if (logic_.idle()) loop_.Stop();
    });
  }
  return wake;
}

}  // namespace kvtarn::client
