// The kvtarn client: restore a prompt's prefix from the pool, and publish what had to be computed.
//
//   kvtarn::Client client({.address = "127.0.0.1:7001", .name_space = "llama-3-8b/bf16"});
//   const size_t cached = client.Restore(keys, buffers).count;
//   ... compute the chunks from `cached` on ...
//   client.Publish(std::span(keys).subspan(cached), computed, {.prefix = std::span(keys).first(cached)});
//
// Every method may be called from any thread. Every call ends by its deadline, and never touches its
// buffers after it has ended. Trouble in the pool is a result. Only three things throw: misuse
// (std::invalid_argument), a pool that turns this client away (Rejected), and a process that has no memory
// to start a call or for a Get's object, or no threads or descriptors for a new client.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include "kvtarn/keys.h"
#include "kvtarn/layout.h"
#include "kvtarn/limits.h"

namespace kvtarn {

// The memory of one object, in one piece or many. The object is the pieces end to end.
using Buffer = std::vector<std::span<std::byte>>;
using ConstBuffer = std::vector<std::span<const std::byte>>;

enum class PutResult {
  kStored,   // Saved: every replica is sealed and published.
  kExists,   // Another Put of this key was published. These bytes will never be seen.
  kRefused,  // The pool is overloaded or out of reach. These bytes will never be seen.
  kUnknown,  // The publish was sent but its outcome was lost. These bytes may or may not be seen.
};

// Why a read went no further.
enum class StopReason {
  kNone,         // It did not stop: every key was there.
  kMiss,         // The key is not cached.
  kTimeout,      // The deadline passed, or the call was cancelled.
  kUnavailable,  // The key's metadata server, or too many of its nodes, are out of reach.
  kOverloaded,   // The pool or this client is shedding load.
  kCorrupt,      // No replica matched the writer's checksum.
  kSize,         // The buffer is not exactly as long as the object.
};

std::string_view ToString(PutResult result);
std::string_view ToString(StopReason reason);

// Where a restore's time went, and where its bytes came from. Each moment counts once, for what the first
// unfinished buffer was waiting for. So the first seven times add up to the whole call.
struct RestoreReport {
  std::chrono::nanoseconds lookup = {};   // For the metadata servers.
  std::chrono::nanoseconds writers = {};  // For Puts that were under way, with CallOptions::wait.
  std::chrono::nanoseconds queue = {};    // In line for this server's link, or for another rank's read.
  std::chrono::nanoseconds near = {};     // Asking for near copies, and taking them.
  std::chrono::nanoseconds memory = {};   // Reading from the nodes' memory,
  std::chrono::nanoseconds ssd = {};      // and from their SSDs.
  std::chrono::nanoseconds copying = {};  // Unpacking or copying what had been read.
  // As stored, so packed. A byte that was read twice counts twice.
  uint64_t near_bytes = 0;
  uint64_t memory_bytes = 0;
  uint64_t ssd_bytes = 0;
  // The address of the node that has the largest part of `memory` and `ssd`, if any was read, and that part.
  std::string slowest_node = {};
  std::chrono::nanoseconds slowest_node_time = {};
};

struct ReadResult {
  // How many leading keys are cached (Lookup), or how many leading buffers are filled and verified (Restore).
  size_t count = 0;
  StopReason stopped_by = StopReason::kNone;
  // The same for each key. A buffer that is not marked here may hold anything.
  std::vector<bool> found;
  // Lookup only, for each key: a number that differs for each Put of it, or zero if it was not found; and
  // whether it missed while a Put of it was under way.
  std::vector<uint64_t> versions = {};
  std::vector<bool> being_written = {};
  // Lookup and Probe only: how many of the first `count` keys need no disk.
  size_t in_memory = 0;
  RestoreReport report = {};  // Restore only.
};

// The pool refused this client's credential, or could not prove itself. Trying again will not help until
// somebody has put that right. A pool of another protocol is only unavailable, and the log says why.
class Rejected : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

struct ClientOptions {
  // HOST:PORT of one or more metadata servers, separated by commas.
  std::string address;
  // Must name everything that changes the bytes of a key: model, revision, dtype, layout, rank, tenant.
  std::string name_space = "default";
  // Whole copies of each object that this client publishes. Zero leaves it to the pool, which by default cuts
  // objects into pieces with parity.
  int replicas = 0;
  std::chrono::nanoseconds timeout = std::chrono::seconds(5);
  // For a pool that has a token: that, or a narrower one. A file is better, as the client follows its
  // changes. Empty, since a pool has no token unless it is given one. A narrow token confines a client to its
  // namespaces (a gain with no figure), for about a third more CPU. See journal/credentials.md.
  std::string token;
  std::string token_file;
  // For a pool that uses TLS: a folder with ca.crt, the authority that signed the servers' certificates. TLS
  // keeps the traffic private, which has no figure. Off, as it is on the servers, since it more than doubles
  // the CPU that a byte costs. Set it if and only if the pool uses it. See journal/credentials.md.
  std::string tls_dir;
  // The storage node on this machine, through which hot chunks are relayed. It need be named only if it and
  // this client have different addresses.
  std::string local_node;
  // The most threads that move and verify bytes; how many do follows the rate. Zero means one for each core,
  // and 16 at most.
  int threads = 0;
  // The most connections to storage nodes, however many nodes there are. Zero means a quarter of the files
  // that the process may open (RLIMIT_NOFILE).
  int max_connections = 0;
  // Clients on one host that give the same name here restore in step, through their node's near copies or
  // through buffers of their own. What several of them want then crosses the link once, so eight wait about
  // as long as one. Off, since it costs a second lookup, and memory if there is no node. Turn it on for ranks
  // that hold the same state. See docs/near-copies.md and journal/shared-buffers.md.
  std::string share_with;
  // The room that they ask of their node, or the size of those buffers if this client keeps them.
  size_t shared_bytes = size_t{1} << 30;
  // Says how the state that this client publishes is laid out, so that it can be packed without loss into
  // 23/32 of its size, on links and in the pool. Buffers keep their raw size, and a reader needs no layout. A
  // buffer that does not fit the layout, or will not pack, is stored as it is. Unset, since only the caller
  // knows it. Set it for bfloat16. See docs/packing.md and journal/packed-objects.md.
  std::optional<Layout> layout = {};
  // Whether to keep near copies in the node of this server, if it has one, and to restore from them.
  bool near_copies = true;
};

struct CallOptions {
  // Replaces the client's timeout.
  std::optional<std::chrono::nanoseconds> timeout;
  // Restore only: also read the keys after the first that fails, so that one miss does not cost the rest;
  // that gain was not measured. Off, since a prompt's chunks are of no use after a gap. Turn it on for
  // batches that are not a prefix. No journal entry covers it.
  bool past_gaps = false;
  // Publish only: the keys that come before these in the prompt, whether or not they are cached. With them
  // the pool knows how deep each chunk lies, and keeps a prompt on few nodes. They are read before the call
  // returns.
  std::span<const std::string> prefix = {};
  // Restore only: told how many leading buffers are filled and verified, each time that number grows, so that
  // they can be used while the rest arrive. The client does not touch those buffers again. It is called on
  // the client's own thread, which it must not block.
  std::function<void(size_t count)> on_ready;
  // Restore only: waits up to this long, and half of the timeout at most, for chunks whose Puts are under
  // way. Off, since it pays only where computing them takes longer. Turn it on for agents, whose next turn
  // often comes before the last is saved. journal/waiting-for-puts.md has the gain.
  std::chrono::nanoseconds wait = {};
  // Restore only: is in step with the other ranks of `share_with`, unless `past_gaps` is on. Turn it off
  // for keys that no other process restores.
  bool shared = true;
  // Lookup only: also prefetches, on nodes whose drives have writes and time to spare. Off, since it gains
  // nothing if the restore follows at once. Turn it on where requests queue between the two, so that the
  // restore needs no disk. See journal/retention.md.
  bool read_ahead = false;
  // Probe and Prefetch only: they are about this server's near copies, and not about the pool's memory. See
  // docs/routers.md and journal/routers.md.
  bool near = false;
  // Publish only: if not zero, the call ends with a Keep of its keys for this long.
  std::chrono::nanoseconds keep_for = {};
  // Publish only: replaces the client's layout.
  std::optional<Layout> layout = {};
};

inline constexpr std::chrono::seconds kLongestKeep = std::chrono::hours(24);

// Names an asynchronous call, to cancel it.
enum class CallId : uint64_t {};

class Client {
 public:
  // Returns at once. It finds the pool in the background, and makes other connections as they are needed.
  explicit Client(ClientOptions options);
  // For a forked child, which must neither use nor destroy the client that it has inherited: one to use
  // instead, which stays with the same pool.
  Client(ClientOptions options, const Client& inherited);
  // Cancels the calls in flight and waits for their callbacks.
  ~Client();
  Client(const Client&) = delete;
  Client& operator=(const Client&) = delete;

