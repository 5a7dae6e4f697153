#include "client/sharing/sharing_thread.h"

#include <asio/post.hpp>
#include <asio/redirect_error.hpp>
#include <asio/use_awaitable.hpp>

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
// Between two looks at the available memory, while fetches are taking pages.
constexpr Duration kMemoryPause = 10ms;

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
        pool_(client, [this](std::function<void()> event) { asio::post(io_, std::move(event)); }) {
    client_.TellRank(&Rank::Leave);
    thread_ = std::thread([this] {
      const net::OwnThread own;
      pthread_setname_np(pthread_self(), "kvtarn-sharing");
      net::Spawn(io_, KeepJoining());
      io_.run();
    });
  }

  void Stop() {
    io_.stop();
    if (thread_.joinable()) thread_.join();
  }

 private:
  // What a keeper has. It lasts while a task uses it.
  struct Keeping {
    Keeping(Local::acceptor listener, std::unique_ptr<SharedMemory> buffers, Pool& pool)
        : acceptor(std::move(listener)),
          memory(std::move(buffers)),
          keeper(memory->bytes(), pool, [this](RankId rank, const Note& note) {
            ranks.at(rank)->Send({&note, 1});
          }) {}

    Local::acceptor acceptor;
    const std::unique_ptr<SharedMemory> memory;
    Keeper keeper;
    std::map<RankId, std::shared_ptr<Link>> ranks;
  };

  std::string Secret() const { return socket_name_ + CredentialOf(identity_).secret; }

  // ---- As a rank ----

  net::Task<void> KeepJoining() {
    for (Duration pause = kLeastPause;;) {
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
    auto memory = SharedMemory::Open(std::move(file));
    if (!memory.ok()) co_return memory.status();

    // The rank may still be copying when this task ends, so it holds the connection and the memory itself.
    const std::shared_ptr<const SharedMemory> mapped = *std::move(memory);
    const auto send = [this, link, mapped](std::vector<Note> notes) {
      asio::post(io_, [link, notes = std::move(notes)] { link->Send(notes); });
    };
    client_.TellRank([mapped, send](Rank& rank, Instant now) { rank.Join(now, mapped->bytes(), send); });
    const auto deliver = [this](std::span<const Note> notes) {
      client_.TellRank([notes = std::vector(notes.begin(), notes.end())](Rank& rank, Instant now) {
        rank.Receive(now, notes);
      });
    };
    co_await link->ReceiveAll(deliver);
    client_.TellRank(&Rank::Leave);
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

    const auto keeping = std::make_shared<Keeping>(std::move(acceptor), *std::move(memory), pool_);
    net::Spawn(io_, Accept(keeping));
    net::Spawn(io_, TakePages(keeping));
    return absl::OkStatus();
  }

  // Each huge page can take milliseconds, so restores go first. Other groups may have counted on the same
  // memory, so it looks again until it has all its pages.
  static net::Task<void> TakePages(std::shared_ptr<Keeping> keeping) {
    SharedMemory& memory = *keeping->memory;
    for (uint64_t offset = 0; offset < memory.bytes().size();) {
      if (const absl::Status room = memory.CheckRoom(); !room.ok()) {
        KVTARN_LOG(kWarn, "giving up the shared buffers", {"reason", room.ToString()});
        co_return co_await Resign(keeping);
      }
      if (keeping->keeper.idle()) {
        memory.MakeHuge(offset);
        offset += SharedMemory::kHugePageBytes;
        co_await net::Yield();
      } else {
        co_await net::Sleep(kMemoryPause);
      }
    }
  }

  static net::Task<void> Resign(std::shared_ptr<Keeping> keeping) {
    keeping->keeper.Close();
    keeping->acceptor.close();
    for (const auto& [rank, link] : keeping->ranks) link->HangUp();
    while (!keeping->keeper.idle()) co_await net::Sleep(kLeastPause);
  }

  net::Task<void> Accept(std::shared_ptr<Keeping> keeping) {
    for (uint64_t number = 1; keeping->acceptor.is_open(); ++number) {
      asio::error_code error;
      Local::socket socket =
          co_await keeping->acceptor.async_accept(asio::redirect_error(asio::use_awaitable, error));
      if (!error) {
        net::Spawn(io_, Serve(keeping, RankId{number}, std::make_shared<Link>(std::move(socket))));
      } else if (keeping->acceptor.is_open()) {
        co_await net::Sleep(kLongestPause);
      }
    }
  }

  // Only a closed keeper hangs up on a rank, which might go on reading slots that were then used again.
  net::Task<void> Serve(std::weak_ptr<Keeping> unless_resigned, RankId rank, std::shared_ptr<Link> link) {
    const absl::Status greeted = co_await link->Greet(Link::Side::kKeeper, Secret());
    const std::shared_ptr<Keeping> keeping = unless_resigned.lock();
    if (!greeted.ok() || !keeping || !keeping->acceptor.is_open() || !link->SendFile(keeping->memory->file()))
      co_return;
    keeping->ranks[rank] = link;
    const auto deliver = [&](std::span<const Note> notes) { keeping->keeper.Receive(Now(), rank, notes); };
    co_await link->ReceiveAll(deliver);
    keeping->keeper.Forget(rank);
    keeping->ranks.erase(rank);
  }

  const net::Identity identity_;
  const std::string socket_name_;
  const uint64_t size_bytes_;
  ClientThread& client_;

  asio::io_context io_;
  ClientPool pool_;
  std::thread thread_;
};

SharingThread::SharingThread(const ClientOptions& options, const net::Identity& identity,
                             ClientThread& client)
    : impl_(std::make_unique<Impl>(options, identity, client)) {}
SharingThread::~SharingThread() = default;

void SharingThread::Stop() { impl_->Stop(); }

}  // namespace kvtarn::client::sharing
