// Where a node that has been stopped keeps its memory, unless it is told another place.
#pragma once

#include <string>

namespace kvtarn::launch {

// Nodes of different pools on one machine may share a name, but not the address that they listen on.
inline std::string DefaultMemoryFolder(const std::string& node, const std::string& listen) {
  return "/dev/shm/kvtarn-memory-" + node + "-" + listen;
}

}  // namespace kvtarn::launch
