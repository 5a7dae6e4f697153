// kvtarn recover
#include <absl/strings/str_format.h>

#include "base/status.h"
#include "cli/commands.h"
#include "cli/notebook_flag.h"
#include "cli/pool_flags.h"
#include "meta/control/recovery.h"

namespace kvtarn::cli {
namespace {

struct RecoverFlags {
  meta::EtcdAccess etcd;
  std::string ssd_dir;
};

absl::Status Recover(const RecoverFlags& flags) {
  KVTARN_TRY(CheckEtcd(flags.etcd));
  const auto notebook = RecordOnSsd(flags.ssd_dir);
  KVTARN_TRY(notebook.status());
  const auto found = meta::RecoverPool(flags.etcd, meta::Servers::kMayBeRunning, *notebook);
  KVTARN_TRY(found.status());
  const std::optional<meta::PoolRecord>& record = *found;
  if (!record) {
    return absl::FailedPreconditionError(
        "this etcd holds no pool; to keep what the nodes hold, stop one and name its SSD with --from-ssd");
  }
  absl::PrintF("Recovered. Every object is held, and misses. Now start the metadata servers.\n");
  absl::PrintF(
      "Repeat each Remove, Clear and change of a quota or an age since the backup. Then run `kvtarn "
      "release`.\n");
  return absl::OkStatus();
}

}  // namespace

void AddRecoverCommand(Command& kvtarn) {
  Command& recover =
      kvtarn.Subcommand("recover", "Make a pool safe to start on an etcd that has been restored");
  recover.Footer(
      "Stop every metadata server first, and start them afterwards. Every shard is then rebuilt from the\n"
      "nodes, and all that they had stored misses until `kvtarn release`.");
  auto& flags = recover.Keep<RecoverFlags>();
  AddEtcdFlags(recover, flags.etcd);
  AddFromSsdFlag(recover, flags.ssd_dir);
  recover.Run([&flags] { return Recover(flags); });
}

}  // namespace kvtarn::cli
