#include "client/near/group_keeper.h"

#include <sys/socket.h>

#include <asio/co_spawn.hpp>
#include <asio/executor_work_guard.hpp>
#include <asio/redirect_error.hpp>
#include <asio/steady_timer.hpp>
#include <asio/use_awaitable.hpp>
#include <mutex>

#include "base/log.h"
#include "near/keeper.h"
#include "near/no_fork.h"
#include "near/shared_memory.h"
#include "net/clock.h"
#include "net/thread.h"

namespace kvtarn::client {
namespace {

using near::Link;
using near::Local;
using near::RankId;
using near::SharedMemory;

// Between two looks at the available memory, while fills are taking pages.
constexpr Duration kMemoryPause = 10ms;
// After a connection could not be accepted, as when there are no descriptors.
constexpr Duration kAcceptPause = 2s;

// The result is invalid if there was no caller after all, or no descriptor.
net::Fd AcceptNow(int listener) {
  const near::NoFork no_fork;
  return no_fork.Withhold(accept4(listener, nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK));
}

}  // namespace

class GroupKeeper::Impl {
 public:
  explicit Impl(std::function<std::string()> secret) : secret_(std::move(secret)) {}

  ~Impl() {
    io_.stop();
    if (thread_.joinable()) thread_.join();
    asio::error_code error;
    acceptor_.close(error);  // Another can take over while the pages are being freed.
    pages_io_.stop();
    if (pages_thread_.joinable()) pages_thread_.join();
  }

  asio::error_code Listen(const std::string& socket_name) {
    asio::error_code error;
    net::Fd listener = near::NewSocket();
    if (listener.get() < 0) return {errno, asio::system_category()};
    acceptor_.assign(Local(), listener.get(), error);
    if (!error) listener.Release();
    if (!error) acceptor_.bind(socket_name, error);
    if (!error) acceptor_.listen(Local::acceptor::max_listen_connections, error);
    return error;
  }

  void Start(uint64_t size_bytes, const Timing& timing) {
    pages_thread_ = std::thread([this] {
      const net::OwnThread own;
      pthread_setname_np(pthread_self(), "kvtarn-pages");
      pages_io_.run();
    });
    thread_ = std::thread([this, size_bytes, timing] {
      const net::OwnThread own;
      pthread_setname_np(pthread_self(), "kvtarn-sharing");
      net::Spawn(io_, Keep(size_bytes, timing));
      io_.run();
    });
  }

  absl::Status status() const {
    const std::lock_guard lock(mutex_);
    return status_;
  }

 private:
  // Each huge page can take milliseconds, so restores go first. Other groups may have counted on the same
  // memory, so it looks again until it has all its pages.
  net::Task<void> Keep(uint64_t size_bytes, Timing timing) {
    if (const absl::Status room = SharedMemory::CheckRoom(size_bytes, 0); !room.ok()) co_return Resign(room);
    auto memory = SharedMemory::Create(size_bytes);
    if (!memory.ok()) co_return Resign(memory.status());
    memory_ = *std::move(memory);
    const auto send = [this](RankId rank, std::span<const near::Note> notes) {
      ranks_.at(rank)->Send(notes);
    };
    keeper_.emplace(memory_->region(), timing, near::Keeper::Hooks{send});
    keeper_->SetLimit(size_bytes);
    net::Spawn(io_, Accept());
    net::Spawn(io_, Erase());
    net::Spawn(io_, WatchRanks());

    for (uint64_t offset = 0; offset < memory_->region().slots.size();) {
      if (const absl::Status room = SharedMemory::CheckRoom(size_bytes, memory_->taken_bytes()); !room.ok()) {
        KVTARN_LOG(kWarn, "giving up the shared buffers", {"reason", room.ToString()});
        co_return Resign(room);
      }
      if (keeper_->idle()) {
        const bool made = co_await asio::co_spawn(pages_io_, MakePage(offset), asio::use_awaitable);
        if (!made)
          co_return Resign(absl::ResourceExhaustedError("there is no memory for the shared buffers"));
        offset += SharedMemory::kHugePageBytes;
      } else {
        co_await net::Sleep(kMemoryPause);
      }
    }
    pages_wanted_.reset();
  }

