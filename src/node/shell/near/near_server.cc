#include "node/shell/near/near_server.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <thread>

#include "near/meeting.h"
// Asio 1.22 needs <utility> first, which that brings.
#include <asio/post.hpp>
#include <asio/redirect_error.hpp>
#include <asio/steady_timer.hpp>
#include <asio/use_awaitable.hpp>

#include "net/accept.h"
#include "net/admission.h"
#include "net/thread.h"
#include "node/shell/near/regions.h"

namespace kvtarn::node {
namespace {

// Between two looks at the tokens, and at the places that another node has.
constexpr Duration kWatchPeriod = 1s;

bool IsFile(const std::string& place) { return place.front() != '\0'; }

// The result is invalid if another listens there, or the folder is missing.
net::Fd ListenAt(const std::string& place) {
  const auto open = [] { return net::Fd(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0)); };
  const near::Local::endpoint endpoint(place);
  // A node that was killed has left its file behind.
  if (IsFile(place) && connect(open().get(), endpoint.data(), endpoint.size()) != 0 && errno == ECONNREFUSED)
    unlink(place.c_str());
  net::Fd listener = open();
  if (bind(listener.get(), endpoint.data(), endpoint.size()) != 0 || listen(listener.get(), SOMAXCONN) != 0)
    return net::Fd();
  if (IsFile(place)) fchmodat(AT_FDCWD, place.c_str(), 0666, AT_SYMLINK_NOFOLLOW);
  return listener;
}

}  // namespace

class NearServer::Impl {
 public:
  Impl(SharedNode& node, net::Identity identity, std::string name, uint64_t memory_bytes)
      : node_(node), identity_(std::move(identity)), name_(std::move(name)), regions_(node, memory_bytes) {
    node_.With([this](StorageNode& logic, Instant) {
      logic.near_loan().OnChange([this] { asio::post(io_, [this] { Stir(); }); });
      logic.OnReady([this] { asio::post(io_, [this] { watch_.cancel(); }); });
    });
    net::Spawn(io_, Watch());
    net::Spawn(io_, Balance());
    thread_ = std::thread([this] {
      pthread_setname_np(pthread_self(), "kvtarn-near");
      net::PreferShortWaits();
      io_.run();
    });
  }

  ~Impl() {
    node_.With([](StorageNode& logic, Instant) {
      logic.near_loan().OnChange(nullptr);
      logic.OnReady(nullptr);
    });
    io_.stop();
    thread_.join();
    for (const std::string& place : listening_) {
      if (IsFile(place)) unlink(place.c_str());
    }
  }

 private:
  void Stir() { pause_.cancel(); }

  net::Task<void> Watch() {
    while (true) {
      pool_ = node_.With([](StorageNode& logic, Instant) { return logic.PoolOnceReady(); });
      if (pool_ != PoolId{}) Listen();
      if (regions_.KeepOnly(identity_.Tokens())) Stir();
      asio::error_code error;
      watch_.expires_after(kWatchPeriod);
      co_await watch_.async_wait(asio::redirect_error(asio::use_awaitable, error));
    }
  }

  void Listen() {
    for (const std::string& name : {name_, std::string()}) {
      for (const std::string& place : near::MeetingPlaces(pool_, name)) {
        if (listening_.contains(place)) continue;
        net::Fd listener = ListenAt(place);
        if (listener.get() < 0) continue;
        listening_.insert(place);
        net::Spawn(io_, net::AcceptLoop(io_, std::move(listener), [this](net::Fd caller) {
                     if (strangers_ < net::MostLocalStrangers()) net::Spawn(io_, Serve(std::move(caller)));
                   }));
      }
    }
  }

  net::Task<void> Serve(net::Fd caller) {
    near::Local::socket socket = near::Adopt(io_.get_executor(), std::move(caller));
    if (!socket.is_open()) co_return;
    ++strangers_;
    std::optional<near::Guest> guest =
        co_await near::GreetCaller(std::move(socket), pool_, identity_.Tokens());
    --strangers_;
    const std::function<void()> stir = std::bind_front(&Impl::Stir, this);
    if (guest) co_await regions_.Serve(*std::move(guest), stir);
  }

  net::Task<void> Balance() {
    while (true) {
      asio::error_code error;
      const Duration until_erase = regions_.Erase();
      pause_.expires_after(std::min(until_erase, regions_.Balance()));
      co_await pause_.async_wait(asio::redirect_error(asio::use_awaitable, error));
    }
  }

  SharedNode& node_;
  const net::Identity identity_;
  const std::string name_;
  asio::io_context io_;
  asio::steady_timer pause_{io_};
  asio::steady_timer watch_{io_};
  Regions regions_;
  PoolId pool_{};
  std::set<std::string> listening_;
  size_t strangers_ = 0;  // Callers that have yet to prove a token.
  std::thread thread_;
};

NearServer::NearServer(SharedNode& node, net::Identity identity, std::string name, uint64_t memory_bytes)
    : impl_(std::make_unique<Impl>(node, std::move(identity), std::move(name), memory_bytes)) {}
NearServer::~NearServer() = default;

}  // namespace kvtarn::node
