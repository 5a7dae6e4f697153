// HTTP as text: Boost.Beast's parser and writer, without its sockets.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace kvtarn::monitor {

inline constexpr size_t kMostHeadBytes = 16 << 10;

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
// All that is sent in answer, after which the connection closes. There are no ranges and no compression,
// which would let a short request buy much memory or time.
std::string FormatReply(const std::optional<Request>& request, const Reply& reply);

}  // namespace kvtarn::monitor
