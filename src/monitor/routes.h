// What each kind of server offers over HTTP. docs/monitoring.md describes it.
#pragma once

#include "monitor/http_server.h"
#include "net/window.h"
#include "wire/admin.pb.h"

namespace kvtarn::monitor {

// The window must outlive the routes.
std::vector<Route> NodeRoutes(net::Window<wire::NodeStatus>& window);
std::vector<Route> MetaRoutes(net::Window<wire::MetaStatus>& window);

}  // namespace kvtarn::monitor
