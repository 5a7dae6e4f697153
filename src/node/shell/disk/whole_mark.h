// Stands in for the row which says that an earlier version's drive has opened whole, while a full file system
// has no room for that row.
//
// It is the modification time of the folder's label, which takes no space. Its value is a digest of the
// replicas that the drive held, so it vouches for no other state of the drive.
#pragma once

#include <filesystem>

#include "node/ssd/disk.h"

namespace kvtarn::node {

class WholeMark {
 public:
  WholeMark() = default;
  WholeMark(std::filesystem::path label, const std::vector<CatalogueEntry>& entries);

  bool IsSet() const;
  void Set() const;
  // Once the row is stored. A clean-up by age would take the label for decades old.
  void Clear() const;

 private:
  std::filesystem::path label_;
  std::filesystem::file_time_type time_;
};

}  // namespace kvtarn::node
