#include "client/client_actor.h"

#include "client/command_call.h"
#include "wire/convert.h"

namespace kvtarn::client {
namespace {

// As long as a call has by default, which outlasts a failover.
constexpr Duration kLeastTimeForWish = 5s;

constexpr size_t kMaxCalls = 4096;
// In all calls together, most of which then wait in line.
constexpr size_t kMaxKeys = 8 * kMaxKeysPerCall;

// A call for which there was no room. It reports that, and does nothing else.
class TurnedAway final : public Call {
 public:
  TurnedAway(Context& context, std::function<void()> report)
      : Call(context, kNever), report_(std::move(report)) {}

 private:
  void Expire(StopReason /*why*/) override {}
  Instant Advance(Instant /*now*/) override {
    End();
    report_();
    return kNever;
  }

  std::function<void()> report_;
};

ReadResult Overloaded(size_t keys) { return Summarise(std::vector(keys, StopReason::kOverloaded)); }

}  // namespace

ClientActor::ClientActor(const Settings& settings, Random& random, Mover& mover, Counters& counters)
    : context_{settings,
               random,
               mover,
               counters,
               PendingRequests(settings.seeds, settings.timing, random, outbox()),
               KnownNodes(settings.timing)} {
  context_.pending_requests.BelongTo(settings.pool);
}

void ClientActor::Lookup(CallStart start, const std::vector<HashedKey>& keys,
                         std::function<void(ReadResult)> done, LookupTerms terms) {
  if (!own_.HasRoomFor(keys.size())) {
    ++context_.counters.lookups;
    ReadResult result = Overloaded(keys.size());
    result.versions.resize(keys.size());
    result.being_written.resize(keys.size());
    return TurnAway(start.id, std::bind_front(done, result));
  }
  if (terms.intent == wire::Lookup::LEASE) done = Remembering(keys, std::move(done));
  if (terms.intent == wire::Lookup::KEEP && terms.keep_for == 0s && lone_wishes_.calls > 0)
    DropLoneWishes(keys);
  Add(start.id, keys.size(),
      std::make_unique<LookupCall>(context_, start.now, start.deadline, keys, terms, std::move(done)));
}

void ClientActor::ProbeNear(CallStart start, const std::vector<HashedKey>& keys,
                            std::function<void(ReadResult)> done) {
  std::vector<StopReason> outcomes;
  outcomes.reserve(keys.size());
  for (const HashedKey& key : keys) {
    const bool is_near = context_.rank.by_node() && context_.rank.MayHave(key.key);
    outcomes.push_back(is_near ? StopReason::kNone : StopReason::kMiss);
  }
  ReadResult result = Summarise(outcomes);
  result.in_memory = result.count;
  TurnAway(start.id, std::bind_front(std::move(done), std::move(result)));
}

void ClientActor::Restore(CallStart start, RestoreRequest request, std::function<void(ReadResult)> done) {
  const size_t keys = request.keys.size();
  if (!own_.HasRoomFor(keys)) {
    ++context_.counters.restores[static_cast<size_t>(StopReason::kOverloaded)];
    return TurnAway(start.id, std::bind_front(done, Overloaded(keys)));
  }
  done = Remembering(request.keys, std::move(done));
  Add(start.id, keys,
      std::make_unique<RestoreCall>(context_, start.now, start.deadline, std::move(request),
                                    std::move(done)));
}

void ClientActor::Publish(CallStart start, PublishRequest request,
                          std::function<void(std::vector<PutResult>)> done) {
  const size_t keys = request.keys.size();
  if (!own_.HasRoomFor(keys)) {
    context_.counters.puts[static_cast<size_t>(PutResult::kRefused)] += keys;
    return TurnAway(start.id, std::bind_front(done, std::vector(keys, PutResult::kRefused)));
  }
  if (!request.position.parent) prompts_.Recall(request.keys, request.position);
  auto sequel = request.keep_for > 0s ? KeepAfter(request, start.deadline, done) : nullptr;
  Add(start.id, keys,
      std::make_unique<PublishCall>(context_, prompts_, start.now, start.deadline, std::move(request),
                                    std::move(done)));
  calls_.at(start.id).sequel = std::move(sequel);
}

// The wish is a request of its own, since it is also for the keys that exist already.
std::unique_ptr<ClientActor::Sequel> ClientActor::KeepAfter(
    const PublishRequest& request, Instant deadline, std::function<void(std::vector<PutResult>)>& done) {
  const auto results = std::make_shared<std::vector<PutResult>>();
  const auto note = [results](std::vector<PutResult> puts) { *results = std::move(puts); };
  const auto report = [results, tell = std::exchange(done, note)] { tell(*results); };
  return std::make_unique<Sequel>(Sequel{request.keys, request.keep_for, deadline, report});
}

void ClientActor::DropLoneWishes(const std::vector<HashedKey>& keys) {
  absl::flat_hash_set<Key> dropped;
  for (const HashedKey& key : keys) dropped.insert(key.key);
  for (const auto& [id, open] : calls_) {
    if (open.load == &lone_wishes_) open.sequel->wish->Drop(dropped);
  }
}

void ClientActor::Remove(CallStart start, const Key& key, std::function<void(bool)> done) {
  const auto request = [key](uint64_t tag, const std::optional<wire::Cutoff>& cutoff, wire::Message& batch) {
    wire::Remove& remove = *batch.add_removes();
    remove.set_tag(tag);
    ToWire(key, remove.mutable_key());
    if (cutoff) *remove.mutable_cutoff() = cutoff->birth();
  };
  if (!own_.HasRoomFor(1)) return TurnAway(start.id, std::bind_front(done, false));
  Add(start.id, 1,
      std::make_unique<CommandCall>(context_, start.now, start.deadline, key, request, std::move(done)));
}

void ClientActor::Clear(CallStart start, NamespaceId name_space, std::function<void(bool)> done) {
  const auto request = [name_space](uint64_t tag, const std::optional<wire::Cutoff>& cutoff,
                                    wire::Message& batch) {
    wire::ClearNamespace& clear = *batch.add_clears();
    clear.set_tag(tag);
    clear.set_name_space(Raw(name_space));
    if (cutoff) clear.set_cutoff(cutoff->generation());
  };
  // Any server will do, and a shard's leader is one that is alive.
  if (!own_.HasRoomFor(1)) return TurnAway(start.id, std::bind_front(done, false));
  Add(start.id, 1,
      std::make_unique<CommandCall>(context_, start.now, start.deadline, Key{}, request, std::move(done)));
}

std::function<void(ReadResult)> ClientActor::Remembering(const std::vector<HashedKey>& keys,
                                                         std::function<void(ReadResult)> done) {
  std::vector<Key> prompt;
  std::ranges::transform(keys, std::back_inserter(prompt), &HashedKey::key);
  return [this, prompt = std::move(prompt), done = std::move(done)](ReadResult result) {
    prompts_.NoteRead(prompt, result.count);
    done(std::move(result));
  };
}

bool ClientActor::Load::HasRoomFor(size_t more_keys) const {
  return calls < kMaxCalls && keys + more_keys <= kMaxKeys;
}

void ClientActor::OpenCall::CountIn(Load* other) {
  if (load != nullptr) --load->calls, load->keys -= keys;
  load = other;
  if (load != nullptr) ++load->calls, load->keys += keys;
}

void ClientActor::Add(CallId id, size_t keys, std::unique_ptr<Call> call) {
  call->Enlist(id);
  calls_.emplace(id, OpenCall{std::move(call), keys}).first->second.CountIn(&own_);
}

void ClientActor::TurnAway(CallId id, std::function<void()> report) {
  calls_.emplace(id, OpenCall{std::make_unique<TurnedAway>(context_, std::move(report)), 0})
      .first->second.call->Enlist(id);
}

void ClientActor::Cancel(CallId id) {
  const auto it = calls_.find(id);
  if (it == calls_.end()) return;
  const OpenCall& open = it->second;
  context_.woken.insert(id);
  if (open.sequel) open.sequel->report_by = Instant::min();
  if (!open.sequel || open.sequel->wish == nullptr) open.call->GiveUp(StopReason::kTimeout);
}

void ClientActor::CancelAll(StopReason why) {
  for (auto& [id, open] : calls_) {
    open.abandoned = true;
    open.call->GiveUp(why);
  }
}

void ClientActor::Close() {
  CancelAll(StopReason::kTimeout);
  prober_.Stop();
}

void ClientActor::Receive(Instant now, const Address& from, const wire::Message& message) {
  context_.pending_requests.Receive(now, from, message);
  prober_.Receive(message);
}

void ClientActor::Dialled(Instant now, const Address& peer, const std::vector<Address>& pinned) {
  context_.pending_requests.pool_choice().Dialled(now, peer, pinned);
}

std::set<Address> ClientActor::TakeToResolve() {
  return context_.pending_requests.pool_choice().TakeToResolve();
}

void ClientActor::Resolved(Instant now, const Aliases& aliases) {
  context_.pending_requests.pool_choice().Resolved(now, aliases);
}

void ClientActor::Disconnected(Instant now, const Address& peer) {
  context_.pending_requests.Disconnected(now, peer);
}

Instant ClientActor::PollCall(Instant now, CallId id, OpenCall& open) {
  Instant wake = open.call->Poll(now);
  Sequel* sequel = open.sequel.get();
  if (sequel == nullptr || (sequel->wish == nullptr && !open.call->ended())) return wake;
  if (sequel->wish == nullptr) {
    const Instant deadline = std::max(sequel->report_by, now + kLeastTimeForWish);
    const LookupTerms terms{.intent = wire::Lookup::KEEP, .keep_for = sequel->keep_for, .insists = true};
    auto wish =
        std::make_unique<LookupCall>(context_, now, deadline, sequel->keys, terms, [](const ReadResult&) {});
    sequel->wish = wish.get();
    open.call = std::move(wish);
    open.call->Enlist(id);
    if (open.abandoned) open.call->GiveUp(StopReason::kTimeout);
    wake = open.call->Poll(now);
  }
  if (sequel->report && (open.call->ended() || sequel->wish->put_off() || now >= sequel->report_by)) {
    std::exchange(sequel->report, nullptr)();
    if (!lone_wishes_.HasRoomFor(open.keys)) open.call->GiveUp(StopReason::kOverloaded);
    open.CountIn(&lone_wishes_);
  }
  return sequel->report ? std::min(wake, sequel->report_by) : wake;
}

// Each is polled once at most, in the order of their names.
void ClientActor::PollDueCalls(Instant now) {
  absl::btree_set<CallId>& woken = context_.woken;
  for (auto it = alarms_.begin(); it != alarms_.end() && it->first <= now; ++it) woken.insert(it->second);
  CallId id{};
  for (auto next = woken.begin(); next != woken.end(); next = woken.upper_bound(id)) {
    id = woken.extract(next).value();
    const auto found = calls_.find(id);
    if (found == calls_.end()) continue;
    OpenCall& open = found->second;
    const Instant asked_for = PollCall(now, id, open);
    if (const Instant wake = open.call->ended() ? kNever : asked_for; wake != open.wake_at) {
      alarms_.erase({std::exchange(open.wake_at, wake), id});
      if (wake != kNever) alarms_.emplace(wake, id);
    }
    if (open.call->ended()) {
      open.CountIn(nullptr);
      calls_.erase(found);
      woken.erase(id);
    }
  }
}

Instant ClientActor::Poll(Instant now) {
  PollDueCalls(now);
  Instant wake = alarms_.empty() ? kNever : alarms_.begin()->first;
  if (calls_.empty()) context_.nodes.Trim();
  // Publishes share the staging. So each must hear when another begins to wait, and when there is room.
  const bool waiting = context_.staging_waiters > 0;
  if ((!std::exchange(short_of_staging_, waiting) || context_.write_staging.has_room()) && waiting) {
    for (auto& [id, open] : calls_) open.call->Nudge();
  }
  wake = std::min(wake, context_.rank.Poll(now));
  for (CallLine* line : {&context_.lookup_line, &context_.restore_line, &context_.publish_line})
    wake = std::min(wake, line->Poll(now));
  wake = std::min(wake, prober_.Poll(now));
  wake = std::min(wake, context_.pending_requests.Poll(now));
  // A call that has just been let begin, or whose request has been given up, needs another turn.
  return context_.woken.empty() ? wake : now;
}

}  // namespace kvtarn::client
