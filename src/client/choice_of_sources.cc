// Whom a ChunkRead asks for each range: a holder, a relay or the parity; and when it turns to another.
#include "base/probe.h"
#include "client/chunk_read.h"

namespace kvtarn::client {

// Sources go by their nodes' records. A reader that has been given relays is one of a crowd, and spares the
// holders. Otherwise the leader's order holds.
ChunkRead::Standing ChunkRead::StandingOf(Instant now, const Source* source) const {
  if (source == nullptr) return {true, kNever, true, sources_.size()};
  const bool relay = source->location.relay();
  // A relay may merely be waiting for its own source. A holder that this read has left stays late for it,
  // since its node may be forgiven sooner than a second one is found out.
  const KnownNode& node = *source->node;
  const Instant rank = relay && !node.unreachable
                           ? Instant::min()
                           : node.record.Rank(now, node.unreachable || source->was_left);
  const bool spared = given_relays_ && !relay && !source->location.local();
  return {now < source->rest_until, source->in_doubt ? kNever : rank, spared, source - sources_.data()};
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

bool ChunkRead::OthersLanded(uint32_t piece, uint32_t block, std::optional<uint32_t> except) const {
  for (uint32_t other = 0; other < pieces_.size(); ++other) {
    if (other != piece && other != except && pieces_[other].blocks[block] != Block::kLanded) return false;
  }
  return true;
}

// The two pieces are offered together, so for any one block only one of them may have a way.
std::optional<ChunkRead::Way> ChunkRead::WayToRebuild(uint32_t piece, uint32_t block,
                                                      std::optional<uint32_t> fellow) const {
  if (OthersLanded(piece, block)) return Way::kRebuilt;
  if (!fellow) return std::nullopt;
  const Block own = pieces_[piece].blocks[block];
  const Block other = pieces_[*fellow].blocks[block];
  if (own == Block::kWanted && other == Block::kWanted && piece > *fellow) return Way::kParked;
  if (other == Block::kParked && (own == Block::kWanted || piece < *fellow) &&
      OthersLanded(piece, block, fellow))
    return Way::kRebuiltBesideParked;
  return std::nullopt;
}

ChunkRead::Ranges ChunkRead::Offers(Instant now) const {
  Ranges offers;
  if (wanted_bytes() == 0 || failed_relay_ != ReplicaId{}) return offers;

  const auto k = static_cast<uint32_t>(pieces_.size());
  std::array<const Source*, kMaxPieces> best{};
  const auto standing = [&](uint32_t piece) { return StandingOf(now, best[piece]); };
  absl::InlinedVector<uint32_t, kMaxDataPieces> wanted;
  for (uint32_t piece = 0; piece < object_->piece_count(); ++piece) {
    if (piece < k && std::ranges::none_of(pieces_[piece].blocks, IsWanted)) continue;
    best[piece] = BestSource(now, piece);
    if (piece < k) wanted.push_back(piece);
  }

  // Each parity stands in for one piece at most, since more would wait for each other: for the one whose own
  // source is the worst, if that is worse than the parity's. The better parity has the first choice.
  const uint32_t better = k + (object_->parities() > 1 && standing(k + 1) < standing(k));
  std::array<std::optional<uint32_t>, kMaxParities> rebuilt;
  for (uint32_t i = 0; i < object_->parities(); ++i) {
    const uint32_t parity = i == 0 ? better : 2 * k + 1 - better;
    for (const uint32_t piece : wanted) {
      if (best[parity] != nullptr && piece != rebuilt[0] &&
          standing(piece) > standing(rebuilt.at(i).value_or(parity)))
        rebuilt.at(i) = piece;
    }
  }

  for (const uint32_t piece : wanted) {
    const auto& blocks = pieces_[piece].blocks;
    const bool is_rebuilt = std::ranges::count(rebuilt, piece) > 0;
    const std::optional<uint32_t> fellow = rebuilt[0] == piece ? rebuilt[1] : rebuilt[0];
    const auto way_of = [&](uint32_t block) -> std::optional<Way> {
      if (block >= blocks.size() || !IsWanted(blocks[block])) return std::nullopt;
      return is_rebuilt ? WayToRebuild(piece, block, fellow) : Way::kAsTheyAre;
    };
    uint32_t first = 0;
    while (first < blocks.size() && !way_of(first)) ++first;
    const std::optional<Way> way = way_of(first);
    if (!way) continue;
    const Source* source = best[way == Way::kAsTheyAre ? piece
                                : way == Way::kRebuilt ? better
                                : way == Way::kParked  ? k + 1
                                                       : k];
    if (source == nullptr || now < source->rest_until) continue;
    uint32_t end = first;
    while (way_of(end) == way) ++end;
    offers.push_back({ReplicaId{source->location.replica()}, source->node, source->location.relay(),
                      source->location.local(), source->location.tier() == wire::SSD, piece, first,
                      end - first, *way, fellow.value_or(0)});
  }
  return offers;
}

bool ChunkRead::HasRelayFor(Instant now, const Range& range) const {
  if (!given_relays_ || range.relay || range.local) return false;
  const Source* best = BestSource(now, range.piece);
  return best != nullptr && best->location.relay();
}

// To rebuild a range takes the parities and the other pieces that have yet to land, so that way is as good as
// the worst of their sources. With two parities it can do without that one, and is as good as the next. A
// piece that is being fetched counts as having no source: if that is late too, both would give up their
// places in line for a parity that can stand in for only one.
const ChunkRead::Source* ChunkRead::WeakestForParity(Instant now, const Range& range) const {
  absl::InlinedVector<const Source*, kMaxPieces> needed;
  for (uint32_t piece = object_->data_pieces; piece < object_->piece_count(); ++piece)
    needed.push_back(BestSource(now, piece, range.replica));
  for (uint32_t piece = 0; piece < pieces_.size(); ++piece) {
    const Block block = pieces_[piece].blocks[range.first_block];
    if (piece != range.piece && IsLacking(block))
      needed.push_back(block == Block::kAsked ? nullptr : BestSource(now, piece));
  }
  std::ranges::sort(needed, std::greater<>(), [&](const Source* source) {
    return std::pair(source == nullptr || source->was_left, StandingOf(now, source));
  });
  return needed[KVTARN_MUTANT("reader_waits_for_second_late_piece") ? 0 : object_->parities() - 1];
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
  if (other->was_left || other->node->InDoubt(now)) {
    if (stalled < context_.settings.timing.resend * (1 << std::min(moves_, 6))) return false;
    KVTARN_REACHED("client_tried_a_late_replica_again");
    ++moves_;
  }
  FindSource(range.replica)->was_left = true;
  return true;
}

}  // namespace kvtarn::client
