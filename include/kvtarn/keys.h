// Keys that cost the pool less. kvtarn/client.h includes this.
#pragma once

#include <span>
#include <string>
#include <vector>

namespace kvtarn {

// Takes a prompt's chained keys, from its first, and gives as many keys, of which neighbours share a metadata
// server. A call on them then needs fewer messages. A prefix of the input gives a prefix of the output.
//
// A grouped key is the plain key behind 24 more bytes, and names another object than the plain key does.
// Every call takes grouped keys, singly too. Bytes that are appended to one give another key of the same
// group.
std::vector<std::string> GroupKeys(std::span<const std::string> keys);

}  // namespace kvtarn
