// The connection between a rank and the keeper: a local socket, which admits only an equal and carries notes.
#pragma once

#include <utility>  // Asio 1.22 needs this first.

#include <asio/local/stream_protocol.hpp>

#include "near/notes.h"
#include "net/socket.h"
#include "net/task.h"

namespace kvtarn::near {

using Local = asio::local::stream_protocol;

class Link : public std::enable_shared_from_this<Link> {
 public:
  enum class Side { kKeeper, kRank };

  explicit Link(Local::socket socket);
  ~Link();

  // Both sides begin with this. It is PermissionDenied unless the other runs as the same user and has the
  // same secret, which is not sent.
  net::Task<absl::Status> Greet(Side side, std::string secret);
  // Sends these bytes, and gives as many of the other side's, or none.
  net::Task<std::string> Swap(std::string ours);
  // Then the keeper hands over the memory. What the rank gets is invalid if that has failed.
  bool SendFile(const net::Fd& file);
  net::Task<net::Fd> ReceiveFile();

  // Never waits. It hangs up on a side that leaves more unread than its wants can account for.
  void Send(std::span<const Note> notes);
  void HangUp();
  // Ends only when either side has hung up.
  net::Task<void> ReceiveAll(std::function<void(std::span<const Note>)> deliver);

 private:
  net::Task<void> SendUnsent(std::shared_ptr<Link> keep_alive);

  Local::socket socket_;
  std::vector<Note> unsent_;
  bool sending_ = false;
};

}  // namespace kvtarn::near
