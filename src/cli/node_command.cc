#include "cli/commands.h"
#include "cli/pool_flags.h"
#include "cli/server_flags.h"
#include "monitor/routes.h"
#include "node/run.h"

namespace kvtarn::cli {
namespace {

struct NodeFlags {
  ServerFlags server{.listen = "127.0.0.1:7101"};
  std::string meta_servers;
  std::string admission = "likeliest";
  node::NodeOptions options{.ssd_policy = {.drive_writes_per_day = 3}};
};

absl::Status RunNode(NodeFlags& flags) {
  auto meta_servers = net::ParseAddressList(flags.meta_servers);
  if (!meta_servers.ok()) return meta_servers.status();
  if (flags.options.ssd_bytes > 0 && flags.options.ssd_folder.empty()) {
    return absl::InvalidArgumentError("--ssd needs --dir, a folder on that disk");
  }
  if (flags.admission == "first-come") flags.options.ssd_policy.admission = node::Admission::kFirstCome;
  auto listener = PrepareServer(flags.server);
  if (!listener.ok()) return listener.status();

  flags.options.name = flags.server.name;
  flags.options.address = flags.server.advertise;
  flags.options.identity = flags.server.identity;
  flags.options.meta_servers = *std::move(meta_servers);
  net::Window<wire::NodeStatus> window;
  const auto http = ServeHttp(flags.server, monitor::NodeRoutes(window));
  if (!http.ok()) return http.status();
  return node::RunNode(flags.options, *std::move(listener), window, [] { WaitForStopSignal(); });
}

}  // namespace

void AddNodeCommand(Command& kvtarn) {
  Command& node =
      kvtarn.Subcommand("node", "Run a storage node, which donates this machine's memory and SSD to a pool");
  auto& flags = node.Keep<NodeFlags>();
  AddAddressList(node, "--address", flags.meta_servers, "The pool's metadata servers").Required();
  node.AddSize("--memory", flags.options.memory_bytes,
               "How much memory to donate; all of it is taken at once", 64 << 10);
  node.AddSize("--max-rate", flags.options.max_bytes_per_s,
               "The most that it sends, and receives, in a second; 0 is no cap");
  node.AddSize("--ssd", flags.options.ssd_bytes, "How much SSD to donate; it is preallocated");
  node.Add("--dir", flags.options.ssd_folder, "A folder on the SSD, for this node alone").Shown("DIR");
  node.Add("--ssd-writes-per-day", flags.options.ssd_policy.drive_writes_per_day,
           "The write budget, in multiples of --ssd; 0 is no limit");
  node.AddChoice("--ssd-admission", flags.admission, "Which objects a tight write budget is spent on",
                 {"likeliest", "first-come"});
  node.Add("--rack", flags.options.rack, "A label: objects outlive the loss of all nodes that share one");
  node.Add("--threads", flags.options.threads,
           "Threads that move bytes; 0 is one a core, up to 4 (8 with TLS)", 0, 256);
  AddServerFlags(node, flags.server);
  node.Run([&flags] { return RunNode(flags); });
}

}  // namespace kvtarn::cli
