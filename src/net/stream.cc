#include "net/stream.h"

#include <netinet/tcp.h>
#include <sys/socket.h>
#include <asio/redirect_error.hpp>
#include <asio/use_awaitable.hpp>

#include <array>

#include "base/log.h"
#include "base/memory_reserve.h"
#include "net/connect_race.h"
#include "net/fuse.h"
#include "wire/frame.h"

namespace kvtarn::net {
namespace {

constexpr size_t kMaxPiecesPerCall = 256;
constexpr size_t kScratchBytes = 256 * 1024;  // Well within any level-two cache.
constexpr size_t kMaxReadAheadBytes = 64 * 1024;
// Tools give a server a second, which must be enough to pass over two addresses.
constexpr Duration kTrial = 300ms;
constexpr int kRoundTripsOfATrial = 8;
// As long as a transfer bears silence.
constexpr Duration kTrialOfLastAddress = 1500ms;

void SetOption(int fd, int level, int option, int value) {
  setsockopt(fd, level, option, &value, sizeof value);
}

// A peer that has vanished is noticed within seconds if we are sending, and within a minute if not.
void TuneAny(int fd) {
  SetOption(fd, IPPROTO_TCP, TCP_NODELAY, 1);
  SetOption(fd, IPPROTO_TCP, TCP_USER_TIMEOUT, 5000);
  SetOption(fd, SOL_SOCKET, SO_KEEPALIVE, 1);
  SetOption(fd, IPPROTO_TCP, TCP_KEEPIDLE, 30);
  SetOption(fd, IPPROTO_TCP, TCP_KEEPINTVL, 2);
}

// Here and below, not inlined: errno and the scratch belong to a thread, and a coroutine may not.
[[gnu::noinline]] std::span<std::byte> ThreadScratch() {
  thread_local std::vector<std::byte> scratch = (MakeRoomForThreadLocals(), std::vector<std::byte>());
  scratch.resize(kScratchBytes);
  return scratch;
}

}  // namespace

Stream::Stream(asio::io_context& io) : watch_(io) {}

Stream::Stream(asio::io_context& io, Fd accepted) : Stream(io) { Adopt(std::move(accepted)); }

Stream::~Stream() { Unwatch(); }

void Stream::MoveTo(asio::io_context& io) {
  Unwatch();
  watch_ = decltype(watch_)(io);
}

bool Stream::Adopt(Fd socket) {
  const std::lock_guard lock(adoption_mutex_);
  if (aborted_) return false;
  TuneAny(socket.get());
  Unwatch();
  socket_ = std::move(socket);
  return true;
}

Task<bool> Stream::Connect(std::string address) {
  const auto parsed = ParseAddress(address);
  if (!parsed.ok()) co_return false;
  if (endpoints_.empty()) {
    endpoints_ = co_await Resolve(watch_.get_executor().context(), *parsed, aborted_);
    untried_ = std::ssize(endpoints_);
  }
  SetRace(std::make_unique<ConnectRace>(endpoints_));
  if (sparing_) race_->TryEachAddressOnce();
  std::optional<Fd> winner;
  // The race may begin an attempt, which would undo a Wake. So `aborted_` is read after it.
  for (bool ready = true; ready && !(winner = race_->Advance()) && !aborted_;) {
    asio::error_code error;
    if (!watch_.is_open()) watch_.assign(race_->events().get(), error);
    ready = !error;
    if (ready) ready = co_await Wait(watch_.wait_read);
  }
  SetRace(nullptr);
  if (!winner || winner->get() < 0 || !Adopt(*std::move(winner))) co_return false;
  NoteWinner();
  co_return true;
}

// It goes to the end of the list, behind the addresses that it has beaten.
void Stream::NoteWinner() {
  asio::ip::tcp::endpoint peer;
  auto length = static_cast<socklen_t>(peer.capacity());
  getpeername(socket_.get(), peer.data(), &length);
  const auto next = std::find(endpoints_.begin(), endpoints_.end() - 1, peer) + 1;
  untried_ -= next - endpoints_.begin();
  std::ranges::rotate(endpoints_, next);
}

std::vector<std::string> Stream::IpsOfHost() const {
  std::vector<std::string> ips;
  for (size_t i = endpoints_.size(); i-- > 0;) {
    std::string ip = endpoints_[i].address().to_string();
    if (endpoints_[i].protocol() == endpoints_.back().protocol() && std::ranges::count(ips, ip) == 0)
      ips.push_back(std::move(ip));
  }
  return ips;
}

void Stream::BeginTrial(Duration longest) {
  if (untried_ <= 0 && !redials_) return;
  const Duration limit = untried_ > 0 ? kTrial : has_another_trial() ? kTrialOfLastAddress : longest;
  trial_ = std::make_unique<Fuse>(watch_.get_executor().context(), socket_,
                                  limit + kRoundTripsOfATrial * StateOfPath(socket_).round_trip);
}

bool Stream::EndTrial(bool passed) {
  const bool was_silent = trial_ && trial_->Disarm();
  trial_.reset();
  if (!(was_silent || (!passed && untried_ > 0 && socket_.get() >= 0)) || !has_another_trial()) return false;
  tls_.reset();
  input_.clear();
  input_begin_ = 0;
  return Adopt(Fd());
}

void Stream::SetRace(std::unique_ptr<ConnectRace> race) {
  const std::lock_guard lock(adoption_mutex_);
  Unwatch();
  race_ = std::move(race);
}

Task<absl::Status> Stream::StartTls(TlsContext context, std::string host) {
  auto session = std::make_unique<TlsSession>(context, socket_.get(), host);
  while (true) {
    const absl::StatusOr<TlsSession::Progress> progress = session->Handshake();
    if (!progress.ok()) co_return progress.status();
    if (*progress == TlsSession::Progress::kDone) break;
    const auto readiness =
        *progress == TlsSession::Progress::kMustRead ? watch_.wait_read : watch_.wait_write;
    const bool ready = co_await Wait(readiness);
    if (!ready) co_return absl::UnavailableError("the TLS handshake was cut off");
  }
  tls_ = std::move(session);
  co_return absl::OkStatus();
}

[[gnu::noinline]] ssize_t Stream::SendNow(std::span<const std::span<const std::byte>> pieces, bool more) {
  if (tls_) return tls_->Send(pieces);
  std::array<iovec, kMaxPiecesPerCall> vectors;
  const msghdr header{.msg_iov = vectors.data(), .msg_iovlen = std::min(pieces.size(), vectors.size())};
  for (size_t i = 0; i < header.msg_iovlen; ++i) {
    vectors[i] = {const_cast<std::byte*>(pieces[i].data()), pieces[i].size()};
  }
  const ssize_t sent = sendmsg(socket_.get(), &header, MSG_NOSIGNAL | MSG_DONTWAIT | (more ? MSG_MORE : 0));
  return sent >= 0 ? sent : -errno;
}

[[gnu::noinline]] ssize_t Stream::ReceiveNow(std::span<std::byte> into) {
  if (tls_) return tls_->Receive(into);
  const ssize_t got = recv(socket_.get(), into.data(), into.size(), MSG_DONTWAIT);
  return got >= 0 ? got : -errno;
}

ssize_t Stream::ReadNow(std::span<std::byte> into) {
  if (aborted_) return -ECONNABORTED;
  const size_t buffered = input_.copy(reinterpret_cast<char*>(into.data()), into.size(), input_begin_);
  input_begin_ += buffered;
  if (buffered == into.size()) return std::ssize(into);
  if (std::exchange(input_begin_, 0) > 0) std::string().swap(input_);
  const ssize_t got = ReceiveNow(into.subspan(buffered));
  return buffered == 0 ? got : static_cast<ssize_t>(buffered) + std::max<ssize_t>(got, 0);
}

[[gnu::noinline]] ssize_t Stream::ReadAheadNow(size_t max_bytes) {
  std::array<char, kMaxReadAheadBytes> scratch;
  const ssize_t got =
      ReceiveNow(std::as_writable_bytes(std::span(scratch)).first(std::min(max_bytes, scratch.size())));
  if (got > 0) input_.append(scratch.data(), got);
  return got;
}

Task<bool> Stream::Wait(asio::posix::descriptor_base::wait_type readiness) {
  asio::error_code error;
  if (!watch_.is_open()) watch_.assign(socket_.get(), error);
  if (error) co_return false;
  co_await watch_.async_wait(readiness, asio::redirect_error(asio::use_awaitable, error));
  co_return !error && !aborted_;
}

Task<bool> Stream::ReadFrame(google::protobuf::MessageLite& message, uint32_t max_bytes) {
  while (!aborted_) {
    std::string_view unread = std::string_view(input_).substr(input_begin_);
    const wire::FrameState state = wire::TakeFrame(unread, max_bytes, message);
    if (state == wire::FrameState::kMalformed) {
      KVTARN_LOG(kWarn, "hanging up on a peer that sent a malformed frame");
      co_return false;
    }
    input_begin_ = input_.size() - unread.size();
    if (state == wire::FrameState::kComplete) co_return true;

    input_.erase(0, std::exchange(input_begin_, 0));
    const ssize_t got = ReadAheadNow(max_bytes);
    if (got > 0) continue;
    if (got != -EAGAIN) co_return false;
    if (input_.empty() && input_.capacity() > 1024) std::string().swap(input_);  // Idle connections are many.
    const bool ready = co_await Wait(asio::posix::descriptor_base::wait_read);
    if (!ready) co_return false;
  }
  co_return false;
}

Task<std::span<const std::byte>> Stream::ReadSome(size_t max_bytes, bool wait_first) {
  if (HasInput()) {
    const auto bytes = std::as_bytes(std::span(input_)).subspan(input_begin_);
    input_begin_ += std::min(max_bytes, bytes.size());
    co_return bytes.first(std::min(max_bytes, bytes.size()));
  }
  if (wait_first && !tls_ && !aborted_) co_await Wait(asio::posix::descriptor_base::wait_read);
  while (!aborted_) {
    std::span<std::byte> scratch = ThreadScratch();
    scratch = scratch.first(std::min(max_bytes, scratch.size()));
    const ssize_t got = ReceiveNow(scratch);
    if (got != -EAGAIN) co_return scratch.first(std::max<ssize_t>(got, 0));
    const bool ready = co_await Wait(asio::posix::descriptor_base::wait_read);
    if (!ready) break;
  }
  co_return std::span<const std::byte>();
}

void Stream::QueueFrame(const google::protobuf::MessageLite& message) { wire::AppendFrame(message, queued_); }

Task<bool> Stream::Write(ConstPieces bytes) {
  const std::string frames = std::exchange(queued_, {});
  if (!frames.empty()) bytes.insert(bytes.begin(), std::as_bytes(std::span(frames)));
  std::span<std::span<const std::byte>> rest(bytes);
  while (!rest.empty()) {
    if (aborted_) co_return false;
    const ssize_t sent = SendNow(rest);
    if (sent >= 0) {
      rest = Advance(rest, sent);
      continue;
    }
    if (sent != -EAGAIN) co_return false;
    const bool ready = co_await Wait(asio::posix::descriptor_base::wait_write);
    if (!ready) co_return false;
  }
  co_return true;
}

size_t Stream::WriteNow(std::string_view bytes) {
  const std::span<const std::byte> piece = std::as_bytes(std::span(bytes));
  return std::max<ssize_t>(SendNow({&piece, 1}), 0);
}

void Stream::Abort() {
  const std::lock_guard lock(adoption_mutex_);
  aborted_ = true;
  if (race_) race_->Wake();
  // Unlike closing, this is safe beside another thread's call on the socket, and it wakes a wait.
  if (socket_.get() >= 0) ::shutdown(socket_.get(), SHUT_RDWR);
}

}  // namespace kvtarn::net
