// Sends memory without copying it: the socket is handed references to the pages, through a pipe.
//
// The kernel reads those pages for as long as it likes: after the call, and even after the socket is closed.
// Only the receiver's word that it has every byte ends the loan. Until then, whatever is written to the pages
// may reach the receiver instead.
#pragma once

#include <sys/types.h>

#include <optional>
#include <span>

#include "net/socket.h"

namespace kvtarn::net {

// As a rule only whole pages are lent, so that a loan can be ended by replacing them.
template <typename Byte>
std::span<Byte> WholePages(std::span<Byte> bytes);

// It opens its descriptors for its first loan.
class Lender {
 public:
  using Pieces = std::span<const std::span<const std::byte>>;

  // How many of the leading bytes the socket has taken, or minus the error. After a short count or EAGAIN,
  // call again with the rest. Falls back on copying where the system or the kind of memory allows no loan.
  ssize_t SendSome(int socket, std::span<const std::byte> bytes, bool more);
  // The same, but it keeps nothing that the socket has not taken, so the next call may be for another socket.
  ssize_t Offer(int socket, Pieces pieces, bool more);
  // The same, but it lends parts of pages too, and so needs only two system calls for many pieces. It sends
  // and returns nothing if no loan can be made.
  std::optional<ssize_t> OfferAll(int socket, Pieces pieces, bool more);

 private:
  // Nothing if no loan can be made. What the socket does not take stays in the pipe.
  std::optional<ssize_t> Lend(int socket, Pieces pieces, bool more);
  bool Open();
  void EmptyPipe();

  Fd read_end_;
  Fd write_end_;
  Fd null_;
  size_t piped_bytes_ = 0;
  bool forbidden_ = false;
};

}  // namespace kvtarn::net
