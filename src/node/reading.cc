#include "node/reading.h"

#include <optional>

#include "base/probe.h"

namespace kvtarn::node {
namespace {

class Refusal final : public Reading {
 public:
  explicit Refusal(wire::TransferStatus status) : status_(status) {}
  Slice Next(Instant) override { return {.status = status_}; }

 private:
  wire::TransferStatus status_;
};

class MemoryReading final : public Reading {
 public:
  MemoryReading(Pin pin, uint64_t offset, uint64_t length)
      : pin_(std::move(pin)), offset_(offset), length_(length) {}

  Slice Next(Instant) override {
    return {.bytes = AsConst(pin_.bytes(offset_, length_)), .payload_sum = pin_.replica().payload_sum};
  }

 private:
  Pin pin_;
  uint64_t offset_;
  uint64_t length_;
};

}  // namespace

std::unique_ptr<Reading> RefuseRead(wire::TransferStatus status) { return std::make_unique<Refusal>(status); }

std::unique_ptr<Reading> ReadMemory(Pin pin, uint64_t offset, uint64_t length) {
  return std::make_unique<MemoryReading>(std::move(pin), offset, length);
}

class Relays::Relay final : public Reading {
 public:
  Relay(Relays& relays, Instant now, const wire::Read& request, Wake wake)
      : relays_(relays),
        name_(ReplicaId{request.replica()}, relays.opened_++),
        key_(FromWire(request.key())),
        next_(request.offset()),
        end_(next_ + request.length()),
        advanced_(now) {
    relays_.readers_.emplace(name_, std::move(wake));
  }
  ~Relay() override { relays_.readers_.erase(name_); }

  Slice Next(Instant now) override {
    if (!pin_) {
      if (Replica* found = relays_.table_.Find(key_, name_.first)) pin_.emplace(relays_.table_, *found);
    }
    if (pin_) {
      const Replica& replica = pin_->replica();
      if (end_ > replica.object.size_bytes || replica.tier != wire::MEMORY) return {wire::NO_REPLICA};
      if (const uint64_t ready = std::min<uint64_t>(end_, replica.readable_bytes); ready > next_) {
        const uint64_t begin = std::exchange(next_, ready);
        waiting_ = false;
        return {.bytes = AsConst(pin_->bytes(begin, ready - begin)), .payload_sum = replica.payload_sum};
      }
      if (replica.state == ReplicaState::kFreeing) {
        KVTARN_REACHED("relay_aborted");
        return {wire::BUSY};
      }
    }
    if (!std::exchange(waiting_, true)) advanced_ = now;
    return {now - advanced_ < relays_.patience_ ? wire::OK : wire::BUSY};
  }

 private:
  Relays& relays_;
  std::pair<ReplicaId, uint64_t> name_;
  Key key_;
  uint64_t next_;
  uint64_t end_;
  Instant advanced_;
  bool waiting_ = false;
  std::optional<Pin> pin_;
};

std::unique_ptr<Reading> Relays::Open(Instant now, const wire::Read& request, Wake wake) {
  return std::make_unique<Relay>(*this, now, request, std::move(wake));
}

void Relays::Changed(ReplicaId id) {
  for (auto it = readers_.lower_bound({id, 0}); it != readers_.end() && it->first.first == id; ++it) {
    it->second();
  }
}

void Relays::Tick() {
  for (const auto& [name, wake] : readers_) wake();
}

}  // namespace kvtarn::node
