#include "node/shell/run.h"

#include <malloc.h>

#include <condition_variable>
#include <thread>

#include "base/log.h"
#include "base/standard_error.h"
#include "base/status.h"
#include "base/units.h"
#include "net/machine.h"
#include "node/shell/data_server.h"
#include "node/shell/disk/drives.h"
#include "node/shell/memory/arena.h"
#include "node/shell/memory/host_memory.h"
#include "node/shell/memory/image_folder.h"
#include "node/shell/memory/memory_image.h"

namespace kvtarn::node {
namespace {

// Repairs have what relays can never take.
constexpr size_t kConnectionsToOtherNodes = Relays::kLevels * Relays::kFetchesPerLevel + 256;
constexpr Duration kTimeToFinishPuts = 3s;
constexpr Duration kTimeToFinishTransfers = 3s;
// For the drives to close: before the memory is saved, which must not depend on them, and then after it.
constexpr Duration kTimeToCloseFirst = 2s;
constexpr Duration kTimeToClose = 15s;
constexpr Duration kRoomCheckPeriod = 2s;

// Leaves out those on bad drives. A folder that is in use, or another node's, is an error.
absl::StatusOr<std::vector<Folder>> LockSsdFolders(const NodeOptions& options) {
  std::vector<Folder> folders;
  for (const std::string& path : options.ssd_folders) {
    absl::StatusOr<Folder> folder = Folder::Lock(path, options.name);
    if (absl::IsFailedPrecondition(folder.status())) return folder.status();
    folder.ok() ? folders.push_back(*std::move(folder)) : LogSsdFailure(path, folder.status());
  }
  KVTARN_TRY(CheckOneOwner(folders));
  return folders;
}

net::Window<wire::NodeStatus>::View ViewOf(SharedNode& node) {
  const auto status = [&node](Instant) {
    return node.With([](StorageNode& logic, Instant now) { return logic.Status(now); });
  };
  const auto unready = [status, &node](Instant now) {
    if (status(now).unattached_shards() > 0) return "it is not attached to every shard";
    const bool hears =
        node.With([](StorageNode& logic, Instant then) { return logic.HearsEveryLeader(then); });
    return hears ? "" : "the leader of some shard does not answer it";
  };
  return {unready, status};
}

// With the tokens as they are now.
ImageOwner OwnerOf(const NodeOptions& options) { return {options.name, options.identity.Tokens()}; }

// Maps the node's memory, and fills it with what the last process kept, if anything.
absl::StatusOr<std::unique_ptr<Arena>> TakeMemory(const NodeOptions& options, size_t drives,
                                                  KeptMemory& kept) {
  absl::StatusOr<MemoryImage> image = MemoryImage::Open(options.memory_folder);
  if (absl::IsFailedPrecondition(image.status())) return image.status();
  if (!image.ok() && !absl::IsNotFound(image.status())) {
    KVTARN_LOG(kWarn, "ignoring what is in --memory-dir", {"error", std::string(image.status().message())});
  }
  // A refusal leaves the image alone, for a start with a better setting.
  KVTARN_TRY(CheckMemoryFits(options.memory_bytes, image.ok() ? image->size_bytes() : 0));
  absl::StatusOr<std::unique_ptr<Arena>> arena = Arena::Map(options.memory_bytes);
  KVTARN_TRY(arena.status());

  const uint64_t granule_bytes = LimitsFor(options.memory_bytes, drives).granule_bytes;
  if (image.ok()) kept = std::move(*image).Load(OwnerOf(options), (*arena)->bytes(), granule_bytes);
  const Extent last = kept.replicas.empty() ? Extent{} : kept.replicas.back().entry.extents.back();
  (*arena)->TouchFrom(last.offset + last.length);

  const uint64_t room = RoomForImage(options.memory_folder).value_or(0);
  if (options.keep_memory > 0s && room < options.memory_bytes) {
    KVTARN_LOG(kWarn, "--memory-dir is too small for all of the memory to outlive a restart",
               {"folder", options.memory_folder}, {"room", FormatSize(room)});
  }
  return arena;
}

// How many bytes --memory-dir would lack if the node stopped now.
uint64_t MeasureRoomLacking(const NodeOptions& options, size_t drives, SharedNode& node) {
  const uint64_t needed = node.With([&](StorageNode& logic, Instant) {
    const ReplicaTable& table = logic.table();
    uint64_t replicas = table.size();
    for (size_t i = 0; i < drives; ++i) replicas -= table.drive(static_cast<DriveId>(i)).replicas;
    const uint64_t used = table.memory().capacity_bytes() - table.memory().free_bytes();
    return used > 0 ? ImageBytes(replicas, used) : 0;
  });
  return needed - std::min(needed, RoomForImage(options.memory_folder).value_or(0));
}

// Other programs fill /dev/shm too, so it measures again whenever the restart gate probes the node.
void WatchRoomForImage(const std::stop_token& stop, const NodeOptions& options, size_t drives,
                       SharedNode& node) {
  std::mutex mutex;
  std::condition_variable_any sleeper;
  bool probed = false;
  const auto wake = [&] {
    const std::lock_guard lock(mutex);
    probed = true;
    sleeper.notify_one();
  };
  node.With([&](StorageNode& logic, Instant) { logic.OnProbe(wake); });
  while (options.keep_memory > 0s && !stop.stop_requested()) {
    const uint64_t lacking = MeasureRoomLacking(options, drives, node);
    node.With([&](StorageNode& logic, Instant) { logic.NoteMemoryDirLacks(lacking); });
    std::unique_lock lock(mutex);
    sleeper.wait_for(lock, stop, kRoomCheckPeriod, [&] { return std::exchange(probed, false); });
  }
  node.With([](StorageNode& logic, Instant) { logic.OnProbe(nullptr); });
}

// Takes no more Puts, and waits for the verdicts on those that it has taken. Reads go on meanwhile.
void FinishPuts(SharedNode& node, Duration back_within) {
  const Instant deadline = Now() + kTimeToFinishPuts;
  node.With([&](StorageNode& logic, Instant) { logic.BeginStop(back_within); });
  while (node.With([&](StorageNode& logic, Instant now) { return now < deadline && logic.MustStay(); }))
    std::this_thread::sleep_for(5ms);
}

// Serves until `wait_for_stop` returns how soon the node is to be back, or zero. `kept` is what `memory`
// holds at the start, and then at the end.
void Serve(const NodeOptions& options, std::vector<Folder> folders, Drives& drives,
           std::span<std::byte> memory, KeptMemory& kept, net::Fd listener,
           net::Window<wire::NodeStatus>& window, const std::function<Duration()>& wait_for_stop) {
  net::ActorLoop loop(options.identity);
  loop.TuneDialled(net::RetransmitPromptly);  // They carry heartbeats, beside payload.
  SharedNode* shared = nullptr;
  const auto run = [&shared](const FileDisk::Event& event) {
    shared->With([&](StorageNode&, Instant now) { event(now); });
  };
  const auto post = [&loop, run](FileDisk::Event event) {
    loop.Post([run, event = std::move(event)](Instant) { run(event); });
  };
  const BufferPlan buffers = BuffersFor(memory.size(), folders.size());
  drives.Attach(std::move(folders), options.ssd_bytes / std::max<size_t>(options.ssd_folders.size(), 1),
                buffers, {.post = post, .run = run});
  const std::vector<Disk*> disks = drives.disks();
  SocketCarrier carrier(
      {.link = {.cap_bytes_per_s = options.max_bytes_per_s}, .most_connections = kConnectionsToOtherNodes},
      options.identity, options.threads, loop, [&shared] { return shared->needs_poll(); });
  SharedNode node({.name = options.name,
                   .address = options.address,
                   .rack = options.rack,
                   .machine = net::MachineId(),
                   .meta_servers = options.meta_servers,
                   .link_bytes_per_s = options.max_bytes_per_s,
                   .ssd = options.ssd_policy,
                   .drives_failed_at_start = static_cast<uint32_t>(options.ssd_folders.size() - disks.size()),
                   .seed = FreshSeed()},
                  memory, carrier, disks);
  shared = &node;
  node.With([&](StorageNode& logic, Instant) {
    logic.table().OnExposedSpaceFreed(Arena::ReplacePages);
    logic.RestoreMemory(std::move(kept));
  });
  DataServer server(node, carrier, std::move(listener));
  std::jthread actor([&] { loop.Run(node); });
  KVTARN_LOG(kInfo, "node is serving", {"name", options.name}, {"address", options.address},
             {"memory", FormatSize(options.memory_bytes)}, {"threads", carrier.loops().most_threads()});

  Duration back_within{};
  {
    const std::jthread room_watcher(WatchRoomForImage, std::cref(options), disks.size(), std::ref(node));
    const auto open = window.Open(loop, ViewOf(node));
    back_within = wait_for_stop();
  }
  KVTARN_LOG(kInfo, "node is finishing its transfers");
  FinishPuts(node, back_within);
  server.Finish(kTimeToFinishTransfers);
  loop.Stop();
  actor.join();
  drives.Detach();
  carrier.Stop();
  node.With([&](StorageNode& logic, Instant now) {
    for (size_t i = 0; i < disks.size(); ++i) {
      if (logic.drive(i).sound()) drives[i].VouchForContents();
    }
    kept = logic.KeepMemory(now);
  });
}

}  // namespace

absl::Status RunNode(const NodeOptions& options, net::Fd listener, net::Window<wire::NodeStatus>& window,
                     const NodeHooks& hooks) {
  // Left to itself, malloc raises this, and then keeps what the catalogue and other passing lists took.
  mallopt(M_MMAP_THRESHOLD, 256 << 10);
  auto folders = LockSsdFolders(options);
  KVTARN_TRY(folders.status());
  KeptMemory kept;
  const auto arena = TakeMemory(options, folders->size(), kept);
  KVTARN_TRY(arena.status());

  std::optional<MemoryImage> image;
  const auto wait_for_stop = [&] {
    if (hooks.wait_for_stop() == Stop::kForGood || options.keep_memory == 0s) return Duration::zero();
    // Now, while the node still has its port (memory_image.h).
    if (absl::StatusOr<MemoryImage> created = MemoryImage::Create(options.memory_folder); created.ok()) {
      image = *std::move(created);
    } else {
      KVTARN_LOG(kWarn, "memory cannot be kept", {"error", std::string(created.status().message())});
    }
    return image || !options.ssd_folders.empty() ? options.back_within : Duration::zero();
  };
  Drives drives;
  Serve(options, *std::move(folders), drives, (*arena)->bytes(), kept, std::move(listener), window,
        wait_for_stop);
  drives.BeginClosing();
  drives.AwaitClosed(kTimeToCloseFirst);
  // Only now, with every connection closed, so that no peer waits for the node while it copies.
  if (image && !kept.replicas.empty()) hooks.on_keeping_memory();
  if (image)
    std::move(*image).Save(OwnerOf(options), std::move(kept), (*arena)->bytes(), options.keep_memory);
  image.reset();
  if (drives.AwaitClosed(kTimeToClose)) return absl::OkStatus();
  KVTARN_LOG(kError, "an SSD does not answer; stopping without closing it");
  FlushStandardError();
  std::_Exit(EXIT_SUCCESS);
}

}  // namespace kvtarn::node
