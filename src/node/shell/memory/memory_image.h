// Carries a node's memory from one process to the next, as files in a folder that is normally on a tmpfs.
//
// A running node does not use the folder. Its memory is anonymous, so it has huge pages, can be lent to
// sockets safely, and goes back to the kernel if the node crashes. A node that is told to stop *moves* its
// replicas into the files, and the next one moves them back: each side gives up a stretch as soon as it has
// been copied, so the machine never needs the memory twice. journal/warm-restart.md has the reasons.
//
//   table      The list of replicas, with a hash. It is written last, and is empty while there is no image.
//   part-NN    The bytes, at the offsets that they had in memory. There are several so that threads can share
//              the work.
//
// Whoever uses the folder holds a lock on the table.
//
// An image must never be loaded once its node has served that pool again, or a key that was removed in
// between would come back. So:
//
// 1. A node takes the lock before it gives up its port. Its successor then waits for the image, and cannot
//    start without it and leave it to a later one.
// 2. A node empties the table before it joins that image's pool, whether or not it can use it
//    (memory_keeper.h).
// 3. The table names the files that it was written with, so a copy of the folder is worth nothing.
// 4. An image expires, which covers a node that has been running with another folder.
//
// Nor may an image be loaded that somebody else has written, or they could put any bytes under any key. Files
// that only the node's user can open keep out other users, but not root in a container that shares the
// folder. So a node with a token signs its image (image_key.h).
//
// The releases before horizons sign nothing. If that alone were a reason to serve an unsigned image, a forger
// would just strip the signatures. So such an image is loaded as *unproven*, and the logic judges it
// (sessions/vetting.h).
#pragma once

#include <absl/status/statusor.h>

#include <filesystem>

#include "net/socket.h"
#include "node/replicas/warm_restart.h"
#include "node/shell/memory/image_trust.h"

namespace kvtarn::node {

// The most room that an image of this node would take now.
uint64_t ImageBytes(const ReplicaTable& table, size_t drives);

class MemoryImage {
 public:
  // Makes the folder, or a spare (image_folder.h), and an empty image in it.
  static absl::StatusOr<MemoryImage> Create(const std::filesystem::path& folder);
  // The image that a node left in this very folder, once that node has finished it. NotFound if there is
  // none. FailedPrecondition if the node must not start, as when the image is of a later format.
  static absl::StatusOr<MemoryImage> Open(const std::filesystem::path& folder);
  // The same without the lock or any wait, so it is good only for a look.
  static absl::StatusOr<MemoryImage> OpenUnlocked(const std::filesystem::path& folder);
  // Likewise, if this node could load it. It keeps the files open, so that it still can after the image has
  // expired and been deleted. It cannot if another node has loaded it, or it was released with no wait.
  static absl::StatusOr<MemoryImage> Pin(const std::filesystem::path& folder, const ImageOwner& owner);
  // Deletes each image there or in a spare, unless a node loads it first. One that was never finished goes at
  // once.
  static absl::Status Release(const std::filesystem::path& folder, Duration after);

  // Waits for the lock. NotFound if the image is gone by then.
  absl::Status Lock();

  // The memory that loading or deleting it would give back.
  uint64_t size_bytes() const;
  // When it was finished, since 1970.
  std::chrono::nanoseconds written() const;
  // As ImageOwner::born, of the node that wrote it. Zero if it does not say.
  uint64_t writer_born() const;
  // Changes nothing.
  ImageVerdict Judge(const ImageOwner& owner) const;

  // Moves in as much of the head of `kept` as there is room for, and leaves `memory` empty. A failure costs
  // the replicas that it touches, and is logged.
  void Save(const ImageOwner& owner, KeptMemory kept, std::span<std::byte> memory, Duration keep_for) &&;
  // Moves as much of the head as fits to the start of `memory`, which is untouched so far, and deletes the
  // image. What it returns has been verified, and has extents of this granule or a finer one.
  KeptMemory Load(const ImageOwner& owner, std::span<std::byte> memory, uint64_t granule_bytes) &&;
  void Discard(const std::string& why) &&;

 private:
  MemoryImage(std::filesystem::path folder, net::Fd table)
      : folder_(std::move(folder)), table_(std::move(table)) {}

  // These two are for exactly that folder.
  static absl::StatusOr<MemoryImage> CreateIn(const std::filesystem::path& folder);
  static absl::Status ReleaseIn(const std::filesystem::path& folder, Duration after);

  struct Table;
  ImageVerdict Read(const ImageOwner& owner, Table& table) const;
  // One for each that there could be. Those that cannot be opened are invalid.
  std::vector<net::Fd> OpenParts() const;
  void Delete();

  std::filesystem::path folder_;
  net::Fd table_;
  std::vector<net::Fd> pinned_parts_;
};

}  // namespace kvtarn::node
