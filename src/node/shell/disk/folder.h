// The folder that holds a node's SSD tier: who is using it, and to which pool it belongs.
#pragma once

#include <absl/status/statusor.h>

#include <cerrno>
#include <filesystem>
#include <vector>

#include "base/ids.h"
#include "net/socket.h"

namespace kvtarn::node {

inline constexpr char kCatalogueFile[] = "catalogue.db";
inline constexpr char kSegmentPrefix[] = "segment-";

// Nothing in here erases or overwrites what it cannot understand. It fails instead, with a sentence that
// gives the operator the cause and the remedy.
class Folder {
 public:
  // Makes the folder if need be, and keeps other nodes out until this object or its process ends. The error
  // is FailedPrecondition if another node has it. Any other means that the drive is bad, or of an unknown
  // format.
  static absl::StatusOr<Folder> Lock(const std::filesystem::path& path, std::string node = "");

  const std::filesystem::path& path() const { return path_; }
  // Zero for a new folder, and for one whose label is gone or garbled.
  PoolId pool() const { return pool_; }

  // The name of the node that last used it. Empty if that is not known.
  const std::string& owner() const { return owner_; }

  // Durably makes a new folder this pool's. Any other must be this pool's already, and have its catalogue.
  absl::Status JoinPool(PoolId pool);
  // Durably raises its format to this release's.
  absl::Status RecordFormat();
  // Records its format, and that it is the folder of the node that has locked it.
  absl::Status RecordUse();
  // Leaves a note that the files are sound as they now stand. Call once they have been flushed and closed.
  absl::Status MarkClean() const;
  // Whether there is such a note, and no file has been changed, replaced or copied since. Removes the note,
  // durably, so call it before anything is written.
  absl::StatusOr<bool> TakeCleanMark() const;
  // Whether the next start would not find it at its path, with its label, on a file system that takes writes.
  bool IsLostToNextStart() const;
  // Makes the creation and removal of files durable.
  absl::Status Sync() const;
  std::filesystem::path label() const;

 private:
  Folder(std::filesystem::path path, net::Fd lock, PoolId pool)
      : path_(std::move(path)), lock_(std::move(lock)), pool_(pool) {}

  absl::Status CheckStillAtPath() const;

  std::filesystem::path path_;
  net::Fd lock_;
  PoolId pool_;
  bool states_format_ = false;
  std::string owner_;
  std::string node_;
};

// Refuses folders that different nodes have filled. One node would then hold two pieces of an object, and
// take both with it. All of one node's folders may go to a node of another name.
absl::Status CheckOneOwner(const std::vector<Folder>& folders);

// A line for each file whose name begins with one of the prefixes. The kernel sets a file's change time at
// every write, and no tool can set it back, so this differs for a copy of the folder, and after any change to
// a file.
std::string Fingerprint(const std::filesystem::path& folder,
                        std::initializer_list<std::string_view> prefixes);

// Whether the file has lost its last name, so that it ends when it is closed.
bool IsDeleted(const net::Fd& file);

// btrfs would otherwise put every overwrite in new space, of which there may be none. It takes the flag only
// from an empty file. Other file systems refuse it, and do not need it.
void OverwriteInPlace(const net::Fd& file);

// "cannot ACTION FILE: REASON". ResourceExhausted if the disk is full.
absl::Status FileError(std::string_view action, const std::filesystem::path& file, int error = errno);

}  // namespace kvtarn::node
