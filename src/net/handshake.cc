#include "net/handshake.h"

#include <absl/strings/str_cat.h>

#include "base/log.h"
#include "wire/message.pb.h"

namespace kvtarn::net {
namespace {

constexpr uint32_t kMaxHandshakeBytes = 4096;

}  // namespace

Task<absl::Status> Dial(Stream& stream, std::string address, const Identity& identity) {
  const bool connected = co_await stream.Connect(address);
  if (!connected) co_return absl::UnavailableError(absl::StrCat("cannot connect to ", address));

  wire::Hello hello;
  hello.set_version(kProtocolVersion);
  hello.set_name_space(identity.name_space);
  stream.QueueFrame(hello);
  wire::Welcome welcome;
  bool answered = co_await stream.Flush();
  if (answered) answered = co_await stream.ReadFrame(welcome, kMaxHandshakeBytes);
  if (!answered) co_return absl::UnavailableError(absl::StrCat("no kvtarn server answered at ", address));
  if (!welcome.rejection().empty()) {
    co_return absl::PermissionDeniedError(absl::StrCat(address, " says: ", welcome.rejection()));
  }
  co_return absl::OkStatus();
}

Task<bool> Admit(Stream& stream, const Identity& /*identity*/) {
  wire::Hello hello;
  const bool heard = co_await stream.ReadFrame(hello, kMaxHandshakeBytes);
  if (!heard) co_return false;

  wire::Welcome welcome;
  welcome.set_version(kProtocolVersion);
  if (hello.version() != kProtocolVersion) {
    welcome.set_rejection(absl::StrCat("this server speaks protocol version ", kProtocolVersion, ", not ",
                                       hello.version(), "; use the same release of kvtarn on both sides"));
    KVTARN_LOG(kWarn, "turned a peer away", {"reason", welcome.rejection()});
  }
  stream.QueueFrame(welcome);
  const bool sent = co_await stream.Flush();
  co_return sent&& welcome.rejection().empty();
}

}  // namespace kvtarn::net
