#include "client/client_thread.h"

#include "net/clock.h"
#include "net/workers.h"

namespace kvtarn::client {
namespace {

net::Identity IdentityOf(const ClientOptions& options) {
  return {.token = options.token, .name_space = options.name_space};
}

}  // namespace

ClientThread::ClientThread(const Settings& settings, const ClientOptions& options)
    : loop_(IdentityOf(options)),
      workers_(std::make_unique<net::Workers>(options.threads)),
      mover_(loop_, *workers_, IdentityOf(options), options.max_connections),
      logic_(settings, random_, mover_, counters_),
      thread_([this] {
        pthread_setname_np(pthread_self(), "kvtarn-client");
        loop_.Run(*this);
      }) {}

ClientThread::~ClientThread() {
  loop_.Post([this](Instant) { closing_ = true; });
  thread_.join();
  workers_->Stop();
}

CallId ClientThread::Start(Duration timeout, std::function<void(ClientActor&, CallStart)> begin) {
  // A call starts winding up a little early, so that it has ended by the deadline.
  const Instant deadline = Now() + timeout - std::min<Duration>(timeout / 20, 10ms);
  const CallId id{++last_call_};
  loop_.Post([this, id, deadline, begin = std::move(begin)](Instant now) {
    begin(logic_, {id, now, deadline});
  });
  return id;
}

void ClientThread::Cancel(CallId call) {
  loop_.Post([this, call](Instant) { logic_.Cancel(call); });
}

void ClientThread::Receive(Instant now, const Address& from, const wire::Message& message) {
  logic_.Receive(now, from, message);
}

void ClientThread::Disconnected(Instant now, const Address& peer) {
  logic_.Disconnected(now, peer);
  if (loop_.rejection()) logic_.CancelAll(StopReason::kUnavailable);
}

Instant ClientThread::Poll(Instant now) {
  if (closing_) logic_.CancelAll(StopReason::kTimeout);
  const Instant wake = logic_.Poll(now);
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
