// The durable list of the replicas on an SSD: one SQLite table, in which each row carries its own checksum.
#pragma once

#include <atomic>
#include <filesystem>
#include <memory>

#include "net/socket.h"
#include "node/ssd/disk.h"

struct sqlite3;

namespace kvtarn::node {

// Blocks on the disk. One thread at a time.
class Catalogue {
 public:
  struct Changes {
    std::vector<ReplicaId> erased;
    std::vector<CatalogueEntry> added;
  };

  struct Progress {
    std::atomic<uint64_t> steps = 0;
    std::atomic<uint64_t> records = 0;  // As Disk::listed_records.
  };

  // Fills `entries` with those that are stored, oldest first. A damaged file is replaced by one with the rows
  // that are intact. If those cannot be got at, this fails with DataLoss, and the file stays. `progress` is
  // counted up as the work goes on, and must outlive the catalogue.
  static absl::StatusOr<Catalogue> Open(const std::filesystem::path& folder,
                                        std::vector<CatalogueEntry>& entries, Progress* progress = nullptr);

  // Durable on success. All or nothing, unless it only erases. Never DataLoss, which Disk keeps for payloads.
  //
  // An erasure needs no free space in the file system. The log has room set aside, and can always be emptied,
  // since no row is added before the file has the room for it too.
  absl::Status Commit(const Changes& changes);
  // Whether its file has lost its name.
  bool deleted() const;

 private:
  Catalogue() = default;

  static absl::Status Replace(const std::filesystem::path& file, const std::vector<CatalogueEntry>& entries,
                              Progress* progress);
  absl::Status Connect(const std::filesystem::path& file, Progress* progress);
  absl::Status Scan(std::vector<CatalogueEntry>& entries, Progress* progress);
  uint64_t CountRows();
  absl::Status Transact(const Changes& changes);
  absl::Status EraseInParts(std::vector<ReplicaId> replicas);
  absl::Status ReserveForPages();
  bool Apply(const Changes& changes);
  bool Execute(const char* sql);
  absl::Status LastError() const;

  net::Fd file_;
  std::unique_ptr<sqlite3, int (*)(sqlite3*)> database_{nullptr, nullptr};
  uint64_t last_sequence_ = 0;
};

}  // namespace kvtarn::node
