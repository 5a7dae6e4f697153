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
#include "node/shell/disk/detached.h"
#include "node/shell/disk/drives.h"
#include "node/shell/memory/arena.h"
#include "node/shell/memory/image_folder.h"
#include "node/shell/memory/memory_keeper.h"
#include "node/shell/near/near_server.h"

namespace kvtarn::node {
namespace {

// Repairs have what relays can never take.
constexpr size_t kConnectionsToOtherNodes = Relays::kMostFetches + 256;
constexpr Duration kTimeToLock = 30s;  // As long as a drive in use may be silent.
constexpr Duration kTimeToFinishPuts = 3s;
constexpr Duration kTimeToFinishTransfers = 3s;
// For the drives to close: before the memory is saved, which must not depend on them, and then after it.
constexpr Duration kTimeToCloseFirst = 2s;
constexpr Duration kTimeToClose = 15s;
constexpr Duration kRoomCheckPeriod = 2s;
constexpr Duration kTokenCheckPeriod = 2s;

// Leaves out those on bad drives. A folder that is in use, or another node's, is an error.
absl::StatusOr<std::vector<Folder>> LockSsdFolders(const NodeOptions& options) {
  std::vector<std::future<absl::StatusOr<Folder>>> locking;
  for (const std::string& path : options.ssd_folders)
    locking.push_back(RunDetached([path, name = options.name] { return Folder::Lock(path, name); }));
  const Instant give_up_at = Now() + kTimeToLock;
  std::vector<Folder> folders;
  for (size_t i = 0; i < locking.size(); ++i) {
    const std::string& path = options.ssd_folders[i];
    const bool answers = locking[i].wait_for(give_up_at - Now()) == std::future_status::ready;
    absl::StatusOr<Folder> folder =
        answers ? locking[i].get() : absl::DeadlineExceededError("it does not answer");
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

// What the node would need of --memory-dir if it stopped now.
wire::MemoryDir MeasureMemoryDir(const NodeOptions& options, size_t drives, SharedNode& node) {
  wire::MemoryDir dir;
  dir.set_file_system(FileSystemOf(options.memory_folder));
  dir.set_needed_bytes(
      node.With([&](StorageNode& logic, Instant) { return ImageBytes(logic.table(), drives); }));
  dir.set_room_bytes(RoomForImage(options.memory_folder).value_or(0));
  return dir;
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
    const wire::MemoryDir dir = MeasureMemoryDir(options, drives, node);
    node.With([&](StorageNode& logic, Instant) { logic.NoteMemoryDir(dir); });
    std::unique_lock lock(mutex);
    sleeper.wait_for(lock, stop, kRoomCheckPeriod, [&] { return std::exchange(probed, false); });
  }
  node.With([](StorageNode& logic, Instant) { logic.OnProbe(nullptr); });
}

void WatchTokens(const std::stop_token& stop, ImageSigners& signers) {
  std::mutex mutex;
  std::condition_variable_any sleeper;
  std::unique_lock lock(mutex);
  while (!sleeper.wait_for(lock, stop, kTokenCheckPeriod, [&] { return stop.stop_requested(); }))
    signers.Note();
}

// Takes no more Puts, and waits for the verdicts on those that it has taken. Reads go on meanwhile.
void FinishPuts(SharedNode& node, Duration back_within) {
  const Instant deadline = Now() + kTimeToFinishPuts;
  node.With([&](StorageNode& logic, Instant) { logic.BeginStop(back_within); });
  while (node.With([&](StorageNode& logic, Instant now) { return now < deadline && logic.MustStay(); }))
    std::this_thread::sleep_for(5ms);
}

// Keeps the node from joining its pool until its memory is ready for that one. Its heartbeats go on
// meanwhile, and another pool may win its choice, for which it then prepares anew.
class Joiner {
 public:
  Joiner(MemoryKeeper& keeper, SharedNode& node, std::function<void()> stop)
      : keeper_(keeper), node_(node), stop_(std::move(stop)) {}

  // Once the node has what the keeper loaded at its start.
  void WatchForExpiry() {
    if (const Instant due = keeper_.LastMomentToLoad(); due != kNever)
      early_loader_ = std::jthread([this, due](const std::stop_token& ended) { LoadAt(due, ended); });
  }

  // Under the node's lock.
  bool MayJoin(PoolId pool) {
    if (loading_early_) return false;
    knows_pool_ = true;
    if (preparing_) return false;
    if (thread_.joinable() ? pool == ready_for_ : keeper_.IsReadyFor(pool)) return true;
    preparing_ = true;
    thread_ = std::jthread([this, pool] { Prepare(pool); });
    return false;
  }

  // Once the node's actor has stopped.
  absl::Status Finish() {
    early_loader_ = {};
    thread_ = {};
    return absl::IsCancelled(status_) ? absl::OkStatus() : status_;
  }

 private:
  void LoadAt(Instant due, const std::stop_token& ended) {
    while (Now() < due && !knows_pool_ && !ended.stop_requested()) std::this_thread::sleep_for(50ms);
    if (ended.stop_requested()) return;
    if (!node_.With([&](StorageNode&, Instant) { return loading_early_ = !knows_pool_; })) return;
    KeptMemory kept;
    const absl::Status status = keeper_.LoadBeforeExpiry(kept);
    if (!status.ok() && !absl::IsCancelled(status))
      KVTARN_LOG(kWarn, "the kept memory cannot be loaded", {"error", std::string(status.message())});
    node_.With([&](StorageNode& logic, Instant) {
      logic.RestoreMemory(std::move(kept));
      loading_early_ = false;
    });
  }

  void Prepare(PoolId pool) {
    KeptMemory kept = node_.With([](StorageNode& logic, Instant) { return logic.TakeBackMemory(); });
    status_ = keeper_.PrepareFor(pool, kept);
    node_.With([&](StorageNode& logic, Instant) {
      logic.RestoreMemory(std::move(kept));
      ready_for_ = pool;
      preparing_ = !status_.ok();  // After a failure, it joins none.
    });
    if (!status_.ok() && !absl::IsCancelled(status_)) stop_();
  }

  MemoryKeeper& keeper_;
  SharedNode& node_;
  const std::function<void()> stop_;
  PoolId ready_for_{};
  bool preparing_ = false;  // Under the node's lock.
  absl::Status status_;
  std::atomic<bool> knows_pool_ = false;
  bool loading_early_ = false;  // Under the node's lock.
  std::jthread thread_;
  std::jthread early_loader_;
};

// Returns how soon the node is to be back, or zero.
Duration WaitForStop(const NodeOptions& options, const NodeHooks& hooks, MemoryKeeper& keeper) {
  if (hooks.wait_for_stop() == Stop::kForGood || options.keep_memory == 0s) return {};
  return keeper.BeginKeeping() || !options.ssd_folders.empty() ? options.back_within : Duration::zero();
}

// Serves until it is stopped. `kept` is what the memory holds at the start, and then at the end.
absl::Status Serve(const NodeOptions& options, std::vector<Folder> folders, Drives& drives,
                   MemoryKeeper& keeper, KeptMemory& kept, net::Fd listener,
                   net::Window<wire::NodeStatus>& window, const NodeHooks& hooks) {
  const std::span<std::byte> memory = keeper.arena().bytes();
  net::ActorLoop loop(options.identity);
  loop.TuneDialled(net::RetransmitPromptly);  // They carry heartbeats, beside payload.
  SharedNode* shared = nullptr;
  const auto run = [&shared](const FileDisk::Event& event) {
    shared->With([&](StorageNode&, Instant now) { event(now); });
  };
  const auto post = [&loop, run](FileDisk::Event event) {
    loop.Post([run, event = std::move(event)](Instant) { run(event); });
  };
  std::vector<PoolId> former_pools = keeper.Pools();
  for (const Folder& folder : folders) former_pools.push_back(folder.pool());
  std::erase(former_pools, PoolId{});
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
                   .wall_clock = [] { return ToMicros(std::chrono::system_clock::now().time_since_epoch()); },
                   .meta_servers = options.meta_servers,
                   .former_pools = std::move(former_pools),
                   .link_bytes_per_s = options.max_bytes_per_s,
                   .ssd = options.ssd_policy,
                   .drives_failed_at_start = static_cast<uint32_t>(options.ssd_folders.size() - disks.size()),
                   .seed = FreshSeed()},
                  memory, carrier, disks);
  shared = &node;
  Joiner joiner(keeper, node, hooks.stop);
  node.With([&](StorageNode& logic, Instant) {
    logic.table().OnExposedSpaceFreed(Arena::Erase);
    logic.table().OnLending(std::bind_front(&Arena::KeepHoles, &keeper.arena()));
    logic.RestoreMemory(std::move(kept));
    logic.AskBeforeJoining(std::bind_front(&Joiner::MayJoin, &joiner));
  });
  joiner.WatchForExpiry();
  DataServer server(node, carrier, std::move(listener));
  std::jthread actor([&] { loop.Run(node); });
  KVTARN_LOG(kInfo, "node is serving", {"name", options.name}, {"address", options.address},
             {"memory", FormatSize(options.memory_bytes)}, {"threads", carrier.loops().most_threads()});

