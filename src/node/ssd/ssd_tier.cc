#include "node/ssd/ssd_tier.h"

#include "base/probe.h"

namespace kvtarn::node {
namespace {

constexpr uint64_t kMostDemotionBytes = 256 << 20;
// While the disk is behind. Twice this must leave the evictor room for proposals that are not demotions.
constexpr size_t kMostPromptDemotions = 256;

SsdStore::Events RestoringInto(Evictor& evictor, SsdStore::Events events) {
  events.restored = [&evictor](Replica& replica) { evictor.Restored(replica); };
  return events;
}

}  // namespace

SsdTier::SsdTier(ReplicaTable& table, Attachments& attachments, Evictor& memory_evictor, Disk* disk,
                 SsdPolicy policy, const Timing& timing, SsdStore::Events events)
    : table_(table),
      memory_evictor_(memory_evictor),
      policy_(policy),
      timing_(timing),
      store_(table, disk, timing, policy.scrub_period, RestoringInto(evictor_, std::move(events))),
      intake_(table, wire::SSD, timing),
      evictor_(table, attachments, timing),
      promoter_(table, attachments, timing),
      pace_(timing) {}

wire::Eviction::Demotion SsdTier::DemotionOf(Replica& replica, Instant now) {
  const wire::Eviction::Demotion wish = Affordable(replica, now);
  const wire::Eviction::Demotion demotion = behind() ? InTime(replica, wish) : wish;
  replica.demotion_skipped = demotion != wish;
  return demotion;
}

// Following another node comes before the node's own choices, since a no wastes that node's write.
wire::Eviction::Demotion SsdTier::InTime(const Replica& replica, wire::Eviction::Demotion wish) const {
  if (wish != wire::Eviction::WANTED && wish != wire::Eviction::TO_MATCH) return wish;
  if (Busy(2)) return wire::Eviction::NONE;
  const bool likely = IsLikely(replica.depth, replica.was_read, pace_.level());
  return likely && !Busy(1) ? wish : wire::Eviction::TO_MATCH;
}

bool SsdTier::Busy(int times) const {
  return memory_evictor_.demoting_bytes() >= times * DemotionWindow() / 2 ||
         memory_evictor_.demotions() >= times * kMostPromptDemotions ||
         store_.longest_wait() > times * timing_.claim_term / 4;
}

uint64_t SsdTier::DemotionWindow() const {
  return std::min(table_.memory().capacity_bytes() / 4, kMostDemotionBytes);
}

wire::Eviction::Demotion SsdTier::Affordable(const Replica& replica, Instant now) const {
  if (replica.withdrawn) return wire::Eviction::NONE;
  if (store_.ailing() || replica.damaged) return wire::Eviction::UNABLE;
  // The SSD's own evictions may be waiting for this very replica to move, here or through another node.
  if (replica.found_no_ssd_space) return wire::Eviction::NONE;
  if (!Takes(replica.object.piece_bytes())) return wire::Eviction::NONE;
  const WriteBudget budget = Budget(now);
  if (budget.Admits(replica.depth, replica.was_read, now)) return wire::Eviction::WANTED;
  KVTARN_REACHED("demotion_not_admitted");
  return budget.CanFollow(now) ? wire::Eviction::TO_MATCH : wire::Eviction::NONE;
}

std::unique_ptr<Reservation> SsdTier::Reserve(Instant now, ReplicaId id, const Replica& source) {
  const Object& object = source.object;
  if (!Takes(object.piece_bytes()) || !Budget(now).CanFollow(now)) return nullptr;
  auto reservation = intake_.Begin(now, id, object, Urgency::kBackground, {});
  if (!reservation) return nullptr;
  const uint64_t bytes = table_.space(wire::SSD).Footprint(object.piece_bytes());
  budget_ = Budget(now);
  budget_->Spend(bytes, now);
  bytes_written_ += bytes;
  memory_evictor_.Demoting(source);
  return reservation;
}

bool SsdTier::TakesRepair(uint64_t size_bytes) const {
  const ExtentAllocator& memory = table_.memory();
  return !store_.ailing() ||
         memory.free_bytes() >= memory.Footprint(size_bytes) + memory.capacity_bytes() / 16;
}

void SsdTier::Published(Replica& replica, Instant now) {
  Replica* source = table_.Find(replica.twin);
  if (source != nullptr) {
    replica.depth = source->depth;
    replica.merit = source->merit;
    replica.was_read = replica.tier == wire::MEMORY;
  }
  if (replica.tier == wire::SSD) {
    pace_.Wrote();
    evictor_.Published(replica, source != nullptr ? source->last_used : now);
    if (source != nullptr) memory_evictor_.Demoted(*source, now);
    return;
  }

  memory_evictor_.Published(replica, now);
  if (replica.cold && Takes(replica.object.piece_bytes())) memory_evictor_.Shun(replica);
  // Keeping the spare saves writing it again, and costs its space. Only scarce writes make that worth it.
  if (source != nullptr && Budget(now).IsAmple(now) && !behind()) evictor_.Shun(*source);
}

void SsdTier::Freeing(const Replica& replica) {
  Replica* twin = table_.Find(replica.twin);
  if (twin == nullptr && replica.demotion_skipped) {
    KVTARN_REACHED("demotion_skipped");
    ++demotions_skipped_;
  }
  if (twin == nullptr || twin->tier != wire::SSD) return;
  twin->depth = replica.depth;
  evictor_.Used(*twin, replica.last_used);
}

void SsdTier::ReadBegins(Replica& replica, Instant now) {
  replica.found_no_ssd_space = false;
  // One read proves little, and promoting it would double the disk's work in the middle of a restore.
  if (!std::exchange(replica.was_read, true) || replica.tier != wire::SSD) return;
  const ExtentAllocator& memory = table_.memory();
  if (memory.free_bytes() > memory.capacity_bytes() / 4 ||
      now - replica.last_used < memory_evictor_.Age(now)) {
    promoter_.Add(replica.id);
  }
}

bool SsdTier::Sheds(const Replica& replica, const wire::Read& read) {
  if (replica.tier != wire::SSD || !read.optional()) return false;
  // A restore may read a chunk in several ranges at once, which are worth nothing without one another.
  const bool sibling = read.length() < replica.object.piece_bytes() && replica.pins > 0 &&
                       replica.pins < ReadQueue::kLoneReads;
  return !sibling && store_.read_queue().Sheds(FromMicros(read.waited_us()));
}

Instant SsdTier::Poll(Instant now, bool draining) {
  const Instant store_due = store_.Poll(now);
  if (!store_.usable()) return kNever;
  intake_.Grant(now);
  if (!draining) promoter_.Poll(now);
  // Replicas that have been dropped count as room, which they will be once their entries are erased.
  const uint64_t capacity = table_.SsdCapacity();
  const Shortfall shortfall =
      ShortfallOf(capacity - table_.ssd_bytes(), intake_.waiting_bytes(), draining ? 0 : capacity / 64);
  return std::min(store_due, evictor_.Poll(now, shortfall));
}

void SsdTier::Tick(Instant now, const Intake& writers) {
  const bool crowded = writers.IsCrowded(policy_.lone_puts) && memory_evictor_.demotions() > 0;
  pace_.Tick(now, crowded, Busy(1));
  store_.Tick(now);
  intake_.Tick(now);
  evictor_.Tick(now);
}

void SsdTier::FillStats(Instant now, wire::NodeStats& stats) const {
  if (store_.failed()) stats.set_ssd_failed(1);
  stats.set_replicas(stats.replicas() - store_.CountStranded());  // Or a drain would never end.
  stats.set_ssd_ailing(store_.ailing());
  stats.set_ssd_demotions_skipped(demotions_skipped_);
  stats.set_ssd_reads_shed(store_.read_queue().reads_shed());
  stats.set_ssd_bytes_scrubbed(store_.bytes_scrubbed());
  if (!store_.usable()) return;
  stats.set_ssd_behind(behind() || store_.read_queue().behind());
  stats.set_ssd_bytes(table_.space(wire::SSD).capacity_bytes());
  stats.set_ssd_used_bytes(table_.ssd_bytes());
  stats.set_ssd_bytes_written(bytes_written_);
  // An object leaves the node from its SSD, unless that lags: then it should be sent no more than it must.
  if (!store_.takes_writes()) return;
  stats.set_eviction_age_us(evictor_.ReportedAge(now, table_.ssd_bytes(), table_.SsdCapacity()));
}

bool SsdTier::Takes(uint64_t size_bytes) const {
  const ExtentAllocator& space = table_.space(wire::SSD);
  return store_.takes_writes() && space.Footprint(size_bytes) <= space.capacity_bytes();
}

WriteBudget SsdTier::Budget(Instant now) const {
  return budget_ ? *budget_ : WriteBudget(policy_, table_.space(wire::SSD).capacity_bytes(), now);
}

}  // namespace kvtarn::node
