#include "node/sessions/sessions.h"

#include "base/probe.h"

namespace kvtarn::node {

void Sessions::Learn(const wire::ShardMap& map) {
  if (shards_.empty() && map.shards_size() > 0) {
    shards_.resize(map.shards_size());
    table_.SetShardCount(shard_count());
  }
  for (uint32_t id = 0; id < std::min<uint32_t>(shard_count(), map.shards_size()); ++id) {
    const auto& entry = map.shards(static_cast<int>(id));
    if (Epoch{entry.epoch()} <= shards_[id].epoch || entry.leader().empty()) continue;
    shards_[id].epoch = Epoch{entry.epoch()};
    shards_[id].leader = entry.leader();
  }
}

// Null if the scope is from a deposed leader. A leader's own word is fresher than any map.
Sessions::Shard* Sessions::HearFrom(const Address& leader, const wire::Scope& scope) {
  if (scope.shard() >= shard_count()) return nullptr;
  Shard& shard = shards_[scope.shard()];
  if (Epoch{scope.epoch()} < shard.epoch) {
    KVTARN_REACHED("node_ignored_old_epoch");
    return nullptr;
  }
  shard.epoch = Epoch{scope.epoch()};
  shard.leader = leader;
  return &shard;
}

bool Sessions::OnInventoryRequest(const Address& from, const wire::InventoryRequest& request,
                                  uint32_t most_replicas, InDoubt in_doubt) {
  Shard* shard = HearFrom(from, request.scope());
  const SessionId session{request.scope().session()};
  if (shard == nullptr || session == SessionId{}) return false;
  const auto order = std::pair(shard->epoch, session) <=> std::pair(shard->session_began_in, shard->session);
  if (std::is_lt(order)) return false;

  const ShardId id{request.scope().shard()};
  const bool begins = std::is_gt(order);
  if (begins) {
    shard->session_began_in = shard->epoch;
    shard->session = session;
    shard->open = false;
    shard->pages = {ReplicaTable::Position{}};
  }
  if (!shard->open) SendPage(id, request.page(), most_replicas, in_doubt);
  return begins;
}

// No replica of the shard is published until it is attached, so the table itself is the fixed list. A page
// keeps the bounds that it first had, whatever is dropped meanwhile, since the leader may take any of its
// repeats.
void Sessions::SendPage(ShardId id, uint32_t page, uint32_t most_replicas, InDoubt in_doubt) {
  Shard& shard = shards_[Raw(id)];
  if (page >= shard.pages.size()) return;
  const std::optional<ReplicaTable::Position> begin = shard.pages[page];
  if (!begin) return;
  if (page + 1 == shard.pages.size()) shard.pages.push_back(table_.Advance(id, *begin, most_replicas));
  const std::optional<ReplicaTable::Position> end = shard.pages[page + 1];
  wire::Inventory& inventory = *outbox_.To(shard.leader).add_inventories();
  FillScope(id, inventory.mutable_scope());
  inventory.set_page(page);
  inventory.set_last(!end);
  absl::btree_set<NamespaceId> named;
  for (Replica* replica : table_.InShard(id, *begin, end)) {
    if (replica->state != ReplicaState::kPublished) continue;
    const std::string& name = table_.OwnerOf(*replica).name;
    if (!name.empty() && named.insert(replica->object.key.name_space).second) inventory.add_names(name);
    auto& listed = *inventory.add_replicas();
    listed.set_id(Raw(replica->id));
    listed.set_tier(replica->tier);
    listed.set_in_doubt(in_doubt(*replica));
    listed.set_dropped(replica->dropped);
    ToWire(replica->object, listed.mutable_object());
  }
  page_bytes_sent_ += inventory.ByteSizeLong();
}

// A process that has not begun the session may have yet to read its drives.
void Sessions::OnKeyQuestion(const Address& from, const wire::KeyQuestion& question) {
  const Shard* shard = HearFrom(from, question.scope());
  const SessionId session{question.scope().session()};
  const Key key = FromWire(question.key());
  if (shard == nullptr || shard != &ShardFor(key) || session != shard->session || session == SessionId{})
    return;
  Tell(key, &wire::Message::add_key_answers).set_held(table_.Holds(key));
}

bool Sessions::OnAttached(const Address& from, const wire::Attached& attached) {
  Shard* shard = HearFrom(from, attached.scope());
  const SessionId session{attached.scope().session()};
  if (shard == nullptr || session != shard->session || session == SessionId{} || shard->open) return false;
  shard->open = shard->ever_open = true;
  shard->pages.clear();
  shard->pages.shrink_to_fit();
  return true;
}

bool Sessions::Accept(const Address& from, const wire::Scope& scope, const Key& key) {
  const Shard* shard = HearFrom(from, scope);
  if (shard == nullptr || shard != &ShardFor(key)) return false;
  if (SessionId{scope.session()} != shard->session && !KVTARN_MUTANT("old_verdict_obeyed")) {
    KVTARN_REACHED("node_ignored_other_session");
    return false;
  }
  return shard->open;
}

bool Sessions::IsCurrent(const wire::Scope& scope) const {
  const Shard& shard = shards_.at(scope.shard());
  return shard.open && shard.session == SessionId{scope.session()} && shard.epoch == Epoch{scope.epoch()};
}

SessionId Sessions::OpenSession(const Key& key) const {
  return !shards_.empty() && ShardFor(key).open ? ShardFor(key).session : SessionId{};
}

bool Sessions::ServesReads(const Key& key) const { return !shards_.empty() && ShardFor(key).ever_open; }

Epoch Sessions::newest_epoch() const {
  return shards_.empty() ? Epoch{} : std::ranges::max_element(shards_, {}, &Shard::epoch)->epoch;
}

std::vector<ShardId> Sessions::Unattached() const {
  std::vector<ShardId> unattached;
  for (uint32_t id = 0; id < shard_count(); ++id) {
    if (!shards_[id].open) unattached.push_back(ShardId{id});
  }
  return unattached;
}

wire::ReplicaReport& Sessions::Report(const Key& key, ReplicaId replica, wire::ReplicaReport::State state) {
  auto& report = Tell(key, &wire::Message::add_replica_reports);
  report.set_replica(Raw(replica));
  report.set_state(state);
  return report;
}

void Sessions::FillScope(ShardId id, wire::Scope* scope) const {
  scope->set_shard(Raw(id));
  scope->set_epoch(Raw(shards_[Raw(id)].epoch));
  scope->set_session(Raw(shards_[Raw(id)].session));
}

}  // namespace kvtarn::node
