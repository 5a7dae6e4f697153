#include "net/forward.h"

namespace kvtarn::net {
namespace {

constexpr size_t kStepBytes = 64 << 10;

Task<void> Pump(std::shared_ptr<Stream> from, std::shared_ptr<Stream> to) {
  for (bool open = true; open;) {
    const std::span<const std::byte> received = co_await from->ReadSome(kStepBytes);
    if (received.empty()) break;
    const std::vector<std::byte> bytes(received.begin(), received.end());  // The write may suspend.
    ConstPieces pieces(1, bytes);
    open = co_await to->Write(std::move(pieces));
    co_await Yield();
  }
  from->Abort();
  to->Abort();
}

Task<void> AbortLater(std::shared_ptr<Stream> stream, std::weak_ptr<void> unless_gone) {
  co_await Sleep(kHandshakeTimeout);
  if (!unless_gone.expired()) stream->Abort();
}

}  // namespace

Task<void> Forward(asio::io_context& io, Caller caller, Identity own) {
  caller.stream->MoveTo(io);
  own.token = caller.rights.Token();
  own.token_file.clear();
  own.name_space = caller.hello.name_space();
  const auto onward = std::make_shared<Stream>(io);
  auto dialling = std::make_shared<bool>();
  Spawn(io, AbortLater(onward, dialling));
  const absl::Status dialled = co_await Dial(*onward, caller.hello.forward_to(), own);
  dialling.reset();
  if (!dialled.ok()) co_return;
  Spawn(io, Pump(onward, caller.stream));
  co_await Pump(caller.stream, onward);
}

}  // namespace kvtarn::net
