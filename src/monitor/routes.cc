#include "monitor/routes.h"

#include <absl/strings/str_cat.h>

#include "monitor/metrics.h"
#include "monitor/status_page.h"
#include "net/clock.h"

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

Reply PoolStatus(const std::string& name, const std::string& address, const net::Identity& identity) {
  const Instant taken = Now();
  const absl::StatusOr<launch::Survey> survey = launch::SurveyMeta(address, identity);
  if (!survey.ok()) return Trouble("no status", survey.status().message());
  // If this server did not answer, it cannot speak for the others.
  if (std::ranges::none_of(survey->meta, &launch::Survey::Meta::up))
    return Trouble("no status", "it cannot reach itself");
  return {200, StatusJson(*survey, name, taken), "application/json"};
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

std::vector<Route> MetaRoutes(net::Window<wire::MetaStatus>& window, const std::string& name,
                              const std::string& address, const net::Identity& identity) {
  std::vector<Route> routes = ServerRoutes(window);
  // A browser cannot send a token unasked. It shows the body of the refusal, which is the page, which asks
  // for one.
  const auto page = [](int code) {
    return Reply{code, std::string(StatusPage()), "text/html; charset=utf-8"};
  };
  routes.push_back({.path = "/", .make_reply = [page] { return page(200); }, .refusal = page(401)});
  routes.push_back({.path = "/status.json",
                    .make_reply = [=] { return PoolStatus(name, address, identity); },
                    .rest = 500ms});
  return routes;
}

}  // namespace kvtarn::monitor
