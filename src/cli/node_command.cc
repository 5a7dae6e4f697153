#include "cli/commands.h"
#include "cli/pool_flags.h"
#include "cli/server_flags.h"
#include "node/run.h"

namespace kvtarn::cli {
namespace {

struct NodeFlags {
  ServerFlags server{.listen = "127.0.0.1:7101"};
  std::string meta_servers;
  node::NodeOptions options;
};

absl::Status RunNode(NodeFlags& flags) {
  auto meta_servers = net::ParseAddressList(flags.meta_servers);
  if (!meta_servers.ok()) return meta_servers.status();
  auto listener = PrepareServer(flags.server);
  if (!listener.ok()) return listener.status();

  flags.options.name = flags.server.name;
  flags.options.address = flags.server.advertise;
  flags.options.identity = flags.server.identity;
  flags.options.meta_servers = *std::move(meta_servers);
  return node::RunNode(flags.options, *std::move(listener), [] { WaitForStopSignal(); });
}

}  // namespace

void AddNodeCommand(Command& kvtarn) {
  Command& node =
      kvtarn.Subcommand("node", "Run a storage node, which donates this machine's memory to a pool");
  auto& flags = node.Keep<NodeFlags>();
  AddAddressList(node, "--address", flags.meta_servers, "The pool's metadata servers").Required();
  node.AddSize("--memory", flags.options.memory_bytes,
               "How much memory to donate; all of it is taken at once", 64 << 10);
  node.AddSize(
      "--max-rate", flags.options.max_bytes_per_s,
      "The most that it sends, and receives, in a second; 0 is no cap. Set it on links below 10 Gbit/s, "
      "so that the pool knows when to spread a hot prompt");
  node.Add("--rack", flags.options.rack,
           "A label: an object's replicas go to different racks where they can");
  node.Add("--threads", flags.options.threads, "Threads that move bytes; 0 is one a core, up to eight", 0,
           256);
  AddServerFlags(node, flags.server);
  node.Run([&flags] { return RunNode(flags); });
}

}  // namespace kvtarn::cli