  // It has a thread of its own. On full cores it can take longer than a new rank waits to be greeted.
  net::Task<bool> MakePage(uint64_t offset) { co_return memory_->MakePage(offset); }

  // It vouches for nothing, since its slots are for the restores under way.
  net::Task<void> Erase() {
    while (keeper_) {
      keeper_->Review(Now());
      while (keeper_ && keeper_->Wipe()) co_await net::Yield();
      asio::error_code error;
      next_review_.expires_after(near::kReviewPeriod);
      co_await next_review_.async_wait(asio::redirect_error(asio::use_awaitable, error));
    }
  }

  net::Task<void> WatchRanks() {
    while (keeper_) {
      for (const auto& [rank, link] : ranks_) link->HangUpIfOrphaned();
      co_await net::Sleep(near::kOrphanPeriod);
    }
  }

  void Resign(const absl::Status& why) {
    {
      const std::lock_guard lock(mutex_);
      status_ = why;
    }
    acceptor_.close();
    for (const auto& [rank, link] : ranks_) link->HangUp();
    keeper_.reset();
    memory_.reset();
  }

  net::Task<void> Accept() {
    for (uint64_t number = 1; keeper_; ++number) {
      asio::error_code error;
      co_await acceptor_.async_wait(Local::acceptor::wait_read,
                                    asio::redirect_error(asio::use_awaitable, error));
      if (!keeper_) break;
      Local::socket socket = near::Adopt(io_.get_executor(), AcceptNow(acceptor_.native_handle()));
      if (!socket.is_open()) {
        co_await net::Sleep(kAcceptPause);
      } else {
        net::Spawn(io_,
                   Serve(RankId{number}, ranks_[RankId{number}] = std::make_shared<Link>(std::move(socket))));
      }
    }
  }

  net::Task<void> Serve(RankId rank, std::shared_ptr<Link> link) {
    const absl::Status greeted = co_await link->Greet(Link::Side::kKeeper, secret_());
    if (greeted.ok() && keeper_ && link->SendFile(memory_->file())) {
      const auto deliver = [&](std::span<const near::Note> notes) {
        if (keeper_) keeper_->Receive(Now(), rank, notes);
        if (keeper_ && keeper_->awaits_wipe()) next_review_.cancel();
      };
      co_await link->ReceiveAll(deliver);
      if (keeper_) keeper_->Forget(rank);
      next_review_.cancel();
    }
    ranks_.erase(rank);
  }

  const std::function<std::string()> secret_;
  asio::io_context io_;
  asio::io_context pages_io_;
  asio::executor_work_guard<asio::io_context::executor_type> pages_wanted_{pages_io_.get_executor()};
  Local::acceptor acceptor_{io_};
  asio::steady_timer next_review_{io_};
  std::unique_ptr<SharedMemory> memory_;
  std::optional<near::Keeper> keeper_;  // Until it resigns.
  std::map<RankId, std::shared_ptr<Link>> ranks_;
  mutable std::mutex mutex_;
  absl::Status status_;
  std::thread thread_;
  std::thread pages_thread_;
};

absl::StatusOr<std::unique_ptr<GroupKeeper>> GroupKeeper::StartIfFirst(const std::string& socket_name,
                                                                       std::function<std::string()> secret,
                                                                       uint64_t size_bytes,
                                                                       const Timing& timing) try {
  auto impl = std::make_unique<Impl>(std::move(secret));
  const asio::error_code error = impl->Listen(socket_name);
  if (error == asio::error::address_in_use) return nullptr;
  if (error) return absl::UnavailableError(error.message());
  impl->Start(size_bytes, timing);
  return std::unique_ptr<GroupKeeper>(new GroupKeeper(std::move(impl)));
} catch (const std::system_error& error) {
  return absl::ResourceExhaustedError(error.what());  // Of threads or descriptors.
}

GroupKeeper::GroupKeeper(std::unique_ptr<Impl> impl) : impl_(std::move(impl)) {}
GroupKeeper::~GroupKeeper() = default;

absl::Status GroupKeeper::status() const { return impl_->status(); }

}  // namespace kvtarn::client
