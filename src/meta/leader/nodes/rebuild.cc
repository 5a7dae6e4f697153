#include "meta/leader/nodes/rebuild.h"

#include "base/probe.h"
#include "wire/convert.h"

namespace kvtarn::meta {
namespace {

// The answers share slow links with the inventories.
constexpr size_t kMostNodesAsked = 8;
constexpr size_t kMostQuestions = 4'096;

}  // namespace

Rebuild::Rebuild(Leadership& leadership, Sessions& sessions, const Bars& bars)
    : leadership_(leadership), sessions_(sessions), bars_(bars) {
  if (!leadership.rebuilding()) return;
  for (uint32_t i = 0; i < leadership.fleet().size(); ++i) {
    if (sessions.OpenOf(NodeId{i})) pages_[NodeId{i}] = kWhole;
  }
}

void Rebuild::NotePage(NodeId node, uint32_t page, bool last) {
  if (!leadership_.rebuilding()) return;
  const uint32_t given = last ? kWhole : page + 1;
  uint32_t& most = pages_[node];
  if (given <= most) return;
  most = given;
  fruitless_ = {};
  leadership_.fleet()[node].gave_page_at = leadership_.now();
}

bool Rebuild::Owes(NodeId id) const {
  const Node& node = leadership_.fleet()[id];
  const auto given = pages_.find(id);
  return !node.gone() && !node.retired && (given == pages_.end() || given->second != kWhole);
}

// Every poll asks this. Nodes take their turns roughly in the order of their ids, so it begins with the last.
bool Rebuild::AnyOwes() const {
  for (uint32_t i = leadership_.fleet().size(); i-- > 0;) {
    if (Owes(NodeId{i})) return true;
  }
  return false;
}

bool Rebuild::OneThatOwesGavePageSince(Instant since) const {
  for (uint32_t i = 0; i < leadership_.fleet().size(); ++i) {
    if (leadership_.fleet()[NodeId{i}].gave_page_at.get() >= since && Owes(NodeId{i})) return true;
  }
  return false;
}

std::optional<std::vector<Slot>> Rebuild::SessionsThatOwe() const {
  std::vector<Slot> slots;
  for (uint32_t i = 0; i < leadership_.fleet().size(); ++i) {
    if (!Owes(NodeId{i})) continue;
    const std::optional<Slot> slot = sessions_.CurrentOf(NodeId{i});
    if (!slot || !pages_.contains(NodeId{i}) || !sessions_.NodeOf(*slot).reachable() ||
        slots.size() == kMostNodesAsked)
      return std::nullopt;
    slots.push_back(*slot);
  }
  return slots;
}

// A node takes no write until its inventory is whole, so its answer stays true.
Rebuild::Vacancy Rebuild::VacancyOf(const Key& key) {
  if (!leadership_.rebuilding()) return Vacancy::kVacant;
  const std::optional<std::vector<Slot>> owing = overdue() ? SessionsThatOwe() : std::nullopt;
  if (!owing || (questions_.size() == kMostQuestions && !questions_.contains(key))) return Vacancy::kUnknown;
  const Instant now = leadership_.now();
  const Duration patience = leadership_.timing().claim_term;
  const auto [entry, is_new] = questions_.try_emplace(key, Question{.give_up_at = now + patience});
  if (is_new) questions_forgotten_.Set(now + 2 * patience, key);
  const Question& question = entry->second;

  Vacancy vacancy = Vacancy::kVacant;
  for (const Slot slot : *owing) {
    if (question.lacking.contains(sessions_.NodeIdOf(slot))) continue;
    if (question.held || now >= question.give_up_at) return Vacancy::kUnknown;
    ToWire(key, sessions_.Tell<wire::KeyQuestion>(slot).mutable_key());
    vacancy = Vacancy::kAsked;
  }
  return vacancy;
}

void Rebuild::Hear(NodeId node, const wire::KeyQuestion& answer) {
  const auto question = questions_.find(FromWire(answer.key()));
  if (question == questions_.end()) return;
  if (answer.held() && !KVTARN_MUTANT("unlisted_key_claimed")) {
    question->second.held = true;
  } else {
    question->second.lacking.insert(node);
  }
}

// A server that is running polls its leaders at each of the fleet's ticks, so a longer gap is a pause.
void Rebuild::CountTime() {
  const Duration gap = leadership_.now() - std::exchange(counted_at_, leadership_.now());
  const Duration listened = KVTARN_MUTANT("rebuild_ends_by_the_clock")
                                ? gap
                                : std::min<Duration>(gap, leadership_.timing().node_heartbeat);
  if (leadership_.shared_state().log.Stuck(leadership_.shard())) return;
  left_ -= std::min(left_, listened);
  if (leadership_.fleet().awaits_notebooks()) return;
  // Otherwise it is not asking for any.
  if (bars_.known() && leadership_.Admits(Leadership::Priority::kBackground)) fruitless_ += listened;
}

Instant Rebuild::Poll() {
  const Instant now = leadership_.now();
  while (const std::optional<Key> key = questions_forgotten_.TakeDue(now)) questions_.erase(*key);
  if (!leadership_.rebuilding()) return kNever;
  CountTime();
  const Timing& timing = leadership_.timing();
  if (overdue()) {
    leadership_.EndOldLeases();
    if (fruitless_ >= timing.node_absent + timing.grace || !AnyOwes()) {
      leadership_.Commit(SetGrace{kLongAgo});
      return now;
    }
    KVTARN_REACHED("rebuild_prolonged");
  }
  // A successor goes on with the time that was last logged.
  if (now - logged_at_ >= timing.node_heartbeat) {
    if (OneThatOwesGavePageSince(logged_at_) && !KVTARN_MUTANT("other_shards_pages_are_no_progress"))
      fruitless_ = {};
    logged_at_ = now;
    leadership_.Commit(SetGrace{now + std::max(left_, 2 * timing.node_heartbeat)});
  }
  return left_ > 0s ? now + std::max<Duration>(left_, 1ms) : kNever;
}

}  // namespace kvtarn::meta
