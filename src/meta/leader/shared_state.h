// What all the leaders on one server share.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "base/random.h"
#include "base/timing.h"
#include "meta/control/archive.h"
#include "meta/index/apply_queue.h"
#include "meta/index/page_pool.h"
#include "meta/leader/advice.h"
#include "meta/leader/counters.h"
#include "meta/leader/nodes/fleet.h"
#include "meta/leader/nodes/reachability.h"
#include "meta/leader/nodes/stragglers.h"
#include "meta/leader/reads/holder_loads.h"
#include "meta/leader/reads/spare_locations.h"
#include "meta/leader/reads/tree_plan.h"
#include "meta/leader/writes/placement.h"
#include "meta/replicated.h"
#include "meta/tenants/namespaces.h"
#include "wire/actor.h"

namespace kvtarn::meta {

// A client makes a prompt's group from its keys alone, so anybody can name the group of a guess at another's
// prompt. What is remembered of a group therefore goes by its namespace too.
using PromptId = std::pair<NamespaceId, GroupId>;

struct SharedState {
  // Frames have lately come faster than they were served, as when this server has inherited another's shards.
  // It then promotes nothing, which costs only reads from SSD.
  bool overwhelmed() const { return now < overwhelmed_until; }

  // The server has read what the nodes sent until this moment. An answer is overdue only by this clock. A
  // server that repeated its questions while the answers stood in its own queue would never catch up.
  Instant heard_until() const { return now - unread; }

  // Greater than any before. Ids follow the clock, because a count of one shard's tickets would show each
  // writer on which shards the keys of others lie.
  ObjectId NextObjectId() {
    const auto by_clock = first_object_id + static_cast<uint64_t>(now.time_since_epoch().count());
    return ObjectId{last_object_id = std::max(last_object_id + 1, by_clock)};
  }

  const uint32_t shard_count;
  const uint32_t default_replicas;
  const Timing timing;
  Random& random;
  ShardLog& log;
  Outbox& outbox;

  // Ids start anywhere, so that servers do not share them, and low enough never to wrap round.
  const uint64_t first_object_id = random.Next() >> 2;
  uint64_t last_object_id = 0;
  PagePool pages{};
  ApplyQueue unapplied{};
  Fleet fleet{timing};
  Stragglers stragglers{fleet};
  Reachability reachability{fleet, timing};
  Placement placement{fleet, random};
  Quotas quotas{shard_count};
  Namespaces namespaces{log, quotas};
  Counters counters{};
  absl::btree_set<Address> misdirected{};  // Clients that have been told that this server does not lead.
  Archive* archive = nullptr;
  std::string archive_root{};               // Of this pool's keys.
  std::vector<ShardId> archive_answered{};  // Since the last poll.
  uint64_t most_bars = 8'000'000;           // Of all the shards together.
  uint32_t bars_per_pack = 512;
  Instant next_rewrite_of_bars = Instant::min();
  bool fan_out = true;
  absl::btree_map<PromptId, Roster> rosters{};  // For FanOut.
  wire::Plan plan{};                            // FanOut makes every plan here, to use its memory again.
  SpareLocations spare_locations{};
  HolderLoads holder_loads{};
  // For Demand: until when the nodes of the groups that were read last would be busy sending them.
  Advice<PromptId, Instant> group_demands{};
  uint32_t shards_led = 0;
  // When a Put for so many whole copies last found too few nodes or racks.
  absl::btree_map<uint32_t, Instant> unplaced{};
  uint32_t repairs = 0;  // In progress.
  Instant repairs_lacked_room_at = Instant::min();
  Instant overwhelmed_until{};
  Duration unread{};
  Instant now{};  // Of the event being handled.
};

}  // namespace kvtarn::meta
