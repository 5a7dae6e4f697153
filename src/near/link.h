// The connection between a rank and the keeper: a local socket, which admits only an equal and carries notes.
#pragma once

#include <utility>  // Asio 1.22 needs this first.

#include <asio/local/stream_protocol.hpp>
#include <atomic>

#include "near/notes.h"
#include "net/socket.h"
#include "net/task.h"

namespace kvtarn::near {

using Local = asio::local::stream_protocol;

// A socket that no forked child inherits, or an invalid one.
net::Fd NewSocket();
// The same, connected. It never waits, since a local socket takes a connection at once or has no room for it.
net::Fd Connect(const std::string& place);
// For the event loop. The result is closed if that has failed.
Local::socket Adopt(const asio::any_io_executor& executor, net::Fd socket);

class Link : public std::enable_shared_from_this<Link> {
 public:
  enum class Side { kKeeper, kRank };

  explicit Link(Local::socket socket) : socket_(std::move(socket)) {}
  ~Link();

  // Both sides begin with this. It is PermissionDenied unless the other runs as the same user and has the
  // same secret, which is not sent.
  net::Task<absl::Status> Greet(Side side, std::string secret);
  // Sends these bytes, and gives as many of the other side's, or none.
  net::Task<std::string> Swap(std::string ours);
  // Then the keeper hands over the memory. What the rank gets is invalid if that has failed.
  bool SendFile(const net::Fd& file);
  net::Task<net::Fd> ReceiveFile();

  // Never waits. It dismisses a side that leaves more unread than its wants can account for.
  void Send(std::span<const Note> notes);
  // Ends when this side hangs up or stops receiving, or the other hangs up or dismisses it.
  net::Task<void> ReceiveAll(std::function<void(std::span<const Note>)> deliver);

  // The keeper takes this for the end of the rank's writes to the region. So while a rank may have a slot to
  // fill, the two part by the next two, and the rank hangs up when it has none.
  void HangUp();
  // For the keeper. Any thread may call it.
  void Dismiss();
  bool dismissed() const { return dismissed_; }
  // For a rank.
  void StopReceiving();
  // For the keeper: hangs up if the rank's process has ended, though another has its socket. It cannot see
  // into another container.
  void HangUpIfOrphaned();

 private:
  net::Task<void> SendUnsent(std::shared_ptr<Link> keep_alive);

  Local::socket socket_;
  std::vector<Note> unsent_;
  bool sending_ = false;
  std::atomic<bool> dismissed_ = false;
};

}  // namespace kvtarn::near
