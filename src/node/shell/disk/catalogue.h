// The durable list of the replicas on an SSD: one SQLite table, in which each row carries its own checksum.
#pragma once

#include <atomic>
#include <filesystem>
#include <memory>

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

  // Fills `entries` with those that are stored, oldest first. A damaged file is replaced by one with the rows
  // that are intact. If those cannot be got at, this fails with DataLoss, and the file stays. `progress` is
  // counted up as the work goes on, and must outlive the catalogue.
  static absl::StatusOr<Catalogue> Open(const std::filesystem::path& folder,
                                        std::vector<CatalogueEntry>& entries,
                                        std::atomic<uint64_t>* progress = nullptr);

  // All or nothing, and durable on success. Never DataLoss, which Disk keeps for payloads.
  absl::Status Commit(const Changes& changes);

 private:
  Catalogue() = default;

  static absl::Status Replace(const std::filesystem::path& file, const std::vector<CatalogueEntry>& entries,
                              std::atomic<uint64_t>* progress);
  absl::Status Connect(const std::filesystem::path& file, std::atomic<uint64_t>* progress);
  absl::Status Scan(std::vector<CatalogueEntry>& entries);
  bool Apply(const Changes& changes);
  bool Execute(const char* sql);
  absl::Status LastError() const;

  std::unique_ptr<sqlite3, int (*)(sqlite3*)> database_{nullptr, nullptr};
  uint64_t last_sequence_ = 0;
};

}  // namespace kvtarn::node
