// The numeric addresses behind several names at once, for a Canvass.
#pragma once

#include <functional>

#include "base/time.h"
#include "net/task.h"
#include "wire/pinned.h"

namespace kvtarn::net {

// Calls `done` on that loop, once every name has been looked up.
void FindAliases(asio::io_context& io, const std::set<std::string>& addresses,
                 std::function<void(Aliases)> done);
// Blocks. It finds none unless all are found in time.
Aliases FindAliases(const std::set<std::string>& addresses, Duration timeout);

}  // namespace kvtarn::net
