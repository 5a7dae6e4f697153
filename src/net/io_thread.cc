#include "net/io_thread.h"

#include "base/log.h"
#include "net/clock.h"
#include "net/handshake.h"
#include "net/refusal.h"
#include "net/seats.h"
#include "wire/frame.h"
#include "wire/pinned.h"

namespace kvtarn::net {
namespace {

constexpr Duration kRedialPause = 25ms;
// Well above PoolChoice::kPatience, since a new connection begins that wait anew.
constexpr Duration kLifeOfLookup = 5s;
constexpr Duration kSweepInterval = 500ms;
// While a line waits for the actor.
constexpr Duration kFirstPause = 500us;
constexpr Duration kLongestPause = 16ms;
constexpr size_t kReadBytes = 64 << 10;
// A line is read once between two turns. But one turn of another server can add more than that to its logs.
constexpr size_t kReadsOfAServer = 16;
// A peer that takes nothing for this long, or lets this much pile up, loses its connection.
constexpr Duration kSendTimeout = 5s;
constexpr size_t kMaxUnsentBytes = 64 << 20;
// So does one that takes this long over a frame.
constexpr Duration kFrameTimeout = 15s;
// While a peer that called us leaves this much unread, we read no more of its requests.
constexpr size_t kPushBackBytes = 1 << 20;

}  // namespace

IoThread::IoThread(asio::io_context& io, const Identity& identity, Inbox& inbox)
    : io_(io), identity_(identity), inbox_(inbox) {
  Spawn(io_, KeepSweeping());
}

void IoThread::Accept(LinePtr line, std::shared_ptr<Stream> stream) {
  stream->MoveTo(io_);
  Spawn(io_, RunInbound(AddLink({.line = std::move(line), .stream = std::move(stream), .inbound = true})));
}

void IoThread::Dial(LinePtr line, std::function<void(const absl::Status&)> answered) {
  if (const Address name = Unpinned(line->peer); name != line->peer) HangUpIfResolvedLongAgo(name);
  const LinkPtr link = AddLink({std::move(line), std::make_shared<Stream>(io_), Now() + kHandshakeTimeout});
  Spawn(io_, RunOutbound(link, std::move(answered)));
}

// A caller that dials a name's other addresses is still choosing its pool, and they may have changed. Only a
// new connection to the name tells it so.
void IoThread::HangUpIfResolvedLongAgo(const Address& name) {
  for (const auto& [id, link] : links_) {
    if (link->line->peer == name && link->resolved_at < Now() - kLifeOfLookup) link->stream->Abort();
  }
}

IoThread::LinkPtr IoThread::AddLink(Link link) {
  const uint64_t line = link.line->id;
  return links_[line] = std::make_shared<Link>(std::move(link));
}

Task<void> IoThread::RunInbound(LinkPtr link) {
  co_await ReceiveAll(link);
  co_await Drop(link);
}

Task<void> IoThread::RunOutbound(LinkPtr link, std::function<void(const absl::Status&)> answered) {
  const Address& peer = link->line->peer;
  if (recently_failed_.contains(peer)) co_await Sleep(kRedialPause);
  const Address server = peer.substr(0, peer.find('/'));
  // A server that has proved only a revoked token is cut off, like a caller.
  if (const auto tokens = identity_.Tokens(); !tokens.empty()) {
    link->line->rights = Rights(Scope(), "", tokens.front());
  }
  const absl::Status dialled = co_await net::Dial(*link->stream, server, identity_);
  if (dialled.ok() || IsRefusal(dialled)) link->line->pinned = PinnedAddresses(*link->stream, server);
  if (!link->line->pinned.empty()) link->resolved_at = Now();
  if (!absl::IsUnavailable(dialled)) answered(dialled);
  if (dialled.ok() && tune_ != nullptr) tune_(link->stream->socket());
  if (dialled.ok() && peer.find(kHeartbeatMark) != Address::npos) RetransmitPromptly(link->stream->socket());
  if (dialled.ok()) co_await ReceiveAll(link);
  recently_failed_[peer] = Now();
  co_await Drop(link);
}

Task<void> IoThread::ReceiveAll(LinkPtr link) {
  link->open = true;
  link->abort_at = kNever;
  StartSending(link);
  std::string partial;
  size_t reads = 0;
  for (bool drained = false;;) {
    const std::span<const std::byte> bytes = co_await link->stream->ReadSome(kReadBytes, drained);
    const std::string_view received(reinterpret_cast<const char*>(bytes.data()), bytes.size());
    if (bytes.empty() || !Deliver(*link, received, partial)) co_return;
    drained = bytes.size() < kReadBytes;
    if (!drained && (!link->line->from_server || ++reads % kReadsOfAServer == 0)) co_await Yield();
    Duration pause = kFirstPause;
    while (Inbox::IsFull(*link->line) || (link->inbound && link->unsent.size() > kPushBackBytes)) {
      co_await Sleep(pause);
      pause = std::min(2 * pause, kLongestPause);
    }
  }
}

// Hands over the frames that are now complete, and leaves the rest in `partial`.
bool IoThread::Deliver(Link& link, std::string_view received, std::string& partial) {
  std::string_view input = partial.empty() ? received : partial.append(received);
  std::string_view frame;
  wire::FrameState state;
  const uint32_t max_bytes =
      link.line->rights.unlimited() ? wire::kMaxFrameBytes : wire::kMaxClientFrameBytes;
  while ((state = wire::TakeFrame(input, max_bytes, frame)) == wire::FrameState::kComplete) {
    inbox_.Add(link.line, frame);
    link.frame_due = kNever;
  }
  if (!input.empty() && link.frame_due == kNever) link.frame_due = Now() + kFrameTimeout;
  if (state == wire::FrameState::kMalformed) {
    KVTARN_LOG(kWarn, "hanging up on a peer that sent a malformed frame");
    return false;
  }
  if (partial.empty() || input.data() != partial.data()) std::string(input).swap(partial);
  link.partial_bytes = partial.size();
  return Recount(link);
}

// Brings the account of its token up to date. False if the connection must go.
bool IoThread::Recount(Link& link) {
  const Line& line = *link.line;
  if (!line.buffered) return true;
  // The buffers of one that has been aborted are about to be freed.
  size_t bytes = link.stream->aborted() ? 0 : link.partial_bytes + link.unsent.size() + link.sending_bytes;
  line.buffered->Add(static_cast<int64_t>(bytes - std::exchange(link.counted_bytes, bytes)));
  for (const auto& waiting : line.waiting_bytes) bytes += waiting;
  if (link.stream->aborted() || !line.buffered->Excludes(bytes)) return true;
  KVTARN_LOG(kWarn, "hanging up on a peer whose token has too much buffered here");
  return false;
}

void IoThread::Send(const Shipment& shipment) {
  std::string_view rest = shipment.frames;
  for (const auto& [line, size_bytes] : shipment.parcels) {
    const std::string_view frames = rest.substr(0, size_bytes);
    rest.remove_prefix(size_bytes);
    const auto found = links_.find(line);
    if (found == links_.end()) continue;
    const LinkPtr& link = found->second;
    if (frames.empty() || link->unsent.size() > kMaxUnsentBytes) {
      link->stream->Abort();
      continue;
    }
    const size_t sent = link->open && !link->sending ? link->stream->WriteNow(frames) : 0;
    link->unsent.append(frames, sent);
    if (sent < frames.size() && !Recount(*link)) link->stream->Abort();
    StartSending(link);
  }
}

void IoThread::StartSending(const LinkPtr& link) {
  if (link->open && !link->unsent.empty() && !std::exchange(link->sending, true))
    Spawn(io_, SendUnsent(link));
}

Task<void> IoThread::SendUnsent(LinkPtr link) {
  while (!link->unsent.empty()) {
    const std::string frames = std::exchange(link->unsent, {});
    ConstPieces pieces(1, std::as_bytes(std::span(frames)));
    link->abort_at = Now() + kSendTimeout;
    link->sending_bytes = frames.size();
    const bool sent = co_await link->stream->Write(std::move(pieces));
    link->sending_bytes = 0;
    if (!sent) link->stream->Abort();
    Recount(*link);
  }
  link->abort_at = kNever;
  link->sending = false;
}

// The inbox has many queues, so an end that was added at once could overtake the line's frames (R16). The
// line keeps its seat meanwhile, and so its token cannot shake off what it has buffered by hanging up.
Task<void> IoThread::Drop(LinkPtr link) {
  link->stream->Abort();
  Recount(*link);
  links_.erase(link->line->id);
  std::string().swap(link->unsent);
  for (Duration pause = kFirstPause; Inbox::Holds(*link->line); pause = std::min(2 * pause, kLongestPause))
    co_await Sleep(pause);
  inbox_.AddEnd(link->line);
}

void IoThread::HangUpAll() {
  for (const auto& [line, link] : links_) link->stream->Abort();
}

void IoThread::Sweep() {
  const Instant now = Now();
  const std::vector<std::string> tokens = identity_.Tokens();
  for (const auto& [line, link] : links_) {
    if (now >= std::min(link->abort_at, link->frame_due) || link->line->rights.RevokedBy(tokens))
      link->stream->Abort();
  }
  absl::erase_if(recently_failed_, [&](const auto& entry) { return now - entry.second > kSweepInterval; });
}

Task<void> IoThread::KeepSweeping() {
  while (true) {
    co_await Sleep(kSweepInterval);
    Sweep();
  }
}

}  // namespace kvtarn::net
