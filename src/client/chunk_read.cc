#include "client/chunk_read.h"

#include <bitset>

#include "base/check.h"
#include "base/probe.h"
#include "wire/convert.h"

namespace kvtarn::client {
namespace {

// A replica is given up after this many broken connections or refusals, or at once if it is missing or bad.
constexpr int kMaxFailures = 3;
constexpr int kMaxRestarts = 4;
constexpr int kMaxRedirections = 3;

bool AllAre(const auto& blocks, auto state) {
  return std::ranges::all_of(blocks, [&](auto block) { return block == state; });
}

}  // namespace

// ---- What the leader says ----

bool ChunkRead::HasPlaceFor(const wire::LookupAnswer& answer) const {
  return !ended() && object_->id == ObjectId{answer.object().id()} &&
         object_->key == FromWire(answer.object().key()) && answer.member() < members_.size() &&
         members_[answer.member()] == nullptr;
}

void ChunkRead::Found(Chunk& chunk, const wire::LookupAnswer& answer, Instant asked_at, Duration term) {
  if (chunk.outcome) return;
  if (!object_ || object_->id != ObjectId{answer.object().id()}) {
    const Object object = FromWire(answer.object());
    if (!object.HasValidSize() || answer.member() >= object.key_count())
      return NotFound(chunk, StopReason::kUnavailable);
    if (object_) {
      // The key was evicted and published again. Bytes of two Puts must never share the buffer.
      KVTARN_REACHED("client_saw_another_object_in_mid_read");
      if (ranges_out_ > 0 || chunks_.size() > 1) return NotFound(chunk, StopReason::kMiss);
      if (restarts_++ >= kMaxRestarts) return Fail(chunk, last_failure_);
    }
    Begin(object);
  }
  if (!chunk.found || chunks_.empty()) Join(chunk, answer);
  if (chunk.outcome) return;
  chunk.lost.reset();
  chunk.pass = answer.pass();  // It comes as only its proof.
  chunk.pass.set_members(answer.live_members());
  chunk.pass.set_object_id(answer.object().id());

  for (Source& source : sources_) source.listed = source.listed && source.location.relay();
  for (const wire::Location& location : answer.locations()) {
    if (location.relay() && shuns_relays_) continue;
    const ReplicaId id{location.replica()};
    Source* source = FindSource(id);
    if (source == nullptr) {
      source =
          &sources_.emplace_back(Source{location, &context_.nodes[location.node()], object_->PieceOf(id)});
    }
    source->listed = true;
    source->node = &context_.nodes[location.node()];  // It may have restarted at another address.
    given_relays_ |= location.relay();
    if (!location.relay()) source->lease_until = asked_at + term;
    if (location.relay()) source->plan = answer.plan();
  }
  // An answer from before the failure may name replicas that have moved since.
  chunk.looked_since_failure = asked_at >= failed_at_ || KVTARN_MUTANT("late_answer_ends_read");
  if (!Readable()) GiveLastTries();
  Reconsider();
}

void ChunkRead::NotFound(Chunk& chunk, StopReason why) {
  if (!chunk.found) return Fail(chunk, why);
  if (why != StopReason::kOverloaded) chunk.lost = why;
  chunk.looked_since_failure = true;
  Reconsider();
}

void ChunkRead::Admit(const Chunk& chunk) {
  if (!chunk.found || chunk.outcome) return;
  if (pieces_.front().blocks[size_t{chunk.member} * grid_.blocks_per_stride()] == Block::kDeferred)
    Mark(chunk, Block::kWanted);
}

void ChunkRead::FoundIn(Chunk& chunk, std::span<std::byte> slot) {
  KVTARN_INVARIANT(!chunk.outcome && chunk.memory.empty());
  Fail(chunk, StopReason::kNone);
  chunk.slot = slot;
  chunk.undelivered = true;
}

void ChunkRead::ReadAgain(Chunk& chunk) {
  KVTARN_INVARIANT(chunk.undelivered);
  if (open_chunks_++ == 0) {
    for (Source& source : sources_) source.ForgetGiven();
  }
  chunk.outcome.reset();
  chunk.undelivered = false;
  Reset(chunk);
}

StoredForm ChunkRead::FormOf(const Chunk& chunk) const {
  return {.object = object_->id,
          .size_bytes = object_->member_bytes(),
          .data_pieces = object_->data_pieces,
          .member = chunk.member,
          .unpacked_bytes = object_->unpacked_bytes,
          .checksum = chunk.checksum,
          .binding = chunk.key.BindingFor(object_->unpacked_bytes)};
}

void ChunkRead::Fail(Chunk& chunk, StopReason why) {
  if (chunk.outcome) return;
  chunk.outcome = why;
  if (!chunk.found) return;
  --open_chunks_;
  Mark(chunk, Block::kUnneeded);
}

void ChunkRead::Fail(StopReason why) {
  for (Chunk* chunk : chunks_) Fail(*chunk, why);
}

bool ChunkRead::FailLost() {
  const size_t open = open_chunks_;
  for (Chunk* chunk : chunks_) {
    if (chunk->lost) Fail(*chunk, *chunk->lost);
  }
  return open_chunks_ < open;
}

ReplicaId ChunkRead::RelayToReport(const Chunk& chunk) const {
  if (failed_relay_ == ReplicaId{} || chunk.outcome) return {};
  const auto is_open = [](const Chunk* each) { return !each->outcome; };
  return *std::ranges::find_if(chunks_, is_open) == &chunk ? failed_relay_ : ReplicaId{};
}

// If a holder is what has failed, every relay of its piece will. So the parity's relay is tried first.
void ChunkRead::Redirected(const wire::LookupAnswer* answer) {
  failed_relay_ = {};
  if (ended() || answer == nullptr) return;
  KVTARN_REACHED("client_redirected_from_a_relay");
  const auto parity = std::ranges::find_if(sources_, [&](const Source& source) {
    return source.piece >= pieces_.size() && source.location.relay() && source.usable();
  });
  if (parity != sources_.end()) std::rotate(sources_.begin(), parity, parity + 1);
}

void ChunkRead::LeaveRelaysAt(const KnownNode& node) {
  for (Source& source : sources_) {
    if (source.node == &node && source.location.relay() && source.usable() && !ended()) LeaveRelay(source);
  }
}

void ChunkRead::Begin(const Object& object) {
  KVTARN_INVARIANT(ranges_out_ == 0);
  object_ = object;
  grid_ = BlockGrid(object.stride());
  chunks_.clear();
  chunks_.reserve(object.key_count());
  members_.assign(object.key_count(), nullptr);
  pieces_.assign(object.data_pieces, {});
  for (Piece& piece : pieces_) piece.blocks.assign(grid_.BlockAt(object.piece_bytes()), Block::kUnneeded);
  sources_.clear();
  sources_.reserve(object.piece_count());
  open_chunks_ = wanted_bytes_ = 0;
}

void ChunkRead::Join(Chunk& chunk, const wire::LookupAnswer& answer) {
  chunk.found = true;
  chunk.member = answer.member();
  chunks_.push_back(members_[chunk.member] = &chunk);
  ++open_chunks_;
  chunk.buffer = chunk.buffer_for(object_->raw_bytes());
  if (SizeOf(chunk.buffer) != object_->raw_bytes()) return Fail(chunk, StopReason::kSize);
  chunk.checksum = object_->is_run() ? FromWire(answer.member_checksum()) : object_->checksum;
  Reset(chunk);
}

void ChunkRead::Reset(Chunk& chunk) {
  chunk.slot = {};
  chunk.staging.reset();
  chunk.memory.clear();
  chunk.sums = {};
  chunk.spoiled = false;
  Mark(chunk, Block::kDeferred);
}

// ---- Ranges ----

uint64_t ChunkRead::BytesOf(const Range& range) const {
  return grid_.OffsetOf(range.first_block + range.blocks) - grid_.OffsetOf(range.first_block);
}

void ChunkRead::Set(Block& block, uint64_t bytes, Block state) {
  const auto unasked = [](Block each) { return IsLacking(each) && each != Block::kAsked; };
  if (unasked(std::exchange(block, state))) wanted_bytes_ -= bytes;
  if (unasked(state)) wanted_bytes_ += bytes;
}

// A chunk may have failed while its blocks were on their way.
void ChunkRead::Mark(const Range& range, uint32_t from_block, Block state) {
  for (uint32_t index = from_block; index < range.first_block + range.blocks; ++index) {
    Block& block = pieces_[range.piece].blocks[index];
    if (block != Block::kUnneeded) Set(block, BytesOf({.first_block = index, .blocks = 1}), state);
  }
}

void ChunkRead::MarkParked(const Range& range, Block state) {
  if (range.way != Way::kRebuiltBesideParked) return;
  Range beside = range;
  beside.piece = range.parked_piece;
  Mark(beside, range.first_block, state);
}

void ChunkRead::Mark(const Chunk& chunk, Block state) {
  const uint32_t blocks = grid_.blocks_per_stride();
  for (uint32_t index = chunk.member * blocks; index < (chunk.member + 1) * blocks; ++index) {
    const uint64_t bytes = BytesOf({.first_block = index, .blocks = 1});
    for (Piece& piece : pieces_) Set(piece.blocks[index], bytes, state);
  }
}

// A read does not wait for the staging, which a restore that is last in the link's order may have filled.
// Packed bytes then land in the caller's buffer, at the price of one more copy.
void ChunkRead::ChooseMemory(Chunk& chunk, bool may_stage) {
  const uint32_t bytes = object_->member_bytes();
  if (object_->is_packed() && chunk.slot.empty() && may_stage)
    chunk.staging = context_.read_staging.Take(bytes);
  const std::span<std::byte> elsewhere = chunk.staging ? *chunk.staging : chunk.slot;
  chunk.memory = elsewhere.empty() ? Slice(chunk.buffer, 0, bytes) : Pieces{elsewhere};
  KVTARN_CHECK(SizeOf(chunk.memory) == bytes);
  if (bytes % object_->data_pieces != 0) chunk.memory.emplace_back(chunk.padding);
}

Pieces ChunkRead::MemoryOf(uint32_t piece, uint64_t offset, uint64_t length) {
  const uint64_t stride = grid_.stride();
  const bool may_stage = context_.read_staging.has_room();  // For all of a run's members alike.
  Pieces memory;
  memory.reserve(length / stride + 1);
  for (uint64_t member = offset / stride, within = offset % stride; length > 0; ++member, within = 0) {
    const uint64_t bytes = std::min(length, stride - within);
    if (members_[member]->memory.empty()) ChooseMemory(*members_[member], may_stage);
    AppendSlice(members_[member]->memory, piece * stride + within, bytes, memory);
    length -= bytes;
  }
  return memory;
}

ReadPart ChunkRead::Take(Range& range, uint64_t target_bytes) {
  // Equal ranges, and no sliver at the end. A relay fetches a whole piece, however little is asked of it.
  const uint64_t shares =
      range.relay ? 1 : std::max<uint64_t>(1, (BytesOf(range) + target_bytes / 2) / target_bytes);
  range.blocks = static_cast<uint32_t>((range.blocks + shares - 1) / shares);
  KVTARN_INVARIANT(std::ranges::all_of(
      std::span(pieces_[range.piece].blocks).subspan(range.first_block, range.blocks), IsWanted));
  Mark(range, range.first_block, Block::kAsked);
  MarkParked(range, Block::kPinned);
  ++ranges_out_;

  const Source& source = *FindSource(range.replica);
  const uint64_t offset = grid_.OffsetOf(range.first_block);
  const uint64_t length = BytesOf(range);
  ReadPart part{.into = MemoryOf(range.piece, offset, length), .grid = grid_};
  if (range.way == Way::kRebuilt || range.way == Way::kRebuiltBesideParked)
    PrepareToRebuild(range, source, part);
  ToWire(object_->key, part.request.mutable_key());
  part.request.set_replica(Raw(range.replica));
  part.request.set_offset(offset);
  part.request.set_length(length);
  part.request.set_depth(depth_);
  part.request.set_relay(range.relay);
  if (range.relay) *part.request.mutable_plan() = source.plan;
  part.request.set_local(source.location.local());
  AddPasses(part.request);
  return part;
}

void ChunkRead::PrepareToRebuild(const Range& range, const Source& source, ReadPart& part) {
  KVTARN_REACHED("client_rebuilt_a_range_from_parity");
  std::optional<uint32_t> parked;
  if (range.way == Way::kRebuiltBesideParked) {
    KVTARN_REACHED("client_rebuilt_two_pieces");
    parked = range.parked_piece;
  }
  KVTARN_INVARIANT(OthersLanded(range.piece, range.first_block, parked) &&
                   OthersLanded(range.piece, range.first_block + range.blocks - 1, parked));
  const uint64_t length = BytesOf(range);
  context_.counters.bytes_rebuilt += length;
  absl::InlinedVector<uint32_t, kMaxDataPieces> known = {source.piece};
  for (uint32_t other = 0; other < pieces_.size(); ++other) {
    if (other == range.piece) continue;
    part.xor_with.push_back(AsConst(MemoryOf(other, grid_.OffsetOf(range.first_block), length)));
    known.push_back(other == parked ? object_->data_pieces + 1 : other);
  }
  part.factors = FactorsFor(range.piece, known);
}

void ChunkRead::AddPasses(wire::Read& request) const {
  MemberSet named = 0;
  const uint64_t end = uint64_t{request.offset()} + request.length();
  for (uint64_t member = request.offset() / grid_.stride(); member * grid_.stride() < end; ++member) {
    const wire::Pass& pass = members_[member]->pass;
    if ((pass.members() & ~named & OnlyMember(member)) == 0) continue;
    *request.add_passes() = pass;
    named |= pass.members();
  }
}

void ChunkRead::Finish(Instant now, const Range& range, const PartResult& result, Ending ending) {
  --ranges_out_;
  if (ended()) return;
  KVTARN_INVARIANT(
      std::ranges::all_of(std::span(pieces_[range.piece].blocks).subspan(range.first_block, range.blocks),
                          [](Block block) { return block == Block::kAsked || block == Block::kUnneeded; }));
  Source& source = *FindSource(range.replica);
  if (result.bytes > 0) {
    source.bytes_given += result.bytes;
    source.sum_given += result.sum;
    source.stored_sum = result.stored_sum;
    source.may_have_given_twice |= range.way == Way::kParked || range.way == Way::kRebuiltBesideParked;
    for (Source& each : sources_) each.had_last_try = false;
  }
  Mark(range, range.first_block, range.way == Way::kParked ? Block::kParked : Block::kLanded);
  MarkParked(range, Block::kParked);
  if (result.status == wire::OK) source.was_left = false;
  if (result.bytes < BytesOf(range)) {
    if (result.bytes > 0) KVTARN_REACHED("client_resumed_a_broken_range");
    Mark(range, grid_.BlockAt(grid_.OffsetOf(range.first_block) + result.bytes), Block::kWanted);
    if (ending != Ending::kNoNews && ending != Ending::kLate) Blame(now, source, result, ending);
  }
  if (range.way != Way::kParked || KVTARN_MUTANT("parked_parity_is_summed"))
    AddSums(range, result.stride_sums);
  StartOverIfStuck(now);
  Reconsider();
}

void ChunkRead::AddSums(const Range& range, const StrideSums& sums) {
  size_t member = range.first_block / grid_.blocks_per_stride();
  for (const Checksum& sum : sums) {
    Chunk& chunk = *members_[member++];
    chunk.sums[range.piece] += sum;
    Verify(chunk);
  }
}

void ChunkRead::Verify(Chunk& chunk) {
  const size_t blocks = grid_.blocks_per_stride();
  const auto landed = [&](const Piece& piece) {
    return AllAre(std::span(piece.blocks).subspan(chunk.member * blocks, blocks), Block::kLanded);
  };
  if (!std::ranges::all_of(pieces_, landed)) return;
  const bool unchecked =
      KVTARN_MUTANT("no_checksum") || (chunk.member > 0 && KVTARN_MUTANT("only_first_member_checked"));
  if (ChecksumOf(std::span(chunk.sums).first(pieces_.size()), FormOf(chunk).binding) != chunk.checksum &&
      !unchecked) {
    KVTARN_REACHED("client_checksum_failed");
    ++(chunk.slot.empty() ? context_.counters.checksum_failures : context_.counters.bad_near_copies);
    chunk.spoiled = true;
    return;
  }
  chunk.outcome = StopReason::kNone;
  --open_chunks_;
  chunk.undelivered = object_->is_packed() || !chunk.slot.empty();
  if (chunk.undelivered) return;
  ++context_.counters.chunks_restored;
  context_.counters.bytes_restored += object_->member_bytes();
}

// ---- What went wrong ----

bool ChunkRead::Source::usable() const { return listed && failures < kMaxFailures; }

void ChunkRead::Source::ForgetGiven() {
  bytes_given = 0;
  sum_given = {};
  may_have_given_twice = false;
}

void ChunkRead::Blame(Instant now, Source& source, const PartResult& result, Ending ending) {
  const wire::TransferStatus status = result.status;
  if (source.failures >= kMaxFailures) return;
  if (source.location.relay()) {
    LeaveRelay(source);
    if (status == wire::BUSY) NoteBusyRelay(now);
  } else if (ending == Ending::kBadCopy) {
    if (status == wire::NO_REPLICA) ++context_.counters.missing_replicas;
    GiveUp(source);
    last_failure_ = status == wire::DAMAGED ? StopReason::kCorrupt : StopReason::kMiss;
    if (result.unreadable) last_failure_ = StopReason::kUnavailable;
    Complain(now, source, false);
  } else if (ending == Ending::kTurnedAway) {
    GiveUp(source);
    last_failure_ = StopReason::kOverloaded;
  } else {
    if (now < source.rest_until) return;  // Ranges that fail together count once.
    ++source.failures;
    source.rest_until = now + context_.random.Jitter(context_.settings.timing.resend / 10 * source.failures);
    last_failure_ = status == wire::BUSY ? StopReason::kOverloaded : StopReason::kUnavailable;
  }
  NoteFailure(now);
}

void ChunkRead::NoteFailure(Instant now) {
  failed_at_ = now;
  for (Chunk* chunk : chunks_) chunk->looked_since_failure = false;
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

// A relay that lacks memory refuses only after a claim term. If the next does so too, the whole pool probably
// lacks it, and further tries would use up the call's time. Refusals that come together count as one.
void ChunkRead::NoteBusyRelay(Instant now) {
  first_busy_relay_at_ = std::min(first_busy_relay_at_, now);
  if (now - first_busy_relay_at_ < context_.settings.timing.claim_term / 2 ||
      KVTARN_MUTANT("reader_waits_for_every_busy_relay"))
    return;
  shuns_relays_ = true;
  failed_relay_ = {};
  for (Source& source : sources_) {
    if (source.location.relay()) GiveUp(source);
  }
}

void ChunkRead::StartOverIfStuck(Instant now) {
  const auto spoiled = [](const Chunk* chunk) { return chunk->spoiled && !chunk->outcome; };
  const auto wants = [](const Piece& piece) { return std::ranges::any_of(piece.blocks, IsWanted); };
  if (ranges_out_ > 0 || std::ranges::none_of(chunks_, spoiled) || std::ranges::any_of(pieces_, wants))
    return;
  // Another process may have written to a slot. So nobody is blamed before a try in private memory.
  const auto in_slot = [&](const Chunk* chunk) { return spoiled(chunk) && !chunk->slot.empty(); };
  if (std::ranges::none_of(chunks_, in_slot) || KVTARN_MUTANT("replica_blamed_for_a_slot")) {
    last_failure_ = StopReason::kCorrupt;
    NoteFailure(now);
    FindFault(now);
    // Enough to do without each data piece in turn.
    if (restarts_++ >= std::max<int>(kMaxRestarts, static_cast<int>(pieces_.size())))
      return Fail(last_failure_);
  }
  for (Source& source : sources_) source.ForgetGiven();
  for (Chunk* chunk : chunks_) {
    if (chunk->outcome || !std::exchange(chunk->spoiled, false)) continue;
    if (!chunk->slot.empty()) Reset(*chunk);
    chunk->sums = {};
    Mark(*chunk, Block::kWanted);
  }
}

// A replica that sent all its bytes shows by its own sum whether they were the ones that it was given. One
// that sent only some may be at fault or not: its node rechecks it, and the next tries do without
// each such replica in turn.
void ChunkRead::FindFault(Instant now) {
  Source* last_sound = nullptr;  // By piece, so a parity if any was used.
  std::vector<ReplicaId> in_doubt;
  bool suspected = false;
  for (Source& source : sources_) {
    if (source.bytes_given == 0) continue;
    const bool whole = source.bytes_given == object_->piece_bytes() && !source.may_have_given_twice;
    if (source.location.relay()) {
      LeaveRelay(source);  // Its word for its sum is no better than its bytes.
    } else if (whole && source.sum_given == source.stored_sum) {
      if (last_sound == nullptr || source.piece > last_sound->piece) last_sound = &source;
      continue;
    } else {
      // The leader's own addition rechecks every data piece, and also finds a member with a wrong checksum.
      Complain(now, source, !whole && object_->is_run() && source.piece < pieces_.size());
      if (whole) GiveUp(source);
      if (!whole) in_doubt.push_back(ReplicaId{source.location.replica()});
    }
    suspected = true;
  }
  if (!KVTARN_MUTANT("doubted_replica_asked_again")) Doubt(in_doubt);
  if (suspected || last_sound == nullptr) return;
  // Each replica is what its node says, yet together they are not the object. Either its writer was at fault,
  // or something else is writing to this buffer, and so to the pieces from which a range was rebuilt.
  Complain(now, *last_sound, true);
  GiveUp(*last_sound);
}

// The next try does without the first of them, which then goes to the end of the line. With a second parity
// to spare, it does without the next one too.
void ChunkRead::Doubt(std::span<const ReplicaId> suspects) {
  for (Source& source : sources_) source.in_doubt = false;
  std::bitset<kMaxPieces> supplied;
  for (const Source& source : sources_) supplied[source.piece] = supplied[source.piece] || source.usable();
  const size_t spare = supplied.count() > pieces_.size() + 1 ? 2 : 1;
  for (const ReplicaId suspect : suspects.first(std::min(spare, suspects.size()))) {
    Source* source = FindSource(suspect);
    source->in_doubt = true;
    std::rotate(source, source + 1, std::to_address(sources_.end()));
  }
}

void ChunkRead::Complain(Instant now, const Source& source, bool does_not_add_up) {
  if (now < source.lease_until) ++context_.counters.guards_fired_under_lease;
  wire::Complaint& complaint = *context_.pending_requests.ToLeaderOf(object_->key).add_complaints();
  ToWire(object_->key, complaint.mutable_key());
  complaint.set_replica(source.location.replica());
  complaint.set_does_not_add_up(does_not_add_up);
  if (!does_not_add_up) return;
  const Chunk& failed = **std::ranges::find_if(chunks_, &Chunk::spoiled);
  complaint.set_member(failed.member);
  if (!object_->has_parity()) ToWire(FormOf(failed).binding, complaint.mutable_binding());
}

void ChunkRead::ComplainOfPacking(const Chunk& chunk) {
  const auto source =
      std::ranges::find_if(sources_, [](const Source& each) { return !each.location.relay(); });
  if (source == sources_.end()) return;
  wire::Complaint& complaint = *context_.pending_requests.ToLeaderOf(object_->key).add_complaints();
  ToWire(object_->key, complaint.mutable_key());
  complaint.set_replica(source->location.replica());
  complaint.set_does_not_unpack(true);
  complaint.set_member(chunk.member);
  if (!object_->has_parity()) ToWire(FormOf(chunk).binding, complaint.mutable_binding());
}

// Whether the sources that are left can supply every block that has not landed.
bool ChunkRead::Readable() const {
  std::array<bool, kMaxPieces> supplied{};
  for (const Source& source : sources_) supplied[source.piece] |= source.usable();
  const size_t k = pieces_.size();
  size_t unsupplied = 0;
  for (size_t piece = 0; piece < k; ++piece) {
    unsupplied += !supplied[piece] && std::ranges::any_of(pieces_[piece].blocks, IsLacking);
  }
  return std::cmp_less_equal(unsupplied, std::ranges::count(std::span(supplied).subspan(k), true));
}

void ChunkRead::Reconsider() {
  if (ended() || ranges_out_ > 0 || Readable()) return;
  for (Chunk* chunk : chunks_) {
    if (!chunk->looked_since_failure) continue;
    Fail(*chunk, last_failure_ == StopReason::kCorrupt ? last_failure_ : chunk->lost.value_or(last_failure_));
  }
}

bool ChunkRead::WantsLookup(const Chunk& chunk) const {
  if (RelayToReport(chunk) != ReplicaId{}) return true;
  return chunk.found && !chunk.outcome && !chunk.looked_since_failure && !Readable();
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
