// What a node's logic may ask of its SSD: files in production (file_disk.h), and a fake in the simulator.
//
// The disk is one range of bytes, which the logic allocates, and a catalogue of the replicas that lie in it.
// It may lie: after a restart the catalogue and the bytes can each be old, partial or garbage.
#pragma once

#include <absl/status/statusor.h>
#include <absl/strings/cord.h>

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "node/replicas/replica.h"

namespace kvtarn::node {

// Direct I/O needs the offsets and lengths of extents to be multiples of this.
inline constexpr uint64_t kSectorBytes = 4096;

// For each shard, the horizon that a drive or a memory has reached: it holds nothing that was taken by a
// Remove which an earlier version forgot, up to there (sessions/vetting.h).
class Horizons {
 public:
  Horizons() = default;
  explicit Horizons(std::vector<Birth> by_shard) : by_shard_(std::move(by_shard)) {}
  // Beyond any horizon, of every shard. This version writes no others.
  static Horizons Final() { return Horizons(std::vector{kLast}); }

  const std::vector<Birth>& by_shard() const { return by_shard_; }
  Birth Of(ShardId shard) const {
    if (is_final()) return kLast;
    return Raw(shard) < by_shard_.size() ? by_shard_[Raw(shard)] : Birth{};
  }
  bool is_final() const { return by_shard_.size() == 1 && by_shard_[0] == kLast; }
  bool operator==(const Horizons&) const = default;

 private:
  static constexpr Birth kLast{Epoch{UINT64_MAX}, ObjectId{UINT64_MAX}};

  std::vector<Birth> by_shard_;
};

// These entries have a drive's horizons, and no payload. They are in the catalogue so that they go back in
// time whenever the others do, and far apart so that no bad page takes both. Storing one again replaces it.
inline constexpr ReplicaId kHorizonsEntry{uint64_t{1} << 63};
inline constexpr ReplicaId kSpareHorizonsEntry{INT64_MAX};
inline bool HoldsHorizons(ReplicaId entry) { return entry == kHorizonsEntry || entry == kSpareHorizonsEntry; }

struct CatalogueEntry {
  ReplicaId replica{};
  Object object;
  Checksum payload_sum;
  Extents extents;
  MemberSet erased =
      0;  // These members count as zeros, in its sum and in a Load, whatever their sectors hold.
  // The name of the object's, or empty (replicas/owners.h). A catalogue's entries share one copy of it.
  absl::Cord name_space = {};
  MemberSet dropped = 0;  // As in Replica.
  Horizons horizons{};
  std::string notebook = {};  // Only in entries that a Disk makes for itself, and does not list.
  uint64_t sequence = 0;      // For a Disk, to put what it has read in order.
};

struct DiskContents {
  uint64_t capacity_bytes = 0;
  std::vector<CatalogueEntry> entries;  // In the order in which they were stored.
  // Its last user stopped in good order with nothing unchecked, and nobody has touched it since.
  bool closed_cleanly = false;
  std::string notebook = {};  // The last that was stored, or empty.
  // It was given the final horizons, though it may have had no room for their entry.
  bool opened_whole = false;
};

// How far a Disk::Zero got.
struct Zeroing {
  uint64_t passed_bytes = 0;
  absl::Status status = {};  // If it is not OK, any of those bytes may be left.
  bool overwrote = false;    // The file system had no quicker way.
};

// Clients' reads take a replica off the disk in *stretches*, which begin at multiples of their size. That is
// this, unless the Disk says otherwise.
inline uint64_t StretchBytes() { return 2 * BlockBytes(); }

// One stretch in memory. It stays as it is until its last owner lets go.
class DiskBuffer {
 public:
  using Shared = std::shared_ptr<DiskBuffer>;

