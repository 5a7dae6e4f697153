#include "client/sharing/sharing_thread.h"

#include <asio/post.hpp>
#include <asio/redirect_error.hpp>
#include <asio/steady_timer.hpp>
#include <asio/use_awaitable.hpp>
#include <mutex>

#include "base/log.h"
#include "base/token.h"
#include "client/client_thread.h"
#include "client/sharing/client_pool.h"
#include "client/sharing/keeper.h"
#include "client/sharing/link.h"
#include "client/sharing/rank.h"
#include "client/sharing/shared_memory.h"
#include "net/clock.h"
#include "net/thread.h"

namespace kvtarn::client::sharing {
namespace {

// Between two attempts to join.
constexpr Duration kLeastPause = 2ms;
constexpr Duration kLongestPause = 2s;

Credential CredentialOf(const net::Identity& identity) {
  const std::vector<std::string> tokens = identity.RecentTokens();
  return tokens.empty() ? Credential{} : Credential::Parse(tokens.front());
}

// An abstract socket, which ends with its process. Anybody can see its name, so no secret goes into that.
std::string SocketName(const ClientOptions& options, const net::Identity& identity) {
  const std::string group = absl::StrCat(kNotesVersion, "\n", geteuid(), "\n", options.address, "\n",
                                         CredentialOf(identity).scope, "\n", options.share_with);
  return std::string(1, '\0') + "kvtarn-buffers-" + ToString(HashKey(options.name_space, group).key);
}

}  // namespace

class SharingThread::Impl {
 public:
  Impl(const ClientOptions& options, const net::Identity& identity, ClientThread& client)
      : identity_(identity),
        socket_name_(SocketName(options, identity)),
        size_bytes_(options.shared_bytes),
        client_(client),
        pool_(client, std::bind_front(&Impl::Post, this)),
        thread_([this] {
          const net::OwnThread own;
          pthread_setname_np(pthread_self(), "kvtarn-sharing");
          net::Spawn(io_, KeepJoining());
          io_.run();
        }) {}

  CallId Restore(Duration timeout, Read read) {
    const CallStart start = client_.NewCall(timeout);
    read.on_ready = OnClientThread(std::move(read.on_ready));
    read.done = OnClientThread(std::move(read.done));
    const std::lock_guard lock(mutex_);
    if (stopped_) {
      read.done({.stopped_by = StopReason::kTimeout, .found = std::vector<bool>(read.keys.size())});
    } else {
      Post([this, start, read = std::move(read)]() mutable {
        rank_.Restore(start.id, start.now, start.deadline, std::move(read));
      });
    }
    return start.id;
  }

  void Cancel(CallId call) {
    const OnNoMemory must_end(OnNoMemory::kDrawOrWait);
    Post([this, call] { rank_.Cancel(call); });
  }

  void Stop() {
    const OnNoMemory must_end(OnNoMemory::kDrawOrWait);
    {
      const std::lock_guard lock(mutex_);
      stopped_ = true;
    }
    Post([this] {
      closing_ = true;
      rank_.CancelAll();
      if (keeper_) keeper_->Close();
    });
    thread_.join();
  }

  uint64_t copied_bytes() const { return rank_.copied_bytes(); }

 private:
  template <typename Value>
  std::function<void(Value)> OnClientThread(std::function<void(Value)> callback) {
    return [this, shared = std::make_shared<decltype(callback)>(std::move(callback))](Value value) {
      if (*shared) client_.Post([shared, value = std::move(value)](Instant) { (*shared)(value); });
    };
  }

  void Post(std::function<void()> event) {
    asio::post(io_, [this, event = std::move(event)] {
      event();
      Turn();
    });
  }

  void Turn() {
    const Instant now = Now();
    const Instant wake_at = rank_.Poll(now);
    if (to_keeper_) to_keeper_->Send(rank_.TakeOutbox());
    if (closing_ && rank_.idle() && pool_.idle()) return io_.stop();
    if (wake_at > now) {
      timer_.expires_after(std::min<Duration>(wake_at - now, 1h));
      timer_.async_wait([this](asio::error_code cancelled) {
        if (!cancelled) Turn();
      });
    } else if (!std::exchange(turn_is_posted_, true)) {
      Post([this] { turn_is_posted_ = false; });
    }
  }

  std::string Secret() const { return socket_name_ + CredentialOf(identity_).secret; }

  // ---- As a rank ----

  net::Task<void> KeepJoining() {
    for (Duration pause = kLeastPause; !closing_;) {
      absl::Status outcome = KeepIfNobodyDoes();
      if (outcome.ok()) outcome = co_await StayJoined();
      const Duration next = outcome.ok() ? kLeastPause : std::min(2 * pause, kLongestPause);
      if (std::exchange(pause, next) < kLongestPause && next == kLongestPause)
        KVTARN_LOG(kWarn, "cannot share buffers; restoring without them", {"reason", outcome.ToString()});
      co_await net::Sleep(pause);
    }
  }

