// A metadata server's part in a detour: it passes a caller's bytes on to a server that the caller cannot
// reach, and that server's bytes back (peer/routes.h).
//
// It reads none of them. It opens a connection of its own for each caller, with that caller's very token,
// which it can derive. So the far server sees an ordinary connection, and gives it the rights, the share of
// its time and the tickets that it would have given the caller directly.
#pragma once

#include "net/admission.h"

namespace kvtarn::net {

// Until either side hangs up, or both have long been silent. `io` must have one thread.
Task<void> Forward(asio::io_context& io, Caller caller, Identity own);

}  // namespace kvtarn::net
