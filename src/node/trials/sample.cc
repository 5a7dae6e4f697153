#include "node/trials/sample.h"

#include <array>

namespace kvtarn::node {
namespace {

// It is whole pages, since only those can be lent (net/lender.h).
struct alignas(kSampleBytes) Sample {
  // A link that compresses must not be able to make small packets of it.
  Sample() {
    uint64_t state = 1;
    for (std::byte& byte : bytes) {
      state = state * 6364136223846793005U + 1;
      byte = static_cast<std::byte>(state >> 56);
    }
  }

  std::array<std::byte, kSampleBytes> bytes{};
};

ConstPieces SamplePieces() {
  static const auto kSample = std::make_unique<const Sample>();
  return {std::span(kSample->bytes).first(SampleBytes())};
}

class SampleHold final : public Store::Hold {
 public:
  void Expose() override {}  // The sample never changes.
};

class SampleSource final : public Source {
 public:
  Slice Next(Instant /*now*/, uint64_t most) override {
    ConstPieces bytes = kvtarn::Slice(SamplePieces(), next_, most);
    next_ += SizeOf(bytes);
    return {.bytes = std::move(bytes),
            .hold = std::make_unique<SampleHold>(),
            .stored_sum = SampleSum(),
            .lendable = true};
  }

 private:
  uint64_t next_ = 0;
};

}  // namespace

Checksum SampleSum() { return PayloadSum(SamplePieces()); }

std::unique_ptr<Source> ReadSample(const wire::Read& request) {
  if (request.offset() != 0 || request.length() != SampleBytes()) return RefuseRead(wire::NO_REPLICA);
  return std::make_unique<SampleSource>();
}

}  // namespace kvtarn::node
