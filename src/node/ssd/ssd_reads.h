// Clients' reads of one drive: fetches their stretches ahead of their pulls, and hands out the buffers.
//
// A buffer that has been handed out takes no place (read_places.h), but the drive has only so many buffers.
// So that a reader which is slow to take its bytes, or to give a receipt, leaves some for the others, no job
// and no narrow token may hold more than are free. If many readers stall and none is free, reads wait, and
// the buffers that have been held for long are recalled: the endpoint hangs up on their readers.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "base/counts.h"
#include "node/replicas/sources.h"
#include "node/ssd/disk.h"
#include "node/ssd/disk_health.h"
#include "node/ssd/read_places.h"
#include "node/ssd/read_queue.h"

namespace kvtarn::node {

// The disk's callbacks point into this object: stop them before destroying it.
class SsdReads {
 public:
  // Stretches that the drive is asked for at once. Those that nobody has pulled yet get only half of that.
  static constexpr size_t kMostAtDisk = 32;
  // The stretches of one read. Drives finish requests in bursts, so a lone read needs several under way.
  static constexpr size_t kMostAhead = 8;
  static constexpr int64_t kMostHeldByToken = 64;
  // While no more buffers than this are out, a receipt is not worth a frame and a wake-up of its own.
  // A drive with fewer places gets its part of that.
  static constexpr size_t kMostHeldAtLeisure = 24;

  // `suspect` is told of a replica that the drive has failed to read, or to read in time.
  SsdReads(Disk& disk, DiskHealth& health, const Timing& timing, std::function<void(ReplicaId)> suspect)
      : disk_(disk), health_(health), timing_(timing), suspect_(std::move(suspect)) {}

  // The range must lie within a sealed replica on this drive.
  std::unique_ptr<Source> Open(Instant now, Pin pin, uint64_t offset, uint64_t length, ReadJob job,
                               Store::Wake wake);
  // As ReadQueue::Sheds.
  bool Sheds(Duration waited, Party reader);
  void Tick(Instant now);

  const ReadQueue& queue() const { return queue_; }
  // While others wait for a buffer. The review that finds one overdue comes within as long again, and they
  // are turned away only after the whole of write_stall.
  Duration longest_hold() const { return timing_.write_stall / 4; }

 private:
  class Read;
  class BufferHold;
  using Name = ReadPlaces::Name;

  // Gives the drive all the work that it has room for.
  void Fetch();
  void Fetched(Name name, uint64_t offset, const absl::StatusOr<DiskBuffer::Shared>& buffer);
  bool MayHoldMore(ReadJob job) const;
  // So many buffers may be out on loan, where only a receipt can free them.
  size_t MostLent() const { return std::min(places_.size(), disk_.free_buffers()); }
  void LetGo(ReadJob job);
  void WakeSomeHeldUp();

  Disk& disk_;
  DiskHealth& health_;
  Timing timing_;
  std::function<void(ReplicaId)> suspect_;
  ReadQueue queue_{timing_};
  ReadPlaces places_{timing_.resend, disk_.read_places()};
  absl::flat_hash_map<Name, Read*> reads_;
  absl::btree_map<Name, Read*> waiting_;  // For a place or for the drive.
  Counts<Party> awaiting_places_;
  Counts<ReadJob> held_by_job_;
  Counts<uint64_t> held_by_token_;
  // The reads that wait until their job, or their token, has let go of a buffer.
  absl::btree_map<std::pair<ReadJob, Name>, Store::Wake> held_up_;
  Name opened_ = 0;
  size_t at_disk_ = 0;
  size_t held_ = 0;
  bool out_of_buffers_ = false;  // The last Fetch ended for that reason.
  Instant now_{};                // Of the latest event, for destructors.
  Instant fetched_at_{};
  Instant trim_at_{};
};

}  // namespace kvtarn::node
