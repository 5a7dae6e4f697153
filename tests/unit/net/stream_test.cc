#include "net/stream.h"

#include <dlfcn.h>
#include <gtest/gtest.h>
#include <netdb.h>

#include <atomic>
#include <future>

namespace kvtarn::net {
namespace {

// A name server that keeps those who ask for this name waiting.
constexpr std::string_view kSlowName = "slow.invalid";
std::atomic<bool> asked = false;
std::atomic<bool> may_answer = false;

Task<void> Connect(Stream& stream, std::string address, std::optional<bool>& connected) {
  connected = co_await stream.Connect(address);
}

TEST(Stream, ConnectsToAHostByItsName) {
  const Fd listener = Listen("127.0.0.1:0").value();
  asio::io_context io(1);
  Stream stream(io);
  std::optional<bool> connected;
  Spawn(io, Connect(stream, "localhost:" + std::to_string(LocalPort(listener)), connected));
  io.run();
  EXPECT_EQ(connected, true);
}

// A call cannot return until its transfers have let go of its buffers, so its deadline rests on this.
TEST(Stream, AbortDoesNotWaitForANameServer) {
  asked = may_answer = false;
  asio::io_context io(1);
  Stream stream(io);
  std::optional<bool> connected;
  Spawn(io, Connect(stream, std::string(kSlowName) + ":1", connected));
  while (!asked) io.run_for(1ms);
  stream.Abort();
  while (!connected && io.run_one_for(10s) > 0) {
  }
  EXPECT_EQ(connected, false);
  may_answer = true;
  may_answer.notify_all();
  io.run();
}

TEST(Stream, ItsLoopCanBeDestroyedWhileANameServerIsSilent) {
  asked = may_answer = false;
  auto closed = std::async(std::launch::async, [] {
    asio::io_context io(1);
    Stream stream(io);
    std::optional<bool> connected;
    Spawn(io, Connect(stream, std::string(kSlowName) + ":1", connected));
    while (!asked) io.run_for(1ms);
  });
  EXPECT_EQ(closed.wait_for(20s), std::future_status::ready);
  may_answer = true;
  may_answer.notify_all();
}

}  // namespace
}  // namespace kvtarn::net

// Takes the place of the C library's, in this program.
extern "C" int getaddrinfo(const char* host, const char* service, const addrinfo* hints, addrinfo** found) {
  if (host != kvtarn::net::kSlowName) {
    return reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"))(host, service, hints,
                                                                                     found);
  }
  kvtarn::net::asked = true;
  kvtarn::net::may_answer.wait(false);
  return EAI_AGAIN;
}
