// Clients with no bytes, in open loop: prompts of skewed popularity are looked up, and new chunks are Put, at
// random moments that no answer delays. A wait counts from that moment to the batch's last answer.
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <functional>

#include "bench/meta/stand_ins.h"
#include "bench/tape.h"
#include "net/clock.h"
#include "wire/convert.h"

namespace kvtarn::bench {
namespace {

// Batches are drawn evenly from 1 to these.
constexpr uint32_t kMaxPromptChunks = 63;
constexpr uint32_t kMaxPutChunks = 15;
constexpr double kMeanPromptChunks = (kMaxPromptChunks + 1) / 2.0;
constexpr double kMeanPutChunks = (kMaxPutChunks + 1) / 2.0;
// Long leases are taken this much faster than they end, since some of their objects will have been evicted.
constexpr double kPinMargin = 1.3;
constexpr Duration kTimeout = 5s;
constexpr uint8_t kMaxAttempts = 16;  // A claim and a publish are one each.
// The audit looks up every object that the run has Put, and this many of the first ones.
constexpr uint32_t kFirstObjectsAudited = 1'000'000;
constexpr size_t kAuditBatchesAtOnce = 16;

class StandInClients : public Actor {
 public:
  explicit StandInClients(const Part& part) : part_(part), ledger_(part.ledger) {}

  void Receive(Instant now, const Address& from, const wire::Message& message) override {
    if (message.has_map() && leaders_.Learn(message.map())) {
      for (auto& [id, batch] : batches_) Send(now, id, batch, /*only_if_moved=*/true);
    }
    const auto each = [&](const auto& answers, const auto& act) {
      for (const auto& answer : answers) {
        const auto found = batches_.find(answer.tag() >> 8);
        if (found == batches_.end()) continue;
        Batch& batch = found->second;
        Item& item = batch.items.at(answer.tag() & 63);
        if (item.step == Step::kDone || TagOf(found->first, batch, item) != answer.tag()) continue;
        if (IsNotYet(batch, answer)) continue;
        act(batch, item, answer);
        if (item.step != Step::kDone) SendItem(now, found->first, batch, item);
        if (item.step == Step::kDone && --batch.unfinished == 0) Finish(now, found);
      }
    };
    each(message.lookup_answers(), std::bind_front(&StandInClients::LookedUp, this));
    each(message.claim_answers(), std::bind_front(&StandInClients::Claimed, this));
    each(message.publish_answers(), std::bind_front(&StandInClients::Published, this));
    for (const wire::Deferral& deferral : message.deferrals()) {
      if (deferral.reason() == wire::Deferral::NOT_LEADER) leaders_.Doubt(ServerOn(from));
    }
  }

  void Disconnected(Instant, const Address& peer) override { leaders_.Doubt(ServerOn(peer)); }

  Instant Poll(Instant now) override {
    Instant next = now + 10ms;
    if (leaders_.shard_count() == 0) {
      leaders_.Doubt({});
    } else if (!std::exchange(connected_, true)) {
      Connect();
    } else if (part_.stage == Stage::kRunning) {
      next = std::min(next, Arrive(now));
    } else if (part_.stage == Stage::kAuditing) {
      Audit(now);
    }
    while (!resends_.empty() && resends_.begin()->first <= now) {
      Resend(now, resends_.extract(resends_.begin()).value().second);
    }
    return std::min(next, leaders_.Poll(now, outbox()));
  }

 private:
  enum class Kind { kPrompt, kPins, kPuts, kAudit };
  enum class Step : uint8_t { kLookup, kClaim, kPublish, kDone };

  struct Item {
    ObjectNumber object;
    Step step;
    uint8_t attempt = 0;
    bool was_stored = false;
    uint64_t sent_in_epoch = 0;
    uint64_t seals[2] = {};
  };

  struct Batch {
    Kind kind;
    uint32_t machine;
    Instant scheduled;
    Instant asked_at;
    Duration term{};
    std::vector<Item> items;
    size_t unfinished = 0;
    bool failed = false;
  };
  using Batches = absl::flat_hash_map<uint64_t, Batch>;