  PutResult Put(std::string_view key, std::span<const std::byte> data, const CallOptions& options = {});

  // The object's bytes, or nothing.
  std::optional<std::vector<std::byte>> Get(std::string_view key, const CallOptions& options = {});

  // Which keys are cached. They are leased for 2 s, so a Restore in that time, from any process, finds them.
  ReadResult Lookup(std::span<const std::string> keys, const CallOptions& options = {});

  // Which keys are cached, for a router. It takes no lease, and does not count as a use. With `near` it asks
  // no server, and says which keys have a near copy here, whether or not the pool still has them.
  ReadResult Probe(std::span<const std::string> keys, const CallOptions& options = {});

  // Begins to bring the cached prefix of `keys` from SSD into the nodes' memory, and returns at once.
  // With `near` it brings them into this server's near copies instead, as far as those have room.
  void Prefetch(std::span<const std::string> keys, const CallOptions& options = {});

  // Asks that those of `keys` that are cached be kept for at least `term`, up to kLongestKeep. Zero takes
  // that back. It is a wish (docs/retention.md). The result marks the keys for which it was granted, and
  // stops with kOverloaded if too much is kept already.
  ReadResult Keep(std::span<const std::string> keys, std::chrono::nanoseconds term,
                  const CallOptions& options = {});

