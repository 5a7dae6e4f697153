// kvtarn recover
#include <absl/strings/str_format.h>

#include "base/status.h"
#include "cli/commands.h"
#include "cli/pool_flags.h"
#include "meta/control/recovery.h"
#include "node/sessions/notebooks.h"
#include "node/shell/disk/file_disk.h"

namespace kvtarn::cli {
namespace {

struct RecoverFlags {
  meta::EtcdAccess etcd;
  std::string ssd_dir;
};

absl::StatusOr<std::optional<meta::PoolRecord>> RecordOnSsd(const std::string& dir) {
  if (dir.empty()) return std::nullopt;
  const absl::StatusOr<std::string> stored = node::ReadNotebook(dir);
  KVTARN_TRY(stored.status());
  const std::optional<wire::Notebook> notebook = node::DecodeNotebook(*stored);
  std::optional<meta::PoolRecord> record = notebook ? meta::RecordIn(*notebook) : std::nullopt;
  if (!record) return absl::NotFoundError(dir + " holds no notebook that can be read; try another SSD");
  return record;
}

absl::Status Recover(const RecoverFlags& flags) {
  KVTARN_TRY(CheckEtcd(flags.etcd));
  const auto notebook = RecordOnSsd(flags.ssd_dir);
  KVTARN_TRY(notebook.status());
  const absl::StatusOr<bool> found = meta::RecoverPool(flags.etcd, meta::Servers::kMayBeRunning, *notebook);
  KVTARN_TRY(found.status());
  if (!*found) {
    return absl::FailedPreconditionError(
        "this etcd holds no pool; to keep what the nodes hold, stop one and name its SSD with --from-ssd");
  }
  absl::PrintF(
      "Recovered. Every object is held, and misses. Now start the metadata servers.\nThen repeat each "
      "Remove, "
      "Clear and change of a quota made since the backup, and run `kvtarn release`.\n");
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
  recover.Add("--from-ssd", flags.ssd_dir,
              "If etcd is empty: a stopped node's --dir, to take the pool from");
  recover.Run([&flags] { return Recover(flags); });
}

}  // namespace kvtarn::cli
