#include "net/actor_loop.h"

#include "net/handshake.h"

#include <absl/container/flat_hash_map.h>
#include <asio/post.hpp>
#include <asio/steady_timer.hpp>

#include "base/log.h"
#include "net/clock.h"
#include "net/turnstile.h"
#include "wire/frame.h"

namespace kvtarn::net {
namespace {

// Marks the name of a connection that the peer opened, which cannot be dialled.
constexpr char kInboundMark = '#';
constexpr Duration kDialTimeout = 2s;
constexpr Duration kRedialPause = 25ms;
constexpr Duration kSweepInterval = 500ms;
// A peer that takes nothing for this long, or lets this much pile up, loses its connection.
constexpr Duration kSendTimeout = 5s;
constexpr size_t kMaxUnsentBytes = 64 << 20;
// While a peer that called us leaves this much unread, we read no more of its requests.
constexpr size_t kPushBackBytes = 1 << 20;
// Frames that have piled up on one connection are taken in one turn, up to this many. With one a turn, a busy
// server would fall ever further behind an idle peer.
constexpr int kFramesPerTurn = 16;

// Whether the frame brings new work from a client, as opposed to keeping the pool or a Put under way going.
bool CanWait(const wire::Message& batch) {
  return batch.lookups_size() > 0 || batch.has_map_request() ||
         !std::ranges::all_of(batch.claims(), &wire::Claim::renewal);
}

struct Link {
  Address peer;
  std::shared_ptr<Stream> stream;
  Instant abort_at = kNever;  // Set while the handshake or a send is under way.
  bool open = false;
  bool sending = false;
  std::string unsent;
  Rights rights;
};

}  // namespace

class ActorLoop::Impl {
 public:
  explicit Impl(Identity identity) : identity_(std::move(identity)) {}

  void Serve(Fd listener) {
    Spawn(io_, AcceptLoop(io_, std::move(listener), [this](std::shared_ptr<Stream> stream) {
            const Address peer = kInboundMark + std::to_string(++accepted_);
            Spawn(io_, RunInbound(AddLink(peer, std::move(stream), kHandshakeTimeout)));
          }));
  }

  void Run(Actor& actor) {
    actor_ = &actor;
    Spawn(io_, Sweep());
    ScheduleTurnEnd();
    io_.run();
    for (const auto& [peer, link] : links_) link->stream->Abort();  // Peers should not wait for our exit.
  }

  void Stop() { io_.stop(); }

  void Post(std::function<void(Instant)> event) {
    asio::post(io_, [this, event = std::move(event)] {
      event(Now());
      ScheduleTurnEnd();
    });
  }

  std::optional<std::string> rejection() const {
    const std::lock_guard lock(rejection_mutex_);
    return rejection_;
  }

 private:
  using LinkPtr = std::shared_ptr<Link>;

  // Queued behind the events that are already due, so that one turn takes them all.
  void ScheduleTurnEnd() {
    if (std::exchange(turn_end_scheduled_, true)) return;
    asio::post(io_, [this] {
      turn_end_scheduled_ = false;
      const Instant wake = actor_->Poll(Now());
      for (const auto& [peer, batch] : actor_->outbox().Take()) Send(peer, *batch);
      WakeBy(wake);
      turnstile_.EndTurn();
    });
  }

  // An early wake is harmless, so the timer is only ever brought forward.
  void WakeBy(Instant wake) {
    if (wake >= timer_due_) return;
    timer_due_ = wake;
    timer_.expires_at(wake);
    timer_.async_wait([this](const asio::error_code& cancelled) {
      if (cancelled) return;
      timer_due_ = kNever;
      ScheduleTurnEnd();
    });
  }

  void Send(const Address& peer, wire::Message& batch) {
    LinkPtr link;
    if (const auto it = links_.find(peer); it != links_.end()) {
      link = it->second;
    } else if (!peer.empty() && peer.front() != kInboundMark) {
      link = AddLink(peer, std::make_shared<Stream>(io_), kDialTimeout);
      Spawn(io_, RunOutbound(link));
    } else {
      return;
    }
    if (link->unsent.size() > kMaxUnsentBytes) return link->stream->Abort();
    link->rights.SignTickets(batch);
    wire::AppendFrame(batch, link->unsent);
    StartSending(link);
  }

  void StartSending(const LinkPtr& link) {
    if (link->open && !link->unsent.empty() && !std::exchange(link->sending, true)) {
      Spawn(io_, SendUnsent(link));
    }
  }

