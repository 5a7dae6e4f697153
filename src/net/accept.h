// Takes the connections that come to a listening socket.
#pragma once

#include <functional>

#include "net/socket.h"
#include "net/task.h"

namespace kvtarn::net {

// Calls `accepted` with each, until the loop stops. Outlasts a shortage of descriptors.
Task<void> AcceptLoop(asio::io_context& io, Fd listener, std::function<void(Fd)> accepted);

}  // namespace kvtarn::net
