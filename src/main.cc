#include <unistd.h>

#include <cstdio>
#include <cstring>

#include "cli/commands.h"
#include "launch/programs.h"

namespace {

// Returns only if the benchmarks' program cannot be run.
int BecomeBench(char** argv) {
  const std::string program = kvtarn::launch::BenchProgram();
  execv(program.c_str(), argv);
  std::fprintf(stderr, "kvtarn %s: cannot run %s, which belongs beside kvtarn: %s\n", argv[1],
               program.c_str(), std::strerror(errno));
  return 3;
}

}  // namespace

int main(int argc, char** argv) {
  if (argc > 1 && (std::string_view(argv[1]) == "bench" || std::string_view(argv[1]) == "plan"))
    return BecomeBench(argv);

  using namespace kvtarn::cli;
  Command kvtarn("kvtarn", "kvtarn: a shared cache for the attention state of language models");
  kvtarn.Footer(
      "Exit codes: 0 done, 1 a miss, 2 bad usage or setting, 3 failed or out of reach, 4 credential "
      "refused.");

  AddLaunchCommands(kvtarn);
  AddStatusCommand(kvtarn);
  AddObjectCommands(kvtarn);
  AddNamespaceCommands(kvtarn);
  AddQuotaCommand(kvtarn);
  AddMaxAgeCommand(kvtarn);
  AddAdminCommands(kvtarn);
  AddReleaseHeldCommand(kvtarn);
  AddRollCommand(kvtarn);
  AddCloseCommand(kvtarn);
  AddMetaCommand(kvtarn);
  AddNodeCommand(kvtarn);
  kvtarn.Subcommand("bench", "Measure a pool");  // These two are for the help alone.
  kvtarn.Subcommand("plan", kPlanSummary);
  AddTokenCommand(kvtarn);
  return kvtarn.Execute(argc, argv);
}
