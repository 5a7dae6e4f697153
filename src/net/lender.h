// Sends memory without copying it: the socket is handed references to the pages, through a pipe.
//
// The kernel reads those pages for as long as it likes: after the call, and even after the socket is closed.
// Only the receiver's word that it has every byte ends the loan. Until then, whatever is written to the pages
// may reach the receiver instead.
#pragma once

#include <sys/types.h>

#include <span>

#include "net/socket.h"

namespace kvtarn::net {

// Below this, a copy costs less than a loan and its receipt.
inline constexpr uint64_t kLeastLoanBytes = 512 << 10;

// Only whole pages are lent, so that a loan never exposes a neighbour's bytes.
template <typename Byte>
std::span<Byte> WholePages(std::span<Byte> bytes);

class Lender {
 public:
  Lender();

  // How many of the leading bytes the socket has taken, or minus the error. After a short count or EAGAIN,
  // call again with the rest. Falls back on copying where the system or the kind of memory allows no loan.
  ssize_t SendSome(int socket, std::span<const std::byte> bytes, bool more);

 private:
  Fd read_end_;
  Fd write_end_;
  bool usable_ = false;
  size_t piped_bytes_ = 0;
};

}  // namespace kvtarn::net
