#include "net/forward.h"

#include "net/clock.h"

namespace kvtarn::net {
namespace {

constexpr size_t kStepBytes = 64 << 10;
// A caller never hangs up on a detour that it has only tried, or no longer needs. It dials again if it must.
constexpr Duration kLongestIdle = 10s;

Task<void> Pump(std::shared_ptr<Stream> from, std::shared_ptr<Stream> to, std::shared_ptr<Instant> used_at) {
  for (bool open = true; open;) {
    const std::span<const std::byte> received = co_await from->ReadSome(kStepBytes);
    if (received.empty()) break;
    *used_at = Now();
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

Task<void> AbortOnceIdle(std::weak_ptr<Stream> watched, std::shared_ptr<const Instant> used_at) {
  for (Duration left = kLongestIdle; left > 0s; left = *used_at + kLongestIdle - Now()) co_await Sleep(left);
  if (const std::shared_ptr<Stream> stream = watched.lock()) stream->Abort();
}

}  // namespace

Task<void> Forward(asio::io_context& io, Caller caller, Identity own) {
  caller.stream->MoveTo(io);
  own.token = caller.rights.Token();
  own.token_file.clear();
  own.name_space = caller.hello.name_space();
  const auto onward = std::make_shared<Stream>(io);
  onward->ConnectSparingly();  // Thousands of callers may want that server because it is swamped.
  auto dialling = std::make_shared<bool>();
  Spawn(io, AbortLater(onward, dialling));
  const absl::Status dialled = co_await Dial(*onward, caller.hello.forward_to(), own);
  dialling.reset();
  if (!dialled.ok()) co_return;
  const auto used_at = std::make_shared<Instant>(Now());
  Spawn(io, AbortOnceIdle(onward, used_at));
  Spawn(io, Pump(onward, caller.stream, used_at));
  co_await Pump(caller.stream, onward, used_at);
}

}  // namespace kvtarn::net
