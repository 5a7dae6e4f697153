// Decides when a request for a page of an inventory is answered (R15).
//
// Pages share a connection with heartbeats, and every shard may ask at once, and again whenever its page is
// late. If each request were answered as it came:
//   1. The pages wait for a slow link, and heartbeats wait behind them.
//   2. The leaders ask again, so the queue grows for good, and the node is called absent.
// So only a window of bytes is on its way to each server. It grows while pages are acknowledged within a
// heartbeat's period, and shrinks otherwise. A page is acknowledged by its leader's next step. It is also off
// the link once a later heartbeat has been heard, and only then is it sent again.
//
// One page is always allowed, and hundreds of nodes may share the server's link. So pages shrink too, to what
// is acknowledged within two heartbeats' periods.
//
// To the rest of the node, a request that waits here is one that the network has delayed.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <deque>

#include "base/timing.h"
#include "wire/actor.h"

namespace kvtarn::node {

class PagePacer {
 public:
  // The window may be exceeded by one page. Even so, the largest is far less than a frame may hold.
  static constexpr size_t kLeastWindowBytes = 32 << 10;
  static constexpr size_t kMostWindowBytes = 4 << 20;
  // A heartbeat may have to wait behind a whole page, which is 70 KB at most.
  static constexpr uint32_t kMostReplicasPerPage = 256;
  static constexpr uint32_t kLeastReplicasPerPage = 16;

  explicit PagePacer(const Timing& timing) : prompt_(timing.node_heartbeat) {}

  // Only the latest request of each shard is kept, so the caller must bound the shards' numbers.
  void Hear(Instant now, const Address& server, const wire::InventoryRequest& request);
  void Hear(Instant now, const Address& server, const wire::Attached& attached);

  // Returns the size of the page that it has sent, or zero if it has ignored the request.
  using Answer = absl::FunctionRef<size_t(const Address& server, const wire::InventoryRequest& request,
                                          uint32_t most_replicas)>;
  // Has requests answered while there is room, which only Hear makes. `stamp` is what a heartbeat would bear
  // now.
  void Serve(Instant now, uint64_t stamp, Answer answer);

 private:
  struct Page {
    wire::InventoryRequest request;
    size_t size_bytes;
    uint32_t most_replicas;
    Instant sent_at;
    uint64_t stamp;
  };
  struct Line {
    absl::btree_map<uint32_t, wire::InventoryRequest> waiting;  // By shard.
    std::deque<uint32_t> turns;                                 // Of those.
    std::deque<Page> under_way;                                 // The oldest first.
    size_t bytes_under_way = 0;
    size_t window_bytes = kLeastWindowBytes;
    uint32_t replicas_per_page = kMostReplicasPerPage;
  };

  void Retire(Instant now, Line& line, const std::deque<Page>::iterator& page) const;

  Duration prompt_;
  absl::btree_map<Address, Line> lines_;  // An idle one is forgotten, and its window with it.
};

}  // namespace kvtarn::node
