#include "peer/sockets/loss_watch.h"

namespace kvtarn {
namespace {

constexpr Duration kReviewInterval = 100ms;
// A connection that sends so many packets between two reviews is not starved, whatever it loses.
constexpr uint32_t kPacketsOfASample = 200;
constexpr uint32_t kLeastRepeats = 2;
constexpr uint32_t kLossyPercent = 4;
// Behind a longer queue, losses mean what CUBIC takes them for.
constexpr Duration kNoQueue = 25ms;
// A lossy link often lets a few hundred packets through in a row.
constexpr uint32_t kPacketsOfAProof = 2000;
constexpr uint32_t kSoundPercent = 1;

}  // namespace

void LossWatch::Review(Instant now, const net::Fd& socket) {
  if (now < review_at_) return;
  review_at_ = now + kReviewInterval;
  const bool was_lossy = lossy_;
  if (IsLossyAfter(net::CountPackets(socket)) == was_lossy) return;
  lossy_ ? net::TuneForLoss(socket) : net::TuneForSpeed(socket);
}

bool LossWatch::IsLossyAfter(const net::PacketCounts& counts) {
  const uint64_t sent = counts.sent - mark_.sent;
  const uint64_t repeated = counts.repeated - mark_.repeated;
  if (sent >= (lossy_ ? kPacketsOfAProof : kPacketsOfASample)) {
    lossy_ = lossy_ && 100 * repeated >= kSoundPercent * sent;
    mark_ = counts;
  } else if (repeated >= kLeastRepeats && 100 * repeated >= kLossyPercent * sent && counts.queue < kNoQueue) {
    lossy_ = true;
  }
  return lossy_;
}

}  // namespace kvtarn
