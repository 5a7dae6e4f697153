#include "net/resolve.h"

namespace kvtarn::net {
namespace {

// A question to the C library cannot be taken back, so its answer may come after the asker has left.
struct Answer {
  Endpoints endpoints;
  std::atomic<bool> ready = false;
};

}  // namespace

Task<Endpoints> Resolve(asio::io_context& io, HostPort address, const std::atomic<bool>& aborted) {
  asio::error_code error;
  if (const auto literal = asio::ip::make_address(address.host, error); !error) {
    co_return Endpoints(1, asio::ip::tcp::endpoint(literal, address.port));
  }
  const auto answer = std::make_shared<Answer>();
  asio::ip::tcp::resolver resolver(io);
  resolver.async_resolve(address.host, std::to_string(address.port),
                         [answer](const asio::error_code&, const auto& found) {
                           for (const auto& entry : found) answer->endpoints.push_back(entry.endpoint());
                           answer->ready = true;
                         });
  for (Duration pause = 50us; !answer->ready; pause = std::min<Duration>(pause * 3 / 2, 2ms)) {
    if (aborted) co_return Endpoints();
    co_await Sleep(pause);
  }
  co_return std::move(answer->endpoints);
}

}  // namespace kvtarn::net
