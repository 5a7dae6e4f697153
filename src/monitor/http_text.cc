#include "monitor/http_text.h"

#include <absl/strings/match.h>

#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>
#include <sstream>

namespace kvtarn::monitor {
namespace {

namespace http = boost::beast::http;

// The status page may run its own script and ask its own server, and nothing else.
constexpr char kContentPolicy[] =
    "default-src 'none'; script-src 'unsafe-inline'; style-src 'unsafe-inline'; img-src data:; "
    "connect-src 'self'; form-action 'none'; frame-ancestors 'none'";

}  // namespace

std::optional<Request> ParseRequest(std::string_view head) {
  http::request_parser<http::string_body> parser;
  parser.header_limit(kMostHeadBytes);
  boost::beast::error_code error;
  parser.put(boost::asio::buffer(head.data(), head.size()), error);  // It stops after the head.
  if (error || !parser.is_header_done()) return std::nullopt;

  const auto& request = parser.get();
  const std::string scheme = "Bearer ";
  const std::string target(request.target()), authorization(request[http::field::authorization]);
  const bool bearer = absl::StartsWithIgnoreCase(authorization, scheme);
  return Request{.method = std::string(request.method_string()),
                 .path = target.substr(0, target.find('?')),
                 .bearer_token = bearer ? authorization.substr(scheme.size()) : ""};
}

std::string FormatReply(const std::optional<Request>& request, const Reply& reply) {
  http::response<http::string_body> response;
  response.result(reply.code);
  response.keep_alive(false);
  response.content_length(reply.body.size());
  if (!request || request->method != "HEAD") response.body() = reply.body;
  response.set(http::field::content_type, reply.content_type);
  response.set(http::field::cache_control, "no-store");
  response.set("X-Content-Type-Options", "nosniff");
  response.set("Content-Security-Policy", kContentPolicy);
  if (reply.code == 401) response.set(http::field::www_authenticate, "Bearer realm=\"kvtarn\"");
  if (reply.code == 405) response.set(http::field::allow, "GET, HEAD");
  std::ostringstream text;
  text << response;
  return std::move(text).str();
}

}  // namespace kvtarn::monitor
