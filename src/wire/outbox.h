// What an actor wants sent at the end of its turn. A turn's messages share one arena, since a lookup's answer
// alone is six objects, and allocating those cost more than deciding it.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <google/protobuf/arena.h>

#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "wire/message.pb.h"

namespace kvtarn {

// HOST:PORT of a server, or the shell's opaque name for a connection that a peer opened.
using Address = std::string;

// The address of a connection to `server` that goes through `relay`. Both are metadata servers.
inline Address Via(const Address& relay, const Address& server) { return relay + '>' + server; }

// The address of one of several further connections to a metadata server, which carry only heartbeats.
inline constexpr std::string_view kHeartbeatMark = "/heartbeats-";
inline Address ForHeartbeats(const Address& server, uint64_t number) {
  return server + std::string(kHeartbeatMark) + std::to_string(number);
}

struct Way {
  Address server;
  Address relay;  // Empty for a direct connection.
};
Way SplitVia(const Address& address);

class Outbox {
 public:
  using Arena = google::protobuf::Arena;
  using Batches = std::vector<std::pair<Address, std::shared_ptr<wire::Message>>>;  // In the order begun.

  // The batch that leaves for `peer` at the end of this turn. It may be lost, repeated or overtaken.
  wire::Message& To(const Address& peer);

  // Has the batch for `peer` go to `instead`, and returns it. Null if there is none.
  wire::Message* Readdress(const Address& peer, const Address& instead);

  const Batches& batches() const { return batches_; }
  Batches Take();

  // For items that are made in one turn and sent in a later one. Make the item in this turn's arena, and keep
  // that; then have the later turn Borrow the arena, and add the item with UnsafeArenaAddAllocated.
  const std::shared_ptr<Arena>& arena();
  void Borrow(const std::shared_ptr<Arena>& earlier);

 private:
  // Every batch keeps these alive. The first is the turn's own.
  std::shared_ptr<std::vector<std::shared_ptr<Arena>>> arenas_;
  Batches batches_;
  absl::flat_hash_map<Address, wire::Message*> by_peer_;
};

}  // namespace kvtarn
