#include "peer/flows/outbound.h"

#include "base/check.h"
#include "base/probe.h"
#include "peer/flows/flow.h"
#include "peer/limits.h"
#include "wire/frame.h"

namespace kvtarn::flows {
namespace {

// No entry that is only numbers and a checksum is longer.
constexpr size_t kEntryBytes = 48;
// A connection may keep so many ranges for each flow that it may have, and so many full headers.
constexpr size_t kMostBacklog = 16;
constexpr size_t kMostWaitingReceipts = 128;

}  // namespace

wire::NodeMessage& Outbound::Frame(size_t bytes) {
  if (frame_bytes_ + bytes + kEntryBytes > kMostHeaderBytes - kMostWaitingReceipts * kEntryBytes) Send();
  frame_bytes_ += bytes + kEntryBytes;
  if (!frame_) frame_ = std::make_unique<wire::NodeMessage>();
  return *frame_;
}

wire::Data& Outbound::AddData(const Range& range, Cargo cargo, std::shared_ptr<Store::Hold> hold) {
  wire::Data& data = *Frame().add_data();
  data.set_flow(range.number);
  data.set_length(range.bytes);
  next_.payload_bytes += range.bytes;
  if (hold && cargo.lending != Lending::kNone) {
    data.set_wants_receipt(true);
    if (!KVTARN_MUTANT("loan_ends_when_sent"))
      loans_.emplace(std::pair(range.number, range.until), Loan{hold, sent_bytes_ + next_.payload_bytes});
  }
  if (hold) next_.holds.push_back(std::move(hold));
  cargo_.push_back(std::move(cargo));
  departures_.push_back({.range = range, .ends_at = next_.payload_bytes});
  return data;
}

void Outbound::AddReceipt(uint64_t number, uint64_t until) {
  receipts_.emplace_back(number, until);
  if (receipts_.size() < kMostWaitingReceipts) return;
  HastenReceipts();
  Send();
}

void Outbound::HastenReceipts() {
  if (!receipts_.empty() && !frame_) Frame();
}

// Closes take effect first, so one must not share a frame with the request that opens its flow.
void Outbound::AddClose(uint64_t number) {
  const auto opens = [&](const auto& requests) { return !requests.empty() && requests[0].flow() <= number; };
  if (frame_ && (opens(frame_->reads()) || opens(frame_->writes()))) Send();
  Frame().add_closes(number);
}

void Outbound::EndLoans(uint64_t number, uint64_t until) {
  loans_.erase(loans_.lower_bound({number, 0}), loans_.upper_bound({number, until}));
}

void Outbound::Send() {
  if (!frame_) return;
  for (const auto& [number, until] : std::exchange(receipts_, {})) {
    wire::Receipt& receipt = *frame_->add_receipts();
    receipt.set_flow(number);
    receipt.set_until(until);
  }
  std::string header;
  wire::AppendFrame(*frame_, header);
  frame_.reset();
  frame_bytes_ = 0;

  for (Departure& departure : std::span(departures_).last(cargo_.size()))
    departure.ends_at += sent_bytes_ + header.size();
  header_bytes_ += header.size();
  next_.header_bytes = header.size();
  parcels_.push_back(std::exchange(next_, {}));
  auto parcel = std::make_unique<FrameParcel>(std::move(header), std::exchange(cargo_, {}));
  sent_bytes_ += parcel->left();
  hub_.carrier.Send(connection_, std::move(parcel));
}

bool Outbound::Sent() {
  KVTARN_CHECK(!parcels_.empty());
  const Shipped parcel = std::move(parcels_.front());
  parcels_.pop_front();
  header_bytes_ -= parcel.header_bytes;
  hub_.woken.insert(hub_.woken.end(), parcel.wakes.begin(), parcel.wakes.end());
  return parcel.payload_bytes > 0;
}

bool Outbound::HasLoanWithin(uint64_t bytes) const {
  return std::ranges::any_of(loans_, [&](const auto& loan) { return loan.second.ends_at <= bytes; });
}

bool Outbound::HasRecalledHold(Instant now) const {
  const auto recalled = [&](const std::shared_ptr<Store::Hold>& hold) { return hold->Recalled(now); };
  return std::ranges::any_of(loans_, [&](const auto& loan) { return recalled(loan.second.hold); }) ||
         std::ranges::any_of(parcels_,
                             [&](const Shipped& each) { return std::ranges::any_of(each.holds, recalled); });
}

bool Outbound::NoteDepartures(Instant now) {
  const uint64_t departed =
      std::max(departed_bytes_, sent_bytes_ - std::min(sent_bytes_, hub_.carrier.QueuedBytes(connection_)));
  const auto sent_end = departures_.end() - std::ssize(cargo_);
  auto next = departures_.begin();
  for (; next != sent_end && next->ends_at <= departed; ++next) {
    hub_.sender->Through(now, next->range.flow, next->range.until);
    if (next->last) hub_.sender->Remove(now, next->range.flow);
  }
  if (next != sent_end && next->ends_at - departed < next->range.bytes)
    hub_.sender->Through(now, next->range.flow, next->range.until - (next->ends_at - departed));
  departures_.erase(departures_.begin(), next);
  return std::exchange(departed_bytes_, departed) < departed;
}

void Outbound::Close(Instant now) {
  for (const auto& [range, loan] : loans_) {
    if (!KVTARN_MUTANT("broken_loan_is_not_exposed")) loan.hold->Expose();
  }
  for (const Departure& departure : departures_) {
    if (departure.last) hub_.sender->Remove(now, departure.range.flow);
  }
}

bool Outbound::overdrawn() const {
  return header_bytes_ > kMostBacklog * kMostHeaderBytes ||
         std::max({parcels_.size(), departures_.size(), loans_.size()}) > kMostBacklog * kMostOpenFlows;
}

}  // namespace kvtarn::flows
