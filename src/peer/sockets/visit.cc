// A loop's stay at one connection that is ready: it reads and writes by turns, until neither can go on or
// other connections are due.
#include "base/log.h"
#include "net/rejections.h"
#include "peer/sockets/channel.h"
#include "peer/sockets/socket_carrier.h"

namespace kvtarn {
namespace {

// A connection lets the others run after this much work. A frame counts as some bytes.
constexpr uint64_t kVisitBytes = 8 << 20;
constexpr uint64_t kFrameBytes = 64 << 10;
// To a token's budget, an empty frame is as dear as a header of this size.
constexpr uint64_t kEmptyHeaderBytes = 16;

}  // namespace

class SocketCarrier::Visit final : private FrameReader::Listener {
 public:
  // This thread has the connection.
  Visit(SocketCarrier& carrier, Channel& channel, Loops::Tools& tools)
      : carrier_(carrier), channel_(channel), tools_(tools) {}

  // Releases it.
  void Run() {
    for (bool stays = true; stays;) {
      if (CanRead()) Read();
      if (CanWrite()) Write();
      if (std::exchange(has_news_, false) || !HasWork()) stays = TakeTurn();
    }
  }

 private:
  bool CanRead() const { return channel_.unread && !channel_.ended && !channel_.pushes_back(); }
  bool CanWrite() const { return !socket_full_ && !channel_.ended && channel_.writer.unwritten_bytes() > 0; }
  bool HasWork() const { return work_bytes_ < kVisitBytes && (CanRead() || CanWrite()); }

  void Read() {
    const FrameReader::Outcome outcome = channel_.reader.ReadSome(*channel_.stream, tools_.scratch, *this);
    channel_.unread = outcome == FrameReader::Outcome::kMore;
    if (outcome == FrameReader::Outcome::kEnded) channel_.ended = true;
    if (outcome == FrameReader::Outcome::kDrained)
      channel_.reader.WakeForAtMost(*channel_.stream, carrier_.loops_.wake_bytes());
    Count(channel_.reader.TakeCount());
  }

  void Write() {
    const ssize_t written = channel_.writer.WriteSome(*channel_.stream, &tools_.lender, kVisitBytes);
    written < 0 ? void(channel_.ended = true) : Count(written);
    socket_full_ = channel_.writer.stalled_since() != kNever;
    has_news_ = true;
  }

  void Count(uint64_t bytes) {
    work_bytes_ += bytes;
    uncounted_bytes_ += bytes;
  }

  void CountUnfinishedHeader() {
    const size_t bytes = channel_.reader.header_bytes();
    if (carrier_.unfinished_headers_.Recount(channel_.token, std::exchange(channel_.header_bytes, bytes),
                                             bytes))
      return;
    KVTARN_LOG(kWarn, "hanging up on a peer whose token has too much buffered here");
    channel_.ended = true;
  }

  // Returns whether this thread still has the connection.
  bool TakeTurn() {
    const Turn turn(carrier_);
    const Instant now = Now();
    if (channel_.narrow()) {
      carrier_.budgets_.Charge(now, channel_.token, std::exchange(header_bytes_, 0), uncounted_bytes_);
      if (channel_.unread) carrier_.HoldBackIfInDebt(channel_);
      CountUnfinishedHeader();
    }
    carrier_.loops_.CountMoved(now, std::exchange(uncounted_bytes_, 0),
                               now - std::exchange(counted_at_, now));
    carrier_.ReturnSent(channel_);
    if (carrier_.endpoint_.needs_poll()) carrier_.Poll();
    if (HasWork()) return true;
    carrier_.Release(channel_);
    return false;
  }

  // The endpoint is polled once for all the frames of one read.
  bool Receive(wire::NodeMessage& frame, size_t bytes, std::unique_ptr<Intake>& intake) override {
    const auto tokens = [this] { return carrier_.identity_.Tokens(); };
    if (channel_.rights && !channel_.rights->Allows(frame, channel_.visited, tokens)) {
      KVTARN_LOG(kWarn, "hanging up on a peer that asked for more than its token allows");
      ++net::rejections.requests;
      return false;
    }
    if (channel_.narrow()) {
      header_bytes_ += kEmptyHeaderBytes + bytes;
      // A probe's filler is as cheap as payload. Or a crowd's probes would keep their token in debt, and
      // fail.
      for (const wire::Read& read : frame.reads()) header_bytes_ -= read.probe().size();
      // Flows keep their requests, and in memory an unknown field takes thirty times its size in the frame.
      frame.DiscardUnknownFields();
      channel_.rights->VoidFalsePasses(frame, tokens);
    }
    work_bytes_ += kFrameBytes;
    has_news_ = true;
    const std::lock_guard lock(carrier_.mutex_);
    intake = carrier_.endpoint_.Receive(Now(), channel_.id, frame);
    return !channel_.ended;
  }

  bool Landed(std::unique_ptr<Intake> intake) override {
    has_news_ = true;
    const std::lock_guard lock(carrier_.mutex_);
    carrier_.endpoint_.Landed(Now(), channel_.id, std::move(intake));
    return !channel_.ended;
  }

  SocketCarrier& carrier_;
  Channel& channel_;
  Loops::Tools& tools_;
  uint64_t work_bytes_ = 0;
  uint64_t uncounted_bytes_ = 0;
  uint64_t header_bytes_ = 0;  // Yet to be charged to a narrow token.
  Instant counted_at_ = Now();
  bool socket_full_ = false;
  bool has_news_ = false;  // For the endpoint, since the last turn.
};

void SocketCarrier::Serve(ConnectionId connection, bool readable, Loops::Tools& tools) {
  std::unique_lock lock(mutex_);
  const auto found = channels_.find(connection);
  if (found == channels_.end()) return;
  const ChannelPtr channel = found->second;
  channel->armed = 0;
  // Whoever has it arms it again, and the event then comes back.
  if (std::exchange(channel->taken, true)) return;
  channel->unread |= readable;
  if (channel->unread) HoldBackIfInDebt(*channel);
  lock.unlock();
  Visit(*this, *channel, tools).Run();
}

}  // namespace kvtarn
