// What each kind of server offers over HTTP. docs/monitoring.md describes it.
#pragma once

#include "monitor/http_server.h"
#include "net/window.h"
#include "wire/admin.pb.h"

namespace kvtarn::monitor {

// The window must outlive the routes.
std::vector<Route> NodeRoutes(net::Window<wire::NodeStatus>& window);
// For the status page, the server with this name and address surveys the pool, as `identity`.
std::vector<Route> MetaRoutes(net::Window<wire::MetaStatus>& window, const std::string& name,
                              const std::string& address, const net::Identity& identity);

}  // namespace kvtarn::monitor