  Task<void> SendUnsent(LinkPtr link) {
    while (!link->unsent.empty()) {
      const std::string frames = std::exchange(link->unsent, {});
      ConstPieces pieces(1, std::as_bytes(std::span(frames)));
      link->abort_at = Now() + kSendTimeout;
      const bool sent = co_await link->stream->Write(std::move(pieces));
      if (!sent) link->stream->Abort();
    }
    link->abort_at = kNever;
    link->sending = false;
  }

  LinkPtr AddLink(const Address& peer, std::shared_ptr<Stream> stream, Duration handshake_timeout) {
    return links_[peer] = std::make_shared<Link>(Link{peer, std::move(stream), Now() + handshake_timeout});
  }

  Task<void> RunOutbound(LinkPtr link) {
    if (recently_failed_.contains(link->peer)) co_await Sleep(kRedialPause);
    const Address server = link->peer.substr(0, link->peer.find('/'));
    const absl::Status dialled = co_await Dial(*link->stream, server, identity_);
    if (!absl::IsUnavailable(dialled)) NoteHandshake(dialled);
    if (dialled.ok()) co_await ReceiveAll(link);
    recently_failed_[link->peer] = Now();
    Drop(*link);
  }

  Task<void> RunInbound(LinkPtr link) {
    const std::optional<Rights> rights = co_await Admit(*link->stream, identity_);
    if (rights) {
      link->rights = *rights;
      co_await ReceiveAll(link);
    }
    Drop(*link);
  }

  Task<void> ReceiveAll(LinkPtr link) {
    link->open = true;
    link->abort_at = kNever;
    StartSending(link);
    for (int taken = 0;;) {
      wire::Message batch;
      const bool received = co_await link->stream->ReadFrame(batch, wire::kMaxFrameBytes);
      if (!received) co_return;
      if (!link->rights.Screen(batch)) {
        KVTARN_LOG(kWarn, "hanging up on a peer that asked for more than its token allows");
        co_return;
      }
      if (taken == 0 && CanWait(batch)) co_await turnstile_.Pass();
      actor_->Receive(Now(), link->peer, batch);
      ScheduleTurnEnd();
      if (++taken < kFramesPerTurn && link->stream->HasInput()) continue;
      taken = 0;
      co_await Yield();
      while (link->peer.front() == kInboundMark && link->unsent.size() > kPushBackBytes) co_await Sleep(1ms);
    }
  }

  void Drop(Link& link) {
    link.stream->Abort();
    links_.erase(link.peer);
    if (!link.open && link.peer.front() == kInboundMark) return;  // The actor never heard of it.
    actor_->Disconnected(Now(), link.peer);
    ScheduleTurnEnd();
  }

  void NoteHandshake(const absl::Status& outcome) {
    const std::lock_guard lock(rejection_mutex_);
    const auto rejection = outcome.ok() ? std::nullopt : std::optional(std::string(outcome.message()));
    if (rejection && rejection != rejection_) KVTARN_LOG(kError, "turned away", {"reason", *rejection});
    rejection_ = rejection;
  }

  Task<void> Sweep() {
    while (true) {
      co_await Sleep(kSweepInterval);
      const Instant now = Now();
      const std::vector<std::string> tokens = identity_.Tokens();
      for (const auto& [peer, link] : links_) {
        if (now >= link->abort_at || link->rights.RevokedBy(tokens)) link->stream->Abort();
      }
      absl::erase_if(recently_failed_,
                     [&](const auto& entry) { return now - entry.second > kSweepInterval; });
    }
  }

  const Identity identity_;
  asio::io_context io_{1};
  asio::steady_timer timer_{io_};
  Instant timer_due_ = kNever;
  Actor* actor_ = nullptr;
  bool turn_end_scheduled_ = false;
  Turnstile turnstile_;
  uint64_t accepted_ = 0;
  absl::flat_hash_map<Address, LinkPtr> links_;
  absl::flat_hash_map<Address, Instant> recently_failed_;
  mutable std::mutex rejection_mutex_;
  std::optional<std::string> rejection_;
};

ActorLoop::ActorLoop(Identity identity) : impl_(std::make_unique<Impl>(std::move(identity))) {}
ActorLoop::~ActorLoop() = default;
void ActorLoop::Serve(Fd listener) { impl_->Serve(std::move(listener)); }
void ActorLoop::Run(Actor& actor) { impl_->Run(actor); }
void ActorLoop::Stop() { impl_->Stop(); }
void ActorLoop::Post(std::function<void(Instant)> event) { impl_->Post(std::move(event)); }
std::optional<std::string> ActorLoop::rejection() const { return impl_->rejection(); }

}  // namespace kvtarn::net
