#include "peer/flows/served.h"

#include "base/probe.h"
#include "peer/limits.h"
#include "wire/convert.h"

namespace kvtarn::flows {
namespace {

using SpaceState = Store::Space::State;

Store::Wake WakeFor(Hub& hub, FlowId flow) {
  return [&hub, flow] { hub.woken.push_back(flow); };
}

}  // namespace

wire::End& AddEnd(Connection& connection, uint64_t number) {
  wire::End& end = *connection.Out().Frame().add_ends();
  end.set_flow(number);
  return end;
}

bool Headway::Lacking(Instant now, uint64_t moved_bytes, const LinkSettings& link) {
  if (moved_bytes - moved_bytes_ >= link.least_range_bytes) {
    at_ = now;
    moved_bytes_ = moved_bytes;
  }
  return now - at_ >= kLongestStandstill;
}

// ---- Reads ----

ServedRead::ServedRead(Hub& hub, Instant now, Visit& visit, const wire::Read& request)
    : Outflow(hub, request.length()),
      visit_(visit),
      began_at_(now),
      trial_(request.trial()),
      restore_(request.job().kind() == wire::Job::RESTORE && !trial_),
      source_(visit.store().OpenRead(now, request, visit.visitor(), WakeFor(hub, id()))) {}

void ServedRead::Resume(Instant /*now*/) {
  starved_.reset();
  Ready(pulled());
}

void ServedRead::OnGrant(Instant now, uint64_t until) {
  if (starved_) return;  // This grant has been given back, with an earlier one.
  while (framed() < until) {
    Store::Source::Slice slice = source_->Next(now, until - framed());
    if (slice.status != wire::OK) {
      wire::End& end = AddEnd(visit_, number());
      end.set_status(slice.status);
      end.set_unreadable(slice.unreadable);
      return End(now);
    }
    if (slice.bytes.empty()) {
      starved_ = slice.in_line ? Excuse::kInLine : Excuse::kNone;
      if (slice.awaits_source) starved_ = Excuse::kAwaitsSource;
      return Ready(framed());
    }
    SendSlice(now, std::move(slice));
  }
  if (framed() < size()) return;
  if (restore_) {
    visit_.store().TimeRead(now - began_at_);
    visit_.NoteRead(now);
    if (!visit_.same_host()) hub().fetcher->NoteServedRestore(now);
  }
  visit_.Out().RemoveOnDeparture();
  Retire();
}

// A process on this machine can keep hold of lent pages for ever, receipt or no receipt, and watch what is
// stored in them later. So they go only to visitors that may read everything anyway.
//
// A trial's sample stands for large reads, and so is lent although it is small.
bool ServedRead::MayLend(uint64_t bytes) const {
  if (visit_.visitor().encrypted) return false;
  if (visit_.visitor().narrow() && !KVTARN_MUTANT("lends_to_narrow_token")) return false;
  return trial_ || hub().WorthLending(bytes);
}

void ServedRead::SendSlice(Instant now, Store::Source::Slice slice) {
  const uint64_t bytes = SizeOf(slice.bytes);
  const bool first = framed() == 0;
  const Lending lending = slice.lendable && MayLend(bytes) ? Lending::kWholePages : Lending::kNone;
  wire::Data& data = Send(now, {.bytes = std::move(slice.bytes), .lending = lending}, std::move(slice.hold));
  data.set_scarce(slice.scarce && data.wants_receipt());
  if (first) ToWire(slice.stored_sum, data.mutable_stored_sum());
  if (!trial_) visit_.store().CountPayload(bytes, 0);
}

void ServedRead::Stop(Instant now, wire::TransferStatus status) {
  AddEnd(visit_, number()).set_status(status);
  End(now);
}

void ServedRead::Review(Instant now) {
  if (headway_.Lacking(now, framed(), hub().settings.link)) return Stop(now, wire::BEHIND);
  Flow::Review(now);
}

void ServedRead::Release() {
  source_.reset();
  hub().reads_by_token.Add(visit_.visitor().party.token, -1);
}

// ---- Writes ----

void ServedWrite::Resume(Instant now) {
  if (SpaceIs(SpaceState::kEnded)) return Stop(now, wire::BUSY);
  Ready(SpaceIs(SpaceState::kWaiting) ? 0 : size());
}

// Space that is reserved is lost to the cache, so the wait for the link comes first.
void ServedWrite::OnGrant(Instant now, uint64_t until) {
  if (!space_) {
    request_.mutable_job()->set_waited_us(ToMicros(now - schedule().DemandOf(id()).job.began_at));
    space_ = visit_.store().BeginWrite(now, request_, visit_.visitor(), WakeFor(hub(), id()));
  }
  if (!space_) return Stop(now, wire::BUSY);
  if (!SpaceIs(SpaceState::kOpen)) return Resume(now);
  if (landing() == nullptr) LandIn(space_->bytes(), GridOf(request_));
  if (!awaits_peer()) space_->Advanced(now);
  Pull(now, until);
  // A narrow token could delay its pong, and so widen everybody's window.
  if (!visit_.visitor().narrow()) visit_.OfferPing(now);
}

void ServedWrite::Heard(Instant now, const wire::Reminder* /*reminder*/) {
  if (SpaceIs(SpaceState::kOpen)) space_->Advanced(now);
}

void ServedWrite::OnLanded(Instant now, uint64_t bytes, Owed receipt) {
  Inflow::OnLanded(now, bytes, receipt);
  if (request_.trial() == 0) visit_.store().CountPayload(0, bytes);
  if (landed() == size() && KVTARN_MUTANT("seal_without_writers_sum"))
    writers_sum_ = landing()->summer().sum();
  SealIfWhole(now);
}

bool ServedWrite::OnSum(Instant now, const Checksum& sum) {
  if (writers_sum_) return false;
  writers_sum_ = sum;
  SealIfWhole(now);
  return true;
}

void ServedWrite::SealIfWhole(Instant now) {
  if (landed() < size() || !writers_sum_) return;
  if (!SpaceIs(SpaceState::kOpen)) return Stop(now, wire::BUSY);
  wire::End end = space_->Seal(landing()->summer().sum(), *writers_sum_);
  end.set_flow(number());
  AddEnd(visit_, number()) = std::move(end);
  if (request_.trial() == 0) visit_.store().TimeWrite(now - began_at_);
  End(now);
}

void ServedWrite::Stop(Instant now, wire::TransferStatus status) {
  AddEnd(visit_, number()).set_status(status);
  End(now);
}

void ServedWrite::Review(Instant now) {
  if (headway_.Lacking(now, moved_bytes(), hub().settings.link)) return Stop(now, wire::BEHIND);
  // A wait that is this node's doing counts as progress.
  if (!awaits_peer() && SpaceIs(SpaceState::kOpen)) space_->Advanced(now);
  Flow::Review(now);
}

void ServedWrite::Release() {
  Inflow::Release();
  space_.reset();
  hub().writes_by_token.Add(visit_.visitor().party.token, -1);
}

}  // namespace kvtarn::flows
