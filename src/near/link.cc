#include "near/link.h"

#include <poll.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <asio/read.hpp>
#include <asio/redirect_error.hpp>
#include <asio/use_awaitable.hpp>
#include <asio/write.hpp>

#include "base/probe.h"
#include "base/token.h"
#include "near/no_fork.h"

namespace kvtarn::near {
namespace {

// An idle link has room for the first. A node has thousands of those.
constexpr size_t kNotesAwaited = 8;
constexpr size_t kNotesPerRead = 1024;
constexpr size_t kMostUnsent = 16 * kMostWants;

auto Into(asio::error_code& error) { return asio::redirect_error(asio::use_awaitable, error); }

// A message of one byte, with room for one descriptor.
struct Envelope {
  char byte = 0;
  iovec body{&byte, 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr header{.msg_iov = &body,
                .msg_iovlen = 1,
                .msg_control = control.data(),
                .msg_controllen = CMSG_LEN(sizeof(int))};
};

std::optional<ucred> PeerOf(int socket) {
  ucred peer{};
  socklen_t size = sizeof peer;
  return getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 ? std::optional(peer) : std::nullopt;
}

bool IsSameUser(int socket) {
  const std::optional<ucred> peer = PeerOf(socket);
  return peer && peer->uid == geteuid();
}

// One that its parent has yet to wait for has ended too.
bool HasEnded(pid_t pid) {
  const net::Fd process(static_cast<int>(syscall(SYS_pidfd_open, pid, 0)));
  if (process.get() < 0) return errno == ESRCH;
  pollfd end{.fd = process.get(), .events = POLLIN};
  return poll(&end, 1, 0) == 1;
}

}  // namespace

net::Fd NewSocket() {
  const NoFork no_fork;
  return no_fork.Withhold(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
}

net::Fd Connect(const std::string& place) {
  net::Fd connection = NewSocket();
  const Local::endpoint endpoint(place);
  return connect(connection.get(), endpoint.data(), endpoint.size()) == 0 ? std::move(connection) : net::Fd();
}

Local::socket Adopt(const asio::any_io_executor& executor, net::Fd socket) {
  Local::socket adopted(executor);
  asio::error_code error;
  adopted.assign(Local(), socket.get(), error);
  if (!error) socket.Release();
  return adopted;
}

// A child that is about to run another program has the socket too, so closing it would not hang up.
Link::~Link() { HangUp(); }

void Link::HangUp() { shutdown(socket_.native_handle(), SHUT_RDWR); }
void Link::StopReceiving() { shutdown(socket_.native_handle(), SHUT_RD); }

void Link::Dismiss() {
  shutdown(socket_.native_handle(), SHUT_WR);
  dismissed_ = true;
}

void Link::HangUpIfOrphaned() {
  if (const std::optional<ucred> peer = PeerOf(socket_.native_handle()); peer && HasEnded(peer->pid))
    HangUp();
}

net::Task<absl::Status> Link::Greet(Side side, std::string secret) {
  if (!IsSameUser(socket_.native_handle()) && !KVTARN_MUTANT("buffers_shared_with_any_user"))
    co_return absl::PermissionDeniedError("the other process runs as another user");
  const std::string our_nonce = RandomSecret();
  const std::string their_nonce = co_await Swap(our_nonce);
  const std::string_view our_side = side == Side::kKeeper ? "keeper" : "rank";
  const std::string_view their_side = side == Side::kKeeper ? "rank" : "keeper";
  const std::string our_proof = Mac(secret, {our_side, our_nonce, their_nonce});
  const std::string their_proof = co_await Swap(our_proof);
  if (their_proof.empty()) co_return absl::UnavailableError("the other process has hung up");
  if (!SameSecret(their_proof, Mac(secret, {their_side, their_nonce, our_nonce})) &&
      !KVTARN_MUTANT("buffers_shared_with_any_token"))
    co_return absl::PermissionDeniedError("the other process has another token");
  co_return absl::OkStatus();
}

net::Task<std::string> Link::Swap(std::string ours) {
  asio::error_code error;
  std::string theirs(ours.size(), '\0');
  co_await asio::async_write(socket_, asio::buffer(ours), Into(error));
  if (!error) co_await asio::async_read(socket_, asio::buffer(theirs), Into(error));
  if (error) theirs.clear();
  co_return theirs;
}

bool Link::SendFile(const net::Fd& file) {
  Envelope envelope;
  cmsghdr* rights = CMSG_FIRSTHDR(&envelope.header);
  *rights = {.cmsg_len = CMSG_LEN(sizeof(int)), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
  const int descriptor = file.get();
  std::memcpy(CMSG_DATA(rights), &descriptor, sizeof descriptor);
  return sendmsg(socket_.native_handle(), &envelope.header, MSG_NOSIGNAL | MSG_DONTWAIT) == 1;
}

net::Task<net::Fd> Link::ReceiveFile() {
  asio::error_code error;
  co_await socket_.async_wait(Local::socket::wait_read, Into(error));
  Envelope envelope;
  int descriptor = -1;
  const NoFork no_fork;
  if (recvmsg(socket_.native_handle(), &envelope.header, MSG_CMSG_CLOEXEC | MSG_DONTWAIT) == 1) {
    const cmsghdr* rights = CMSG_FIRSTHDR(&envelope.header);
    if (rights != nullptr && rights->cmsg_type == SCM_RIGHTS)
      std::memcpy(&descriptor, CMSG_DATA(rights), sizeof descriptor);
  }
  co_return no_fork.Withhold(descriptor);
}

void Link::Send(std::span<const Note> notes) {
  if (unsent_.size() > kMostUnsent) return Dismiss();
  unsent_.insert(unsent_.end(), notes.begin(), notes.end());
  if (!unsent_.empty() && !std::exchange(sending_, true))
    net::Spawn(socket_.get_executor(), SendUnsent(shared_from_this()));
}

// A write fails only once the two are parting.
net::Task<void> Link::SendUnsent([[maybe_unused]] std::shared_ptr<Link> keep_alive) {
  while (!unsent_.empty()) {
    const std::vector<Note> notes = std::exchange(unsent_, {});
    asio::error_code error;
    co_await asio::async_write(socket_, asio::buffer(notes), Into(error));
  }
  sending_ = false;
}

net::Task<void> Link::ReceiveAll(std::function<void(std::span<const Note>)> deliver) {
  std::array<Note, kNotesAwaited> first;
  for (size_t bytes = 0;;) {
    asio::error_code error;
    const size_t more = co_await socket_.async_read_some(asio::buffer(first) + bytes, Into(error));
    if (error) co_return;
    bytes += more;
    std::vector<Note> all;
    if (bytes == sizeof first) {
      all.assign(first.begin(), first.end());
      all.resize(std::min(kNotesPerRead, first.size() + socket_.available(error) / sizeof(Note)));
      const asio::mutable_buffer rest = asio::buffer(all) + bytes;
      bytes += std::max<ssize_t>(recv(socket_.native_handle(), rest.data(), rest.size(), MSG_DONTWAIT), 0);
    }
    const std::span<const Note> notes = all.empty() ? std::span<const Note>(first) : all;
    const size_t whole = bytes / sizeof(Note);
    deliver(notes.first(whole));
    bytes %= sizeof(Note);
    if (bytes > 0) first.front() = notes[whole];
  }
}

}  // namespace kvtarn::near
