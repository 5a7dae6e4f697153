#include "sim/socket.h"

#include <cstring>

#include "peer/limits.h"
#include "sim/bytes.h"
#include "sim/node_host.h"
#include "wire/frame.h"

namespace kvtarn::sim {
namespace {

constexpr Duration kRedial = 50ms;
constexpr Duration kRetransmission = 25ms;
constexpr size_t kLengthBytes = sizeof(uint32_t);

size_t FrameBytes(const void* start) {
  uint32_t length = 0;
  std::memcpy(&length, start, kLengthBytes);
  return kLengthBytes + length;
}

}  // namespace

Socket::Socket(Stage& stage, SimMover& mover, ConnectionId id, NodeHost& node)
    : stage_(stage), mover_(&mover), owner_(mover.owner()), life_(owner_.life()), id_(id), node_(node) {}

// ---- Opening and closing ----

void Socket::Dial() {
  stage_.scheduler.After(stage_.network.Latency(), [self = shared_from_this()] { self->Knock(); });
}

void Socket::Knock() {
  if (!open()) return;
  if (!node_.powered() || stage_.network.IsCut(owner_, node_) || stage_.network.IsCut(node_, owner_) ||
      !stage_.network.ports.Cross(owner_, node_, 0))
    return stage_.scheduler.After(kRedial, [self = shared_from_this()] { self->Knock(); });
  if (!node_.up()) return Break();
  node_.mover().AwaitAccept(shared_from_this());
  node_.Post(node_.life(), [self = shared_from_this()](Instant now) { self->Accept(now); });
}

// This runs at the node.
void Socket::Accept(Instant now) {
  if (!open()) return;
  const Visitor visitor = mover_->AsVisitorOf(node_);
  far_ = node_.mover().Accept(now, node_, visitor);
  far_->far_ = shared_from_this();
  far_->readings_ = readings_;
  far_->may_lend_ = !visitor.narrow();
  stage_.network.Carry(
      node_, owner_, life_, [self = shared_from_this()] { return self->open(); },
      [self = shared_from_this(), same_host = visitor.same_host](Instant then) {
        if (self->open()) self->mover_->endpoint().Connected(then, self->id_, same_host);
      });
}

// A carrier's thread takes a moment to notice, and moves bytes meanwhile.
void Socket::Break() {
  if (!open()) return;
  owner_.PostAfter(stage_.scheduler.Between(1us, 500us),
                   [self = shared_from_this()](Instant now) { self->Closed(now); });
}

void Socket::Closed(Instant now) {
  if (!open()) return;
  stage_.scheduler.Trace(owner_.name(), " closes its connection ", Raw(id_), " for payload");
  SimMover& mover = *mover_;
  Close();
  mover.Closed(now, id_);
}

void Socket::Close() {
  mover_ = nullptr;
  parcels_.clear();
  intake_.reset();
  const std::shared_ptr<Socket> far = std::move(far_);
  if (!far || !far->open() || !owner_.powered() || timed_out_) return;
  stage_.network.Carry(
      owner_, far->owner_, far->life_, [far] { return far->open(); },
      [far](Instant now) { far->Closed(now); });
}

// ---- Sending ----

uint64_t Socket::queued_bytes() const {
  uint64_t bytes = 0;
  for (const auto& parcel : parcels_) bytes += parcel->left();
  return bytes;
}

void Socket::Pump(Instant now) {
  if (segment_ || parcels_.empty()) return;
  segment_ = Segment{};
  uint64_t room = stage_.scheduler.Chance(0.7) ? UINT64_MAX : stage_.scheduler.Between(1, queued_bytes());
  room = std::min(room, stage_.network.ports.PacketBytes(owner_, far_->owner_));
  uint64_t payload_room = node_.step_bytes;
  const auto sink = [&](const Parcel::Bytes& offered) {
    const size_t before = segment_->bytes.size();
    if (header_left_ + payload_left_ == 0) {
      header_left_ = FrameBytes(offered.pieces.front().data());
      payload_left_ = parcels_.front()->left() - header_left_;
    }
    for (std::span<const std::byte> piece : offered.pieces) {
      piece = piece.first(std::min({piece.size(), room, header_left_ + payload_room}));
      if (offered.lending != Lending::kNone && !piece.empty())
        segment_->loans.emplace_back(segment_->bytes.size(), piece);
      segment_->bytes.append(reinterpret_cast<const char*>(piece.data()), piece.size());
      const uint64_t payload = piece.size() - std::min(piece.size(), header_left_);
      header_left_ -= piece.size() - payload;
      payload_left_ -= payload;
      payload_room -= payload;
      room -= piece.size();
    }
    return static_cast<ssize_t>(segment_->bytes.size() - before);
  };
  while (!parcels_.empty() && room > 0 && payload_room > 0) {
    parcels_.front()->SendSome(sink);
    if (parcels_.front()->left() > 0) continue;
    mover_->endpoint().Sent(now, id_, std::move(parcels_.front()));
    parcels_.pop_front();
  }
  if (!may_lend_ && !segment_->loans.empty())
    stage_.scheduler.Fail("lent", owner_.name(), " lends to a narrow token");
  segment_->has_payload = payload_room < node_.step_bytes;
  if (!segment_->has_payload || node_.step_pause == 0s) return Transmit(far_);
  stage_.scheduler.After(node_.step_pause, [self = shared_from_this(), far = far_] { self->Transmit(far); });
}

void Socket::Transmit(const std::shared_ptr<Socket>& far, int losses) {
  Network& network = stage_.network;
  const Process& to = far->owner_;
  const bool lost = !to.powered() || network.IsCut(owner_, to) ||
                    (segment_->has_payload && network.LosesPayload(owner_, to)) ||
                    stage_.scheduler.Chance(network.weather.loss);
  const std::optional<Duration> queued = lost ? 0s : network.ports.Cross(owner_, to, segment_->bytes.size());
  if (!queued) return Retransmit(far, losses + 1);
  const Duration delay = lost ? kRetransmission : *queued + network.Latency();
  stage_.scheduler.After(delay, [self = shared_from_this(), far, lost] {
    if (lost && self->open()) return self->Transmit(far);
    if (lost) return;
    if (far->open())
      return far->owner_.Post(far->life_, [self, far](Instant now) { self->Arrive(now, *far); });
    // The far machine knows no such connection, and says so.
    self->stage_.network.Carry(
        far->owner_, self->owner_, self->life_, [self] { return self->open(); },
        [self](Instant now) { self->Closed(now); });
  });
}

void Socket::Retransmit(const std::shared_ptr<Socket>& far, int losses) {
  const std::optional<Duration> pause = stage_.network.ports.PauseAfter(losses);
  timed_out_ = !pause;
  if (timed_out_) return Break();
  stage_.scheduler.After(*pause, [self = shared_from_this(), far, losses] {
    if (self->open()) self->Transmit(far, losses);
  });
}

void Socket::KeepLentPages(std::span<const std::byte> memory) {
  if (!segment_) return;
  for (auto& [offset, lent] : segment_->loans) {
    if (Overlap(lent, memory)) lent = segment_->kept_pages.emplace_back(lent.begin(), lent.end());
  }
}

// This runs at the far end.
void Socket::Arrive(Instant now, Socket& far) {
  const Segment segment = *std::exchange(segment_, std::nullopt);
  std::string bytes = segment.bytes;
  for (const auto& [offset, lent] : segment.loans) std::memcpy(&bytes[offset], lent.data(), lent.size());
  if (far.open()) far.Take(now, bytes, segment.bytes);
  if (!parcels_.empty())
    owner_.PostAfter(0s, [self = shared_from_this()](Instant then) { self->Pump(then); });
}

// ---- Receiving ----

void Socket::Take(Instant now, std::string_view bytes, std::string_view sent) {
  while (!bytes.empty() && !deaf_) {
    const size_t taken = intake_ ? TakePayload(now, bytes, sent) : TakeHeader(now, bytes);
    bytes.remove_prefix(taken);
    sent.remove_prefix(taken);
  }
}

size_t Socket::TakeHeader(Instant now, std::string_view bytes) {
  const auto lacking = [&] {
    return (header_.size() < kLengthBytes ? kLengthBytes : FrameBytes(header_.data())) - header_.size();
  };
  bytes = bytes.substr(0, lacking());
  header_ += bytes;
  if (lacking() > 0) return bytes.size();

  wire::NodeMessage frame;
  std::string_view header = header_;
  if (wire::TakeFrame(header, kMostHeaderBytes, frame) != wire::FrameState::kComplete)
    stage_.scheduler.Fail("frame", owner_.name(), " is sent a frame that it cannot read");
  header_.clear();
  if (stage_.scheduler.tracing())
    stage_.scheduler.Trace(far_->owner_.name(), " => ", owner_.name(), "/", Raw(id_), " ",
                           frame.ShortDebugString());
  for (const wire::Read& read : frame.reads()) (*readings_)[read.flow()] = {read};
  for (const wire::Data& data : frame.data()) arriving_.emplace_back(data.flow(), data.length());
  intake_ = mover_->Receive(now, id_, frame);
  deaf_ = !intake_ && !arriving_.empty();
  return bytes.size();
}

size_t Socket::TakePayload(Instant now, std::string_view bytes, std::string_view sent) {
  auto& [flow, left] = arriving_.front();
  std::string payload(bytes.substr(0, left));
  const bool garbled = stage_.scheduler.Chance(stage_.network.weather.garbling);
  if (garbled) {
    stage_.scheduler.Trace("the network garbles flow ", flow, " to ", owner_.name());
    stage_.scheduler.Pick(payload) ^= 0x04;
  }
  if (const auto reading = readings_->find(flow);
      reading != readings_->end() && !reading->second.request.trial()) {
    auto& [request, arrived_bytes] = reading->second;
    stage_.ledger.CheckServed(node_, request, request.offset() + arrived_bytes,
                              std::as_bytes(std::span(sent.substr(0, payload.size()))));
    arrived_bytes += payload.size();
    if (garbled) mover_->NoteGarbled(request);
  }

  intake_->Take(std::as_bytes(std::span(payload)));
  left -= payload.size();
  node_.crossed_bytes += payload.size();
  if (left == 0) arriving_.pop_front();
  if (arriving_.empty()) mover_->endpoint().Landed(now, id_, std::move(intake_));
  return payload.size();
}

}  // namespace kvtarn::sim
