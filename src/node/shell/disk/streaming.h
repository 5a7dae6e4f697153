// Streaming an object off or onto the SSD, with several buffers in flight so that the disk never waits for
// whoever consumes or produces the bytes.
#pragma once

#include <deque>

#include "node/shell/disk/segments.h"
#include "node/shell/disk/staging.h"

namespace kvtarn::node {

class ReadAhead final : public DiskRead {
 public:
  // As for Disk::Read. It takes what it can from `shared`, and reads the rest into buffers of `own`.
  ReadAhead(Segments& segments, Staging& own, Staging& shared, ReplicaId replica, Extents extents,
            uint64_t offset, uint64_t length, std::function<void()> wake);
  ~ReadAhead() override;

  absl::StatusOr<std::span<const std::byte>> Next() override;
  bool SetAside() override;

 private:
  struct Mailbox;
  // A buffer, and the bytes of it that are wanted once the disk has filled it.
  struct Flight {
    Staging::Buffer buffer;
    std::span<const std::byte> bytes;
  };

  Staging::Label NextLabel() const;
  // Returns whether it has a buffer or a place in the queue for one.
  bool LaunchFirst();
  void LaunchAhead();
  // Returns whether somebody else has read the next bytes, or is reading them.
  bool Join();
  void Launch(Staging::Buffer buffer);
  void Follow(Staging::Buffer buffer);

  Segments& segments_;
  Staging& own_;
  Staging& shared_;
  const ReplicaId replica_;
  const Extents extents_;
  uint64_t next_;
  const uint64_t end_;
  const std::shared_ptr<Mailbox> mailbox_;
  std::shared_ptr<Staging::Receiver> place_in_queue_;
  std::deque<Flight> flights_;
  Flight current_;
};

// These two block, and have `buffers` to themselves. They return DataLoss unless the payload matches the
// entry's sum.

// Nothing is in flight when this returns, and nothing is durable yet.
absl::Status WritePayload(Segments& segments, Staging& buffers, const CatalogueEntry& entry,
                          const ConstPieces& payload);
// Takes what it can from `shared`. With no pieces it only verifies, and then every byte comes from the disk.
absl::Status ReadPayload(Segments& segments, Staging& buffers, Staging& shared, const CatalogueEntry& entry,
                         const Pieces& into);

}  // namespace kvtarn::node
