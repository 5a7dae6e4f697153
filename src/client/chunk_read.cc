#include "client/chunk_read.h"

#include "base/check.h"
#include "base/probe.h"
#include "wire/convert.h"

namespace kvtarn::client {
namespace {

// A replica is given up after this many broken connections or refusals, or at once if it is missing or bad.
constexpr int kMaxFailures = 3;
constexpr int kMaxRestarts = 4;
constexpr int kMaxRedirections = 3;

uint32_t BlocksIn(uint64_t bytes) { return static_cast<uint32_t>((bytes + BlockBytes() - 1) / BlockBytes()); }

[[maybe_unused]] bool AllAre(const auto& blocks, auto state) {
  return std::ranges::all_of(blocks, [&](auto block) { return block == state; });
}

}  // namespace

ChunkRead::ChunkRead(Context& context, const HashedKey& key, uint32_t depth, BufferFor buffer_for)
    : context_(context), key_(key), depth_(depth), buffer_for_(std::move(buffer_for)) {}

// ---- What the leader says ----

void ChunkRead::Found(const wire::LookupAnswer& answer, Instant lease_until) {
  if (outcome_) return;
  const Object object = FromWire(answer.object());
  if (!object.HasValidSize()) return NotFound(StopReason::kUnavailable);
  if (object_ && object_->id != object.id) {
    // The key was evicted and published again. Bytes of two Puts must never share the buffer.
    KVTARN_REACHED("client_saw_another_object_in_mid_read");
    if (ranges_out_ > 0) return NotFound(StopReason::kMiss);
    sources_.clear();
    object_.reset();
  }
  if (!object_) Begin(object);
  if (outcome_) return;
  lost_.reset();

  for (Source& source : sources_) source.listed = source.listed && source.location.relay();
  for (const wire::Location& location : answer.locations()) {
    const ReplicaId id{location.replica()};
    Source* source = FindSource(id);
    if (source == nullptr) {
      source =
          &sources_.emplace_back(Source{location, &context_.nodes[location.node()], object_->PieceOf(id)});
    }
    source->listed = true;
    source->node = &context_.nodes[location.node()];  // It may have restarted at another address.
    given_relays_ |= location.relay();
    if (!location.relay()) source->lease_until = lease_until;
    if (location.relay()) source->plan = answer.plan();
  }
  looked_since_failure_ = true;
  if (!Readable()) GiveLastTries();
  Reconsider();
}

void ChunkRead::NotFound(StopReason why) {
  if (!object_) return Fail(why);
  if (why != StopReason::kOverloaded) lost_ = why;
  looked_since_failure_ = true;
  Reconsider();
}

// If a holder is what has failed, every relay of its piece will. So the parity's relay is tried first.
void ChunkRead::Redirected(const wire::LookupAnswer* answer) {
  failed_relay_ = {};
  if (outcome_ || answer == nullptr) return;
  KVTARN_REACHED("client_redirected_from_a_relay");
  const auto parity = std::ranges::find_if(sources_, [&](const Source& source) {
    return source.piece == pieces_.size() && source.location.relay() && source.usable();
  });
  if (parity != sources_.end()) std::rotate(sources_.begin(), parity, parity + 1);
}

void ChunkRead::LeaveRelaysAt(const KnownNode& node) {
  for (Source& source : sources_) {
    if (source.node == &node && source.location.relay() && source.usable() && !outcome_) LeaveRelay(source);
  }
}

void ChunkRead::Begin(const Object& object) {
  KVTARN_INVARIANT(ranges_out_ == 0);
  if (restarts_++ > kMaxRestarts) return Fail(last_failure_);
  if (!object_) buffer_ = buffer_for_(object.size_bytes);
  if (SizeOf(buffer_) != object.size_bytes) return Fail(StopReason::kSize);
  object_ = object;
  pieces_.clear();
  for (Pieces& memory : CutInto(buffer_, object.data_pieces, padding_)) {
    pieces_.push_back({std::move(memory), std::vector(BlocksIn(object.piece_bytes()), Block::kWanted)});
  }
  wanted_bytes_ = uint64_t{object.piece_bytes()} * object.data_pieces;
  for (Source& source : sources_) source.bytes_given = 0, source.sum_given = {};
}

// ---- Whom to ask ----

bool ChunkRead::Source::usable() const { return listed && failures < kMaxFailures; }

// A source that is delivering comes before one that is late, and of those, the one that was late longer ago
// comes first. So when all are late they are tried in turn. A reader that has been given relays is one of a
// crowd, and spares the holders. Otherwise the leader's order holds.
ChunkRead::Standing ChunkRead::StandingOf(Instant now, const Source* source) const {
  if (source == nullptr) return {true, kNever, true, sources_.size()};
  const bool relay = source->location.relay();
  const bool late = !relay && context_.nodes.IsLate(now, *source->node);
  const bool spared = given_relays_ && !relay && !source->location.local();
  return {now < source->rest_until, late ? source->node->late_at : Instant::min(), spared,
          source - sources_.data()};
}

const ChunkRead::Source* ChunkRead::BestSource(Instant now, uint32_t piece,
                                               std::optional<ReplicaId> except) const {
  const Source* best = nullptr;
  for (const Source& source : sources_) {
    if (source.piece != piece || !source.usable() || ReplicaId{source.location.replica()} == except) continue;
    if (best == nullptr || StandingOf(now, &source) < StandingOf(now, best)) best = &source;
  }
  return best;
}

bool ChunkRead::OthersLanded(uint32_t piece, uint32_t block) const {
  return std::ranges::all_of(pieces_, [&](const Piece& other) {
    return &other == &pieces_[piece] || other.blocks[block] == Block::kLanded;
  });
}

ChunkRead::Ranges ChunkRead::Offers(Instant now) const {
  Ranges offers;
  if (wanted_bytes() == 0 || failed_relay_ != ReplicaId{}) return offers;

  // Parity stands in for one piece at most, since two would wait for each other: for the one whose own source
  // is the worst, if that is worse than the parity's.
  const auto k = static_cast<uint32_t>(pieces_.size());
  std::array<const Source*, kMaxDataPieces + 1> best{};
  uint32_t rebuilt = k;
  if (object_->has_parity()) best[k] = BestSource(now, k);
  for (uint32_t piece = 0; piece < k; ++piece) {
    if (std::ranges::find(pieces_[piece].blocks, Block::kWanted) == pieces_[piece].blocks.end()) continue;
    best[piece] = BestSource(now, piece);
    if (best[k] != nullptr && StandingOf(now, best[piece]) > StandingOf(now, best[rebuilt])) rebuilt = piece;
  }

  for (uint32_t piece = 0; piece < k; ++piece) {
    const Source* source = best[piece == rebuilt ? k : piece];
    if (source == nullptr || now < source->rest_until) continue;
    const std::vector<Block>& blocks = pieces_[piece].blocks;
    const auto ready = [&](uint32_t block) {
      return blocks[block] == Block::kWanted && (piece != rebuilt || OthersLanded(piece, block));
    };
    uint32_t first = 0;
    while (first < blocks.size() && !ready(first)) ++first;
    uint32_t end = first;
    while (end < blocks.size() && ready(end)) ++end;
    if (first == end) continue;
    offers.push_back({ReplicaId{source->location.replica()}, source->node, source->location.relay(),
                      source->location.local(), source->location.tier() == wire::SSD, piece, first,
                      end - first, source->location.relay() && !source->location.for_one_server()});
  }
  return offers;
}

bool ChunkRead::HasRelayFor(Instant now, const Range& range) const {
  if (!given_relays_ || range.relay || range.local) return false;
  const Source* best = BestSource(now, range.piece);
  return best != nullptr && best->location.relay();
}

// To rebuild a range takes the parity and every other piece that has yet to land, so that way is as good as
// the worst of their sources. It is no way yet while one of them is being fetched: if that is late too, both
// would give up their places in line for a parity that can stand in for only one.
const ChunkRead::Source* ChunkRead::WeakestForParity(Instant now, const Range& range) const {
  const auto badness = [&](const Source* source) {
    return std::pair(source == nullptr || source->was_left, StandingOf(now, source));
  };
  const Source* weakest = BestSource(now, object_->data_pieces, range.replica);
  for (uint32_t piece = 0; piece < pieces_.size(); ++piece) {
    const Block block = pieces_[piece].blocks[range.first_block];
    if (piece == range.piece || block == Block::kLanded) continue;
    const Source* source = block == Block::kAsked ? nullptr : BestSource(now, piece);
    if (badness(source) > badness(weakest)) weakest = source;
  }
  return weakest;
}

// Another source takes over at once, unless it is late too or has been left before. It may merely have been
// busy then, so it gets another try once this one has stalled. But each such move waits twice as long as the
// last, because when all are swamped, moving only loses a place in their lines.
bool ChunkRead::ShouldMove(Instant now, const Range& range, Duration stalled) {
  if (outcome_) return false;
  const Source* other = BestSource(now, range.piece, range.replica);
  if (object_->has_parity()) {
    const Source* parity = WeakestForParity(now, range);
    if (StandingOf(now, parity) < StandingOf(now, other)) other = parity;
  }
  if (other == nullptr) return false;
  if (other->was_left || context_.nodes.IsLate(now, *other->node)) {
    if (stalled < context_.settings.timing.resend * (1 << std::min(moves_, 6))) return false;
    KVTARN_REACHED("client_tried_a_late_replica_again");
    ++moves_;
  }
  FindSource(range.replica)->was_left = true;
  return true;
}

// ---- Ranges ----

uint64_t ChunkRead::BytesOf(const Range& range) const {
  return std::min(range.blocks * BlockBytes(), object_->piece_bytes() - range.first_block * BlockBytes());
}

void ChunkRead::Mark(const Range& range, uint32_t from_block, Block state) {
  for (uint32_t block = range.first_block + from_block; block < range.first_block + range.blocks; ++block) {
    const uint64_t bytes = BytesOf({.first_block = block, .blocks = 1});
    if (std::exchange(pieces_[range.piece].blocks[block], state) == Block::kWanted) wanted_bytes_ -= bytes;
    if (state == Block::kWanted) wanted_bytes_ += bytes;
  }
}

ReadPart ChunkRead::Take(Range& range, uint64_t target_bytes) {
  // Equal ranges, and no sliver at the end. A relay fetches a whole piece, however little is asked of it.
  const uint64_t shares =
      range.relay ? 1 : std::max<uint64_t>(1, (BytesOf(range) + target_bytes / 2) / target_bytes);
  range.blocks = static_cast<uint32_t>((range.blocks + shares - 1) / shares);
  KVTARN_INVARIANT(AllAre(std::span(pieces_[range.piece].blocks).subspan(range.first_block, range.blocks),
                          Block::kWanted));
  Mark(range, 0, Block::kAsked);
  ++ranges_out_;

  const Source& source = *FindSource(range.replica);
  const uint64_t offset = range.first_block * BlockBytes();
  const uint64_t length = BytesOf(range);
  ReadPart part{.into = Slice(pieces_[range.piece].memory, offset, length)};
  if (source.piece != range.piece) {
    KVTARN_REACHED("client_rebuilt_a_range_from_parity");
    KVTARN_INVARIANT(OthersLanded(range.piece, range.first_block) &&
                     OthersLanded(range.piece, range.first_block + range.blocks - 1));
    context_.counters.bytes_rebuilt += length;
    for (const Piece& other : pieces_) {
      if (&other != &pieces_[range.piece])
        part.xor_with.push_back(AsConst(Slice(other.memory, offset, length)));
    }
  }
  ToWire(key_.key, part.request.mutable_key());
  part.request.set_replica(Raw(range.replica));
  part.request.set_offset(offset);
  part.request.set_length(length);
  part.request.set_depth(depth_);
  part.request.set_relay(range.relay);
  if (range.relay) *part.request.mutable_plan() = source.plan;
  part.request.set_local(source.location.local());
  return part;
}

void ChunkRead::Finish(Instant now, const Range& range, const PartResult& result, bool cancelled) {
  --ranges_out_;
  if (outcome_) return;
  KVTARN_INVARIANT(
      AllAre(std::span(pieces_[range.piece].blocks).subspan(range.first_block, range.blocks), Block::kAsked));
  Source& source = *FindSource(range.replica);
  if (result.bytes > 0) {
    pieces_[range.piece].sum += source.piece == range.piece ? result.sum : result.xored_sum;
    source.bytes_given += result.bytes;
    source.sum_given += result.sum;
    source.stored_sum = result.stored_sum;
    for (Source& each : sources_) each.had_last_try = false;
  }
  Mark(range, 0, Block::kLanded);
  if (result.status == wire::OK) source.was_left = false;
  if (result.bytes < BytesOf(range)) {
    if (result.bytes > 0) KVTARN_REACHED("client_resumed_a_broken_range");
    Mark(range, BlocksIn(result.bytes), Block::kWanted);
    if (!cancelled || result.status != wire::BROKEN) Blame(now, source, result);
  }
  if (wanted_bytes_ == 0 && ranges_out_ == 0) Verify(now);
  Reconsider();
}

// ---- What went wrong ----

void ChunkRead::Blame(Instant now, Source& source, const PartResult& result) {
  const wire::TransferStatus status = result.status;
  if (source.failures >= kMaxFailures) return;
  if (source.location.relay()) {
    LeaveRelay(source);
  } else if (status == wire::NO_REPLICA || status == wire::DAMAGED) {
    if (status == wire::NO_REPLICA) ++context_.counters.missing_replicas;
    GiveUp(source);
    last_failure_ = status == wire::DAMAGED ? StopReason::kCorrupt : StopReason::kMiss;
    if (result.unreadable) last_failure_ = StopReason::kUnavailable;
    Complain(now, source, false);
  } else if (status == wire::BEHIND) {
    GiveUp(source);
    last_failure_ = StopReason::kOverloaded;
  } else {
    if (now < source.rest_until) return;  // Ranges that fail together count once.
    ++source.failures;
    source.rest_until = now + context_.random.Jitter(context_.settings.timing.resend / 10 * source.failures);
    last_failure_ = status == wire::BUSY ? StopReason::kOverloaded : StopReason::kUnavailable;
  }
  looked_since_failure_ = false;
}

void ChunkRead::GiveUp(Source& source) {
  source.failures = kMaxFailures;
  source.at_fault = true;
}

// A node that was out of service earlier in the call may have restarted since, as in a roll.
void ChunkRead::GiveLastTries() {
  for (Source& source : sources_) {
    if (source.listed && !source.usable() && !source.at_fault && !std::exchange(source.had_last_try, true))
      source.failures = kMaxFailures - 1;
  }
}

void ChunkRead::LeaveRelay(Source& source) {
  GiveUp(source);
  ++context_.counters.relays_failed;
  if (failed_relay_ == ReplicaId{} && redirections_++ < kMaxRedirections)
    failed_relay_ = ReplicaId{source.location.replica()};
}

void ChunkRead::Verify(Instant now) {
  KVTARN_INVARIANT(
      std::ranges::all_of(pieces_, [](const Piece& piece) { return AllAre(piece.blocks, Block::kLanded); }));
  absl::InlinedVector<Checksum, kMaxDataPieces> sums;
  for (const Piece& piece : pieces_) sums.push_back(piece.sum);
  if (ChecksumOf(sums, key_.binding) == object_->checksum || KVTARN_MUTANT("no_checksum")) {
    outcome_ = StopReason::kNone;
    ++context_.counters.chunks_restored;
    context_.counters.bytes_restored += object_->size_bytes;
    return;
  }
  KVTARN_REACHED("client_checksum_failed");
  ++context_.counters.checksum_failures;
  last_failure_ = StopReason::kCorrupt;
  looked_since_failure_ = false;
  FindFault(now);
  Begin(*object_);
}

// A replica that sent all its bytes shows by its own sum whether they were the ones that it was given. One
// that sent only some may be at fault or not: its node rechecks it, and the next try tells.
void ChunkRead::FindFault(Instant now) {
  Source* last_sound = nullptr;  // By piece, so the parity if that was used.
  bool suspected = false;
  for (Source& source : sources_) {
    if (source.bytes_given == 0) continue;
    const bool whole = source.bytes_given == object_->piece_bytes();
    if (source.location.relay()) {
      LeaveRelay(source);  // Its word for its sum is no better than its bytes.
    } else if (whole && source.sum_given == source.stored_sum) {
      if (last_sound == nullptr || source.piece > last_sound->piece) last_sound = &source;
      continue;
    } else {
      Complain(now, source, false);
      if (whole) GiveUp(source);
    }
    suspected = true;
  }
  if (suspected || last_sound == nullptr) return;
  // Each replica is what its node says, yet together they are not the object. Either its writer was at fault,
  // or something else is writing to this buffer, and so to the pieces from which a range was rebuilt.
  Complain(now, *last_sound, true);
  GiveUp(*last_sound);
}

void ChunkRead::Complain(Instant now, const Source& source, bool does_not_add_up) {
  if (now < source.lease_until) ++context_.counters.guards_fired_under_lease;
  wire::Complaint& complaint = *context_.pending_requests.ToLeaderOf(key_.key).add_complaints();
  ToWire(key_.key, complaint.mutable_key());
  complaint.set_replica(source.location.replica());
  complaint.set_does_not_add_up(does_not_add_up);
  if (does_not_add_up && !object_->has_parity()) ToWire(key_.binding, complaint.mutable_binding());
}

// Whether the sources that are left can supply every block that has not landed.
bool ChunkRead::Readable() const {
  std::array<bool, kMaxDataPieces + 1> supplied{};
  for (const Source& source : sources_) supplied[source.piece] |= source.usable();
  const size_t k = pieces_.size();
  size_t unsupplied = 0;
  for (size_t piece = 0; piece < k; ++piece) {
    const auto landed = [](Block block) { return block == Block::kLanded; };
    unsupplied += !supplied[piece] && !std::ranges::all_of(pieces_[piece].blocks, landed);
  }
  return unsupplied <= (supplied[k] ? 1 : 0);
}

void ChunkRead::Reconsider() {
  if (outcome_ || ranges_out_ > 0 || !looked_since_failure_ || Readable()) return;
  Fail(last_failure_ == StopReason::kCorrupt ? last_failure_ : lost_.value_or(last_failure_));
}

bool ChunkRead::WantsLookup() const {
  if (failed_relay_ != ReplicaId{}) return true;
  return object_ && !outcome_ && !looked_since_failure_ && !Readable();
}

Instant ChunkRead::RestedAt(Instant now) const {
  Instant earliest = kNever;
  for (const Source& source : sources_) {
    if (source.rest_until > now) earliest = std::min(earliest, source.rest_until);
  }
  return earliest;
}

ChunkRead::Source* ChunkRead::FindSource(ReplicaId replica) {
  const auto it =
      std::ranges::find(sources_, Raw(replica), [](auto& each) { return each.location.replica(); });
  return it == sources_.end() ? nullptr : &*it;
}

}  // namespace kvtarn::client
