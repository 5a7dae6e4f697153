#include "net/ask.h"

#include <absl/strings/str_cat.h>

#include "net/handshake.h"
#include "wire/frame.h"

namespace kvtarn::net {
namespace {

template <typename Message>
Task<void> Exchange(Stream& stream, const Address& server, const Identity& identity, const Message& question,
                    absl::StatusOr<Message>& outcome) {
  const absl::Status dialled = co_await Dial(stream, server, identity);
  if (!dialled.ok()) {
    outcome = dialled;
    co_return;
  }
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

template <typename Message>
absl::StatusOr<Message> Ask(const Address& server, const Identity& identity, const Message& question,
                            Duration timeout) {
  absl::StatusOr<Message> outcome = absl::UnavailableError(absl::StrCat(server, " did not answer in time"));
  asio::io_context io(1);
  Stream stream(io);
  Spawn(io, Exchange(stream, server, identity, question, outcome));
  io.run_for(timeout);
  return outcome;
}

Task<void> Handshake(Stream& stream, const Address& server, const Identity& identity, absl::Status& outcome) {
  outcome = co_await Dial(stream, server, identity);
}

}  // namespace

absl::StatusOr<wire::Message> AskMeta(const Address& server, const Identity& identity,
                                      const wire::Message& question, Duration timeout) {
  return Ask(server, identity, question, timeout);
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
