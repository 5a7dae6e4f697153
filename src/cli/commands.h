// The subcommands of the one binary. Each has a file here, and a line in src/main.cc.
#pragma once

#include "cli/command.h"

namespace kvtarn::cli {

// A pool on this machine.
void AddLaunchCommands(Command& kvtarn);

// Using and looking after any pool.
void AddStatusCommand(Command& kvtarn);
void AddObjectCommands(Command& kvtarn);
void AddAdminCommands(Command& kvtarn);

// The servers.
void AddMetaCommand(Command& kvtarn);
void AddNodeCommand(Command& kvtarn);
void AddTokenCommand(Command& kvtarn);

void AddBenchCommands(Command& kvtarn);

}  // namespace kvtarn::cli
