// Reading one chunk: which of its bytes are still wanted, which replicas to ask, and whether what came adds
// up to the writer's checksum. This is the client's only way from a replica to a caller's buffer (R4).
//
// The chunk is k data pieces (base/parity.h), of which a whole copy is the case k = 1, and each piece is a
// row of blocks. A block can come from any replica of its piece. If the chunk has parity, it can also come
// from the same block of that, once the same block of every other data piece has landed.
//
// No block is ever asked of two sources at once, since a bad one could overwrite bytes that had already been
// summed. A block that has landed stays as it is until the whole chunk starts over, with nothing on its way.
//
// The reason is that bytes are summed as they land, and the buffer is not read again to verify it. If a late
// range were simply asked of a second source as well:
//   1. The second source delivers it. Its bytes are right, and are added to the sum.
//   2. The first, whose replica is damaged, wakes up and writes its own bytes over them.
//   3. The sum matches the writer's checksum, and the caller gets wrong bytes.
// So a late range is first cancelled, and its blocks are wanted again only when it has come back through
// Finish. A block goes from wanted to asked (Take), and from there to landed or back to wanted (Finish). When
// all have landed, Verify either ends the read, or finds whom to blame and starts over.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>

#include "base/parity.h"
#include "client/call.h"

namespace kvtarn::client {

class ChunkRead {
 public:
  // Gives the memory for an object of this size. Any other length of it fails the read.
  using BufferFor = std::function<Pieces(size_t size_bytes)>;

  // Blocks of one data piece, and the replica that can supply them.
  struct Range {
    ReplicaId replica;
    KnownNode* node;
    bool relay;
    bool local;  // Its node is on this server.
    bool on_ssd;
    uint32_t piece;
    uint32_t first_block;
    uint32_t blocks;
    bool crowd = false;  // The relay has readers who are too many for the holders.
  };
  using Ranges = absl::InlinedVector<Range, kMaxDataPieces>;

  ChunkRead(Context& context, const HashedKey& key, uint32_t depth, BufferFor buffer_for);

  // A hit, from the first lookup or a renewal.
  void Found(const wire::LookupAnswer& answer, Instant lease_until);
  // The latest lookup was no hit. The read goes on while the replicas that it knows of may still answer.
  void NotFound(StopReason why);
  void Fail(StopReason why) { outcome_ = outcome_.value_or(why); }

  // What can be asked for now: the next wanted blocks of each piece, from its best source.
  Ranges Offers(Instant now) const;
  uint64_t BytesOf(const Range& range) const;
  // Cuts an offer down to about `target_bytes`, and takes it. It must come back through Finish.
  ReadPart Take(Range& range, uint64_t target_bytes);
  // `cancelled`: the transfer was stopped on purpose, so its breaking is no news about the replica.
  void Finish(Instant now, const Range& range, const PartResult& result, bool cancelled);

  // Whether a range that is late, and has brought nothing for `stalled`, should be taken from its source.
  bool ShouldMove(Instant now, const Range& range, Duration stalled);
  // Too many of the replicas that it knows of have failed, and only a new lookup can help; or a relay has.
  bool WantsLookup() const;
  // A relay's readers are too many to fall on the replicas. Each reports it in a lookup, and reads nothing
  // until it has been Redirected by the answer, which is null unless it was a hit.
  ReplicaId failed_relay() const { return failed_relay_; }
  void Redirected(const wire::LookupAnswer* answer);
  // This node has failed as a relay, for this chunk or another.
  void LeaveRelaysAt(const KnownNode& node);
  // It has been given no relay so far.
  bool without_relays() const { return !given_relays_; }
  // Whether a range that was asked of a holder now has a relay to come through.
  bool HasRelayFor(Instant now, const Range& range) const;
  // When a replica that is being rested may be asked again.
  Instant RestedAt(Instant now) const;

  const Key& key() const { return key_.key; }
  bool found() const { return object_.has_value(); }
  std::optional<StopReason> lost() const { return lost_; }
  // kNone once it is verified.
  std::optional<StopReason> outcome() const { return outcome_; }
  // Not yet asked for.
  uint64_t wanted_bytes() const { return outcome_ ? 0 : wanted_bytes_; }

 private:
  enum class Block : uint8_t { kWanted, kAsked, kLanded };

  struct Piece {
    Pieces memory;
    std::vector<Block> blocks;
    Checksum sum;  // Of those that have landed.
  };

  struct Source {
    wire::Location location;
    KnownNode* node;
    uint32_t piece;  // The parity's number is k.
    Instant lease_until = {};
    bool listed = true;     // By the latest lookup.
    bool was_left = false;  // For being late, and it has delivered no range since.
    int failures = 0;
    bool at_fault = false;      // It was given up for what it said or sent, and not for being out of service.
    bool had_last_try = false;  // Since bytes last landed.
    Instant rest_until = Instant::min();
    // What it has sent toward the present sums, and what it says that all its bytes sum to.
    uint64_t bytes_given = 0;
    Checksum sum_given = {};
    Checksum stored_sum = {};
    wire::SignedPlan plan = {};  // For a relay: the latest that names it.

    bool usable() const;
  };

  // The lower, the better the source.
  using Standing = std::tuple<bool, Instant, bool, size_t>;
  Standing StandingOf(Instant now, const Source* source) const;
  const Source* BestSource(Instant now, uint32_t piece, std::optional<ReplicaId> except = {}) const;
  const Source* WeakestForParity(Instant now, const Range& range) const;
  bool OthersLanded(uint32_t piece, uint32_t block) const;
  bool Readable() const;
  Source* FindSource(ReplicaId replica);
  void Mark(const Range& range, uint32_t from_block, Block state);

  void Begin(const Object& object);
  void Blame(Instant now, Source& source, const PartResult& result);
  void GiveUp(Source& source);
  void GiveLastTries();
  void LeaveRelay(Source& source);
  void Verify(Instant now);
  void FindFault(Instant now);
  void Complain(Instant now, const Source& source, bool does_not_add_up);
  void Reconsider();

  Context& context_;
  HashedKey key_;
  uint32_t depth_;
  BufferFor buffer_for_;

  std::optional<Object> object_;
  Pieces buffer_;
  Padding padding_;              // Transfers point into this, so a ChunkRead must not move once it is found.
  std::vector<Piece> pieces_;    // The data pieces.
  std::vector<Source> sources_;  // In the leader's order of preference.
  uint64_t wanted_bytes_ = 0;
  int ranges_out_ = 0;

  int moves_ = 0;
  int restarts_ = 0;
  int redirections_ = 0;
  bool given_relays_ = false;
  ReplicaId failed_relay_{};
  bool looked_since_failure_ = false;
  StopReason last_failure_ = StopReason::kUnavailable;
  std::optional<StopReason> lost_;  // Why the leader no longer offers this object.
  std::optional<StopReason> outcome_;
};

}  // namespace kvtarn::client
