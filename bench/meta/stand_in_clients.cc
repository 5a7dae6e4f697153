// Clients with no bytes, in open loop: prompts of skewed popularity are restored, and new chunks are Put, at
// random moments that no answer delays. They say to the leaders all that real clients would, and when they
// would: each chunk takes a fixed time to move, during which its lease or its claim has to be renewed.
//
// What is sent at one moment is a batch. Its wait counts from when it was due to its last answer.
#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <functional>

#include "bench/meta/stand_ins.h"
#include "bench/tape.h"
#include "meta/index/member_table.h"
#include "net/clock.h"
#include "wire/joint_lookups.h"

namespace kvtarn::bench {
namespace {

// So many objects are audited, or given long leases, at a time.
constexpr uint32_t kObjectsAtOnce = 63;
// Long leases are taken this much faster than they end, since some of their objects will have been evicted.
constexpr double kLongLeaseMargin = 1.3;
constexpr Duration kTimeout = 5s;
constexpr Duration kEnginesPatience = 500ms;  // With a lookup.
constexpr uint8_t kMaxAttempts = 16;          // A claim and a publish are one each.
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
      for (const auto& answer : answers)
        Take(now, answer.tag(),
             [&](Batch& batch, Item& item, uint32_t) { return act(now, batch, item, answer); });
    };
    for (const wire::LookupAnswer& answer : message.lookup_answers()) TakeLookups(now, answer);
    each(message.claim_answers(), std::bind_front(&StandInClients::Claimed, this));
    each(message.publish_answers(), std::bind_front(&StandInClients::Published, this));
    each(message.group_answers(), GotGroup);
    each(message.cutoffs(), GotCutoff);
    each(message.dones(), [](Instant, Batch&, Item& item, const wire::Done&) { return Done(item); });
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
    } else if (part_.controls.stage == Stage::kRunning) {
      next = std::min(next, Arrive(now));
    } else if (part_.controls.stage == Stage::kAuditing) {
      Audit(now);
    } else if (part_.controls.stage == Stage::kStalled && now >= next_round_test_) {
      TestRounds(now);
    }
    while (!sequels_.empty() && sequels_.begin()->first <= now) {
      Start(now, std::move(sequels_.extract(sequels_.begin()).mapped()));
    }
    if (!sequels_.empty()) next = std::min(next, sequels_.begin()->first);
    while (!resends_.empty() && resends_.begin()->first <= now) {
      Resend(now, resends_.extract(resends_.begin()).value().second);
    }
    return std::min(next, leaders_.Poll(now, outbox()));
  }

 private:
  enum class Kind {
    kRestore,
    kLongLeases,
    kGroupRequest,
    kEngineLookup,  // An engine's scheduler asks how much is cached, and its worker then restores that.
    kLeaseRenewals,
    kClaims,
    kClaimRenewals,
    kPublishes,
    kRemove,
    kAudit,
    kRoundTest,
  };
  enum class Step : uint8_t { kLookup, kAskGroup, kClaim, kRenewClaim, kPublish, kRemove, kDone };

  struct Item {
    ObjectNumber object;
    Step step;
    MemberSet keys = 1;
    MemberSet answered = 0;  // Those of them, in a lookup.
    uint8_t attempt = 0;
    bool was_stored = false;
    bool was_gone = false;
    bool succeeded = false;  // A lookup has hit, or a claim has been granted.
    bool on_ssd = false;     // The first replica that a lookup named.
    uint64_t sent_in_epoch = 0;
    uint64_t seals[Ledger::kMostHolders] = {};  // The sessions, in the order of the row's replicas.
    std::optional<uint16_t> failed_node;
    std::optional<Birth> cutoff;
  };

  struct Batch {
    Kind kind;
    uint32_t machine;
    Instant scheduled;
    uint32_t group = 0;
    Duration term{};
    Duration waited_before{};  // By the same Puts, for their claims.
    Duration unread_for{};     // A restore's prompt, if this is its first read in the run.
    std::vector<Item> items;
    std::vector<Item> prompt;  // Of an engine's lookup: what it will then restore.
    Instant asked_at;
    Instant writes_until{};  // The chunks whose claims have been granted so far.
    size_t unfinished = 0;
    bool failed = false;
  };
  using Batches = absl::flat_hash_map<uint64_t, Batch>;

  struct Tag {
    uint64_t place : 6;    // In the item's object.
    uint64_t attempt : 5;  // Enough for them all, or a late answer could be taken for a later object's.
    uint64_t item : 12;
    uint64_t batch : 41;
  };

  static uint64_t TagOf(uint64_t id, const Batch& batch, const Item& item, uint32_t place = 0) {
    return std::bit_cast<uint64_t>(
        Tag{place, item.attempt, static_cast<uint64_t>(&item - batch.items.data()), id});
  }

  // `act` returns false for an answer that decides nothing. The request goes again when its batch does.
  void Take(Instant now, uint64_t number, const auto& act) {
    const auto tag = std::bit_cast<Tag>(number);
    const auto found = batches_.find(uint64_t{tag.batch});
    if (found == batches_.end()) return;
    Batch& batch = found->second;
    Item& item = batch.items.at(tag.item);
    if (item.step == Step::kDone || TagOf(found->first, batch, item, tag.place) != number) return;
    if (!act(batch, item, tag.place)) return;
    if (item.step != Step::kDone) SendItem(now, found->first, batch, item);
    if (batch.kind == Kind::kClaims && now >= batch.asked_at + timing_.resend) WriteChunks(now, batch);
    if (item.step == Step::kDone && --batch.unfinished == 0) Finish(now, found);
  }

  static Item LookupOf(ObjectNumber object, MemberSet keys) {
    return {.object = object, .step = Step::kLookup, .keys = keys};
  }
  Item LookupOf(ObjectNumber object) const {
    return LookupOf(object, FirstMembers(ledger_.KeysOf(object).count));
  }
  Item ClaimOf(KeySpan keys) const {
    return {.object = ledger_.Add(keys), .step = Step::kClaim, .keys = FirstMembers(keys.count)};
  }

  static uint32_t KeysIn(std::span<const Item> items) {
    uint32_t keys = 0;
    for (const Item& item : items) keys += std::popcount(item.keys);
    return keys;
  }

  // Evenly from one chunk's heads upwards.
  uint32_t DrawLength(uint32_t mean) {
    const uint32_t heads = part_.options.heads;
    return heads * static_cast<uint32_t>(1 + random_.Below(2 * mean / heads - 1));
  }
  uint32_t mean_put_chunks() const { return part_.options.prompt_chunks / 4; }

  static bool Done(Item& item) {
    item.step = Step::kDone;
    return true;
  }

  Duration Gap(double events_per_s) { return FromSeconds(-std::log(1 - random_.Fraction()) / events_per_s); }

  void Connect() {
    for (uint32_t place = 0; place < part_.machines(); ++place) {
      for (const Address& server : leaders_.servers()) {
        outbox().To(Line(server, part_.MachineAt(place))).mutable_map_request();
      }
    }
  }

  // Starts the calls that are due, and returns when the next one is.
  Instant Arrive(Instant now) {
    const MetaBenchOptions& options = part_.options;
    const Controls& controls = part_.controls;
    const double long_leases_per_s =
        (controls.takes_long_leases ? options.leases : 0) * kLongLeaseMargin / ToSeconds(timing_.max_lease);
    const std::pair<Kind, double> streams[] = {
        {Kind::kRestore, controls.load * options.lookups_per_s / options.prompt_chunks},
        {Kind::kLongLeases, long_leases_per_s * ledger_.first_objects() / options.objects / kObjectsAtOnce},
        {Kind::kGroupRequest, controls.load * options.puts_per_s / mean_put_chunks()}};
    Instant next = kNever;
    for (const auto& [kind, batches_per_s] : streams) {
      if (batches_per_s == 0) continue;
      const double rate = batches_per_s / part_.count;
      std::optional<Instant>& arrival = arrivals_[Raw(kind)];
      if (!arrival) arrival = now + Gap(rate);
      for (; *arrival <= now; *arrival += Gap(rate)) Start(now, Draw(kind, *arrival));
      next = std::min(next, *arrival);
    }
    for (; removes_ < part_.ShareOf(controls.removes); ++removes_) Start(now, Draw(Kind::kRemove, now));
    return next;
  }

  Batch Draw(Kind kind, Instant scheduled) {
    Batch batch{kind, part_.MachineAt(static_cast<uint32_t>(random_.Below(part_.machines()))), scheduled};
    const ObjectNumber objects = ledger_.first_objects();
    if (kind == Kind::kRestore) {
      DrawPrompt(batch);
    } else if (kind == Kind::kLongLeases) {
      // From the middle onwards, clear of those being evicted. The drivers take turns.
      const uint64_t first = objects / 2 + (long_lease_turn_++ * part_.count + part_.index) * kObjectsAtOnce;
      batch.term = timing_.max_lease;
      for (uint32_t i = 0; i < kObjectsAtOnce; ++i) batch.items.push_back(LookupOf((first + i) % objects));
    } else if (kind == Kind::kGroupRequest) {
      batch.group = static_cast<uint32_t>(random_.Next()) | 1;
      batch.items.push_back({static_cast<ObjectNumber>(random_.Below(objects)), Step::kAskGroup});
    } else if (kind == Kind::kRemove) {
      batch.items.push_back({static_cast<ObjectNumber>(random_.Below(objects)), Step::kRemove});
      ledger_[batch.items[0].object].flags |= Ledger::kRemoved;
    }
    return batch;
  }

  void DrawPrompt(Batch& batch) {
    const MetaBenchOptions& options = part_.options;
    // Zipf's law: the rank's logarithm is uniform.
    const double prompts = static_cast<double>(options.objects) / options.prompt_chunks + 2;
    const double rank = std::floor(std::pow(prompts, random_.Fraction()));
    const uint32_t chunks = DrawLength(options.prompt_chunks);
    for (uint32_t chunk = 0; chunk < chunks;) {
      const KeyNumber key =
          (static_cast<uint64_t>(rank - 1) * options.prompt_chunks + chunk) % options.objects;
      const ObjectNumber object = ledger_.prompts().ObjectOf(key);
      const uint32_t wanted = std::min(ledger_.KeysOf(object).end() - key, chunks - chunk);
      batch.items.push_back(LookupOf(object, FirstMembers(wanted) << (key - ledger_.KeysOf(object).first)));
      chunk += wanted;
    }
    batch.term = options.bare ? TermFor(chunks, 0s) : timing_.lookup_lease;
    if (!options.bare) {
      batch.kind = Kind::kEngineLookup;
      batch.prompt = std::exchange(batch.items, FirstHeadsOf(batch.items));
    }
    const double restores_per_s = part_.controls.load * options.lookups_per_s / options.prompt_chunks;
    batch.unread_for = Gap(restores_per_s / (rank * std::log(prompts)));
  }

  // An engine's scheduler asks for one key of each chunk.
  std::vector<Item> FirstHeadsOf(std::vector<Item> items) const {
    for (Item& item : items) {
      const KeyNumber first = ledger_.KeysOf(item.object).first;
      meta::ForEachPlace(item.keys, [&](uint32_t place) {
        if ((first + place) % part_.options.heads != 0) item.keys &= ~OnlyMember(place);
      });
    }
    std::erase_if(items, [](const Item& item) { return item.keys == 0; });
    return items;
  }

  void Audit(Instant now) {
    const uint32_t stride = std::max(part_.options.objects / kFirstObjectsAudited, 1U);
    while (sequels_.empty() && batches_.size() < kAuditBatchesAtOnce && audited_ < ledger_.size()) {
      Batch batch = Draw(Kind::kAudit, now);
      while (batch.items.size() < kObjectsAtOnce && audited_ < ledger_.size()) {
        batch.items.push_back(LookupOf(audited_));
        audited_ += part_.count * (audited_ + part_.count * stride < ledger_.first_objects() ? stride : 1);
      }
      Start(now, std::move(batch));
    }
    part_.gauges.busy = !batches_.empty() || !sequels_.empty();
  }

  void TestRounds(Instant now) {
    next_round_test_ = now + timing_.resend / 10;
    Batch batch = Draw(Kind::kRoundTest, now);
    for (uint32_t i = 0; i < kObjectsAtOnce; ++i)
      batch.items.push_back(LookupOf(static_cast<ObjectNumber>(random_.Below(ledger_.first_objects())), 1));
    Start(now, std::move(batch));
    part_.gauges.Add(kRoundsTested, kObjectsAtOnce);
  }

  void Start(Instant now, Batch batch) {
    batch.asked_at = now;
    batch.unfinished = batch.items.size();
    for (Item& item : batch.items) {
      item.was_stored = ledger_[item.object].flags & Ledger::kStored;
      item.was_gone = ledger_[item.object].flags & Ledger::kGone;
    }
    const uint64_t id = ++last_batch_;
    Send(now, id, batches_[id] = std::move(batch), /*only_if_moved=*/false);
    resends_.emplace(now + timing_.resend, id);
  }

  // A later batch of the same call.
  Batch& Schedule(const Batch& first, Kind kind, Instant due, std::span<const Item> items, Step step) {
    Batch& batch = sequels_.emplace(due, Batch{kind, first.machine, due, first.group})->second;
    batch.items.assign(items.begin(), items.end());
    for (Item& item : batch.items) {
      item.step = step;
      item.answered = 0;
    }
    return batch;
  }

  void Resend(Instant now, uint64_t id) {
    const auto found = batches_.find(id);
    if (found == batches_.end()) return;
    Batch& batch = found->second;
    const Duration timeout = batch.kind == Kind::kEngineLookup ? kEnginesPatience : kTimeout;
    if (now - batch.scheduled >= timeout && batch.kind != Kind::kAudit) {
      batch.failed = true;
      return Finish(now, found);
    }
    for (const Item& item : batch.items) {
      if (item.step != Step::kDone) leaders_.Doubt(leaders_.LeaderOf(ledger_.KeyOf(item.object)));
    }
    if (batch.kind == Kind::kClaims) WriteChunks(now, batch);
    part_.gauges.Add(kRepeats);
    Send(now, id, batch, /*only_if_moved=*/false);
    const Duration pause = std::clamp(now - batch.asked_at, timing_.resend, 10 * timing_.resend);
    resends_.emplace(
        batch.kind == Kind::kAudit ? now + pause : std::min(now + pause, batch.scheduled + timeout), id);
  }

  static Count WhyFailed(const Batch& batch, Wait wait) {
    if (batch.unfinished == 0) return wait == kPutWait ? kDeniedPuts : kUnavailableLookups;
    if (batch.kind == Kind::kEngineLookup) return kLateEngineLookups;
    return wait == kPutWait ? kLatePuts : kLateLookups;
  }

  void Finish(Instant now, Batches::iterator finished) {
    Batch& batch = finished->second;
    const auto note = [&](Wait wait) {
      const Duration waited = batch.waited_before + (now - batch.scheduled);
      batch.failed ? part_.gauges.Failed(wait) : part_.gauges.Waited(wait, waited);
      if (batch.failed && wait != kRemoveWait) part_.gauges.Add(WhyFailed(batch, wait));
    };
    switch (batch.kind) {
      case Kind::kEngineLookup:
        note(kLookupWait);
        if (batch.unfinished == 0) Restore(now, batch);
        break;
      case Kind::kRestore:
        if (!batch.failed && now - batch.scheduled < kEnginesPatience)
          part_.gauges.Add(kLookupsInTime, KeysIn(batch.items));
        ReadPrefix(now, batch);
        [[fallthrough]];
      case Kind::kLongLeases:
      case Kind::kLeaseRenewals:
        note(kLookupWait);
        break;
      case Kind::kGroupRequest:
        ClaimChunks(now, batch);
        break;
      case Kind::kClaims:
        if (batch.failed) note(kPutWait);
        WriteChunks(now, batch);
        break;
      case Kind::kPublishes:
        note(kPutWait);
        break;
      case Kind::kRemove:
        note(kRemoveWait);
        part_.gauges.Add(kRemoves);
        if (!batch.failed) ledger_[batch.items[0].object].flags |= Ledger::kGone;
        break;
      case Kind::kClaimRenewals:
      case Kind::kAudit:
      case Kind::kRoundTest:
        break;
    }
    batches_.erase(finished);
  }

  // All the keys are asked for again, so that the rate of restores does not depend on that of hits.
  void Restore(Instant now, const Batch& lookup) {
    Batch& restore = Schedule(lookup, Kind::kRestore, now, lookup.prompt, Step::kLookup);
    restore.term = TermFor(KeysIn(lookup.prompt), 0s);
    restore.unread_for = lookup.unread_for;
  }

  // The chunks before the first miss are read in order, and each stays leased until it has been.
  void ReadPrefix(Instant now, const Batch& batch) {
    const std::span<const Item> prefix(batch.items.begin(),
                                       std::ranges::find(batch.items, false, &Item::succeeded));
    const Millis at = ledger_.ToMillis(now);
    first_read_at_ = std::min(first_read_at_, now);
    const Duration memory_age =
        part_.MemoryAge(promoted_keys_ * part_.count / ToSeconds(now - first_read_at_ + 1s));
    for (const Item& item : prefix) {
      const Millis before = ledger_[item.object].read_at.exchange(at);
      const Duration unread_for = before == 0 ? batch.unread_for : now - ledger_.FromMillis(before);
      if (!item.on_ssd || unread_for >= memory_age) continue;
      ledger_.rereads().Add({item.object, at});
      promoted_keys_ += ledger_[item.object].keys.count;
    }
    // A client cannot foresee how others will slow it. One restore in five is late enough to renew.
    const auto pace = std::chrono::duration_cast<Duration>(part_.chunk_time() * (0.5 + ToSeconds(Gap(2))));
    std::span<const Item> unread = prefix;
    uint32_t read = 0;
    for (Duration term = batch.term, elapsed = term * 2 / 3;; elapsed += term * 2 / 3) {
      for (; !unread.empty() && read + KeysIn(unread.first(1)) <= elapsed / pace; unread = unread.subspan(1))
        read += KeysIn(unread.first(1));
      if (unread.empty()) return;
      term = TermFor(KeysIn(unread), elapsed);
      Schedule(batch, Kind::kLeaseRenewals, now + elapsed, unread, Step::kLookup).term = term;
    }
  }

  // As in client/restore_call.cc.
  Duration TermFor(uint64_t chunks, Duration elapsed) const {
    const Duration expected = std::max(2 * static_cast<int>(chunks) * part_.chunk_time(), elapsed);
    return std::clamp(expected, timing_.restore_lease, timing_.max_lease);
  }

  void ClaimChunks(Instant now, const Batch& batch) {
    std::vector<Item> items;
    for (KeySpan rest = ledger_.NewKeys(DrawLength(mean_put_chunks())); rest.count > 0;) {
      const KeySpan keys = ledger_.prompts().FirstObjectIn(rest);
      items.push_back(ClaimOf(keys));
      rest = {keys.end(), rest.count - keys.count};
    }
    Schedule(batch, Kind::kClaims, now, items, Step::kClaim).waited_before = now - batch.scheduled;
  }

  // The chunks are written in order, and their claims are renewed until they are sealed. Each is then
  // published: at once or, if the nodes are unhurried, with the last or when the next renewal is due.
  //
  // As in client/publish_call.cc, a claim that is late does not hold up the others. Their shards could not be
  // handed over meanwhile, which would make further claims late.
  void WriteChunks(Instant now, Batch& batch) {
    std::vector<Item> unwritten;
    for (Item& item : batch.items) {
      if (std::exchange(item.succeeded, false)) unwritten.push_back(item);
    }
    if (unwritten.empty()) return;
    const std::span<const Item> granted = unwritten;
    std::vector<Duration> sealed_at;
    Duration last = std::max(batch.writes_until, now) - now;
    for (const Item& item : granted) {
      const Object& shape = ledger_.ShapeOf(item.object);
      sealed_at.push_back(last +=
                          part_.chunk_time() * shape.key_count() * shape.wanted_replicas / shape.data_pieces);
    }
    batch.writes_until = now + last;
    const Duration renewal = timing_.claim_term / 4;
    const auto publish_at = [&](size_t i) {
      return part_.unhurried() ? std::min((sealed_at[i] / renewal + 1) * renewal, last) : sealed_at[i];
    };
    for (size_t first = 0, end = 0; first < granted.size(); first = end) {
      while (end < granted.size() && publish_at(end) == publish_at(first)) ++end;
      Schedule(batch, Kind::kPublishes, now + publish_at(first), granted.subspan(first, end - first),
               Step::kPublish)
          .waited_before = batch.waited_before + (now - batch.scheduled);
    }
    for (Duration elapsed = renewal; elapsed < last; elapsed += renewal) {
      const size_t sealed = std::ranges::upper_bound(sealed_at, elapsed) - sealed_at.begin();
      Schedule(batch, Kind::kClaimRenewals, now + elapsed, granted.subspan(sealed), Step::kRenewClaim);
    }
  }

  const wire::ShardMap::Shard& ShardFor(const Item& item) const {
    return leaders_.map().shards(
        static_cast<int>(Raw(ShardOf(ledger_.KeyOf(item.object), leaders_.shard_count()))));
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
    const Key key = ledger_.KeyOf(item.object);
    Ledger::Row& row = ledger_[item.object];
    if (item.step == Step::kLookup) {
      RaiseTo(row.asked_until, ledger_.ToMillis(now + batch.term));
      if (batch.kind != Kind::kEngineLookup || batch.unfinished < batch.items.size())
        frame.set_lookups_under_way(true);
      AddLookups(id, batch, item, frame);
    } else if (item.step == Step::kAskGroup) {
      wire::GroupRequest& request = *frame.add_group_requests();
      request.set_tag(TagOf(id, batch, item));
      ToWire(key, request.mutable_key());
      request.set_proposal(batch.group);
    } else if (item.step == Step::kClaim || item.step == Step::kRenewClaim) {
      wire::Claim& claim = *frame.add_claims();
      claim.set_tag(TagOf(id, batch, item));
      ToWire(key, claim.mutable_key());
      claim.set_attempt(key.high);
      claim.set_size_bytes(ledger_.ShapeOf(item.object).size_bytes);
      claim.set_members(ledger_.ListOf(item.object, /*with_checksums=*/false));
      claim.set_replicas(part_.options.replicas);
      claim.set_group(batch.group);
      claim.set_renewal(item.step == Step::kRenewClaim);
      if (item.failed_node) claim.add_avoid_nodes(Ledger::AddressOf(*item.failed_node));
    } else if (item.step == Step::kPublish) {
      wire::Publish& publish = *frame.add_publishes();
      publish.set_tag(TagOf(id, batch, item));
      ledger_.Describe(item.object, publish.mutable_object());
      for (uint32_t i = 0; i < ledger_.ShapeOf(item.object).wanted_replicas; ++i) {
        wire::Publish::Seal& seal = *publish.add_seals();
        seal.set_replica(row.replicas[i].id);
        seal.set_session(item.seals[i]);
      }
    } else {
      wire::Remove& remove = *frame.add_removes();
      remove.set_tag(TagOf(id, batch, item));
      ToWire(key, remove.mutable_key());
      if (item.cutoff) ToWire(*item.cutoff, remove.mutable_cutoff());
    }
  }

  void AddLookups(uint64_t id, const Batch& batch, const Item& item, wire::Message& frame) const {
    const bool reads = batch.kind == Kind::kRestore;
    const std::string local_node = reads ? Ledger::NameOf(batch.machine % part_.options.nodes) : "";
    for (MemberSet keys = item.keys & ~item.answered; keys != 0; keys &= keys - 1) {
      const uint32_t place = std::countr_zero(keys);
      wire::Lookup& lookup = *frame.add_lookups();
      lookup.set_tag(TagOf(id, batch, item, place));
      ToWire(ledger_.KeyOf(item.object, place), lookup.mutable_key());
      lookup.set_term_us(ToMicros(batch.term));
      lookup.set_will_read(reads);
      if (reads) lookup.set_local_node(local_node);
      JoinLastLookup(frame, leaders_.shard_count());
    }
  }

  // The keys of one answer have the same locations, so those are checked once.
  void TakeLookups(Instant now, const wire::LookupAnswer& answer) {
    const Item* checked = nullptr;
    const auto take = [&](const OtherAnswer& key) {
      Take(now, key.tag, [&](Batch& batch, Item& item, uint32_t place) {
        if ((item.answered & OnlyMember(place)) != 0 || !LookedUp(now, batch, item, place, answer))
          return false;
        if (answer.outcome() == wire::LookupAnswer::HIT) {
          part_.gauges.Add(kWrongAnswers, !IsRight(item.object, place, answer, key));
          if (std::exchange(checked, &item) != &item) Leased(batch, item, answer);
        }
        return (item.answered |= OnlyMember(place)) == item.keys && Done(item);
      });
    };
    take({answer.tag(), answer.member(), FromWire(answer.member_checksum())});
    ForEachPacked<OtherAnswer>(answer.others(), take);
  }

  bool IsRight(ObjectNumber object, uint32_t place, const wire::LookupAnswer& answer,
               const OtherAnswer& key) const {
    const Checksum checksum =
        answer.object().member_count() > 0 ? key.member_checksum : FromWire(answer.object().checksum());
    return answer.object().id() == ledger_[object].id && !answer.locations().empty() && key.member == place &&
           checksum == ledger_.ChecksumOf(object, place);
  }

  // Returns whether the answer settles that key.
  bool LookedUp(Instant now, Batch& batch, Item& item, uint32_t place, const wire::LookupAnswer& answer) {
    const bool denied = answer.outcome() == wire::LookupAnswer::MISS;
    const bool hit = answer.outcome() == wire::LookupAnswer::HIT;
    if (batch.kind == Kind::kAudit && !denied && !hit) return false;
    item.succeeded = hit && (item.answered == 0 || item.succeeded);
    Gauges& gauges = part_.gauges;
    Ledger::Row& row = ledger_[item.object];
    if (batch.kind == Kind::kAudit) gauges.Add(kAudited);
    if (batch.kind == Kind::kAudit && hit) row.flags |= Ledger::kFound;
    if (batch.kind == Kind::kLeaseRenewals) gauges.Add(kRenewals);
    if (batch.kind == Kind::kRestore) {
      gauges.Add(kLookups);
      gauges.Add(kHits, hit);
      gauges.Add(kPlans, answer.has_plan());
    }
    if (batch.kind == Kind::kRoundTest)
      gauges.Add(kAnswersWithoutRound, part_.controls.stage == Stage::kStalled);
    gauges.Add(kWrongAnswers, hit && place == 0 && item.was_gone);
    if (hit) return true;
    const bool removed = place == 0 && row.flags & Ledger::kRemoved;
    if (denied && !removed && item.was_stored && row.undeclined == 0 && !ledger_.HoldersOutstayed(row, now))
      row.flags |= Ledger::kMissed;
    batch.failed |= !denied;
    return true;
  }

  void Leased(const Batch& batch, Item& item, const wire::LookupAnswer& answer) {
    Gauges& gauges = part_.gauges;
    Ledger::Row& row = ledger_[item.object];
    const Millis until = ledger_.ToMillis(batch.asked_at + batch.term);
    if (const Millis before = RaiseTo(row.leased_until, until); before < until)
      gauges.MoveLease(before, until, row.keys.count);
    item.on_ssd = !answer.locations().empty() && answer.locations(0).tier() == wire::SSD;
    for (const wire::Location& location : answer.locations()) {
      if (location.relay()) continue;
      Ledger::Replica* replica = row.Find(location.replica());
      if (replica != nullptr) RaiseTo(replica->leased_until, until);
      // The clock is read after the state, or a replica freed just after its lease would count.
      if ((replica == nullptr || !replica->exists()) && ledger_.ToMillis(Now()) < until)
        gauges.Add(replica == nullptr ? kWrongAnswers : kLeaseViolations);
    }
    if (batch.kind == Kind::kLongLeases)
      ledger_.long_leases().Add({item.object, ledger_.ToMillis(batch.asked_at)});
  }

  // Sealing a replica is entering it in the ledger.
  bool Claimed(Instant, Batch& batch, Item& item, const wire::ClaimAnswer& answer) {
    if (item.step == Step::kRenewClaim) return Done(item);  // If it has lapsed, the publish will show that.
    if (answer.outcome() == wire::ClaimAnswer::WAIT) return false;
    if (answer.outcome() != wire::ClaimAnswer::GRANTED) {
      part_.gauges.Add(answer.outcome() == wire::ClaimAnswer::REFUSED ? kPutsRefused : kWrongAnswers,
                       std::popcount(item.keys));
      batch.failed = true;
      return Done(item);
    }
    Ledger::Row& row = ledger_[item.object];
    const ShardId shard = ShardOf(ledger_.KeyOf(item.object), leaders_.shard_count());
    // A leader that knows of too few nodes cuts an object into fewer pieces, which the ledger cannot follow.
    const uint32_t replicas = ledger_.ShapeOf(item.object).wanted_replicas;
    if (answer.object().wanted_replicas() != replicas) return StartOver(batch, item, std::nullopt);
    row.epoch = answer.object().epoch();
    row.generation = answer.object().generation();
    row.group = answer.object().group();
    row.id = answer.object().id();
    for (uint32_t i = 0; i < replicas; ++i) {
      const wire::Target& target = answer.targets().at(static_cast<int>(i));
      const uint16_t node = Ledger::NodeAt(target.node());
      if (ledger_.LifeOf(node) == Ledger::Life::kDead) return StartOver(batch, item, node);
      row.Seal(target.replica(), node, wire::MEMORY);
      item.seals[i] = ledger_.Session(node, shard);
    }
    item.succeeded = true;
    // One that has had to start over is published at once, so that its wait is the servers' doing alone.
    item.step = batch.kind == Kind::kClaims ? Step::kDone : Step::kPublish;
    ++item.attempt;
    return true;
  }

  bool Published(Instant, Batch& batch, Item& item, const wire::PublishAnswer& answer) {
    if (answer.outcome() != wire::PublishAnswer::STORED) return StartOver(batch, item, std::nullopt);
    ledger_[item.object].flags |= Ledger::kStored;
    part_.gauges.Add(kPuts, std::popcount(item.keys));
    return Done(item);
  }

  // A ticket that a failover or a dead node has voided is given up, and its chunk is Put under another key.
  bool StartOver(Batch& batch, Item& item, std::optional<uint16_t> failed_node) {
    if (item.attempt >= kMaxAttempts) {
      batch.failed = true;
      return Done(item);
    }
    const uint8_t attempt = item.attempt;
    item = ClaimOf(ledger_.KeysOf(item.object));
    item.attempt = attempt + 1;
    item.failed_node = failed_node;
    return true;
  }

  static bool GotGroup(Instant, Batch& batch, Item& item, const wire::GroupAnswer& answer) {
    batch.group = answer.group();
    return Done(item);
  }

  static bool GotCutoff(Instant, Batch&, Item& item, const wire::Cutoff& answer) {
    item.cutoff = FromWire(answer.birth());
    ++item.attempt;
    return true;
  }

  const Part part_;
  const Ledger& ledger_;
  const Timing timing_;
  Random random_{FreshSeed()};
  Leaders leaders_{part_.seeds, timing_, random_};
  bool connected_ = false;
  Instant next_round_test_{};
  std::optional<Instant> arrivals_[3];
  Batches batches_;
  absl::btree_multimap<Instant, Batch> sequels_;
  absl::btree_set<std::pair<Instant, uint64_t>> resends_;
  uint64_t last_batch_ = 0;
  uint64_t long_lease_turn_ = 0;
  uint32_t removes_ = 0;
  Instant first_read_at_ = kNever;
  double promoted_keys_ = 0;
  ObjectNumber audited_ = part_.index;
};

}  // namespace

std::unique_ptr<Actor> MakeStandInClients(const Part& part) { return std::make_unique<StandInClients>(part); }

}  // namespace kvtarn::bench