  static uint64_t TagOf(uint64_t id, const Batch& batch, const Item& item) {
    return id << 8 | (item.attempt & 3) << 6 | static_cast<uint64_t>(&item - batch.items.data());
  }

  // Answers that decide nothing. The request goes again when its batch is next resent.
  static bool IsNotYet(const Batch& batch, const wire::LookupAnswer& answer) {
    return batch.kind == Kind::kAudit && answer.outcome() == wire::LookupAnswer::UNAVAILABLE;
  }
  static bool IsNotYet(const Batch&, const wire::ClaimAnswer& answer) {
    return answer.outcome() == wire::ClaimAnswer::WAIT;
  }
  static bool IsNotYet(const Batch&, const wire::PublishAnswer&) { return false; }

  void Connect() {
    for (uint32_t place = 0; place < part_.machines(); ++place) {
      for (const Address& server : leaders_.servers()) {
        outbox().To(Line(server, part_.MachineAt(place))).mutable_map_request();
      }
    }
  }

  // Starts the batches that are due, and returns when the next one is.
  Instant Arrive(Instant now) {
    const MetaBenchOptions& options = part_.options;
    const double pins_per_s =
        (part_.pinning ? options.leases : 0) * kPinMargin / ToSeconds(timing_.max_lease);
    const std::pair<Kind, double> streams[] = {
        {Kind::kPrompt, part_.load * options.lookups_per_s / kMeanPromptChunks},
        {Kind::kPins, pins_per_s / kMaxPromptChunks},
        {Kind::kPuts, part_.load * options.puts_per_s / kMeanPutChunks}};
    Instant next = kNever;
    for (const auto& [kind, batches_per_s] : streams) {
      if (batches_per_s == 0) continue;
      const auto gap = [&, rate = batches_per_s / part_.count] {
        return FromSeconds(-std::log(1 - random_.Fraction()) / rate);
      };
      std::optional<Instant>& arrival = arrivals_[Raw(kind)];
      if (!arrival) arrival = now + gap();
      for (; *arrival <= now; *arrival += gap()) Start(now, Draw(kind, *arrival));
      next = std::min(next, *arrival);
    }
    return next;
  }

  Batch Draw(Kind kind, Instant scheduled) {
    Batch batch{.kind = kind, .scheduled = scheduled};
    const auto look_up = [&](uint64_t first_place, uint64_t chunks, Duration term) {
      batch.term = term;
      for (uint64_t i = 0; i < chunks; ++i)
        batch.items.push_back({ledger_.LatestAt(first_place + i), Step::kLookup});
    };
    if (kind == Kind::kPrompt) {
      // Zipf's law: the rank's logarithm is uniform.
      const double prompts = part_.options.objects / kMeanPromptChunks + 2;
      const auto rank = static_cast<uint64_t>(std::pow(prompts, random_.Fraction()));
      look_up(Mix(rank) >> 1, 1 + random_.Below(kMaxPromptChunks), timing_.restore_lease);
    } else if (kind == Kind::kPins) {
      // From the objects of middle age onwards, clear of those being evicted. The drivers take turns.
      const uint64_t stride = uint64_t{part_.count} * kMaxPromptChunks;
      if (pin_turn_ == 0) pin_turn_ = (ledger_.size() + part_.options.objects / 2) / stride;
      look_up(pin_turn_++ * stride + part_.index * kMaxPromptChunks, kMaxPromptChunks, timing_.max_lease);
    } else {
      batch.items.resize(1 + random_.Below(kMaxPutChunks));
      for (Item& item : batch.items) item = {ledger_.Add(), Step::kClaim};
    }
    return batch;
  }