  // Fills the buffers of the longest cached prefix of `keys`. No two may overlap.
  ReadResult Restore(std::span<const std::string> keys, std::span<const Buffer> buffers,
                     const CallOptions& options = {});

  // Puts each buffer under its key. Give the keys in prompt order, so that the tail is evicted first.
  std::vector<PutResult> Publish(std::span<const std::string> keys, std::span<const ConstBuffer> buffers,
                                 const CallOptions& options = {});

  // Both return whether the pool confirmed it, which takes a write to etcd. Neither takes a Put that began
  // after it returned. Clear removes this client's whole namespace. What they removed never comes back, even
  // from an absent node, but for the exceptions of docs/promises.md.
  bool Remove(std::string_view key, const CallOptions& options = {});
  bool Clear(const CallOptions& options = {});

  // The asynchronous calls copy `keys` and the lists of pieces, and return at once. The memory itself must
  // stay valid until `done` is called: exactly once, on the client's own thread, which it must not block.
  // They report a rejection as an unavailable pool; ThrowIfRejected tells the two apart.
  CallId LookupAsync(std::span<const std::string> keys, std::function<void(ReadResult)> done,
                     const CallOptions& options = {});
  CallId ProbeAsync(std::span<const std::string> keys, std::function<void(ReadResult)> done,
                    const CallOptions& options = {});
  CallId KeepAsync(std::span<const std::string> keys, std::chrono::nanoseconds term,
                   std::function<void(ReadResult)> done, const CallOptions& options = {});
  CallId RestoreAsync(std::span<const std::string> keys, std::span<const Buffer> buffers,
                      std::function<void(ReadResult)> done, const CallOptions& options = {});
  CallId PublishAsync(std::span<const std::string> keys, std::span<const ConstBuffer> buffers,
                      std::function<void(std::vector<PutResult>)> done, const CallOptions& options = {});
  // For an object of unknown size. `allocate` is called on the client's thread with that size, and again if
  // the key turns out to hold another object; the bytes are in the last span that it returned. If it throws,
  // the call stops with kSize.
  CallId GetAsync(std::string_view key, std::function<std::span<std::byte>(size_t)> allocate,
                  std::function<void(ReadResult)> done, const CallOptions& options = {});
  CallId RemoveAsync(std::string_view key, std::function<void(bool)> done, const CallOptions& options = {});
  CallId ClearAsync(std::function<void(bool)> done, const CallOptions& options = {});

  // Brings the call's deadline forward to now. Its `done` is still called.
  void Cancel(CallId call);
  void ThrowIfRejected() const;

  // Totals since this client was made, by name. docs/client.md lists them.
  std::map<std::string, uint64_t> Counters() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace kvtarn
