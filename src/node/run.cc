#include "node/run.h"

#include <thread>

#include "base/log.h"
#include "base/units.h"
#include "node/arena.h"
#include "node/data_server.h"
#include "peer/socket_mover.h"

namespace kvtarn::node {
namespace {

constexpr size_t kConnectionsToOtherNodes = 256;
constexpr Duration kTimeToFinishTransfers = 3s;

}  // namespace

absl::Status RunNode(const NodeOptions& options, net::Fd listener,
                     const std::function<void()>& wait_for_stop) {
  net::RaiseFileLimit();
  const auto arena = Arena::Map(options.memory_bytes);
  if (!arena.ok()) return arena.status();

  Link link(options.max_bytes_per_s);
  net::Workers workers(options.threads);
  net::ActorLoop loop(options.identity);
  SocketMover mover(loop, workers, options.identity, kConnectionsToOtherNodes, &link.inbound);
  SharedNode node({.name = options.name,
                   .address = options.address,
                   .rack = options.rack,
                   .meta_servers = options.meta_servers,
                   .link_bytes_per_s = options.max_bytes_per_s,
                   .seed = FreshSeed()},
                  (*arena)->bytes(), loop, mover);
  DataServer server(node, link, workers, options.identity, std::move(listener));
  std::jthread actor([&] { loop.Run(node); });
  KVTARN_LOG(kInfo, "node is serving", {"name", options.name}, {"address", options.address},
             {"memory", FormatSize(options.memory_bytes)}, {"threads", workers.size()});

  wait_for_stop();
  KVTARN_LOG(kInfo, "node is finishing its transfers");
  server.Finish(kTimeToFinishTransfers);
  loop.Stop();
  actor.join();
  workers.Stop();
  return absl::OkStatus();
}

}  // namespace kvtarn::node
