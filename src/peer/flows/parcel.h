// What happens to departing payload outside the lock: a writer's parity and sums are made as its bytes go.
#pragma once

#include <optional>

#include "base/parity.h"
#include "peer/carrier.h"
#include "peer/flows/gate.h"

namespace kvtarn::flows {

// A writer's access to its caller's memory. A node's bytes need none, since a Store::Hold outlives the
// parcel.
struct Supply {
  Gate gate;
  // At most one of these is set. They may be read once all the flow's bytes have been given.
  std::optional<PayloadSummer> summer;
  std::optional<XorFilter> parity;
  std::atomic<uint64_t> given_bytes = 0;
};

// The bytes of one Data entry.
struct Cargo {
  ConstPieces bytes;  // For parity, those of the first data piece.
  Lending lending = Lending::kNone;
  std::shared_ptr<Supply> supply = {};
};

class FrameParcel final : public Parcel {
 public:
  FrameParcel(std::string header, std::vector<Cargo> cargo);

  uint64_t left() const override { return left_; }
  ssize_t SendSome(Sink sink) override;

 private:
  // What is left of one contiguous piece of the header or the cargo.
  struct Run {
    std::span<const std::byte> bytes;
    Lending lending = Lending::kNone;
    Supply* supply = nullptr;
    std::span<const std::byte> parity = {};  // Made of its leading bytes, and yet to be taken.
    bool entered = false;                    // Its supply's gate.
  };

  // The first run's next bytes, `most` at most. Settle must follow, with how many of them were taken.
  static std::span<const std::byte> Offer(std::span<Run> runs, uint64_t most);
  static void MakeParity(std::span<Run> runs);
  static void Settle(Run& run, uint64_t taken);

  const std::string header_;
  const std::vector<Cargo> cargo_;
  std::vector<Run> runs_;
  size_t next_ = 0;
  uint64_t left_ = 0;
};

}  // namespace kvtarn::flows
