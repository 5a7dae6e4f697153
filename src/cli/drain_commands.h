// drain and depart: moving a node's replicas to other nodes.
#pragma once

#include "cli/admin_flags.h"

namespace kvtarn::cli {

// What `kvtarn drain NODE` does. OK means that the node can be stopped.
absl::Status Drain(const AdminFlags& flags, const launch::Survey& survey);

void AddDrainCommands(Command& kvtarn);

}  // namespace kvtarn::cli
