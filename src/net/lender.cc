#include "net/lender.h"

#include <absl/container/inlined_vector.h>
#include <fcntl.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>

namespace kvtarn::net {
namespace {

constexpr int kPipeBytes = 1 << 20;
constexpr size_t kUsualPieces = 64;

}  // namespace

template <typename Byte>
std::span<Byte> WholePages(std::span<Byte> bytes) {
  static const size_t kPageBytes = sysconf(_SC_PAGESIZE);
  const size_t head = std::min(bytes.size(), -reinterpret_cast<uintptr_t>(bytes.data()) % kPageBytes);
  return bytes.subspan(head, (bytes.size() - head) / kPageBytes * kPageBytes);
}
template std::span<std::byte> WholePages(std::span<std::byte>);
template std::span<const std::byte> WholePages(std::span<const std::byte>);

bool Lender::Open() {
  if (read_end_.get() >= 0) return true;
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK) != 0) return false;
  read_end_ = Fd(ends[0]);
  write_end_ = Fd(ends[1]);
  if (fcntl(ends[0], F_SETPIPE_SZ, kPipeBytes) < 0) *this = {};  // An unprivileged user gets only so many.
  return read_end_.get() >= 0;
}

void Lender::EmptyPipe() {
  if (null_.get() < 0) null_ = Fd(open("/dev/null", O_WRONLY | O_CLOEXEC));
  const ssize_t dropped = splice(read_end_.get(), nullptr, null_.get(), nullptr, piped_bytes_, 0);
  if (std::cmp_not_equal(dropped, std::exchange(piped_bytes_, 0))) *this = {};
}

ssize_t Lender::Offer(int socket, Pieces pieces, bool more) {
  ssize_t taken = 0;
  for (const std::span<const std::byte>& piece : pieces) {
    for (std::span rest = piece; !rest.empty();) {
      const ssize_t sent = SendSome(socket, rest, more || &piece != &pieces.back());
      const bool full = piped_bytes_ > 0;
      if (full) EmptyPipe();
      if (sent < 0) return taken > 0 ? taken : sent;
      taken += sent;
      if (full) return taken;
      rest = rest.subspan(sent);
    }
  }
  return taken;
}

std::optional<ssize_t> Lender::OfferAll(int socket, Pieces pieces, bool more) {
  const std::optional<ssize_t> sent = Lend(socket, pieces, more);
  if (piped_bytes_ > 0) EmptyPipe();
  return sent;
}

std::optional<ssize_t> Lender::Lend(int socket, Pieces pieces, bool more) {
  if (forbidden_ || !Open()) return std::nullopt;
  absl::InlinedVector<iovec, kUsualPieces> vectors;
  size_t bytes = 0;
  for (const std::span<const std::byte> piece : pieces) {
    vectors.push_back({const_cast<std::byte*>(piece.data()), piece.size()});
    bytes += piece.size();
  }
  if (piped_bytes_ == 0)
    piped_bytes_ =
        std::max<ssize_t>(vmsplice(write_end_.get(), vectors.data(), vectors.size(), SPLICE_F_NONBLOCK), 0);
  if (piped_bytes_ == 0) return std::nullopt;
  const ssize_t sent = splice(read_end_.get(), nullptr, socket, nullptr, piped_bytes_,
                              SPLICE_F_NONBLOCK | (more || piped_bytes_ < bytes ? SPLICE_F_MORE : 0));
  if (sent > 0) piped_bytes_ -= sent;
  if (sent >= 0) return sent;
  if (errno != EPERM && errno != EACCES && errno != ENOSYS) return -errno;
  *this = {};
  forbidden_ = true;
  return std::nullopt;
}

ssize_t Lender::SendSome(int socket, std::span<const std::byte> bytes, bool more) {
  const auto pages = WholePages(bytes);
  if (piped_bytes_ > 0 || (!pages.empty() && pages.data() == bytes.data())) {
    if (const auto sent = Lend(socket, {&pages, 1}, more || pages.size() < bytes.size())) return *sent;
  }
  const size_t count =
      !pages.empty() && pages.data() != bytes.data() ? pages.data() - bytes.data() : bytes.size();
  more = more || count < bytes.size();
  const ssize_t sent = send(socket, bytes.data(), count, MSG_NOSIGNAL | MSG_DONTWAIT | (more ? MSG_MORE : 0));
  return sent >= 0 ? sent : -errno;
}

}  // namespace kvtarn::net
