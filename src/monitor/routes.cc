#include "monitor/routes.h"

#include <absl/strings/str_cat.h>

#include "monitor/metrics.h"

namespace kvtarn::monitor {
namespace {

Reply Trouble(absl::string_view verdict, absl::string_view why) {
  return {503, absl::StrCat(verdict, ": ", why, "\n")};
}

// A restart cures only a stuck loop, so nothing else makes a server unhealthy.
Reply Health(const absl::Status& look) {
  return absl::IsDeadlineExceeded(look) ? Trouble("unhealthy", look.message()) : Reply{200, "ok\n"};
}

Reply Readiness(const absl::StatusOr<std::string>& unready) {
  if (!unready.ok()) return Trouble("not ready", unready.status().message());
  return unready->empty() ? Reply{200, "ok\n"} : Trouble("not ready", *unready);
}

template <typename Status>
Reply Scrape(const absl::StatusOr<Status>& status) {
  if (!status.ok()) return Trouble("no metrics", status.status().message());
  return {200, Metrics(*status), "text/plain; version=0.0.4; charset=utf-8"};
}

template <typename Status>
std::vector<Route> ServerRoutes(net::Window<Status>& window) {
  return {
      {.path = "/healthz", .make_reply = [&] { return Health(window.Unready().status()); }, .open = true},
      {.path = "/readyz", .make_reply = [&] { return Readiness(window.Unready()); }, .open = true},
      {.path = "/metrics", .make_reply = [&] { return Scrape(window.TakeStatus()); }, .rest = 100ms},
  };
}

}  // namespace

std::vector<Route> NodeRoutes(net::Window<wire::NodeStatus>& window) { return ServerRoutes(window); }

std::vector<Route> MetaRoutes(net::Window<wire::MetaStatus>& window) { return ServerRoutes(window); }

}  // namespace kvtarn::monitor
