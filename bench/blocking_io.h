// Blocking sockets, as plain as can be: what kvtarn's own are measured against.
#pragma once

#include <absl/status/statusor.h>

#include <span>
#include <string>

#include "net/socket.h"

namespace kvtarn::bench {

// The connection's sends and receives fail after a minute without progress.
absl::StatusOr<net::Fd> Connect(std::string_view address);
// Waits for a connection. The result is -1 if the listener has been shut down.
net::Fd Accept(const net::Fd& listener);

// These sockets choose theirs as kvtarn's do: see net::PreferCubic.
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