  virtual ~DiskBuffer() = default;
  // They begin with the stretch, and may go on beyond it.
  virtual std::span<const std::byte> bytes() const = 0;
  // As Store::Hold::Expose.
  virtual void Expose() = 0;
};

// Every callback is called once, as an event of the node's actor and never from within the call; on a disk
// that hangs, never. Until then the caller keeps the extents and the memory that it named.
class Disk {
 public:
  using Opened = std::function<void(Instant now, absl::StatusOr<DiskContents> contents)>;
  // DataLoss means that the bytes did not match the entry's sum, and ResourceExhausted that the disk is full.
  using Done = std::function<void(Instant now, absl::Status status)>;
  using Loaded = std::function<void(Instant now, const absl::StatusOr<StrideSums>& sums)>;
  using Zeroed = std::function<void(Instant now, const Zeroing& zeroing)>;
  using Fetched = std::function<void(Instant now, const absl::StatusOr<DiskBuffer::Shared>& buffer)>;

  virtual ~Disk() = default;

  // For the log, from which an operator must be able to tell which drive to replace.
  virtual std::string name() const { return ""; }

  // Comes first. Reads the catalogue and no payload.
  virtual void Open(PoolId pool, Opened opened) = 0;
  // Grows while Open is getting on, which with millions of entries takes longer than any other call may.
  virtual uint64_t progress() const { return 0; }
  // What the entries that Open is reading count as (replica_table.h), so far as it knows yet. The node pays
  // for them out of its memory meanwhile.
  virtual uint64_t listed_records() const { return 0; }
  // Once open: whether a write has found its files deleted, moved or read-only. It still works, but will not
  // outlive the process.
  virtual bool deleted() const { return false; }

  // Makes the payload durable, and only then its entry. After a failure the entry may exist all the same.
  virtual void Store(CatalogueEntry entry, ConstPieces payload, Done done) = 0;
  // Durably replaces a stored entry by one with more `erased` or `dropped`. After a failure the disk has
  // either.
  virtual void Relist(CatalogueEntry entry, Done done) = 0;
  // Puts zeros in the place of a stored entry's `erased`, where there are none. A crash may undo it.
  virtual void ZeroErased(CatalogueEntry entry, Done done) = 0;
  // Durably replaces the node's notebook. It is kept in the catalogue, so it goes back in time only if the
  // entries do. After a failure the disk has the old notebook or the new. One call at a time.
  virtual void StoreNotebook(std::string notebook, Done done) = 0;
  // Reads and verifies a payload. With no pieces, only verifies.
  virtual void Load(CatalogueEntry entry, Pieces into, Loaded loaded) = 0;
  // Durably deletes an entry, if it exists. Its extents must not be rewritten before this has succeeded.
  virtual void Erase(ReplicaId replica, Done done) = 0;
  // Makes the extents read as zeros, in order, for as long as one short step lasts. It passes at least one
  // sector. No entry may list them. A crash may undo it.
  virtual void Zero(Extents extents, Zeroed zeroed) = 0;
  // Reads the sector at `offset`, writes the same bytes back and makes them durable. Nobody else may write it
  // meanwhile.
  // One that is free is not read, and gets zeros: a drive mends a bad sector only when it is written.
  // It ends as ResourceExhausted while the file system is full, although the sector may have needed no room.
  virtual void Rewrite(uint64_t offset, bool is_free, Done done) = 0;

  // Reads one whole stretch, unverified. Reads of the same one may share their work and their buffer. A
  // caller that no longer wants the bytes need not keep the extents. `fetched` is part of the data path, so
  // the node is polled after it only if it `needs_poll`.
  virtual void Read(ReplicaId replica, const Extents& extents, uint64_t offset, uint64_t length,
                    Fetched fetched) = 0;
  // Called about once a second. It may free buffers that reads no longer need.
  virtual void TrimBuffers() {}
  // Its buffers may take so much more memory, until it is told less.
  virtual void SetSpareBuffers(uint64_t /*bytes*/) {}
  // How many more stretches it has the memory to read, until the owners of others let go.
  virtual size_t free_buffers() const { return SIZE_MAX; }
  virtual uint64_t stretch_bytes() const { return StretchBytes(); }
  // How many stretches it has the buffers to keep waiting for their readers (read_places.h).
  virtual size_t read_places() const { return SIZE_MAX; }
};

}  // namespace kvtarn::node
