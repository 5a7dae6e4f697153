// Streaming an object off or onto the SSD, with several buffers in flight so that the disk never waits for
// whoever consumes or produces the bytes.
#pragma once

#include "node/ssd/segments.h"
#include "node/ssd/staging.h"

namespace kvtarn::node {

class ReadAhead final : public DiskRead {
 public:
  // As for Disk::Read.
  ReadAhead(Segments& segments, Staging& staging, Extents extents, uint64_t offset, uint64_t length,
            std::function<void()> wake, IoClass io_class);
  ~ReadAhead() override;

  absl::StatusOr<std::span<const std::byte>> Next() override;

 private:
  struct State;

  // For a read that holds no buffer. False if too many wait already.
  bool QueueForBuffer();

  const std::shared_ptr<State> state_;
  std::shared_ptr<Staging::Receiver> place_in_queue_;
  Staging::Buffer current_;
};

// These two block. They end with DataLoss unless the payload matches the entry's sum.

// Returns once the last bytes are on their way, so that a few threads can keep many small objects in flight.
// `written` is called on any thread when none is any more. Nothing is durable yet.
void WritePayload(Segments& segments, Staging& buffers, const CatalogueEntry& entry, const ConstPieces& payload,
                  std::function<void(absl::Status)> written);
// With no pieces, only verifies.
absl::Status ReadPayload(Segments& segments, Staging& buffers, const CatalogueEntry& entry,
                         const Pieces& into);

}  // namespace kvtarn::node
