#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <unistd.h>

#include <csignal>

#include "base/log.h"
#include "base/names.h"
#include "cli/commands.h"
#include "cli/pool_flags.h"
#include "cli/server_flags.h"
#include "launch/memory_folder.h"
#include "launch/process.h"
#include "launch/programs.h"
#include "monitor/routes.h"
#include "node/shell/disk/detached.h"
#include "node/shell/memory/image_folder.h"
#include "node/shell/memory/memory_image.h"
#include "node/shell/run.h"

namespace kvtarn::cli {
namespace {

struct NodeFlags {
  ServerFlags server{.listen = "127.0.0.1:7101"};
  std::string meta_servers;
  std::string admission = "likeliest";
  node::NodeOptions options{.ssd_policy = {.drive_writes_per_day = node::kDefaultDriveWritesPerDay}};
};

struct ReleaseFlags {
  std::string folder;
  Duration after{};
};

// The node cannot know whether another will follow it, so it leaves a small process behind to find out.
void ReleaseMemoryLater(const node::NodeOptions& options) {
  const std::string after = absl::StrCat(options.keep_memory / 1ms, "ms");
  // An upgrade may have replaced or removed the program's file, which then has no other name than this.
  const std::string named = launch::MainProgram();
  const std::string program = access(named.c_str(), X_OK) == 0 ? named : "/proc/self/exe";
  const auto spawned =
      launch::Spawn({program, "release-memory", "--after", after, "--", options.memory_folder}, "/dev/null",
                    /*bound=*/false);
  if (spawned.ok()) return;
  KVTARN_LOG(kWarn, "if this node does not start again, give its memory back with `kvtarn release-memory`",
             {"folder", options.memory_folder}, {"error", std::string(spawned.status().message())});
}

void AddReleaseCommand(Command& kvtarn) {
  Command& release = kvtarn.Subcommand("release-memory", "Give back the memory that a stopped node has kept");
  auto& flags = release.Keep<ReleaseFlags>();
  release.Add("DIR", flags.folder, "The node's --memory-dir, which its log names").Required();
  release.Add("--after", flags.after, "Wait this long first, and do nothing if the node starts again", 0s);
  release.Run([&flags] { return node::MemoryImage::Release(flags.folder, flags.after); });
}

absl::Status AddFolders(std::vector<std::string>& folders, const std::string& list) {
  const auto place = [](const std::string& folder) {
    // A drive that has failed or hangs is no reason not to start.
    auto resolved = node::RunDetached([folder] {
      std::error_code error;
      const std::filesystem::path path = std::filesystem::weakly_canonical(folder, error);
      return error ? std::filesystem::path(folder) : path;
    });
    return (resolved.wait_for(2s) == std::future_status::ready ? resolved.get()
                                                               : std::filesystem::path(folder)) /
           "";
  };
  for (std::string& folder : std::vector<std::string>(absl::StrSplit(list, ','))) {
    absl::StripAsciiWhitespace(&folder);
    if (folder.empty()) return absl::InvalidArgumentError("expected a folder");
    if (std::ranges::count(folders, place(folder), place) > 0)
      return absl::InvalidArgumentError(folder + " is given twice");
    if (folders.size() == node::kMaxDrives)
      return absl::InvalidArgumentError(absl::StrCat("expected at most ", node::kMaxDrives, " folders"));
    folders.push_back(folder);
  }
  return absl::OkStatus();
}

absl::Status RunNode(NodeFlags& flags, bool ssd_given) {
  auto meta_servers = net::ParseAddressList(flags.meta_servers);
  if (!meta_servers.ok()) return meta_servers.status();
  if (flags.options.ssd_bytes > 0 && flags.options.ssd_folders.empty()) {
    return absl::InvalidArgumentError("--ssd needs --dir, a folder on that disk");
  }
  if (!IsPrintable(flags.options.rack)) return absl::InvalidArgumentError("--rack has a control character");
  if (flags.admission == "first-come") flags.options.ssd_policy.admission = node::Admission::kFirstCome;
  // Only a bad setting stops the node. Another user's doing must not.
  if (!flags.options.memory_folder.empty() && !node::IsSquatted(flags.options.memory_folder)) {
    const absl::Status usable = node::RoomForImage(flags.options.memory_folder).status();
    if (!usable.ok()) return absl::InvalidArgumentError(absl::StrCat("--memory-dir: ", usable.message()));
  }
  auto listener = PrepareServer(flags.server);
  if (!listener.ok()) return listener.status();

  // Not an error, since settings that name a folder and no size are in use.
  if (!ssd_given && !flags.options.ssd_folders.empty())
    KVTARN_LOG(kWarn, "--dir is not used without --ssd, which says how much of that disk to donate");
  if (flags.options.ssd_bytes == 0) flags.options.ssd_folders.clear();
  if (flags.options.memory_folder.empty()) {
    flags.options.memory_folder = launch::DefaultMemoryFolder(flags.server.name, flags.server.listen);
    flags.options.memory_folder_prefix = launch::DefaultMemoryFolder(flags.server.name, "");
  }
  flags.options.name = flags.server.name;
  flags.options.born = launch::TicksAtBirth(launch::ThisProcess());
  flags.options.address = flags.server.advertise;
  flags.options.identity = flags.server.identity;
  flags.options.meta_servers = *std::move(meta_servers);
  net::Window<wire::NodeStatus> window;
  const auto http = ServeHttp(flags.server, monitor::NodeRoutes(window));
  if (!http.ok()) return http.status();
  const node::NodeHooks hooks = {
      .wait_for_stop =
          [] { return WaitForStopSignal() == SIGTERM ? node::Stop::kToRestart : node::Stop::kForGood; },
      .stop = [] { kill(getpid(), SIGTERM); },
      .on_keeping_memory = [&] { ReleaseMemoryLater(flags.options); }};
  return node::RunNode(flags.options, *std::move(listener), window, hooks);
}

}  // namespace

void AddNodeCommand(Command& kvtarn) {
  Command& node =
      kvtarn.Subcommand("node", "Run a storage node, which donates this machine's memory and SSD to a pool");
  auto& flags = node.Keep<NodeFlags>();
  AddAddressList(node, "--address", flags.meta_servers, "The pool's metadata servers").Required();
  node.AddSize("--memory", flags.options.memory_bytes,
               "How much memory to donate; all of it is taken at once", 64 << 10);
  node.Add("--keep-memory", flags.options.keep_memory,
           "After SIGTERM, how long the memory's contents wait for the next start; 0 keeps none. If this is "
           "set, repair waits as long, up to 10m, and otherwise 2m",
           0s);
  node.Add("--memory-dir", flags.options.memory_folder,
           "Where they wait: a folder on a tmpfs, for this node alone (default: one in /dev/shm)")
      .Shown("DIR");
  node.Add("--near-copies", flags.options.near_copies,
           "Keep what this server's clients restore and store, within --memory; on unless =false");
  // A cap keeps the link from filling. While a crowd read one prompt, other reads had a p99 two to six times
  // shorter with it (on different machines and builds); the gain to an inference server was not measured.
  // Off, since the right cap depends on the link, and the crowd was slower. Set it where the node shares its
  // link, or a full link drops its heartbeats. See journal/fan-out.md.
  Option& max_rate = node.AddSize("--max-rate", flags.options.max_bytes_per_s,
                                  "The most bytes that it sends, and receives, in a second; 0 is no cap");
  max_rate.set = [set = max_rate.set](const std::string& text) {
    // Links are sold in bits, and a size's unit may be in any case.
    const bool is_in_bits = text.ends_with('b') && text.find_first_of("KMGT") != std::string::npos;
    return is_in_bits ? absl::InvalidArgumentError("expected bytes, not bits: 10Gb is 1.25GB") : set(text);
  };
  // An SSD keeps what leaves memory, even through a power cut. In a model of chat traffic, one of four times
  // the memory raised hits from 7.9% to 27.9%, or to 11-22% on a tight write budget. Off, since it needs a
  // folder, takes its space at once and wears the drive. Turn it on when the prompts worth keeping outgrow
  // memory. See journal/ssd-admission.md and journal/ssd-tier.md.
  node.AddSize("--ssd", flags.options.ssd_bytes,
               "How much SSD to donate, split evenly between the folders; it is preallocated");
  node.AddCustom({"--dir", "A folder on each SSD, for this node alone; may be repeated", "DIR[,...]", "",
                  std::bind_front(AddFolders, std::ref(flags.options.ssd_folders))});
  node.Add("--ssd-writes-per-day", flags.options.ssd_policy.drive_writes_per_day,
           "The write budget, in multiples of --ssd; 0 is no limit");
  node.AddChoice("--ssd-admission", flags.admission, "Which objects a tight write budget is spent on",
                 {"likeliest", "first-come"});
  // With labels, objects outlive a whole rack and not just one node; the gain over a pool without them was
  // not measured. Off, since only you know which machines fail together. Turn it on with five racks or more:
  // with fewer, a byte takes 1.33 to 2 bytes of room, not 1.25 (docs/pieces.md). See journal/pieces.md.
  node.Add("--rack", flags.options.rack, "A label: objects outlive the loss of all nodes that share one");
  node.Add("--threads", flags.options.threads, "Threads that move bytes; 0 is one a core, up to 16", 0, 256);
  AddServerFlags(node, flags.server);
  node.Run([&flags, &node] {
    if (node.Given("--keep-memory")) flags.options.back_within = flags.options.keep_memory;
    return RunNode(flags, node.Given("--ssd"));
  });
  AddReleaseCommand(kvtarn);
}

}  // namespace kvtarn::cli
