// Whom a ChunkRead asks for each range: a holder, a relay or the parity; and when it turns to another.
#include "base/probe.h"
#include "client/chunk_read.h"

namespace kvtarn::client {

// A source that is delivering comes before one that is late, and of those, the one that was late longer ago
// comes first. So when all are late they are tried in turn. A reader that has been given relays is one of a
// crowd, and spares the holders. Otherwise the leader's order holds.
ChunkRead::Standing ChunkRead::StandingOf(Instant now, const Source* source) const {
  if (source == nullptr) return {true, kNever, true, sources_.size()};
  const bool relay = source->location.relay();
  // A relay may merely be waiting for its own source.
  const bool late = relay ? source->node->unreachable : context_.nodes.IsLate(now, *source->node);
  const bool spared = given_relays_ && !relay && !source->location.local();
  const Instant late_at = late ? source->node->late_at : Instant::min();
  return {now < source->rest_until, source->in_doubt ? kNever : late_at, spared, source - sources_.data()};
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
    const auto& blocks = pieces_[piece].blocks;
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
                      end - first});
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
    if (piece == range.piece || !IsLacking(block)) continue;
    const Source* source = block == Block::kAsked ? nullptr : BestSource(now, piece);
    if (badness(source) > badness(weakest)) weakest = source;
  }
  return weakest;
}

// Another source takes over at once, unless it is late too or has been left before. It may merely have been
// busy then, so it gets another try once this one has stalled. But each such move waits twice as long as the
// last, because when all are swamped, moving only loses a place in their lines.
bool ChunkRead::ShouldMove(Instant now, const Range& range, Duration stalled) {
  if (ended()) return false;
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

}  // namespace kvtarn::client
