#include "cli/notebook_flag.h"

#include "base/status.h"
#include "node/sessions/notebooks.h"
#include "node/shell/disk/file_disk.h"

namespace kvtarn::cli {

void AddFromSsdFlag(Command& command, std::string& dir) {
  command.Add("--from-ssd", dir, "If etcd is empty: a stopped node's --dir, to recover the pool from")
      .Shown("DIR");
}

absl::StatusOr<std::optional<meta::PoolRecord>> RecordOnSsd(const std::string& dir) {
  if (dir.empty()) return std::nullopt;
  const absl::StatusOr<std::string> stored = node::ReadNotebook(dir);
  KVTARN_TRY(stored.status());
  const std::optional<wire::Notebook> notebook = node::DecodeNotebook(*stored);
  std::optional<meta::PoolRecord> record = notebook ? meta::RecordIn(*notebook) : std::nullopt;
  if (!record) return absl::NotFoundError(dir + " holds no notebook that can be read; try another SSD");
  return record;
}

}  // namespace kvtarn::cli