  void Audit(Instant now) {
    const uint32_t stride = std::max(part_.options.objects / kFirstObjectsAudited, 1U);
    while (batches_.size() < kAuditBatchesAtOnce && audited_ < ledger_.size()) {
      Batch batch{.kind = Kind::kAudit, .scheduled = now};
      while (batch.items.size() < kMaxPromptChunks && audited_ < ledger_.size()) {
        batch.items.push_back({audited_, Step::kLookup});
        audited_ += part_.count * (audited_ + part_.count * stride < part_.options.objects ? stride : 1);
      }
      Start(now, std::move(batch));
    }
    part_.gauges.busy = !batches_.empty();
  }

  void Start(Instant now, Batch batch) {
    batch.machine = part_.MachineAt(static_cast<uint32_t>(random_.Below(part_.machines())));
    batch.asked_at = now;
    batch.unfinished = batch.items.size();
    for (Item& item : batch.items) item.was_stored = ledger_[item.object].flags & Ledger::kStored;
    const uint64_t id = ++last_batch_;
    Send(now, id, batches_[id] = std::move(batch), /*only_if_moved=*/false);
    resends_.emplace(now + timing_.resend, id);
  }

  void Resend(Instant now, uint64_t id) {
    const auto found = batches_.find(id);
    if (found == batches_.end()) return;
    Batch& batch = found->second;
    if (now - batch.scheduled >= kTimeout && batch.kind != Kind::kAudit) {
      batch.failed = true;
      return Finish(now, found);
    }
    for (const Item& item : batch.items) {
      if (item.step != Step::kDone) leaders_.Doubt(leaders_.LeaderOf(Ledger::KeyOf(item.object)));
    }
    Send(now, id, batch, /*only_if_moved=*/false);
    resends_.emplace(now + std::clamp(now - batch.asked_at, timing_.resend, 10 * timing_.resend), id);
  }

  void Finish(Instant now, Batches::iterator finished) {
    const Batch& batch = finished->second;
    const Wait wait = batch.kind == Kind::kPuts ? kPutWait : kLookupWait;
    if (batch.kind != Kind::kAudit) {
      batch.failed ? part_.gauges.Failed(wait) : part_.gauges.Waited(wait, now - batch.scheduled);
    }
    batches_.erase(finished);
  }

  const wire::ShardMap::Shard& ShardFor(const Item& item) const {
    return leaders_.map().shards(
        static_cast<int>(Raw(ShardOf(Ledger::KeyOf(item.object), leaders_.shard_count()))));
  }

  void Send(Instant now, uint64_t id, Batch& batch, bool only_if_moved) {
    for (Item& item : batch.items) {
      if (item.step == Step::kDone || (only_if_moved && item.sent_in_epoch == ShardFor(item).epoch()))
        continue;
      SendItem(now, id, batch, item);
    }
  }

  void SendItem(Instant now, uint64_t id, const Batch& batch, Item& item) {
    const wire::ShardMap::Shard& shard = ShardFor(item);
    item.sent_in_epoch = shard.epoch();
    if (shard.leader().empty()) return;
    wire::Message& frame = outbox().To(Line(shard.leader(), batch.machine));
    const Key key = Ledger::KeyOf(item.object);
    Ledger::Row& row = ledger_[item.object];
    if (item.step == Step::kLookup) {
      RaiseTo(row.asked_until, ledger_.ToMillis(now + batch.term));
      wire::Lookup& lookup = *frame.add_lookups();
      lookup.set_tag(TagOf(id, batch, item));
      ToWire(key, lookup.mutable_key());
      lookup.set_term_us(ToMicros(batch.term));
    } else if (item.step == Step::kClaim) {
      wire::Claim& claim = *frame.add_claims();
      claim.set_tag(TagOf(id, batch, item));
      ToWire(key, claim.mutable_key());
      claim.set_attempt(key.high);
      claim.set_size_bytes(Ledger::kObjectBytes);
    } else {
      wire::Publish& publish = *frame.add_publishes();
      publish.set_tag(TagOf(id, batch, item));
      ledger_.Describe(item.object, publish.mutable_object());
      for (const int side : {0, 1}) {
        wire::Publish::Seal& seal = *publish.add_seals();
        seal.set_replica(row.replicas[side]);
        seal.set_attachment(item.seals[side]);
      }
    }
  }

