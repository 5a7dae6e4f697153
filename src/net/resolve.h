// From a host's name to its addresses.
#pragma once

#include <utility>  // Asio 1.22 needs this first.

#include <asio/ip/tcp.hpp>

#include <atomic>
#include <vector>

#include "net/socket.h"
#include "net/task.h"

namespace kvtarn::net {

using Endpoints = std::vector<asio::ip::tcp::endpoint>;

// None if the name is unknown, or soon after `aborted` is set, however long the name server takes. While
// that is silent, its last answer is used (RFC 8767). Nothing waits for it when `io` is destroyed.
Task<Endpoints> Resolve(asio::io_context& io, HostPort address, const std::atomic<bool>& aborted);

}  // namespace kvtarn::net
