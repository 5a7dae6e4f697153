#include "monitor/http_server.h"

#include <future>
#include <map>
#include <thread>

#include "base/token.h"
#include "net/accept.h"
#include "net/clock.h"
#include "net/handshake.h"
#include "net/rejections.h"

namespace kvtarn::monitor {
namespace {

constexpr size_t kMostConnections = 512;
// From accepting a connection to the last byte of its reply.
constexpr Duration kConnectionLife = 10s;
constexpr Duration kSweepInterval = 1s;
constexpr Duration kReplyPollInterval = 5ms;

// A route's replies, made one at a time.
class SharedReplies {
 public:
  explicit SharedReplies(Route route) : route_(std::move(route)) {}

  const Route& route() const { return route_; }

  // A reply that was begun after `asked`, or null: then ask again soon.
  const Reply* Since(Instant asked) {
    if (making_.valid() && making_.wait_for(0s) == std::future_status::ready) {
      reply_ = making_.get();
      reply_began_ = making_began_;
      rested_ = Now() + route_.rest;
    }
    if (reply_began_ >= asked) return &reply_;
    if (!making_.valid() && Now() >= rested_) {
      making_began_ = Now();
      making_ = std::async(std::launch::async, route_.make_reply);
    }
    return nullptr;
  }

 private:
  const Route route_;
  Reply reply_;
  Instant reply_began_{};
  std::future<Reply> making_;
  Instant making_began_{};
  Instant rested_{};
};

}  // namespace

class HttpServer::Impl {
 public:
  Impl(net::Fd listener, net::Identity identity, std::vector<Route> routes) : identity_(std::move(identity)) {
    for (const Route& route : routes) replies_.emplace(route.path, route);
    net::Spawn(io_, net::AcceptLoop(io_, std::move(listener), std::bind_front(&Impl::Accept, this)));
    net::Spawn(io_, Sweep());
    thread_ = std::jthread([this] { io_.run(); });
  }
  ~Impl() { io_.stop(); }

 private:
  struct Connection {
    std::shared_ptr<net::Stream> stream;
    Instant accepted;
  };

  void Accept(net::Fd socket) {
    auto stream = std::make_shared<net::Stream>(io_, std::move(socket));
    if (connections_.size() == kMostConnections) DropOldest();
    connections_[++accepted_] = {stream, Now()};
    net::Spawn(io_, Serve(accepted_, std::move(stream)));
  }

  void DropOldest() { connections_.extract(connections_.begin()).mapped().stream->Abort(); }

  net::Task<void> Sweep() {
    while (true) {
      co_await net::Sleep(kSweepInterval);
      const Instant too_old = Now() - kConnectionLife;
      while (!connections_.empty() && connections_.begin()->second.accepted < too_old) DropOldest();
    }
  }

  net::Task<void> Serve(uint64_t id, std::shared_ptr<net::Stream> stream) {
    const absl::Status secured = co_await net::AcceptTls(*stream, identity_);
    std::string head;
    if (secured.ok()) head = co_await ReadHead(*stream);
    if (!head.empty()) {
      const std::optional<Request> request = ParseRequest(head);
      const Reply reply = co_await Answer(id, request);
      const std::string text = FormatReply(request, reply);
      ConstPieces pieces(1, std::as_bytes(std::span(text)));
      co_await stream->Write(std::move(pieces));
    }
    connections_.erase(id);
  }

  // Empty if the connection ends first, or the head is too long.
  static net::Task<std::string> ReadHead(net::Stream& stream) {
    constexpr std::string_view kEnd = "\r\n\r\n";
    std::string head;
    while (head.size() < kMostHeadBytes) {
      const std::span<const std::byte> bytes = co_await stream.ReadSome(kMostHeadBytes - head.size());
      if (bytes.empty()) break;
      const size_t searched = head.size() - std::min(head.size(), kEnd.size());
      head.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
      if (head.find(kEnd, searched) != std::string::npos) co_return head;
    }
    co_return std::string();
  }

  net::Task<Reply> Answer(uint64_t id, const std::optional<Request>& request) {
    if (std::optional<Reply> refusal = Screen(request)) co_return *std::move(refusal);
    SharedReplies& replies = replies_.at(request->path);
    const Instant asked = Now();
    while (connections_.contains(id)) {
      if (const Reply* reply = replies.Since(asked)) co_return *reply;
      co_await net::Sleep(kReplyPollInterval);
    }
    co_return Reply();  // To a connection that has been dropped.
  }

  std::optional<Reply> Screen(const std::optional<Request>& request) const {
    if (!request) return Reply{400, "That is not HTTP.\n"};
    const auto found = replies_.find(request->path);
    if (found == replies_.end()) return Reply{404, "Try /metrics, /healthz or /readyz.\n"};
    if (request->method != "GET" && request->method != "HEAD") return Reply{405, "This is read-only.\n"};
    const Route& route = found->second.route();
    if (route.open) return std::nullopt;
    const std::vector<std::string> tokens = identity_.Tokens();
    if (tokens.empty() || MayMonitor(tokens, request->bearer_token)) return std::nullopt;
    // A browser always asks for the page without a token first.
    if (request->path != "/") ++net::rejections.http;
    return route.refusal;
  }

  const net::Identity identity_;
  std::map<std::string, SharedReplies> replies_;  // By path.
  asio::io_context io_{1};
  std::map<uint64_t, Connection> connections_;  // The oldest first.
  uint64_t accepted_ = 0;
  std::jthread thread_;
};

HttpServer::HttpServer(net::Fd listener, net::Identity identity, std::vector<Route> routes)
    : impl_(std::make_unique<Impl>(std::move(listener), std::move(identity), std::move(routes))) {}

HttpServer::~HttpServer() = default;

}  // namespace kvtarn::monitor
