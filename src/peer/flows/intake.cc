#include "peer/flows/intake.h"

#include "base/check.h"
#include "base/stream_copy.h"

namespace kvtarn::flows {

Landing::Landing(Pieces into, BlockGrid grid, uint64_t offset, std::vector<ConstPieces> xor_with,
                 const Factors& factors)
    : into_(std::move(into)), rest_(Advance(std::span(into_), 0)), summer_(offset, SizeOf(into_), grid) {
  if (!xor_with.empty()) filter_.emplace(std::move(xor_with), offset, /*sum_inputs=*/false, grid, factors);
}

void Landing::Take(std::span<const std::byte> bytes) {
  if (!gate_.Enter()) return;
  taken_bytes_.store(taken_bytes() + bytes.size(), std::memory_order_relaxed);
  summer_.Add(bytes);
  if (filter_) bytes = filter_->Apply({bytes});
  while (!bytes.empty()) {
    const size_t size = std::min(bytes.size(), rest_.front().size());
    StreamCopy(bytes.first(size), rest_.front().data());
    bytes = bytes.subspan(size);
    rest_ = Advance(rest_, size);
  }
  gate_.Leave();
}

void FrameIntake::Add(Run run) {
  left_ += run.bytes;
  runs_.push_back(std::move(run));
}

void FrameIntake::Take(std::span<const std::byte> bytes) {
  KVTARN_CHECK(bytes.size() <= left_);
  left_ -= bytes.size();
  while (!bytes.empty()) {
    const Run& run = runs_[next_];
    const size_t size = std::min<uint64_t>(bytes.size(), run.bytes - taken_of_next_);
    if (run.landing) run.landing->Take(bytes.first(size));
    bytes = bytes.subspan(size);
    taken_of_next_ += size;
    if (taken_of_next_ == run.bytes) {
      ++next_;
      taken_of_next_ = 0;
    }
  }
}

}  // namespace kvtarn::flows
