// What the leaders in one lane share, and their way to what the whole server does (server_state.h).
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "meta/leader/counters.h"
#include "meta/leader/reads/spare_locations.h"
#include "meta/leader/reads/tree_plan.h"
#include "meta/leader/server_state.h"
#include "meta/tenants/tenant_view.h"
#include "wire/actor.h"

namespace kvtarn::meta {

struct SharedState {
  // Evicted replicas, whose FREEs are to go with the answer to their node's next heartbeat.
  using FreesDue = std::vector<std::pair<ShardId, ReplicaId>>;

  // Frames have lately come faster than they were served, as when this server has inherited another's shards.
  // It then promotes nothing, which costs only reads from SSD.
  bool overwhelmed() const { return now < server.overwhelmed_until; }

  // The server has read what the nodes sent until this moment. An answer is overdue only by this clock. A
  // server that repeated its questions while the answers stood in its own queue would never catch up.
  Instant heard_until() const { return now - unread; }

  FreesDue& FreesDueTo(NodeId node) {
    if (Raw(node) >= frees_due.size()) frees_due.resize(fleet.size());
    return frees_due[Raw(node)];
  }

  ServerState& server;
  Outbox& outbox;

  // ---- The server's ----
  const uint32_t shard_count = server.shard_count;
  const uint32_t default_replicas = server.default_replicas;
  const Timing& timing = server.timing;
  ShardLog& log = server.log;
  const std::unique_ptr<SharedArchive>& archive = server.archive;
  const std::string& archive_root = server.archive_root;
  std::vector<ShardId>& archive_answered = server.archive_answered;
  const uint64_t& most_bars = server.most_bars;
  const uint32_t& bars_per_pack = server.bars_per_pack;
  Relaxed<Instant>& next_rewrite_of_bars = server.next_rewrite_of_bars;
  const bool& fan_out = server.fan_out;
  const uint32_t& shards_led = server.shards_led;
  const Duration& unread = server.unread;
  const Instant& now = server.now;
  Fleet& fleet = server.fleet;
  Placement& placement = server.placement;
  Relaxed<uint32_t>& repairs = server.repairs;
  TenantView namespaces{log, server.namespaces, server.quotas, server.tenants_mutex};

  // ---- The lane's own ----
  Random random{server.random.Next()};
  uint64_t payer = 0;  // The token whose request is being decided, as in Message.sender_token.
  Counters counters{};
  absl::btree_set<Address> misdirected{};       // Clients that have been told that this server does not lead.
  absl::btree_map<PromptId, Roster> rosters{};  // For FanOut.
  wire::Plan plan{};                            // FanOut makes every plan here, to use its memory again.
  SpareLocations spare_locations{};
  std::vector<FreesDue> frees_due{};  // By node.
  // When a Put for so many whole copies last found too few nodes or racks.
  absl::btree_map<uint32_t, Instant> unplaced{};
  Instant repairs_lacked_room_at = Instant::min();
  Instant drain_lacked_node_at = Instant::min();
};

}  // namespace kvtarn::meta
