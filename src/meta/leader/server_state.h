// What all the lanes of one server share (meta/lane.h).
//
// The server's own thread changes it between the lanes' spells of work. The lanes only read it, except for
// what is Relaxed or has a lock.
#pragma once

#include "base/random.h"
#include "base/timing.h"
#include "meta/control/archive.h"
#include "meta/control/max_ages.h"
#include "meta/index/page_pool.h"
#include "meta/leader/advice.h"
#include "meta/leader/nodes/fleet.h"
#include "meta/leader/nodes/reachability.h"
#include "meta/leader/nodes/stragglers.h"
#include "meta/leader/reads/holder_loads.h"
#include "meta/leader/reads/promised_lines.h"
#include "meta/leader/writes/placement.h"
#include "meta/replicated.h"
#include "meta/tenants/namespaces.h"
#include "meta/tenants/object_dates.h"
#include "meta/tenants/wished_space.h"
#include "net/brief_mutex.h"

namespace kvtarn::meta {

// A client makes a prompt's group from its keys alone, so anybody can name the group of a guess at another's
// prompt. What is remembered of a group therefore goes by its namespace too.
using PromptId = std::pair<NamespaceId, GroupId>;

// Lets any lane begin a call.
class SharedArchive : public Archive {
 public:
  explicit SharedArchive(Archive& archive) : archive_(archive) {}

  void Write(Edit edit, Written done) override {
    const std::lock_guard lock(mutex_);
    archive_.Write(std::move(edit), std::move(done));
  }
  void List(std::string prefix, Listed done) override {
    const std::lock_guard lock(mutex_);
    archive_.List(std::move(prefix), std::move(done));
  }

 private:
  Archive& archive_;
  std::mutex mutex_;
};

struct ServerState {
  // Greater than any before. Ids follow the clock, because a count of one shard's tickets would show each
  // writer on which shards the keys of others lie.
  ObjectId NextObjectId(ShardId shard) {
    static_assert(kMaxShards <= 1 << kShardBitsOfId);
    return DatedId(Date{last_date.Update([&](uint64_t last) { return std::max(last + 1, Raw(today.date)); })},
                   shard);
  }

  const uint32_t shard_count;
  const uint32_t default_replicas;
  const Timing timing;
  Random& random;
  ShardLog& log;  // A lane names only its own shards to it.

  std::unique_ptr<SharedArchive> archive{};
  std::string archive_root{};               // Of this pool's keys.
  std::vector<ShardId> archive_answered{};  // Since the last poll.
  uint64_t most_bars = 8'000'000;           // Of all the shards together.
  uint32_t bars_per_pack = 512;
  bool fan_out = true;
  uint32_t shards_led = 0;
  Instant overwhelmed_until{};
  Duration unread{};
  bool congested = false;  // As in wire::Pong.
  bool has_etcd = false;   // It takes this server's writes.
  Instant now{};           // Of the event being handled.
  Today today{};           // Read in each turn.

  Epoch unwitnessed_before{};    // As in PoolRecord.
  StoredCalendar calendar{};     // Likewise.
  bool may_lack_raises = false;  // Of greatest ages: etcd has lost writes, and a node has yet to report.

  PagePool pages{};
  Fleet fleet{timing};
  Stragglers stragglers{fleet};
  Reachability reachability{fleet, timing, random};
  Placement placement{fleet, random};
  WishedSpace wished_space{};
  Relaxed<uint64_t> last_date{};  // Of an object's id.
  Relaxed<uint32_t> repairs{};    // In progress.
  Relaxed<Instant> next_rewrite_of_bars = Instant::min();

  BriefMutex tenants_mutex{};  // For the next two: see tenants/tenant_view.h.
  Quotas quotas{shard_count, wished_space};
  Namespaces namespaces{log, quotas};

  BriefMutex demand_mutex{};  // For the next three.
  HolderLoads holder_loads{};
  PromisedLines promised_lines{};
  // For Demand: until when the nodes of the groups that were read last would be busy sending them.
  Advice<PromptId, Instant> group_demands{};
};

}  // namespace kvtarn::meta