  Duration back_within{};
  {
    const std::jthread room_watcher(WatchRoomForImage, std::cref(options), disks.size(), std::ref(node));
    const std::jthread token_watcher(WatchTokens, std::ref(keeper.signers()));
    std::optional<NearServer> near;
    if (options.near_copies) near.emplace(node, options.identity, options.name, memory.size());
    const auto open = window.Open(loop, ViewOf(node));
    back_within = WaitForStop(options, hooks, keeper);
  }
  KVTARN_LOG(kInfo, "node is finishing its transfers");
  FinishPuts(node, back_within);
  server.Finish(kTimeToFinishTransfers);
  loop.Stop();
  actor.join();
  absl::Status joined = joiner.Finish();
  drives.Detach();
  carrier.Stop();
  node.With([&](StorageNode& logic, Instant now) {
    for (size_t i = 0; i < disks.size(); ++i) {
      if (logic.drive(i).sound()) drives[i].VouchForContents();
    }
    kept = logic.KeepMemory(now);
  });
  return joined;
}

}  // namespace

absl::Status RunNode(const NodeOptions& options, net::Fd listener, net::Window<wire::NodeStatus>& window,
                     const NodeHooks& hooks) {
  // Left to itself, malloc raises this, and then keeps what the catalogue and other passing lists took.
  mallopt(M_MMAP_THRESHOLD, 256 << 10);
  auto folders = LockSsdFolders(options);
  KVTARN_TRY(folders.status());
  KeptMemory kept;
  MemoryKeeper keeper(options, folders->size(), hooks.on_keeping_memory);
  KVTARN_TRY(keeper.Start(kept));

  Drives drives;
  absl::Status served =
      Serve(options, *std::move(folders), drives, keeper, kept, std::move(listener), window, hooks);
  drives.BeginClosing();
  drives.AwaitClosed(kTimeToCloseFirst);
  malloc_trim(0);  // The image's table takes the place of the records.
  // Only now, with every connection closed, so that no peer waits for the node while it copies.
  keeper.Keep(std::move(kept));
  if (drives.AwaitClosed(kTimeToClose)) return served;
  KVTARN_LOG(kError, "an SSD does not answer; stopping without closing it");
  FlushStandardError();
  std::_Exit(EXIT_SUCCESS);
}

}  // namespace kvtarn::node
