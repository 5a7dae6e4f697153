// Blocking sockets, as plain as can be: what kvtarn's own are measured against.
#pragma once

#include <absl/status/statusor.h>

#include <span>
#include <string>

#include "net/socket.h"

namespace kvtarn::bench {

// The connection is tuned, and its sends and receives fail after a minute without progress.
absl::StatusOr<net::Fd> Connect(std::string_view address);
absl::StatusOr<net::Fd> Listen(std::string_view address);
// Waits for a tuned connection. The result is -1 if the listener has been shut down.
net::Fd Accept(const net::Fd& listener);

// Tuning turns off Nagle's algorithm and asks for CUBIC. This says what the system granted.
std::string CongestionControl(const net::Fd& socket);

// These return false if the connection fails or ends first.
bool SendAll(int socket, std::span<const std::byte> bytes);
bool ReceiveAll(int socket, std::span<std::byte> bytes);

template <typename T>
bool SendValue(int socket, const T& value) {
  return SendAll(socket, std::as_bytes(std::span(&value, 1)));
}

template <typename T>
bool ReceiveValue(int socket, T& value) {
  return ReceiveAll(socket, std::as_writable_bytes(std::span(&value, 1)));
}

}  // namespace kvtarn::bench
