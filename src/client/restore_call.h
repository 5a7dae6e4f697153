// Restore: look up a prompt's chunks, keep them leased, have the cached prefix read (range_reads.h) or found
// in near copies (near/near_slots.h), have what is packed or in a slot delivered (deliveries.h), and report
// the chunks as they become ready, in order.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "client/near/loan.h"
#include "client/near/near_slots.h"
#include "client/range_reads.h"

namespace kvtarn::client {

struct RestoreRequest {
  std::vector<HashedKey> keys;
  std::vector<Chunk::BufferFor> buffers;
  uint64_t buffer_bytes = 0;  // In all, if known.
  bool past_gaps = false;
  bool optional = false;  // The caller can compute the chunks, so it would rather stop short than wait long.
  std::function<void(size_t count)> on_ready;  // May be null.
  Duration wait = {};                          // For chunks that are being written.
  bool shared = false;  // Other ranks restore the same keys, if the client has `share_with`.
  std::function<void(const Loan&)> lend = {};  // If set, it gets the near hits in place of their buffers.
  // A prefetch. It ends with the stored bytes in slots, delivers nothing, and stops where there is no slot.
  bool only_to_near = false;

  void ReadInto(std::span<const Buffer> memory) {
    for (const Buffer& buffer : memory) {
      buffers.emplace_back([buffer](size_t) { return buffer; });
      buffer_bytes += SizeOf(buffer);
    }
  }
};

class RestoreCall final : public Call {
 public:
  RestoreCall(Context& context, Instant now, Instant deadline, RestoreRequest request,
              std::function<void(ReadResult)> done);

 private:
  // How far a chunk has come on its way to a source. It has one at a time, so two never write the same
  // memory.
  enum class Route {
    kNone,
    kSlotWanted,
    kToRead,    // Into its slot, if it has one. The leader may have yet to count it as a reader.
    kCounting,  // It has been asked to.
    kAdmitted,
  };

  struct Lookup {
    Tag unanswered{};
    Instant again_at = kNever;   // Set while the chunk is being written, and the restore waits for it.
    size_t read = 0;             // Its own place, or that of an earlier chunk of the same run.
    bool awaited = false;        // It has missed, and the restore went on.
    Instant missed_at = kNever;  // When it was asked for, if that missed and JudgeMisses has yet to see it.
    StopReason missed_as = StopReason::kMiss;
    Route route = Route::kNone;
    bool counted = false;      // As a reader of its pieces, by the leader.
    Instant read_at = kNever;  // With kCounting: it is read by then, even if the leader has not answered.
  };

  void Expire(StopReason why) override;
  Instant Advance(Instant now) override;

  Instant WaitInLine(Instant now);
  void Review(Instant now, size_t chunk);
  void ReviewOne(Instant now, size_t chunk);
  ChunkRead& ReadOf(size_t chunk) { return chunk_reads_[lookups_[chunk].read]; }
  void Found(size_t chunk, const wire::LookupAnswer& hit, Instant asked_at, Duration term);
  void Deliver(size_t chunk);
  void LeaveInSlot(size_t chunk);
  void OnDelivered(size_t chunk, Delivered result);
  void FailFrom(size_t first, StopReason why);
  void EndIfTurnedAway(Instant now);
  void Settle(Instant now);
  void Admit(Instant now, size_t chunk);
  bool WantsSlot(Instant now, size_t chunk);
  void OnSlot(size_t chunk, NearSlots::Answer answer, std::span<std::byte> slot);
  void Read(Instant now, size_t chunk);
  void ReleaseSlotIfDone(size_t chunk);
  void LookUpMore(Instant now);
  Duration LeaseTerm(Instant now) const;
  void LookUp(Instant now, size_t chunk, Duration term);
  bool WaitsForWriter(Instant now, size_t chunk, const Answer& answer, bool own_put);
  void JudgeMisses();
  Stopwatch::Cause Holdup() const;
  void Report(Instant now);

  const Job job_;
  Stopwatch stopwatch_{job_.began_at};
  const CallLine::Place place_;
  const bool in_step_;  // As in NearSlots::Terms.
  const Instant started_at_;
  const Instant wait_until_;
  const uint64_t buffer_bytes_;
  const bool past_gaps_;
  const bool only_to_near_;
  std::function<void(ReadResult)> done_;
  std::function<void(size_t count)> on_ready_;
  std::function<void(const Loan&)> lend_;

  // These three have an entry for each chunk. One that is read with an earlier chunk leaves its own read
  // empty.
  std::vector<Chunk> chunks_;
  std::vector<Lookup> lookups_;
  std::vector<ChunkRead> chunk_reads_;
  absl::flat_hash_map<ObjectId, size_t> run_reads_;  // The latest read of each run.
  Agenda agenda_;                                    // Whoever changes a read adds it here.
  RangeReads reads_;
  std::optional<NearSlots> slots_;                   // Once a chunk has wanted one.
  uint64_t slot_depth_ = 0;                          // The bytes that have.
  absl::btree_map<size_t, DeliveryId> deliveries_;   // By chunk.
  StopReason why_cut_short_ = StopReason::kTimeout;  // Of the chunk at `failed_from_`.

  size_t ready_ = 0;                     // The chunks before this one are verified.
  size_t settled_ = 0;                   // The chunks before this one have their outcome.
  size_t readable_ = 0;                  // The chunks before this one cannot turn out to lie behind a miss.
  size_t admitted_ = 0;                  // No chunk from this one on is to be read directly yet.
  size_t failed_from_;                   // The chunks from this one on have their outcome too.
  size_t next_lookup_;                   // The first chunk that the present pass of lookups has yet to reach.
  size_t judged_ = 0;                    // The chunks before this one have been found, or have their outcome.
  Instant written_at_ = Instant::min();  // When an awaited chunk was last found.
  Instant renew_at_ = Instant::min();
};

}  // namespace kvtarn::client
