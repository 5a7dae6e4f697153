// up, restart, add and down: a pool on this machine.
#include <absl/strings/str_format.h>

#include <set>

#include "base/status.h"
#include "base/units.h"
#include "cli/commands.h"
#include "cli/notebook_flag.h"
#include "cli/pool_flags.h"
#include "cli/server_flags.h"
#include "cli/shape_flags.h"
#include "kvtarn/client.h"
#include "launch/local_pool.h"
#include "node/shell/memory/memory_image.h"

namespace kvtarn::cli {
namespace {

absl::Status Down(const std::string& dir) {
  return launch::Down(dir, [](const std::string& folder) -> uint64_t {
    const absl::StatusOr<node::MemoryImage> image = node::MemoryImage::OpenUnlocked(folder);
    return image.ok() ? image->writer_born() : 0;
  });
}

struct UpFlags {
  std::string dir;
  launch::PoolSpec spec;
  bool detach = false;
  bool near_copies = true;
  std::string from_ssd;
  std::vector<const Option*> shape;  // The options that only a new pool takes.
};

struct NamedFlags {
  std::string dir;
  std::string name;
};

void Say(const std::string& news) { absl::FPrintF(stderr, "%s\n", news); }

// From here on, Ctrl-C undoes a half-done launch instead of abandoning it.
launch::LaunchOptions Interruptible() {
  HoldStopSignals();
  return {.interrupted = [] { return WaitForStopSignal(0s) != 0; }, .say = Say};
}

void Describe(const launch::PoolFile& pool, const std::string& dir) {
  const launch::PoolSpec& spec = pool.spec;
  absl::PrintF("The pool is ready at %s\n", pool.address());
  absl::PrintF("  metadata servers  %d\n", spec.meta);
  absl::PrintF("  storage nodes     %d, each with %s of memory and %s SSD\n", spec.nodes,
               FormatSize(spec.memory_bytes), spec.ssd_bytes > 0 ? FormatSize(spec.ssd_bytes) + " of" : "no");
  if (spec.tls) absl::PrintF("  TLS folder        %s/tls\n", dir);
  const auto meta = std::ranges::find(pool.processes, launch::Role::kMeta, &launch::Process::role);
  if (meta != pool.processes.end()) {
    absl::PrintF("  status page       %s://%s/\n", spec.tls ? "https" : "http", meta->http);
  }
  absl::PrintF("  logs              %s/*/log\n", dir);
  absl::PrintF("  try               kvtarn status --dir %s\n", dir);
}

// Reports deaths until a signal comes, and then stops the pool; or until somebody else has stopped it.
absl::Status Watch(launch::PoolFile pool) {
  std::set<int> mourned;
  while (!WaitForStopSignal(200ms)) {
    // Looking at the old list first reaps our own children, even those that `restart` has replaced.
    for (const launch::Process& process : pool.processes) launch::IsRunning(process.id);
    pool = launch::LoadPoolFile(pool.dir).value_or(pool);
    const auto running = [](const launch::Process& process) { return launch::IsRunning(process.id); };
    if (std::ranges::none_of(pool.processes, running)) return absl::OkStatus();
    for (const launch::Process& process : pool.processes) {
      if (!running(process) && mourned.insert(process.id.pid).second) Say(process.name + " has stopped.");
    }
  }
  return Down(pool.dir);
}

absl::Status Up(UpFlags& flags) {
  const bool exists = launch::LoadPoolFile(flags.dir).value_or(launch::PoolFile()).was_ever_ready;
  if (!exists && flags.spec.token.empty()) KVTARN_TRY(CheckNoTokenWasMeant());
  if (!exists) KVTARN_TRY(CheckShape(flags.spec.shape, flags.spec.replicas, flags.spec.nodes));
  if (exists) {
    if (std::ranges::any_of(flags.shape, &Option::given)) {
      Say("This folder holds a pool already, which keeps the settings that it was made with.");
    }
  } else if (const Option& replicas = *flags.shape.front();
             (flags.spec.replicas == 0 ? 2 : flags.spec.replicas) > flags.spec.nodes) {
    if (replicas.given && flags.spec.nodes > 0) {
      return absl::InvalidArgumentError(
          "--replicas must not exceed --nodes: each replica needs a node of its own");
    }
    if (flags.spec.nodes > 0) flags.spec.replicas = flags.spec.nodes, flags.spec.shape = {};
  }
  launch::LaunchOptions options = Interruptible();
  options.bound = !flags.detach;
  const auto notebook = RecordOnSsd(flags.from_ssd);
  KVTARN_TRY(notebook.status());
  options.notebook = *notebook;
  const absl::StatusOr<launch::PoolFile> pool = launch::Up(flags.dir, flags.spec, options);
  KVTARN_TRY(pool.status());
  Describe(*pool, flags.dir);
  absl::PrintF("  stop              %s\n", flags.detach ? "kvtarn down --dir " + flags.dir : "Ctrl-C");
  std::fflush(stdout);
  return flags.detach ? absl::OkStatus() : Watch(*pool);
}

void AddDir(Command& command, std::string& dir) {
  command.Add("--dir", dir, "The pool's folder: its list of processes, and their disks and logs")
      .Shown("DIR")
      .Required();
}

void AddUp(Command& kvtarn) {
  Command& up = kvtarn.Subcommand("up", "Start a pool on this machine, or bring back the one in a folder");
  up.Footer(
      "It starts three etcd members and the servers on free loopback ports, lists them in DIR/pool.json,\n"
      "and does not restart what dies. On a folder that it has used, it starts whatever is not running.\n"
      "If only one of etcd's disks is left, that is a recovery: objects miss until `kvtarn release`.");
  auto& flags = up.Keep<UpFlags>();
  launch::PoolSpec& spec = flags.spec;
  AddDir(up, flags.dir);
  flags.shape = {
      &up.Add("--replicas", spec.replicas, "Whole copies of each object; 0 for pieces with parity", 0,
              kMaxReplicas),
      &up.Add("--meta", spec.meta, "Metadata servers", 1, 64),
      &up.Add("--nodes", spec.nodes, "Storage nodes", 0, 1024),
      &up.AddSize("--memory", spec.memory_bytes, "Memory of each node", 1),
      &up.AddSize("--ssd", spec.ssd_bytes, "SSD space of each node"),
      &up.Add("--near-copies", flags.near_copies,
              "Have a node keep what this machine's clients restore and store; on unless =false"),
      &up.Add("--meta-flag", spec.meta_flags, "Passed to each metadata server, as in --meta-flag=--shards=16")
           .Shown("FLAG"),
      &up.Add("--node-flag", spec.node_flags, "Passed to each node; both may be repeated").Shown("FLAG"),
  };
  for (const Option* option : AddShapeFlags(up, spec.shape)) flags.shape.push_back(option);
  AddTokenFlags(up, spec.token);
  // Sets --tls-dir on every server. AddTlsFlag in pool_flags.cc has the gain and the cost. Off, since a local
  // pool's traffic stays on loopback. Turn it on to try out or measure TLS. See journal/credentials.md.
  up.Add("--tls", spec.tls, "Encrypt every connection, with certificates that it makes in DIR/tls");
  AddFromSsdFlag(up, flags.from_ssd);
  up.Add("--detach", flags.detach, "Return once the pool is ready, and leave it running");
  up.Run([&flags, &up] {
    if (up.Given("--near-copies"))
      flags.spec.node_flags.emplace_back(flags.near_copies ? "--near-copies=true" : "--near-copies=false");
    return Up(flags);
  });
}

absl::Status Announce(launch::Process& process) {
  absl::PrintF("%s listens on %s\n", process.name, process.listen);
  return absl::OkStatus();
}

void AddRestart(Command& kvtarn) {
  Command& restart = kvtarn.Subcommand("restart", "Start one process of a local pool again");
  restart.Footer(
      "A server that is still running is first asked to stop. An etcd member rejoins as a new one, whatever "
      "is\n"
      "on its disk; that needs the other two. Without them, run `kvtarn up`.");
  auto& flags = restart.Keep<NamedFlags>();
  restart.Add("NAME", flags.name, "As in pool.json: etcd-a, meta-a, store-a, ...").Required();
  AddDir(restart, flags.dir);
  restart.Run([&flags] {
    absl::StatusOr<launch::PoolFile> pool = launch::Restart(flags.dir, flags.name, Interruptible());
    return pool.ok() ? Announce(*pool->Find(flags.name)) : pool.status();
  });
}

void AddAdd(Command& kvtarn) {
  Command& add =
      kvtarn.Subcommand("add", "Start one more server in a local pool, and wait until it has joined");
  auto& flags = add.Keep<NamedFlags>();
  add.AddChoice("ROLE", flags.name, "meta or node", {"meta", "node"}).Required();
  AddDir(add, flags.dir);
  add.Run([&flags] {
    const launch::Role role = flags.name == "meta" ? launch::Role::kMeta : launch::Role::kNode;
    absl::StatusOr<launch::PoolFile> pool = launch::AddServer(flags.dir, role, Interruptible());
    return pool.ok() ? Announce(pool->processes.back()) : pool.status();
  });
}

void AddDown(Command& kvtarn) {
  Command& down = kvtarn.Subcommand("down", "Stop a local pool, and keep its disks");
  auto& dir = down.Keep<std::string>();
  AddDir(down, dir);
  down.Run([&dir] { return Down(dir); });
}

}  // namespace

void AddLaunchCommands(Command& kvtarn) {
  AddUp(kvtarn);
  AddRestart(kvtarn);
  AddAdd(kvtarn);
  AddDown(kvtarn);
}

}  // namespace kvtarn::cli
