// What happens to arriving payload outside the lock: it is summed while it is in the cache, and copied to its
// place.
#pragma once

#include <optional>

#include "base/parity.h"
#include "peer/carrier.h"
#include "peer/flows/gate.h"

namespace kvtarn::flows {

// The memory into which one flow's bytes go.
class Landing {
 public:
  // `offset` is that of `into` in its replica. `xor_with` and `factors` are as in ReadPart.
  Landing(Pieces into, BlockGrid grid, uint64_t offset, std::vector<ConstPieces> xor_with,
          const Factors& factors = {});

  // The flow's next bytes. They are dropped after Stop.
  void Take(std::span<const std::byte> bytes);
  void Stop() { gate_.Close(); }
  uint64_t taken_bytes() const { return taken_bytes_.load(std::memory_order_relaxed); }

  // These are for after Stop, or between intakes.
  const PayloadSummer& summer() const { return summer_; }
  Checksum xored_sum() const { return filter_ ? filter_->sum() : Checksum{}; }
  const StrideSums& landed_sums() const { return filter_ ? filter_->stride_sums() : summer_.stride_sums(); }

 private:
  Gate gate_;
  Pieces into_;
  std::span<std::span<std::byte>> rest_;
  PayloadSummer summer_;
  std::optional<XorFilter> filter_;
  std::atomic<uint64_t> taken_bytes_ = 0;
};

// When the sender of some bytes needs a receipt for them.
enum class Owed { kNothing, kSoon, kAtOnce };

class FrameIntake final : public Intake {
 public:
  // The bytes of one Data entry.
  struct Run {
    uint64_t flow = 0;
    uint64_t bytes = 0;
    Owed receipt = Owed::kNothing;
    std::shared_ptr<Landing> landing;  // Null if the flow was over when the frame came.
  };

  void Add(Run run);
  const std::vector<Run>& runs() const { return runs_; }

  uint64_t left() const override { return left_; }
  void Take(std::span<const std::byte> bytes) override;

 private:
  std::vector<Run> runs_;
  size_t next_ = 0;
  uint64_t taken_of_next_ = 0;
  uint64_t left_ = 0;
};

}  // namespace kvtarn::flows
