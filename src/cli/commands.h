// The subcommands of `kvtarn`. Each has a file here, and a line in src/main.cc.
#pragma once

#include "cli/command.h"

namespace kvtarn::cli {

// A pool on this machine.
void AddLaunchCommands(Command& kvtarn);

// Using and looking after any pool.
void AddStatusCommand(Command& kvtarn);
void AddObjectCommands(Command& kvtarn);
void AddNamespaceCommands(Command& kvtarn);
void AddQuotaCommand(Command& kvtarn);
void AddMaxAgeCommand(Command& kvtarn);
void AddRecoverCommand(Command& kvtarn);
void AddAdminCommands(Command& kvtarn);
void AddReleaseHeldCommand(Command& kvtarn);
void AddRollCommand(Command& kvtarn);
void AddCloseCommand(Command& kvtarn);

// The servers.
void AddMetaCommand(Command& kvtarn);
void AddNodeCommand(Command& kvtarn);
void AddTokenCommand(Command& kvtarn);

// Only kvtarn-bench links these. They are in bench/cli.
void AddBenchCommands(Command& kvtarn);
void AddPlanCommand(Command& kvtarn);
inline constexpr char kPlanSummary[] = "Say what pools of several sizes would do with a trace";

}  // namespace kvtarn::cli
