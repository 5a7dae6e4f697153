#include "net/lender.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <unistd.h>

namespace kvtarn::net {
namespace {

constexpr int kPipeBytes = 1 << 20;

}  // namespace

template <typename Byte>
std::span<Byte> WholePages(std::span<Byte> bytes) {
  static const size_t kPageBytes = sysconf(_SC_PAGESIZE);
  const size_t head = std::min(bytes.size(), -reinterpret_cast<uintptr_t>(bytes.data()) % kPageBytes);
  return bytes.subspan(head, (bytes.size() - head) / kPageBytes * kPageBytes);
}
template std::span<std::byte> WholePages(std::span<std::byte>);
template std::span<const std::byte> WholePages(std::span<const std::byte>);

Lender::Lender() {
  int ends[2];
  if (pipe2(ends, O_CLOEXEC | O_NONBLOCK) != 0) return;
  read_end_ = Fd(ends[0]);
  write_end_ = Fd(ends[1]);
  usable_ = fcntl(ends[0], F_SETPIPE_SZ, kPipeBytes) >= 0;  // An unprivileged user gets only so many.
}

ssize_t Lender::SendSome(int socket, std::span<const std::byte> bytes, bool more) {
  const auto pages = WholePages(bytes);
  if (piped_bytes_ == 0 && usable_ && !pages.empty() && pages.data() == bytes.data()) {
    const iovec vector{const_cast<std::byte*>(pages.data()), pages.size()};
    const ssize_t piped = vmsplice(write_end_.get(), &vector, 1, SPLICE_F_NONBLOCK);
    usable_ = piped > 0;
    if (usable_) piped_bytes_ = piped;
  }
  ssize_t sent = 0;
  if (piped_bytes_ > 0) {
    more = more || piped_bytes_ < bytes.size();
    sent = splice(read_end_.get(), nullptr, socket, nullptr, piped_bytes_,
                  SPLICE_F_NONBLOCK | (more ? SPLICE_F_MORE : 0));
    if (sent > 0) piped_bytes_ -= sent;
  } else {
    const size_t count = usable_ && !pages.empty() ? pages.data() - bytes.data() : bytes.size();
    more = more || count < bytes.size();
    sent = send(socket, bytes.data(), count, MSG_NOSIGNAL | MSG_DONTWAIT | (more ? MSG_MORE : 0));
  }
  return sent >= 0 ? sent : -errno;
}

}  // namespace kvtarn::net