  // OK if it has joined, and the keeper has since gone.
  net::Task<absl::Status> StayJoined() {
    Local::socket socket(io_);
    asio::error_code error;
    const Local::endpoint keeper(socket_name_);
    co_await socket.async_connect(keeper, asio::redirect_error(asio::use_awaitable, error));
    if (error) co_return absl::UnavailableError(error.message());
    const auto link = std::make_shared<Link>(std::move(socket));
    const absl::Status greeted = co_await link->Greet(Link::Side::kRank, Secret());
    if (!greeted.ok()) co_return greeted;
    net::Fd file = co_await link->ReceiveFile();
    const auto memory = SharedMemory::Open(std::move(file));
    if (!memory.ok()) co_return memory.status();

    to_keeper_ = link;
    rank_.Join(Now(), (*memory)->bytes());
    Turn();
    const auto deliver = [this](std::span<const Note> notes) {
      rank_.Receive(Now(), notes);
      Turn();
    };
    co_await link->ReceiveAll(deliver);
    rank_.Leave(Now());
    to_keeper_.reset();
    Turn();
    co_return absl::OkStatus();
  }

  // ---- As the keeper ----

  absl::Status KeepIfNobodyDoes() {
    Local::acceptor acceptor(io_);
    asio::error_code error;
    acceptor.open(Local(), error);
    if (!error) fcntl(acceptor.native_handle(), F_SETFD, FD_CLOEXEC);
    if (!error) acceptor.bind(socket_name_, error);
    if (error == asio::error::address_in_use) return absl::OkStatus();
    if (!error) acceptor.listen(Local::acceptor::max_listen_connections, error);
    if (error) return absl::UnavailableError(error.message());
    auto memory = SharedMemory::Create(size_bytes_);
    if (!memory.ok()) return memory.status();

    kept_ = *std::move(memory);
    keeper_.emplace(kept_->bytes(), pool_, [this](RankId rank, const Note& note) {
      ranks_.at(rank)->Send({&note, 1});
    });
    net::Spawn(io_, Accept(std::move(acceptor)));
    net::Spawn(io_, TakeHugePages());
    return absl::OkStatus();
  }

  // Each can take milliseconds, so calls go first.
  net::Task<void> TakeHugePages() {
    for (uint64_t offset = 0; offset < size_bytes_; offset += SharedMemory::kHugePageBytes) {
      while (!pool_.idle() || !rank_.idle()) co_await net::Sleep(kLeastPause);
      kept_->MakeHuge(offset);
      co_await net::Yield();
    }
  }

  net::Task<void> Accept(Local::acceptor acceptor) {
    for (uint64_t number = 1;; ++number) {
      asio::error_code error;
      Local::socket socket = co_await acceptor.async_accept(asio::redirect_error(asio::use_awaitable, error));
      if (error) {
        co_await net::Sleep(kLongestPause);
      } else {
        net::Spawn(io_, Serve(RankId{number}, std::make_shared<Link>(std::move(socket))));
      }
    }
  }

  // The keeper never hangs up on a rank, which might go on reading slots that were then used again.
  net::Task<void> Serve(RankId rank, std::shared_ptr<Link> link) {
    const absl::Status greeted = co_await link->Greet(Link::Side::kKeeper, Secret());
    if (!greeted.ok() || !link->SendFile(kept_->file())) co_return;
    ranks_[rank] = link;
    const auto deliver = [this, rank](std::span<const Note> notes) { keeper_->Receive(Now(), rank, notes); };
    co_await link->ReceiveAll(deliver);
    keeper_->Forget(rank);
    ranks_.erase(rank);
  }

  const net::Identity identity_;
  const std::string socket_name_;
  const uint64_t size_bytes_;
  ClientThread& client_;

  std::mutex mutex_;
  bool stopped_ = false;  // Under the mutex, so that no call is posted behind the closing.

  asio::io_context io_;
  asio::steady_timer timer_{io_};
  bool turn_is_posted_ = false;
  bool closing_ = false;
  ClientPool pool_;
  Rank rank_{pool_, Now()};
  std::shared_ptr<Link> to_keeper_;
  std::unique_ptr<SharedMemory> kept_;
  std::optional<Keeper> keeper_;
  std::map<RankId, std::shared_ptr<Link>> ranks_;
  std::thread thread_;
};

SharingThread::SharingThread(const ClientOptions& options, const net::Identity& identity,
                             ClientThread& client)
    : impl_(std::make_unique<Impl>(options, identity, client)) {}
SharingThread::~SharingThread() = default;

CallId SharingThread::Restore(Duration timeout, Read read) {
  return impl_->Restore(timeout, std::move(read));
}
void SharingThread::Cancel(CallId call) { impl_->Cancel(call); }
void SharingThread::Stop() { impl_->Stop(); }
uint64_t SharingThread::copied_bytes() const { return impl_->copied_bytes(); }

}  // namespace kvtarn::client::sharing
