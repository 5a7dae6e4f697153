// kvtarn-bench: the program that `kvtarn bench` and `kvtarn plan` run, with the same arguments.
#include "cli/commands.h"

int main(int argc, char** argv) {
  kvtarn::cli::Command kvtarn("kvtarn", "The benchmarks of kvtarn. Run them as `kvtarn bench`");
  AddBenchCommands(kvtarn);
  AddPlanCommand(kvtarn);
  return kvtarn.Execute(argc, argv);
}
