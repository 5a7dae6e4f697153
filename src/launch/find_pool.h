// Finds the pool that a command's addresses mean (wire/canvass.h).
#pragma once

#include <absl/status/statusor.h>

#include <functional>

#include "base/time.h"
#include "net/identity.h"
#include "wire/canvass.h"

namespace kvtarn::launch {

// `ask` asks these addresses at once, and tells the canvass what each has said. Returns the map of the
// likeliest pool, which may not be meant, or null.
const wire::ShardMap* TakeCanvass(Canvass& canvass, Duration patience,
                                  const std::function<void(const std::vector<std::string>&)>& ask);

// The map of the pool that the addresses mean. Any token may ask for it. Name its pool in each request to its
// servers, since another pool may have one's address.
absl::StatusOr<wire::ShardMap> AskForMap(const std::string& addresses, const net::Identity& identity,
                                         Duration patience);

}  // namespace kvtarn::launch
