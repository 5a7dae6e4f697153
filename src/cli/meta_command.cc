#include "base/files.h"
#include "base/parity.h"
#include "base/status.h"
#include "cli/commands.h"
#include "cli/pool_flags.h"
#include "cli/server_flags.h"
#include "cli/shape_flags.h"
#include "kvtarn/limits.h"
#include "meta/control/record.h"
#include "meta/run.h"
#include "monitor/routes.h"

namespace kvtarn::cli {
namespace {

struct MetaFlags {
  ServerFlags server;
  meta::MetaOptions options;
  uint64_t least_piece_bytes = kLeastPieceBytes;
  std::string retired_file;
};

absl::Status Serve(MetaFlags& flags) {
  KVTARN_TRY(CheckShape(flags.options.config.shape, flags.options.config.replicas));
  KVTARN_TRY(CheckEtcd(flags.options.etcd));
  absl::StatusOr<net::Fd> listener = PrepareServer(flags.server);
  if (!listener.ok()) return listener.status();
  flags.options.config.name = flags.server.name;
  flags.options.config.address = flags.server.advertise;
  flags.options.config.least_piece_bytes = static_cast<uint32_t>(flags.least_piece_bytes);
  flags.options.identity = flags.server.identity;
  net::Window<wire::MetaStatus> window;
  const auto http = ServeHttp(
      flags.server,
      monitor::MetaRoutes(window, flags.server.name, flags.server.advertise, flags.server.identity));
  if (!http.ok()) return http.status();
  bool signalled = false;
  KVTARN_TRY(meta::RunMeta(flags.options, *std::move(listener), window, [&](Duration most) {
    signalled = signalled || WaitForStopSignal(most);
    return signalled;
  }));
  return signalled || flags.retired_file.empty() ? absl::OkStatus() : ReplaceFile(flags.retired_file, "");
}

}  // namespace

void AddMetaCommand(Command& kvtarn) {
  Command& command = kvtarn.Subcommand("meta", "Run one metadata server");
  auto& flags = command.Keep<MetaFlags>();
  flags.server.listen = kDefaultMetaAddress;
  AddServerFlags(command, flags.server);
  AddEtcdFlags(command, flags.options.etcd);
  meta::MetaConfig& config = flags.options.config;
  command.Add("--shards", config.shards, "For a new pool: how many shards its index has", 1,
              meta::kMaxShards);
  command.Add("--replicas", config.replicas,
              "For a new pool: whole copies of each object; 0 for pieces with parity", 0, kMaxReplicas);
  AddShapeFlags(command, config.shape);
  // Fan-out copies a prompt that many want at once to more nodes. Going without can spare other traffic:
  // beside 100 readers of one 40 MB chunk, its p99 was 94 ms, against 745-903 ms. Off, since 98 of those
  // readers then failed (15 after a later fix), where with fan-out the slowest took 2.6 times as long as a
  // lone one. Turn it on only to measure fan-out. See journal/fan-out.md.
  command.Add("--no-fan-out", config.no_fan_out, "Make no extra copies of a hot prompt; for comparison");
  command.AddSize("--least-piece", flags.least_piece_bytes,
                  "Cut no object into smaller pieces; for benchmarks whose chunks are scaled down",
                  kLeastScaledPieceBytes, kLeastPieceBytes);
  // Lets one server go on leading every shard, so that a benchmark can time the worst failover: 262 ms for a
  // Put, against 237 ms with even shares (journal/results/metadata.md). No gain to a pool was measured. Off,
  // since it leaves the load uneven. Turn it on only for that benchmark. No journal entry covers it.
  command.Add("--keep-leaders", config.keep_leaders, "Do not hand shards over to even the load");
  command.Add("--threads", flags.options.socket_threads, "Threads for sockets; 0 goes by the cores", 0, 64);
  command.Add("--retired-file", flags.retired_file,
              "Make this file if the server exits because it is retired");
  command.Footer("SIGTERM hands this server's shards to the others before it exits.");
  command.Run([&flags] { return Serve(flags); });
}

}  // namespace kvtarn::cli
