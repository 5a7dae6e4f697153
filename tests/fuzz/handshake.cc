// The first bytes on a connection, through the real sockets' code: from a stranger to a server, and from an
// impostor to a caller. The first byte says whether the pool has a token. If so, neither may be believed.
#include "net/handshake.h"

#include "fuzz/parrot.h"
#include "fuzz/target.h"

namespace kvtarn::fuzz {
namespace {

net::Task<void> Greet(asio::io_context& io, net::Fd stranger, std::string impostor, net::Identity identity) {
  net::Stream inbound(io, std::move(stranger));
  wire::Hello hello;
  const std::optional<Rights> rights = co_await net::Admit(inbound, identity, Instant(), hello);
  net::Stream outbound(io);
  const absl::Status dialled = co_await net::Dial(outbound, impostor, identity);
  KVTARN_CHECK(identity.token.empty() || (!rights && !dialled.ok()));
}

}  // namespace

void Fuzz(std::string_view input) {
  if (input.empty()) return;
  const net::Identity identity = {.token = input.front() % 2 ? RandomSecret() : ""};
  input.remove_prefix(1);

  static Parrot impostor;
  impostor.Teach(std::string(input));
  int ends[2];
  KVTARN_CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, ends) == 0);
  const net::Fd stranger(ends[0]);
  KVTARN_CHECK(write(stranger.get(), input.data(), input.size()) == std::ssize(input));
  shutdown(stranger.get(), SHUT_WR);

  asio::io_context io(1);
  net::Spawn(io, Greet(io, net::Fd(ends[1]), impostor.address(), identity));
  io.run();
}

}  // namespace kvtarn::fuzz
