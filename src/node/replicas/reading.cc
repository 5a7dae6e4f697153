#include "node/replicas/reading.h"

namespace kvtarn::node {
namespace {

class Refusal final : public Reading {
 public:
  Refusal(wire::TransferStatus status, bool unreadable) : status_(status), unreadable_(unreadable) {}
  Slice Next(Instant) override { return {.status = status_, .unreadable = unreadable_}; }

 private:
  wire::TransferStatus status_;
  bool unreadable_;
};

class MemoryReading final : public Reading {
 public:
  MemoryReading(Pin pin, uint64_t offset, uint64_t length)
      : pin_(std::move(pin)), offset_(offset), length_(length) {}

  Slice Next(Instant) override {
    return {.bytes = AsConst(pin_.bytes(offset_, length_)),
            .payload_sum = pin_.replica().payload_sum,
            .lendable = true};
  }

  void Expose() override { pin_.replica().exposed = true; }

 private:
  Pin pin_;
  uint64_t offset_;
  uint64_t length_;
};

}  // namespace

std::unique_ptr<Reading> RefuseRead(wire::TransferStatus status, bool unreadable) {
  return std::make_unique<Refusal>(status, unreadable);
}

std::unique_ptr<Reading> ReadMemory(Pin pin, uint64_t offset, uint64_t length) {
  return std::make_unique<MemoryReading>(std::move(pin), offset, length);
}

}  // namespace kvtarn::node
