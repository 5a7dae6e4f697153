#include "client/near/near_offers.h"

#include "base/stream_copy.h"

namespace kvtarn::client {
namespace {

constexpr uint64_t kPartBytes = 1 << 20;

}  // namespace

// The ranks' own keeper gets none, since its room is for the restores under way.
Instant NearOffers::Poll(Instant now) {
  for (StoredChunk& chunk : std::exchange(new_, {})) {
    if (stopped_ || !context_.rank.by_node() || !context_.rank.Serves(now, false) ||
        chunk.form.size_bytes < context_.settings.least_near_bytes)
      continue;
    if (!slots_) {
      slots_.emplace(context_.rank, NearSlots::Terms{.kind = near::Note::Kind::kOffer, .deadline = deadline_},
                     std::bind_front(&NearOffers::OnSlot, this));
    }
    const size_t depth = chunk.depth;
    slots_->Want(depth, ItemOf(chunk.key, chunk.form), depth);
    offers_.emplace(depth, Offer{std::move(chunk)});
  }
  for (const size_t index : std::exchange(to_copy_, {})) Copy(now, index, offers_.at(index));
  return slots_ ? slots_->Poll(now, [] { return 0; }) : kNever;
}

void NearOffers::OnSlot(size_t index, NearSlots::Answer answer, std::span<std::byte> slot) {
  if (answer == NearSlots::Answer::kNone) {
    offers_.erase(index);
  } else if (answer == NearSlots::Answer::kFill || answer == NearSlots::Answer::kReady) {
    offers_.at(index).slot = slot;
    to_copy_.push_back(index);
  }
  wake_();
}

void NearOffers::Copy(Instant now, size_t index, Offer& offer) {
  if (stopped_) return End(index);
  const auto copy = [&from = offer.chunk.bytes, slot = offer.slot](size_t part) {
    uint64_t skip = part * kPartBytes;
    std::span<std::byte> to = slot.subspan(skip, std::min(kPartBytes, slot.size() - skip));
    for (std::span<const std::byte> piece : from) {
      const uint64_t skipped = std::min(skip, piece.size());
      skip -= skipped;
      piece = piece.subspan(skipped, std::min(piece.size() - skipped, to.size()));
      if (!piece.empty()) StreamCopy(piece, to.data());
      to = to.subspan(piece.size());
    }
  };
  const uint64_t bytes = offer.slot.size();
  offer.copy = context_.mover.StartWork({.parts = (bytes + kPartBytes - 1) / kPartBytes,
                                         .bytes = bytes,
                                         .due = now,
                                         .run = copy,
                                         .borrows = offer.chunk.bytes.front().data()},
                                        [this, index](Instant, bool whole) {
                                          if (whole) KVTARN_REACHED("publish_left_a_near_copy");
                                          if (whole) slots_->Filled(index);
                                          End(index);
                                          wake_();
                                        });
}

void NearOffers::End(size_t index) {
  slots_->Release(index);
  offers_.erase(index);
}

void NearOffers::Stop() {
  stopped_ = true;
  if (slots_) slots_->StopWaiting();
  for (const auto& [index, offer] : offers_) {
    if (offer.copy) context_.mover.CancelWork(*offer.copy);
  }
}

}  // namespace kvtarn::client
