// One TCP connection, for coroutines.
#pragma once

#include <utility>  // Asio 1.22 needs this first.

#include <google/protobuf/message_lite.h>
#include <asio/posix/basic_stream_descriptor.hpp>

#include <atomic>
#include <memory>
#include <mutex>
#include <string>

#include "base/pieces.h"
#include "base/time.h"
#include "net/resolve.h"
#include "net/socket.h"
#include "net/task.h"
#include "net/tls.h"

namespace kvtarn::net {

class ConnectRace;
class Fuse;

// One coroutine at a time uses a stream; on a single-threaded loop, one may read while another writes.
// Operations have no time limit: whoever watches the stream calls Abort. After a failure, drop the stream.
class Stream {
 public:
  explicit Stream(asio::io_context& io);
  Stream(asio::io_context& io, Fd accepted);
  ~Stream();

  // Hands it to another loop. No operation may be in progress.
  void MoveTo(asio::io_context& io);

  // Unlike the rest, this gives up by itself: after two seconds, not counting the name server's time.
  Task<bool> Connect(std::string address);
  // Before that, for a peer whose link may be swamped: it then makes only one attempt at each address.
  void ConnectSparingly() { sparing_ = true; }
  // The kernel of a hung server still accepts connections. So if the name has addresses that are yet to be
  // tried, operations fail once a trial has taken too long. If the peer has then not passed it, EndTrial is
  // true: the stream is as new, and its next Connect begins at another address.
  void BeginTrial(Duration longest);
  bool EndTrial(bool passed);
  // For a stream that nobody watches: the last address has a trial too. Its peer may have lost the connection
  // unheard, so it gets a second, unless it is spared. The last trial takes `longest`.
  void RedialIfSilent() { redials_ = true; }
  // Once connected: the peer's IP address, and then the host's others of that family. Those of the other
  // family are likely to be the same machines again, or out of reach.
  std::vector<std::string> IpsOfHost() const;
  // Before anything else is sent. The arguments and errors are TlsSession's. After InvalidArgument the peer
  // may still be told, in the clear, what is wrong.
  Task<absl::Status> StartTls(TlsContext context, std::string host);
  // Null on a plain connection.
  const TlsSession* tls() const { return tls_.get(); }
  TlsSession* tls() { return tls_.get(); }

  // False if the connection ends, or the frame is malformed or longer than `max_bytes`.
  Task<bool> ReadFrame(google::protobuf::MessageLite& message, uint32_t max_bytes);
  // At least one byte, or none if the connection has ended. They are in a small buffer of the calling
  // thread's, and so in its cache, and are valid only until the caller next suspends.
  // If little is likely to have come, `wait_first` saves the system call that would find that out.
  Task<std::span<const std::byte>> ReadSome(size_t max_bytes, bool wait_first = false);

  // Adds a frame to those that the next Write or Flush sends first.
  void QueueFrame(const google::protobuf::MessageLite& message);
  Task<bool> Write(ConstPieces bytes);
  // With nothing queued: sends what the socket takes at once, and says how much. The next Write must begin
  // with the rest, and shows any failure.
  size_t WriteNow(std::string_view bytes);
  Task<bool> Flush() { return Write({}); }

  // For an owner that waits for the socket by itself. Both return a count, or minus the error. A read that
  // does not fill `into` has left nothing buffered.
  ssize_t ReadNow(std::span<std::byte> into);
  ssize_t SendNow(std::span<const std::span<const std::byte>> pieces, bool more = false);

  // Whether the next read has bytes to start on without waiting.
  bool HasInput() const { return input_begin_ < input_.size(); }

  // It does not change once the stream is connected.
  const Fd& socket() const { return socket_; }

  // From any thread: makes every operation, present and future, fail promptly.
  void Abort();
  bool aborted() const { return aborted_; }

 private:
  Task<bool> Wait(asio::posix::descriptor_base::wait_type readiness);
  void Unwatch() { watch_.release(); }
  bool Adopt(Fd socket);
  void NoteWinner();
  bool has_another_trial() const { return untried_ > 0 || (untried_ == 0 && redials_ && !sparing_); }
  void SetRace(std::unique_ptr<ConnectRace> race);
  // These return a count, or minus the error.
  ssize_t ReceiveNow(std::span<std::byte> into);
  ssize_t ReadAheadNow(size_t max_bytes);

  std::mutex adoption_mutex_;  // Orders Abort against a change of socket.
  Fd socket_;
  std::unique_ptr<ConnectRace> race_;  // While it connects.
  Endpoints endpoints_;
  ptrdiff_t untried_ = 0;  // So many of the first of those. Less than zero once one has been tried twice.
  std::unique_ptr<Fuse> trial_;
  bool redials_ = false;
  bool sparing_ = false;
  std::unique_ptr<TlsSession> tls_;
  asio::posix::basic_stream_descriptor<asio::io_context::executor_type> watch_;  // Borrows the socket.
  std::atomic<bool> aborted_ = false;
  std::string input_;
  size_t input_begin_ = 0;
  std::string queued_;
};

}  // namespace kvtarn::net
