#include "monitor/http_text.h"

#include <absl/strings/match.h>
#include <httplib.h>

namespace kvtarn::monitor {
namespace {

// The status page may run its own script and ask its own server, and nothing else.
constexpr char kContentPolicy[] =
    "default-src 'none'; script-src 'unsafe-inline'; style-src 'unsafe-inline'; img-src data:; "
    "connect-src 'self'; form-action 'none'; frame-ancestors 'none'";

class TextStream final : public httplib::Stream {
 public:
  explicit TextStream(std::string_view input) : input_(input) {}

  ssize_t read(char* bytes, size_t size) override {
    const size_t count = input_.copy(bytes, size);
    input_.remove_prefix(count);
    return static_cast<ssize_t>(count);
  }
  ssize_t write(const char* bytes, size_t size) override {
    output.append(bytes, size);
    return static_cast<ssize_t>(size);
  }
  bool is_readable() const override { return true; }
  bool is_writable() const override { return true; }
  void get_remote_ip_and_port(std::string&, int&) const override {}
  void get_local_ip_and_port(std::string&, int&) const override {}
  socket_t socket() const override { return 0; }

  std::string output;

 private:
  std::string_view input_;
};

class Exchange final : private httplib::Server {
 public:
  std::string Run(std::string_view head, const Handler& handler) {
    set_pre_routing_handler([&](const httplib::Request& request, httplib::Response& response) {
      handler(request, response);
      return HandlerResponse::Handled;
    });
    TextStream stream(head);
    bool closed = false;
    // Ranges and compression would let a short request buy much memory or time.
    process_request(stream, /*close_connection=*/true, closed, [](httplib::Request& request) {
      request.ranges.clear();
      request.headers.erase("Accept-Encoding");
      request.headers.erase("Expect");
    });
    return std::move(stream.output);
  }
};

}  // namespace

std::optional<Request> ParseRequest(std::string_view head) {
  std::optional<Request> parsed;
  Exchange().Run(head, [&](const httplib::Request& request, httplib::Response&) {
    const std::string scheme = "Bearer ";
    const std::string authorization = request.get_header_value("Authorization");
    const bool bearer = absl::StartsWithIgnoreCase(authorization, scheme);
    parsed = {request.method, request.path, bearer ? authorization.substr(scheme.size()) : ""};
  });
  return parsed;
}

std::string FormatReply(std::string_view head, const Reply& reply) {
  return Exchange().Run(head, [&](const httplib::Request&, httplib::Response& response) {
    response.status = reply.code;
    response.set_content(reply.body, reply.content_type);
    response.set_header("Cache-Control", "no-store");
    response.set_header("X-Content-Type-Options", "nosniff");
    response.set_header("Content-Security-Policy", kContentPolicy);
    if (reply.code == 401) response.set_header("WWW-Authenticate", "Bearer realm=\"kvtarn\"");
    if (reply.code == 405) response.set_header("Allow", "GET, HEAD");
  });
}

}  // namespace kvtarn::monitor
