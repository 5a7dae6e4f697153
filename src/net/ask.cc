#include "net/ask.h"

#include <absl/strings/str_cat.h>
#include <unistd.h>

#include <map>
#include <mutex>

#include "net/clock.h"
#include "net/handshake.h"
#include "wire/frame.h"

namespace kvtarn::net {
namespace {

template <typename Message>
Task<void> Exchange(Stream& stream, const Address& server, const Identity& identity, const Message& question,
                    absl::StatusOr<Message>& outcome, std::vector<Address>* pinned) {
  absl::Status dialled;
  if (stream.socket().get() < 0) dialled = co_await Dial(stream, server, identity);
  if (!dialled.ok()) {
    outcome = dialled;
    co_return;
  }
  if (pinned != nullptr) *pinned = PinnedAddresses(stream, server);
  stream.QueueFrame(question);
  Message answer;
  bool answered = co_await stream.Flush();
  if (answered) answered = co_await stream.ReadFrame(answer, wire::kMaxFrameBytes);
  if (answered) {
    outcome = std::move(answer);
  } else {
    outcome = absl::UnavailableError(absl::StrCat(server, " hung up without an answer"));
  }
}

// After a failure, drop the stream and then the loop.
template <typename Message>
absl::StatusOr<Message> AskOn(asio::io_context& io, Stream& stream, const Address& server,
                              const Identity& identity, const Message& question, Duration timeout,
                              std::vector<Address>* pinned = nullptr) {
  absl::StatusOr<Message> outcome = absl::UnavailableError(absl::StrCat(server, " did not answer in time"));
  Spawn(io, Exchange(stream, server, identity, question, outcome, pinned));
  io.run_for(timeout);
  return outcome;
}

template <typename Message>
absl::StatusOr<Message> Ask(const Address& server, const Identity& identity, const Message& question,
                            Duration timeout, std::vector<Address>* pinned = nullptr) {
  asio::io_context io(1);
  Stream stream(io);
  return AskOn(io, stream, server, identity, question, timeout, pinned);
}

Task<void> Handshake(Stream& stream, const Address& server, const Identity& identity, absl::Status& outcome) {
  outcome = co_await Dial(stream, server, identity);
}

}  // namespace

struct KeptConnections::Shelf {
  std::unique_ptr<Stream> Take(const Address& node) {
    const std::lock_guard lock(mutex);
    auto entry = streams.extract(node);
    return entry ? std::move(entry.mapped()) : nullptr;
  }

  void Keep(const Address& node, std::unique_ptr<Stream> stream) {
    const std::lock_guard lock(mutex);
    stream->MoveTo(io);
    if (std::ssize(streams) < sysconf(_SC_OPEN_MAX) / 2) streams[node] = std::move(stream);
  }

  std::mutex mutex;
  asio::io_context io{1};  // It never runs, but a stream must belong to some loop.
  std::map<Address, std::unique_ptr<Stream>> streams;
};

KeptConnections::KeptConnections() : shelf_(std::make_unique<Shelf>()) {}
KeptConnections::~KeptConnections() = default;

absl::StatusOr<wire::NodeMessage> KeptConnections::AskNode(const Address& node, const Identity& identity,
                                                           const wire::NodeMessage& question,
                                                           Duration timeout) {
  for (const Instant deadline = Now() + timeout;;) {
    asio::io_context io(1);
    std::unique_ptr<Stream> stream = shelf_->Take(node);
    const bool was_kept = stream != nullptr;
    if (was_kept) {
      stream->MoveTo(io);
    } else {
      stream = std::make_unique<Stream>(io);
    }
    absl::StatusOr<wire::NodeMessage> answer = AskOn(io, *stream, node, identity, question, deadline - Now());
    if (answer.ok()) shelf_->Keep(node, std::move(stream));
    if (answer.ok() || !was_kept || Now() >= deadline) return answer;
  }
}

absl::StatusOr<wire::Message> AskMeta(const Address& server, const Identity& identity,
                                      const wire::Message& question, Duration timeout,
                                      std::vector<Address>* pinned) {
  return Ask(server, identity, question, timeout, pinned);
}

absl::StatusOr<wire::NodeMessage> AskNode(const Address& node, const Identity& identity,
                                          const wire::NodeMessage& question, Duration timeout) {
  return Ask(node, identity, question, timeout);
}

absl::Status Greet(const Address& server, const Identity& identity, Duration timeout) {
  absl::Status outcome = absl::UnavailableError(absl::StrCat(server, " did not answer in time"));
  asio::io_context io(1);
  Stream stream(io);
  Spawn(io, Handshake(stream, server, identity, outcome));
  io.run_for(timeout);
  return outcome;
}

}  // namespace kvtarn::net
