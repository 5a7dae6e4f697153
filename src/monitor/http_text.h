// HTTP as text: cpp-httplib's parser and writer, without its sockets.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace kvtarn::monitor {

struct Request {
  std::string method;
  std::string path;
  std::string bearer_token;
};

struct Reply {
  int code = 200;
  std::string body;
  std::string content_type = "text/plain; charset=utf-8";
};

// `head` is a request up to its first empty line.
std::optional<Request> ParseRequest(std::string_view head);
// All that is sent in answer to `head`, after which the connection closes. A malformed one gets an error
// instead.
std::string FormatReply(std::string_view head, const Reply& reply);

}  // namespace kvtarn::monitor
