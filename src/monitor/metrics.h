// A server's status, as Prometheus reads it. docs/monitoring.md lists the metrics.
//
// A server reports only what it has done itself, and no label names a node, a namespace or a key. So the
// number of series does not grow with the pool, and sums over servers count nothing twice.
#pragma once

#include <string>

#include "wire/admin.pb.h"

namespace kvtarn::monitor {

std::string Metrics(const wire::MetaStatus& status);
std::string Metrics(const wire::NodeStatus& status);

}  // namespace kvtarn::monitor
