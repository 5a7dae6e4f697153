#include "peer/sockets/frame_reader.h"

#include <sys/socket.h>

#include <cstring>

#include "base/log.h"
#include "net/clock.h"
#include "peer/limits.h"
#include "wire/frame.h"

namespace kvtarn {

// Payload keeps its place within a cache line, and a read ends with a block. So both copies are aligned, and
// most blocks are summed whole.
FrameReader::Outcome FrameReader::ReadSome(net::Stream& stream, Scratch& scratch, Listener& listener) {
  const uint64_t left = intake_ ? intake_->left() : 0;
  const uint64_t at = intake_ ? taken_bytes_ % kBlockBytes : 0;
  const auto room =
      std::span(scratch.bytes)
          .subspan(at % kLineBytes, at + left > kBlockBytes ? kBlockBytes - at : left + kReadAheadBytes);
  const ssize_t got = stream.ReadNow(room);
  if (got <= 0) return got == -EAGAIN ? Outcome::kDrained : Outcome::kEnded;
  read_at_ = Now();
  read_bytes_ += got;
  if (!Take(std::string_view(reinterpret_cast<const char*>(room.data()), got), scratch, listener))
    return Outcome::kEnded;
  return got == std::ssize(room) ? Outcome::kMore : Outcome::kDrained;
}

bool FrameReader::Take(std::string_view input, Scratch& scratch, Listener& listener) {
  while (!input.empty()) {
    if (!(intake_ ? TakePayload(input, listener) : TakeHeader(input, scratch, listener))) return false;
  }
  return true;
}

bool FrameReader::TakePayload(std::string_view& input, Listener& listener) {
  const std::string_view bytes = input.substr(0, intake_->left());
  input.remove_prefix(bytes.size());
  taken_bytes_ += bytes.size();
  intake_->Take(std::as_bytes(std::span(bytes)));
  return intake_->left() > 0 || listener.Landed(std::move(intake_));
}

bool FrameReader::TakeHeader(std::string_view& input, Scratch& scratch, Listener& listener) {
  if (!partial_.empty()) ExtendPartial(input);
  std::string_view joined = partial_;
  std::string_view& source = partial_.empty() ? input : joined;
  const size_t source_bytes = source.size();
  google::protobuf::Arena arena(scratch.parsing.data(), scratch.parsing.size());
  auto& frame = *google::protobuf::Arena::CreateMessage<wire::NodeMessage>(&arena);
  const wire::FrameState state = wire::TakeFrame(source, kMostHeaderBytes, frame);
  if (state == wire::FrameState::kMalformed) {
    KVTARN_LOG(kWarn, "hanging up on a peer that sent a malformed frame");
    return false;
  }
  if (state == wire::FrameState::kIncomplete) {
    if (partial_.empty()) partial_ = std::exchange(input, {});
    return true;
  }
  std::string().swap(partial_);  // Idle connections are many.
  taken_bytes_ = 0;
  if (!listener.Receive(frame, source_bytes - source.size(), intake_)) return false;
  return !intake_ || intake_->left() > 0 || listener.Landed(std::move(intake_));
}

// As far as the end of the header's length, or once that is known, of the header.
void FrameReader::ExtendPartial(std::string_view& input) {
  uint32_t length = 0;
  if (partial_.size() >= sizeof length) std::memcpy(&length, partial_.data(), sizeof length);
  const std::string_view more = input.substr(0, sizeof length + length - partial_.size());
  partial_ += more;
  input.remove_prefix(more.size());
}

void FrameReader::WakeForAtMost(const net::Stream& stream, uint64_t most_bytes) {
  // Under TLS, some of what is left may have been taken from the socket already.
  const uint64_t left = intake_ && stream.tls() == nullptr ? intake_->left() : 0;
  const int bytes = std::max(1, static_cast<int>(std::min(left, most_bytes)));
  if (std::exchange(low_water_bytes_, bytes) != bytes)
    setsockopt(stream.socket().get(), SOL_SOCKET, SO_RCVLOWAT, &bytes, sizeof bytes);
}

}  // namespace kvtarn
