#include "node/copies/relays.h"

#include <optional>

#include "base/fan_out_room.h"
#include "base/probe.h"

namespace kvtarn::node {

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
    if (!pin_) return {relays_.copies_.contains(name_.first) ? wire::NO_REPLICA : KeepWaiting(now)};

    const Replica& replica = pin_->replica();
    if (end_ > replica.object.piece_bytes() || replica.tier != wire::MEMORY) return {wire::NO_REPLICA};
    if (replica.readable_bytes > std::exchange(seen_bytes_, replica.readable_bytes)) advanced_ = now;
    if (const uint64_t ready = std::min(end_, seen_bytes_); ready > next_) {
      const uint64_t begin = std::exchange(next_, ready);
      return {.bytes = AsConst(pin_->bytes(begin, ready - begin)), .payload_sum = replica.payload_sum};
    }
    if (replica.state != ReplicaState::kFreeing) return {KeepWaiting(now)};
    KVTARN_REACHED("relay_aborted");
    return {wire::NO_REPLICA};
  }

 private:
  wire::TransferStatus KeepWaiting(Instant now) const {
    return now - advanced_ < relays_.timing_.claim_term ? wire::OK : wire::BUSY;
  }

  Relays& relays_;
  std::pair<ReplicaId, uint64_t> name_;
  Key key_;
  uint64_t next_;
  uint64_t end_;
  uint64_t seen_bytes_ = 0;
  Instant advanced_;
  std::optional<Pin> pin_;
};

bool Relays::HasRoomFor(const wire::CopyOrder& order) const {
  const uint64_t size_bytes = PieceBytesOf(order.object());
  const uint64_t capacity = table_.memory().capacity_bytes();
  const auto tenant = bytes_by_tenant_.find(order.tenant());
  const uint64_t tenant_bytes = tenant == bytes_by_tenant_.end() ? 0 : tenant->second;
  return bytes_ + size_bytes <= FanOutRoom(capacity) &&
         tenant_bytes + size_bytes <= FanOutRoom(capacity, order.tenant());
}

void Relays::Ordered(Instant now, const wire::CopyOrder& order) {
  const ReplicaId id{order.replica()};
  const Copy& copy = copies_[id] = {now, order.tenant()};
  if (const Replica* replica = table_.Find(id)) Count(copy, *replica);
  Changed(id);
}

void Relays::Count(const Copy& copy, const Replica& replica) {
  bytes_ += replica.object.piece_bytes();
  bytes_by_tenant_[copy.tenant] += replica.object.piece_bytes();
}

void Relays::Changed(ReplicaId id) {
  for (auto it = readers_.lower_bound({id, 0}); it != readers_.end() && it->first.first == id; ++it) {
    it->second();
  }
}

std::unique_ptr<Reading> Relays::Open(Instant now, const wire::Read& request, Wake wake) {
  return std::make_unique<Relay>(*this, now, request, std::move(wake));
}

void Relays::Tick(Instant now) {
  bytes_ = 0;
  bytes_by_tenant_.clear();
  for (auto it = copies_.begin(); it != copies_.end();) {
    auto& [id, copy] = *it;
    Instant& used = copy.used;
    if (Replica* replica = table_.Find(id)) {
      used = replica->pins > 0 ? now : std::max(used, replica->last_used);
      // Half as long again as the leader hands it out.
      if (replica->state == ReplicaState::kSealed && now - used >= timing_.fan_out_idle * 3 / 2) {
        KVTARN_REACHED("fan_out_copy_dropped");
        table_.Drop(*replica);
      } else {
        Count(copy, *replica);
      }
    } else if (now - used >= timing_.max_lease) {
      it = copies_.erase(it);
      continue;
    }
    ++it;
  }
  for (const auto& [name, wake] : readers_) wake();  // To look at the time.
}

}  // namespace kvtarn::node
