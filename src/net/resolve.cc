#include "net/resolve.h"

#include <netdb.h>
#include <pthread.h>

#include <map>
#include <mutex>
#include <optional>

#include "net/clock.h"
#include "net/thread.h"

namespace kvtarn::net {
namespace {

// A name server that takes longer than this is not waited for, if it has answered for the name before.
constexpr Duration kPatience = 100ms;

// A lookup takes locks of the C library's, which a forked child would inherit closed. So a fork waits for it,
// but for no longer than this after it began: by then it is waiting for a name server, and holds none.
constexpr Duration kHoldsUpFork = 1s;
pthread_rwlock_t lookups = PTHREAD_RWLOCK_INITIALIZER;
std::atomic<Instant> latest_lookup_at{};
std::atomic<pthread_t> forking_thread{};  // That has closed `lookups`.

void BeforeFork() {
  const Duration limit = (latest_lookup_at.load() + kHoldsUpFork).time_since_epoch();
  const timespec until{.tv_sec = limit / 1s, .tv_nsec = limit % 1s / 1ns};
  if (pthread_rwlock_clockwrlock(&lookups, CLOCK_MONOTONIC, &until) == 0) forking_thread = pthread_self();
}

void AfterForkInParent() {
  if (pthread_t self = pthread_self(); forking_thread.compare_exchange_strong(self, {}))
    pthread_rwlock_unlock(&lookups);
}

void AfterForkInChild() {
  forking_thread = pthread_t{};
  pthread_rwlock_init(&lookups, nullptr);
}

[[gnu::constructor]] void WatchForks() { pthread_atfork(BeforeFork, AfterForkInParent, AfterForkInChild); }

// The lookups of one host and port. A question to the C library cannot be taken back, so each runs on a
// thread that nobody joins, and which shares only this.
struct Name {
  std::mutex mutex;
  bool looking_up = false;
  Endpoints endpoints;  // The latest answer.
};

// Each event loop has one, so nothing is shared with a process that this one was forked from.
class Names : public asio::execution_context::service {
 public:
  static inline asio::execution_context::id id;
  explicit Names(asio::execution_context& context) : service(context) {}

  std::shared_ptr<Name> Of(const HostPort& address) {
    const std::lock_guard lock(mutex_);
    std::shared_ptr<Name>& name = names_[{address.host, address.port}];
    return name ? name : name = std::make_shared<Name>();
  }

 private:
  void shutdown() override {}

  std::mutex mutex_;
  std::map<std::pair<std::string, uint16_t>, std::shared_ptr<Name>> names_;
};

void LookUp(const std::shared_ptr<Name>& name, const HostPort& address) {
  const addrinfo hints{.ai_flags = AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  const std::string port = std::to_string(address.port);
  pthread_rwlock_rdlock(&lookups);
  const int error = getaddrinfo(address.host.c_str(), port.c_str(), &hints, &found);
  pthread_rwlock_unlock(&lookups);
  const std::lock_guard lock(name->mutex);
  name->looking_up = false;
  if (error != EAI_AGAIN) name->endpoints.clear();  // That one says nothing about the name.
  if (error != 0) return;
  for (const addrinfo* entry = found; entry != nullptr; entry = entry->ai_next) {
    asio::ip::tcp::endpoint& endpoint = name->endpoints.emplace_back();
    std::memcpy(endpoint.data(), entry->ai_addr, std::min<size_t>(entry->ai_addrlen, endpoint.capacity()));
  }
  freeaddrinfo(found);
}

void BeginLookUp(const std::shared_ptr<Name>& name, const HostPort& address) {
  const std::lock_guard lock(name->mutex);
  if (name->looking_up) return;
  latest_lookup_at = Now();
  // Without a thread, the latest answer stands.
  name->looking_up = StartDetached([name, address] { LookUp(name, address); });
}

std::optional<Endpoints> AnswerOf(Name& name, bool old_will_do) {
  const std::lock_guard lock(name.mutex);
  if (name.looking_up && (!old_will_do || name.endpoints.empty())) return std::nullopt;
  return name.endpoints;
}

}  // namespace

Task<Endpoints> Resolve(asio::io_context& io, HostPort address, const std::atomic<bool>& aborted) {
  asio::error_code error;
  if (const auto literal = asio::ip::make_address(address.host, error); !error) {
    co_return Endpoints(1, asio::ip::tcp::endpoint(literal, address.port));
  }
  const std::shared_ptr<Name> name =
      asio::use_service<Names>(static_cast<asio::execution_context&>(io)).Of(address);
  BeginLookUp(name, address);
  const Instant began = Now();
  for (Duration pause = 50us; !aborted; pause = std::min<Duration>(pause * 3 / 2, 2ms)) {
    co_await Sleep(pause);
    if (std::optional<Endpoints> answer = AnswerOf(*name, Now() - began > kPatience)) co_return *answer;
  }
  co_return Endpoints();
}

}  // namespace kvtarn::net
