// Reading the chunks that one object holds, which are several if it is a run: which bytes are still wanted,
// which replicas to ask, and whether what came adds up to each chunk's checksum. This is the client's only
// way from a replica to a caller's buffer (R4). Bytes that are packed, or are for a slot, land elsewhere, and
// the restore then has them delivered (deliveries.h).
//
// The object is k data pieces (base/parity.h), of which a whole copy is the case k = 1, and each piece is a
// row of blocks. A block can come from any replica of its piece. If there is parity, it can also come
// from the same block of that, once the same block of every other data piece has landed.
//
// A block that two pieces lack takes three steps, and no memory but the buffer. The second parity is *parked*
// in the place of one. With that, the first parity gives the other. Only one is lacking then.
//
// No block is ever asked of two sources at once, since a bad one could overwrite bytes that had already been
// summed. A block that has landed stays as it is until its whole chunk starts over, with nothing on its way.
//
// The reason is that bytes are summed as they land, and the buffer is not read again to verify it. If a late
// range were simply asked of a second source as well:
//   1. The second source delivers it. Its bytes are right, and are added to the sum.
//   2. The first, whose replica is damaged, wakes up and writes its own bytes over them.
//   3. The sum matches the writer's checksum, and the caller gets wrong bytes.
// So a late range is first cancelled, and its blocks are wanted again only when it has come back through
// Finish. A block goes from wanted to asked (Take), and from there to landed or back to wanted (Finish). A
// chunk is verified as soon as all its blocks have landed. If that fails, it waits for the other chunks, and
// then the read finds whom to blame and starts it over.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>

#include "base/parity.h"
#include "client/call.h"

namespace kvtarn::client {

// One key of a restore. Transfers point into it, so it must not move.
struct Chunk {
  // Gives the memory for a chunk of this size. Any other length of it fails the read.
  using BufferFor = std::function<Pieces(size_t size_bytes)>;

  HashedKey key;
  BufferFor buffer_for;
  std::optional<StopReason> outcome = {};  // kNone once it is verified.
  bool found = false;
  // If set before it is admitted, its stored bytes land here, in memory that other processes can write to.
  std::span<std::byte> slot = {};
  // Its outcome is kNone, but its stored bytes have yet to be delivered. Whoever does that clears this.
  bool undelivered = false;
  Staging::Buffer staging = {};  // Where they land otherwise, if they are packed and there was room.

  // The rest belong to its ChunkRead.
  uint32_t member = 0;
  Checksum checksum = {};
  wire::Pass pass = {};  // From its own latest hit. A neighbour's may be from after its Remove.
  Pieces buffer = {};    // The caller's, for the raw bytes.
  Pieces memory = {};    // Where its stored bytes land, and then its padding. Empty until some are asked for.
  Padding padding = {};
  std::array<Checksum, kMaxDataPieces> sums = {};  // Of the blocks that have landed, by piece.
  bool spoiled = false;                            // All have, and they do not add up.
  bool looked_since_failure = false;
  std::optional<StopReason> lost = {};  // Why the leader no longer offers it.
};

class ChunkRead {
 public:
  // How a range's bytes are come by.
  enum class Way : uint8_t { kAsTheyAre, kRebuilt, kParked, kRebuiltBesideParked };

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
    Way way = Way::kAsTheyAre;
    uint32_t parked_piece = 0;  // With kRebuiltBesideParked.
  };
  using Ranges = absl::InlinedVector<Range, kDataPiecesPerParity>;

  ChunkRead(Context& context, uint32_t depth) : context_(context), depth_(depth) {}

  // Whether a hit is for one more member of the run that this is still reading.
  bool HasPlaceFor(const wire::LookupAnswer& answer) const;
  // A hit, from the chunk's first lookup or a renewal.
  void Found(Chunk& chunk, const wire::LookupAnswer& answer, Instant asked_at, Duration term);
  // Its latest lookup was no hit. The read goes on while the replicas that it knows of may still answer.
  void NotFound(Chunk& chunk, StopReason why);
  // None of a chunk's bytes is asked for before this.
  void Admit(const Chunk& chunk);
  // This slot is said to have its stored bytes, so that they need only be delivered. It has not been
  // admitted.
  void FoundIn(Chunk& chunk, std::span<std::byte> slot);
  // Its slot did not deliver. It is as it was before it had one, and must be admitted again.
  void ReadAgain(Chunk& chunk);
  // Its stored bytes added up, and did not unpack.
  void ComplainOfPacking(const Chunk& chunk);
  void Fail(Chunk& chunk, StopReason why);
  void Fail(StopReason why);
  // Fails the chunks that the leader no longer offers. Returns whether there were any.
  bool FailLost();

  // What can be asked for now: the next wanted blocks of each piece, from its best source.
  Ranges Offers(Instant now) const;
  uint64_t BytesOf(const Range& range) const;
  // Cuts an offer down to about `target_bytes`, and takes it. It must come back through Finish.
  ReadPart Take(Range& range, uint64_t target_bytes);
  void Finish(Instant now, const Range& range, const PartResult& result, Ending ending);
  // Starts over the chunks that did not add up, if no other has bytes to come. Call it after a chunk has
  // failed.
  void StartOverIfStuck(Instant now);

