#include "net/ask.h"

#include <absl/strings/str_cat.h>

#include "net/handshake.h"
#include "wire/frame.h"

namespace kvtarn::net {
namespace {

template <typename Message>
Task<void> Exchange(Stream& stream, const Address& server, const Identity& identity, const Message& question,
                    uint32_t since_version, absl::StatusOr<Message>& outcome) {
  const absl::Status dialled = co_await Dial(stream, server, identity);
  if (!dialled.ok()) {
    outcome = dialled;
    co_return;
  }
  if (stream.agreed_version() < since_version) {
    outcome = absl::FailedPreconditionError(
        absl::StrCat(server, " runs a release of kvtarn that is too old for this; upgrade it first"));
    co_return;
  }
  stream.QueueFrame(question);
  Message answer;
  bool answered = co_await stream.Flush();
  if (answered) answered = co_await stream.ReadFrame(answer, wire::kMaxFrameBytes);
  if (answered) {
    if constexpr (std::is_same_v<Message, wire::Message>) answer.set_agreed_version(stream.agreed_version());
    outcome = std::move(answer);
  } else {
    outcome = absl::UnavailableError(absl::StrCat(server, " hung up without an answer"));
  }
}

template <typename Message>
absl::StatusOr<Message> Ask(const Address& server, const Identity& identity, const Message& question,
                            Duration timeout, uint32_t since_version) {
  absl::StatusOr<Message> outcome = absl::UnavailableError(absl::StrCat(server, " did not answer in time"));
  asio::io_context io(1);
  Stream stream(io);
  Spawn(io, Exchange(stream, server, identity, question, since_version, outcome));
  io.run_for(timeout);
  return outcome;
}

}  // namespace

absl::StatusOr<wire::Message> AskMeta(const Address& server, const Identity& identity,
                                      const wire::Message& question, Duration timeout,
                                      uint32_t since_version) {
  return Ask(server, identity, question, timeout, since_version);
}

absl::StatusOr<wire::NodeMessage> AskNode(const Address& node, const Identity& identity,
                                          const wire::NodeMessage& question, Duration timeout,
                                          uint32_t since_version) {
  return Ask(node, identity, question, timeout, since_version);
}

}  // namespace kvtarn::net
