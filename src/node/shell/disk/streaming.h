// Streaming an object off or onto the SSD, with several buffers in flight.
#pragma once

#include "node/shell/disk/segments.h"
#include "node/shell/disk/staging.h"

namespace kvtarn::node {

// A buffer that holds the stretch, or is being filled with it: one of `shared` if there is one, and otherwise
// a new one of `own`.
Staging::Buffer FetchStretch(Segments& segments, Staging& own, Staging& shared, const Staging::Label& stretch,
                             const Extents& extents, uint64_t length);

// These two block, and have their buffers to themselves. They return DataLoss unless the payload matches the
// entry's sum.

// The buffer is of whole sectors. Nothing is durable yet when this returns.
absl::Status WritePayload(Segments& segments, std::span<std::byte> buffer, const CatalogueEntry& entry,
                          const ConstPieces& payload);
// Takes what it can from `shared`. With no pieces it only verifies, and then every byte comes from the disk.
absl::StatusOr<StrideSums> ReadPayload(Segments& segments, Staging& buffers, Staging& shared,
                                       const CatalogueEntry& entry, const Pieces& into);

// As Disk::ZeroErased. The buffer is of whole sectors. Blocks.
absl::Status ZeroErasedMembers(Segments& segments, std::span<std::byte> buffer, const CatalogueEntry& entry);

}  // namespace kvtarn::node