  // Whether a range that is late, and has brought nothing for `stalled`, should be taken from its source.
  bool ShouldMove(Instant now, const Range& range, Duration stalled);
  // Too many of the replicas that it knows of have failed, and only a new lookup can help; or a relay has.
  bool WantsLookup(const Chunk& chunk) const;
  // A relay's readers are too many to fall on the replicas. Each reports it in one chunk's lookup, and reads
  // nothing until it has been Redirected by the answer, which is null unless it was a hit.
  ReplicaId RelayToReport(const Chunk& chunk) const;
  void Redirected(const wire::LookupAnswer* answer);
  // This node has failed as a relay, for this chunk or another.
  void LeaveRelaysAt(const KnownNode& node);
  // It has been given no relay so far.
  bool without_relays() const { return !given_relays_; }
  // Whether a range that was asked of a holder now has a relay to come through.
  bool HasRelayFor(Instant now, const Range& range) const;
  // When a replica that is being rested may be asked again.
  Instant RestedAt(Instant now) const;

  // Once a chunk has been found.
  const Object& object() const { return *object_; }
  StoredForm FormOf(const Chunk& chunk) const;
  // Those that have been found, in that order.
  std::span<Chunk* const> chunks() const { return chunks_; }
  // None of them lacks its outcome.
  bool ended() const { return open_chunks_ == 0; }
  bool has_ranges_out() const { return ranges_out_ > 0; }
  bool has_unneeded_ranges() const { return ended() && has_ranges_out(); }
  // Not yet asked for.
  uint64_t wanted_bytes() const { return wanted_bytes_; }

 private:
  // A block is unneeded if no chunk lacks it, and deferred until its chunk is admitted. A parked one is
  // wanted too, and is pinned while a transfer reads the parity that lies in its place.
  enum class Block : uint8_t { kUnneeded, kDeferred, kWanted, kParked, kPinned, kAsked, kLanded };

  struct Piece {
    absl::InlinedVector<Block, 16> blocks;
  };

  struct Source {
    wire::Location location;
    KnownNode* node;
    uint32_t piece;  // The parities' numbers begin at k.
    Instant lease_until = {};
    bool listed = true;     // By the latest lookup.
    bool was_left = false;  // For being late, and it has delivered no range since.
    int failures = 0;
    bool in_doubt = false;      // The present try does without it if it can, however late the others are.
    bool at_fault = false;      // It was given up for what it said or sent, and not for being out of service.
    bool had_last_try = false;  // Since bytes last landed.
    Instant rest_until = Instant::min();
    // What it has sent toward the present sums, and what it says that all its bytes sum to.
    uint64_t bytes_given = 0;
    Checksum sum_given = {};
    Checksum stored_sum = {};
    bool may_have_given_twice = false;  // As a parity does for two pieces. Its sum then shows nothing.
    wire::SignedPlan plan = {};         // For a relay: the latest that names it.

    bool usable() const;
    void ForgetGiven();
  };

  // The lower, the better the source.
  using Standing = std::tuple<bool, Instant, bool, size_t>;
  Standing StandingOf(Instant now, const Source* source) const;
  const Source* BestSource(Instant now, uint32_t piece, std::optional<ReplicaId> except = {}) const;
  const Source* WeakestForParity(Instant now, const Range& range) const;
  bool OthersLanded(uint32_t piece, uint32_t block, std::optional<uint32_t> except = {}) const;
  // Nothing if the block has to wait. `fellow` is the other piece that is being rebuilt, if there are two.
  std::optional<Way> WayToRebuild(uint32_t piece, uint32_t block, std::optional<uint32_t> fellow) const;
  void Doubt(std::span<const ReplicaId> suspects);
  bool Readable() const;
  Source* FindSource(ReplicaId replica);
  void Mark(const Range& range, uint32_t from_block, Block state);
  void Mark(const Chunk& chunk, Block state);
  void MarkParked(const Range& range, Block state);
  void PrepareToRebuild(const Range& range, const Source& source, ReadPart& part);
  void Set(Block& block, uint64_t bytes, Block state);
  static bool IsWanted(Block block) { return block == Block::kWanted || block == Block::kParked; }
  static bool IsLacking(Block block) { return block != Block::kUnneeded && block != Block::kLanded; }
  void ChooseMemory(Chunk& chunk, bool may_stage);
  Pieces MemoryOf(uint32_t piece, uint64_t offset, uint64_t length);
  void AddPasses(wire::Read& request) const;

  void Begin(const Object& object);
  void Join(Chunk& chunk, const wire::LookupAnswer& answer);
  void Reset(Chunk& chunk);
  void AddSums(const Range& range, const StrideSums& sums);
  void NoteFailure(Instant now);
  void Blame(Instant now, Source& source, const PartResult& result, Ending ending);
  void GiveUp(Source& source);
  void GiveLastTries();
  void LeaveRelay(Source& source);
  void NoteBusyRelay(Instant now);
  void Verify(Chunk& chunk);
  void FindFault(Instant now);
  void Complain(Instant now, const Source& source, bool does_not_add_up);
  void Reconsider();

  Context& context_;
  uint32_t depth_;

  std::optional<Object> object_;
  BlockGrid grid_;
  std::vector<Chunk*> chunks_;
  std::vector<Chunk*> members_;  // The same by their places in the object. The other places are null.
  size_t open_chunks_ = 0;
  std::vector<Piece> pieces_;    // The data pieces.
  std::vector<Source> sources_;  // In the leader's order of preference.
  uint64_t wanted_bytes_ = 0;
  int ranges_out_ = 0;

  int moves_ = 0;
  int restarts_ = 0;
  int redirections_ = 0;
  bool given_relays_ = false;
  bool shuns_relays_ = false;
  Instant first_busy_relay_at_ = kNever;
  ReplicaId failed_relay_{};
  StopReason last_failure_ = StopReason::kUnavailable;
  Instant failed_at_ = Instant::min();
};

}  // namespace kvtarn::client
