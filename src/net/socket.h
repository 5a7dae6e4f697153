// Addresses and plain sockets, for those who need no event loop.
#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/time.h"

namespace kvtarn::net {

struct HostPort {
  std::string host;
  uint16_t port = 0;
};

// "HOST:PORT" or "[IPV6]:PORT". Errors here are sentences for the user.
absl::StatusOr<HostPort> ParseAddress(std::string_view address);
// The same, separated by commas; at least one.
absl::StatusOr<std::vector<std::string>> ParseAddressList(std::string_view addresses);

// Owns a file descriptor.
class Fd {
 public:
  explicit Fd(int fd = -1) : fd_(fd) {}
  Fd(Fd&& other) noexcept : fd_(other.Release()) {}
  Fd& operator=(Fd&& other) noexcept {
    std::swap(fd_, other.fd_);
    return *this;
  }
  ~Fd();

  int get() const { return fd_; }
  int Release() { return std::exchange(fd_, -1); }

 private:
  int fd_;
};

// A listening TCP socket. Port 0 picks a free one.
absl::StatusOr<Fd> Listen(std::string_view address);
// For a listener on 0.0.0.0: keeps other programs from its port on IPv6, which callers try first if the
// machine's name has such an address. The result takes no connections, and is empty if there is nothing to
// hold.
absl::StatusOr<Fd> HoldPortOnIpv6(const Fd& listener);
uint16_t LocalPort(const Fd& socket);
// The IP address at the other end of a connection, or nothing if that has ended.
std::string PeerHost(const Fd& socket);
// A connection's two ends as IP:PORT, or nothing. An IPv4 address reads the same on a socket of either
// family.
std::string OwnEnd(const Fd& socket);
std::string PeerEnd(const Fd& socket);
// Whether this machine has that IP address, on any interface. It takes a while, and needs a descriptor:
// without one, there is no answer.
std::optional<bool> IsOwnAddress(const std::string& host);
// Equal for the peers that have one address, within this process. Zero for loopback.
uint64_t DigestOfPeerHost(const Fd& socket);

// Before connecting or accepting: swaps BBR, whose pacing costs a bulk stream a third of its speed, for CUBIC
// if the host allows it. Any other choice of the host's stands.
void PreferCubic(const Fd& socket);

using Tune = void (*)(const Fd& socket);

// For a connection that carries too little to reveal a lost packet by the next: has the kernel send it again
// without doubling its pauses and, from Linux 6.15, after 50 ms instead of 200. That does not suit a
// busy connection, which it slows when a queue on the way suddenly fills.
void RetransmitPromptly(const Fd& socket);
// For a connection that is cheap to replace: ends it after 1.5 s of retransmitting in vain. By then TCP's
// pauses have doubled to over a second, and a new connection would find a mended network sooner.
void GiveUpPromptly(const Fd& socket);

// Lets this process open as many files as the system allows.
void RaiseFileLimit();
// Has the kernel make room now for some thousands of descriptors. Left to itself it doubles a process's table
// as it fills, and each time every thread that opens a socket waits for tens of milliseconds.
void GrowFileTable();

// Whether a connection's other end is in this network namespace, so that its bytes cross no link.
bool PeerIsThisHost(const Fd& socket);
// Of what a connection has taken, about how much is unsent or in the queue of a network card.
uint64_t BytesYetToLeave(const Fd& socket);
struct PathState {
  Duration round_trip{};  // Smoothed.
  Duration quickest_round_trip{};
  // Totals.
  uint64_t acknowledged_bytes = 0;
  uint32_t repeated_packets = 0;
};
PathState StateOfPath(const Fd& socket);
// Also holds for what the socket has taken already. UINT64_MAX lifts the limit.
void LimitRate(const Fd& socket, uint64_t bytes_per_s);

}  // namespace kvtarn::net
