#include "cli/commands.h"

int main(int argc, char** argv) {
  using namespace kvtarn::cli;
  Command kvtarn("kvtarn", "kvtarn: a shared cache for the attention state of language models");
  kvtarn.Footer(
      "Exit codes: 0 done, 1 a miss, 2 bad usage or setting, 3 failed or out of reach, 4 credential "
      "refused.");

  AddLaunchCommands(kvtarn);
  AddStatusCommand(kvtarn);
  AddObjectCommands(kvtarn);
  AddAdminCommands(kvtarn);
  AddMetaCommand(kvtarn);
  AddNodeCommand(kvtarn);
  AddBenchCommands(kvtarn);
  AddTokenCommand(kvtarn);
  return kvtarn.Execute(argc, argv);
}
