// The shell of a metadata server: its sockets, and its calls to etcd.
#pragma once

#include <absl/status/status.h>

#include <functional>

#include "meta/control/gateway.h"
#include "meta/meta_config.h"
#include "net/identity.h"
#include "net/socket.h"
#include "net/window.h"

namespace kvtarn::meta {

struct MetaOptions {
  MetaConfig config;
  EtcdAccess etcd;
  net::Identity identity;
  int socket_threads = 0;  // As ActorLoop::Serve takes it.
};

// Serves until `await_stop`, which waits for at most the time that it is given, returns true; then hands over
// its shards. Also returns if the server is retired, or with an error if it cannot go on.
absl::Status RunMeta(const MetaOptions& options, net::Fd listener, net::Window<wire::MetaStatus>& window,
                     std::function<bool(Duration)> await_stop);

}  // namespace kvtarn::meta