  void LookedUp(Batch& batch, Item& item, const wire::LookupAnswer& answer) {
    item.step = Step::kDone;
    Gauges& gauges = part_.gauges;
    Ledger::Row& row = ledger_[item.object];
    const bool hit = answer.outcome() == wire::LookupAnswer::HIT;
    if (batch.kind == Kind::kAudit) gauges.Add(kAudited);
    if (batch.kind == Kind::kPrompt) {
      gauges.Add(kLookups);
      gauges.Add(kHits, hit);
    }
    if (!hit) {
      const bool denied = answer.outcome() == wire::LookupAnswer::MISS;
      if (denied && item.was_stored && row.undeclined == 0) row.flags |= Ledger::kMissed;
      batch.failed |= !denied;
      return;
    }

    const Millis until = ledger_.ToMillis(batch.asked_at + batch.term);
    if (const Millis before = RaiseTo(row.leased_until, until); before < until)
      gauges.MoveLease(before, until);
    if (answer.object().id() != row.id || answer.locations().empty()) gauges.Add(kWrongAnswers);
    for (const wire::Location& location : answer.locations()) {
      const int side = location.replica() == row.replicas[1];
      if (location.replica() != row.replicas[side]) gauges.Add(kWrongAnswers);
      // The clock is read after the flags, or a replica freed just after its lease would count.
      const bool freed = row.flags & Ledger::kFreed << side;
      if (freed && ledger_.ToMillis(Now()) < until) gauges.Add(kLeaseViolations);
    }
    if (batch.kind == Kind::kPins) ledger_.AddPin({item.object, ledger_.ToMillis(batch.asked_at)});
  }

  // Sealing a replica is entering it in the ledger.
  void Claimed(Batch& batch, Item& item, const wire::ClaimAnswer& answer) {
    if (answer.outcome() != wire::ClaimAnswer::GRANTED) {
      part_.gauges.Add(answer.outcome() == wire::ClaimAnswer::REFUSED ? kPutsRefused : kWrongAnswers);
      batch.failed = true;
      item.step = Step::kDone;
      return;
    }
    Ledger::Row& row = ledger_[item.object];
    const ShardId shard = ShardOf(Ledger::KeyOf(item.object), leaders_.shard_count());
    row.epoch = answer.object().epoch();
    row.id = answer.object().id();
    for (const int side : {0, 1}) {
      row.replicas[side] = answer.targets().at(side).replica();
      row.nodes[side] = Ledger::NodeAt(answer.targets(side).node());
      item.seals[side] = ledger_.Attachment(row.nodes[side], shard);
    }
    item.step = Step::kPublish;
    ++item.attempt;
  }

  // A ticket that a failover has voided is given up, and its chunk is Put again under another key.
  void Published(Batch& batch, Item& item, const wire::PublishAnswer& answer) {
    if (answer.outcome() != wire::PublishAnswer::STORED) {
      batch.failed |= item.attempt >= kMaxAttempts;
      if (batch.failed) return void(item.step = Step::kDone);
      item = {ledger_.Add(), Step::kClaim, static_cast<uint8_t>(item.attempt + 1)};
      return;
    }
    ledger_[item.object].flags |= Ledger::kStored;
    part_.gauges.Add(kPuts);
    item.step = Step::kDone;
  }

  const Part part_;
  const Ledger& ledger_;
  const Timing timing_;
  Random random_{FreshSeed()};
  Leaders leaders_{part_.seeds, timing_, random_};
  bool connected_ = false;
  std::optional<Instant> arrivals_[3];
  Batches batches_;
  absl::btree_set<std::pair<Instant, uint64_t>> resends_;
  uint64_t last_batch_ = 0;
  uint64_t pin_turn_ = 0;
  ObjectNumber audited_ = part_.index;
};

}  // namespace

std::unique_ptr<Actor> MakeStandInClients(const Part& part) { return std::make_unique<StandInClients>(part); }

}  // namespace kvtarn::bench
