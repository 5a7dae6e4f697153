// For a service manager's hooks, which know a server only by its settings file and its variables.
#pragma once

#include "cli/pool_flags.h"

namespace kvtarn::cli {

struct ConfiguredServer {
  std::string name;
  bool is_node = false;
};

// Also fills `pool` in. The command's own flags beat the file and the variables, as the server's would.
absl::StatusOr<ConfiguredServer> FindServer(const std::string& config, PoolFlags& pool);

}  // namespace kvtarn::cli
