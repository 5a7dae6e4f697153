#include "meta/leader/removal/withdrawals.h"

#include "base/check.h"
#include "base/probe.h"
#include "wire/convert.h"

namespace kvtarn::meta {
namespace {

constexpr size_t kMaxAwaited = 256;
// A client that still waits has repeated itself twice by then.
constexpr int kResendsOfPatience = 12;

[[maybe_unused]] bool HoldsEarlier(const Index& index, const Key& key, Birth cutoff) {
  const std::optional<Record> record = index.Find(key);
  return record && record->object.birth() < cutoff;
}

}  // namespace

bool Withdrawals::HasRoomFor(const Key& key, Birth cutoff) const {
  return awaited_.size() < kMaxAwaited || awaited_.contains({key, cutoff});
}

void Withdrawals::Await(const Key& key, Birth cutoff, const Caller& remover) {
  Awaited& awaited = awaited_[{key, cutoff}];
  awaited.remover = remover;
  awaited.give_up_at = leadership_.now() + kResendsOfPatience * leadership_.timing().resend;
  next_give_up_ = std::min(next_give_up_, awaited.give_up_at);
}

void Withdrawals::Withdrawn(Slot from, const wire::Withdrawal& answer) {
  if (!batch_ || batch_->id != answer.id() || !sessions_.IsOpen(from)) return;
  if (answer.horizon_unnoted())
    batch_->horizon.reset();  // Or that node would lose what it holds at its next start.
  for (const uint32_t place : answer.unfinished()) {
    const auto awaited = place < batch_->names.size() ? awaited_.find(batch_->names[place]) : awaited_.end();
    if (awaited == awaited_.end() || !awaited->second.in_batch) continue;
    KVTARN_REACHED("remove_left_out_of_its_batch");
    awaited->second.unfinished = !KVTARN_MUTANT("unfinished_remove_confirmed");
  }
  batch_->answered.resize(leadership_.fleet().size());
  batch_->answered[Raw(sessions_.NodeIdOf(from))] = true;
}

size_t Withdrawals::Ask(NodeId node) {
  KVTARN_CHECK(!awaited_.empty());
  if (!batch_) BeginBatch();
  if (++batch_->visited >= leadership_.fleet().size()) {
    batch_->visited = 0;
    batch_->ask_at = leadership_.now() + leadership_.timing().resend;
  }
  const std::optional<Slot> slot = sessions_.OpenOf(node);
  if (!slot || !Owes(node)) return 0;
  auto& withdrawal = sessions_.Tell<wire::Withdrawal>(*slot);
  withdrawal.set_id(batch_->id);
  withdrawal.set_may_answer_in_part(!KVTARN_MUTANT("one_key_holds_up_its_batch"));
  withdrawal.set_earlier_removes(batch_->earlier_removes);
  if (batch_->horizon) ToWire(*batch_->horizon, withdrawal.mutable_horizon());
  for (const auto& [key, cutoff] : batch_->names) {
    wire::Withdrawal::Removed& removed = *withdrawal.add_removed();
    ToWire(key, removed.mutable_key());
    ToWire(cutoff, removed.mutable_cutoff());
  }
  return batch_->names.size();
}

void Withdrawals::BeginBatch() {
  batch_ = Batch{.id = leadership_.shared_state().random.Next(), .last_bar = bars_.last_stamp()};
  for (auto& [name, awaited] : awaited_) {
    awaited.in_batch = true;
    batch_->names.push_back(name);
  }
  if (batch_->names.size() > 1) KVTARN_REACHED("removes_shared_a_batch");
  for (const auto& [stamp, bar] : bars_.Surplus()) {
    batch_->names.emplace_back(bar.key, bar.cutoff);
    batch_->horizon = stamp;
    ++batch_->earlier_removes;
  }
}

Instant Withdrawals::Poll() {
  if (batch_ && !saving() && IsComplete()) {
    batch_->complete = true;
    if (batch_->horizon && AllAwaitedAnswered()) bars_.ForgetThrough(*batch_->horizon);
    bars_.SaveThrough(batch_->last_bar);
  }
  if (saving()) {
    const bool saved = bars_.saved_through() >= batch_->last_bar;
    // Nobody is given up meanwhile, so that bars come no faster than they are saved.
    if (!saved && !bars_.cannot_save()) return kNever;
    if (!saved) KVTARN_REACHED("bar_cannot_be_saved");
    // Those who still wait will ask again, by when etcd or the node may be back.
    const bool confirmed = saved || NobodyMissedIt();
    absl::erase_if(awaited_, [&](const auto& entry) {
      const bool done = entry.second.in_batch || KVTARN_MUTANT("remove_confirmed_by_earlier_batch");
      if (done && confirmed && !entry.second.unfinished && !entry.second.remover.peer.empty())
        leadership_.Answer<wire::Done>(entry.second.remover);
      KVTARN_INVARIANT(!HoldsEarlier(leadership_.index(), entry.first.first, entry.first.second));
      return done;
    });
    batch_.reset();
  }
  if (leadership_.now() >= next_give_up_) GiveUpAbandoned();
  return next_give_up_;
}

void Withdrawals::GiveUpAbandoned() {
  absl::erase_if(awaited_, [&](const auto& entry) { return entry.second.give_up_at <= leadership_.now(); });
  next_give_up_ = kNever;
  bool batch_wanted = false;
  for (const auto& [name, awaited] : awaited_) {
    next_give_up_ = std::min(next_give_up_, awaited.give_up_at);
    batch_wanted |= awaited.in_batch;
  }
  if (!batch_wanted) batch_.reset();
}

// A node that is present but not yet attached owes its answer too.
bool Withdrawals::Owes(NodeId node) const {
  return !Answered(Raw(node)) && leadership_.fleet()[node].present();
}

// Until a node is given up its replicas are promised to stay, so the horizon must not leave it behind.
bool Withdrawals::AllAwaitedAnswered() const {
  const Fleet& fleet = leadership_.fleet();
  for (uint32_t i = 0; i < fleet.size(); ++i) {
    if (fleet[NodeId{i}].presence != Node::Presence::kGone && !Answered(i)) return false;
  }
  return true;
}

// A node that has been retired, or drained until it was empty, is not expected back.
bool Withdrawals::NobodyMissedIt() const {
  if (leadership_.shared_state().upgraded_lately) return false;
  const Fleet& fleet = leadership_.fleet();
  for (uint32_t i = 0; i < fleet.size(); ++i) {
    const Node& node = fleet[NodeId{i}];
    const bool left = node.name.empty() || node.retired || node.keeps_nothing();
    if (!left && (!Answered(i) || node.stats.ssd_failed() > 0)) return false;
  }
  return true;
}

bool Withdrawals::IsComplete() {
  if (KVTARN_MUTANT("remove_confirmed_early")) return true;
  const Fleet& fleet = leadership_.fleet();
  for (uint32_t i = 0; i < fleet.size(); ++i, batch_->laggard = (batch_->laggard + 1) % fleet.size()) {
    if (Owes(NodeId{batch_->laggard})) return false;
  }
  return fleet.KnowsWhoIsAbsent();
}

}  // namespace kvtarn::meta
