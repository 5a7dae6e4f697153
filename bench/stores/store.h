// A cache, as a replay sees it. One harness drives kvtarn and whatever it is compared with.
#pragma once

#include <absl/strings/str_format.h>

#include <array>
#include <functional>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/time.h"
#include "bench/tape.h"
#include "kvtarn/client.h"

namespace kvtarn::bench {

// Calls return at once. `done` is called exactly once, on any thread, when the memory is no longer in use.
class Store {
 public:
  // Where a call's time went, in the order of kRestorePhases or kPublishPhases.
  static constexpr std::array kRestorePhases = {"lookup", "writers", "queue",  "near",
                                                "memory", "ssd",     "copying"};
  static constexpr std::array kPublishPhases = {"claim", "rival", "send", "commit"};
  struct Account {
    std::vector<Duration> phases;
    std::string slowest_node = {};
    Duration slowest_node_time = {};
  };
  using Explain = std::function<void(const Account&)>;  // Called just before `done`, if the store can tell.

  struct Restoring {
    std::vector<uint64_t> ids;
    std::vector<std::span<std::byte>> buffers;
    uint32_t ideal = 0;  // What an ideal LRU would restore. Only the reference may look.
    Instant deadline;
    std::function<void(size_t count, StopReason stopped_by)> done;
    Duration wait = {};                 // For chunks that are being written, if the store can.
    std::vector<uint64_t> prefix = {};  // The ids that come before these in their prompt.
    Explain explain = {};
  };
  struct Publishing {
    std::vector<uint64_t> ids;
    std::vector<std::span<const std::byte>> chunks;
    Instant deadline;
    std::function<void(std::vector<PutResult>)> done;
    std::vector<uint64_t> prefix = {};  // The ids that come before these in their prompt.
    Explain explain = {};
  };

  virtual ~Store() = default;

  virtual void Restore(Restoring call) = 0;
  virtual void Publish(Publishing call) = 0;
  virtual std::map<std::string, uint64_t> Counters() const { return {}; }
  // Of the bytes that it has restored, those that came from near copies.
  virtual uint64_t NearBytes() const { return 0; }
};

// Called in each client process. Every chunk will lie on the tape, and every buffer within `buffers`.
// `server` is the one that the process is on.
using StoreOpener =
    std::function<std::unique_ptr<Store>(const Tape& tape, std::span<std::byte> buffers, uint32_t server)>;

// The keys under which chunks are stored.
inline std::vector<std::string> KeysOf(std::span<const uint64_t> ids) {
  std::vector<std::string> keys;
  for (const uint64_t id : ids) keys.push_back(absl::StrFormat("bench/%016x", id));
  return keys;
}

// A kvtarn pool. `local_nodes` is empty, or names the storage node of each server.
StoreOpener PoolOpener(ClientOptions options, std::vector<std::string> local_nodes);

}  // namespace kvtarn::bench
