// The label of an SSD folder. Only the very text that a node would write may name a pool.
#include "base/files.h"
#include "fuzz/target.h"
#include "node/shell/disk/folder.h"

namespace kvtarn::fuzz {

void Fuzz(std::string_view input) {
  const auto path = EmptyFolder();
  WriteFile(path / "pool", input);
  absl::StatusOr<node::Folder> folder = node::Folder::Lock(path);
  KVTARN_CHECK(folder.ok());
  if (folder->pool() == PoolId{}) return;
  const PoolId pool = folder->pool();
  KVTARN_CHECK(node::Folder::Lock(path / "new")->JoinPool(pool).ok());
  KVTARN_CHECK(input.starts_with(*ReadFile(path / "new" / "pool")));
}

}  // namespace kvtarn::fuzz
