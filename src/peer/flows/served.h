// A node's ends of flows: it sends what a visitor reads, and pulls what a visitor writes.
#pragma once

#include "peer/flows/flow.h"
#include "peer/flows/visit.h"

namespace kvtarn::flows {

wire::End& AddEnd(Connection& connection, uint64_t number);

// Finds a flow that stands still. A trickle counts as that, or it could keep a pin or a space for ever.
class Headway {
 public:
  explicit Headway(Instant now) : at_(now) {}
  bool Lacking(Instant now, uint64_t moved_bytes, const LinkSettings& link);

 private:
  Instant at_;
  uint64_t moved_bytes_ = 0;
};

class ServedRead final : public Outflow {
 public:
  ServedRead(Hub& hub, Instant now, Visit& visit, const wire::Read& request);

  void Resume(Instant now) override;
  void OnGrant(Instant now, uint64_t until) override;
  void Stop(Instant now, wire::TransferStatus status) override;
  void Review(Instant now) override;
  uint64_t moved_bytes() const override { return framed(); }

 private:
  Excuse excuse() const override { return starved_.value_or(Excuse::kInLine); }
  void Release() override;
  bool MayLend(uint64_t bytes) const;
  void SendSlice(Instant now, Store::Source::Slice slice);

  Visit& visit_;
  const Instant began_at_;
  const bool trial_;
  const bool restore_;
  std::unique_ptr<Store::Source> source_;
  std::optional<Excuse> starved_;  // Set while the source has no bytes.
  Headway headway_{began_at_};
};

class ServedWrite final : public Inflow {
 public:
  ServedWrite(Hub& hub, Instant now, Visit& visit, wire::Write request, uint64_t size)
      : Inflow(hub, size), visit_(visit), began_at_(now), request_(std::move(request)) {}

  void Resume(Instant now) override;
  void OnGrant(Instant now, uint64_t until) override;
  void Stop(Instant now, wire::TransferStatus status) override;
  void Review(Instant now) override;
  void OnLanded(Instant now, uint64_t bytes, Owed receipt) override;
  bool OnSum(Instant now, const Checksum& sum) override;
  void Heard(Instant now, const wire::Reminder* reminder) override;

 private:
  void Release() override;
  bool SpaceIs(Store::Space::State state) const { return space_ && space_->state() == state; }
  void SealIfWhole(Instant now);

  Visit& visit_;
  const Instant began_at_;
  wire::Write request_;
  std::unique_ptr<Store::Space> space_;  // From its first grant on.
  std::optional<Checksum> writers_sum_;
  Headway headway_{began_at_};
};

}  // namespace kvtarn::flows
