// A request to a server's monitoring port, which anybody may send, and the token in it.
#include "base/token.h"
#include "fuzz/target.h"
#include "monitor/http_text.h"

namespace kvtarn::fuzz {

void Fuzz(std::string_view input) {
  const std::string head = std::string(input) + "\r\n\r\n";
  const std::optional<monitor::Request> request = monitor::ParseRequest(head);
  static const std::string kUnguessable = RandomSecret();
  KVTARN_CHECK(!request || !MayMonitor({kUnguessable}, request->bearer_token));
  // No request buys a long reply.
  KVTARN_CHECK(monitor::FormatReply(request, {200, "ok\n"}).size() < 1024);
}

}  // namespace kvtarn::fuzz
