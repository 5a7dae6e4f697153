#include "unit/meta/leader_fixture.h"

namespace kvtarn::meta {
namespace {

constexpr ShardId kShard{0};
constexpr size_t kReplicasPerPage = 3;

}  // namespace

LeaderTest::LeaderTest(uint32_t default_replicas, Archive* archive)
    : archive_(archive), default_replicas_(default_replicas) {
  leader_ = NewServer();
  Lead(Succession::kFirst);
}

std::unique_ptr<Shards> LeaderTest::NewServer() {
  return std::make_unique<Shards>(1, default_replicas_, timing_, random_, static_cast<ShardLog&>(*this),
                                  outbox_, /*lanes=*/2, OneAfterAnother(outbox_));
}

void LeaderTest::Append(ShardId shard, std::string_view entries) {
  ASSERT_TRUE(backup_->Apply(now_, shard, entries));
}

void LeaderTest::Lead(Succession succession) {
  backup_ = NewServer();
  uint64_t cursor = 0;
  for (bool more = true; more;) {
    std::string part;
    more = leader_->Snapshot(now_, kShard, cursor, part, kItemsPerPart);
    Append(kShard, part);
  }
  if (archive_ != nullptr) leader_->UseArchive(*archive_, PoolId{1});
  leader_->SetMostBars(most_bars_);
  leader_->StartLeading(now_, kShard, Epoch{++epoch_}, succession);
  Beat();
}

void LeaderTest::FailOver() {
  leader_ = std::move(backup_);
  Lead(Succession::kInherited);
}

void LeaderTest::Rebuild() {
  leader_ = NewServer();
  Lead(Succession::kRebuilt);
}

void LeaderTest::TellBackup(const Entry& entry) {
  std::string bytes;
  Encode(now_, entry, bytes);
  Append(kShard, bytes);
}

void LeaderTest::ClearNamespace() { ++generation_; }

void LeaderTest::ClearPrefix(const std::string& pattern) {
  const Generation next{generation_ + prefixes_.size() + 1};
  ASSERT_TRUE(prefixes_.emplace(pattern, Generations{next, next}).second);
}

void LeaderTest::AddNodes(std::initializer_list<std::string> names) {
  for (const std::string& name : names) nodes_[name];
  Beat();
}

void LeaderTest::Restart(const std::string& name, bool keeps_replicas) {
  PlayedNode& node = nodes_[name];
  ++node.incarnation;
  node.attached = node.silent = false;
  node.back_within = {};
  node.sealed.clear();
  if (!keeps_replicas) node.published.clear();
  Beat();
}

void LeaderTest::Beat() {
  for (auto& [name, node] : nodes_) {
    if (node.silent) continue;
    wire::Message message;
    wire::Heartbeat& heartbeat = *message.mutable_heartbeat();
    message.set_sender_host(node.host);
    heartbeat.set_name(name);
    heartbeat.set_pool(1);
    heartbeat.set_address(name);
    heartbeat.set_rack(node.rack);
    heartbeat.set_incarnation(node.incarnation);
    heartbeat.set_draining(node.draining);
    heartbeat.set_back_within_us(ToMicros(node.back_within));
    heartbeat.mutable_stats()->set_memory_bytes(node.memory_bytes);
    if (node.eviction_age > 0s || node.fill < 7.0 / 8)
      heartbeat.mutable_stats()->set_memory_used_bytes(
          static_cast<uint64_t>(node.fill * static_cast<double>(node.memory_bytes)));
    node.link.set_sent_bytes(node.link.sent_bytes() + node.sends_per_beat);
    *heartbeat.mutable_stats()->mutable_link() = node.link;
    heartbeat.mutable_stats()->set_link_bytes_per_s(node.cap_bytes_per_s);
    heartbeat.mutable_stats()->set_trial_lag_us(ToMicros(node.trial_lag));
    heartbeat.mutable_stats()->set_payload_stuck(node.stuck ? 1 : 0);
    heartbeat.mutable_stats()->set_still_sends(node.still_sends);
    heartbeat.set_map_version(1);
    heartbeat.set_machine(node.machine);
    heartbeat.mutable_stats()->set_eviction_age_us(ToMicros(node.eviction_age));
    if (!node.attached) heartbeat.add_unattached_shards(0);
    leader_->Receive(now_, name, message);
  }
  next_beat_ = now_ + timing_.node_heartbeat;
  Settle();
}

// Polls only when asked to, so a timer that the leader forgets to report fails a test.
void LeaderTest::Pass(Duration duration) {
  for (const Instant end = now_ + duration; now_ < end;) {
    now_ = std::max(now_ + 1ns, std::min({end, wake_, next_beat_}));
    if (now_ >= next_beat_) Beat();
    if (now_ >= wake_) Settle();
  }
}

void LeaderTest::Settle() {
  for (bool quiet = false; !quiet;) {
    leader_->FollowCalendar({.date = Date{ToMicros(now_.time_since_epoch())}});
    wake_ = leader_->Poll(now_);
    if (rounds_finish_) leader_->RoundDone(now_, kShard, Round{++rounds_done_});
    wake_ = leader_->Poll(now_);
    const Outbox::Batches batches = outbox_.Take();
    quiet = batches.empty();
    for (const auto& [peer, message] : batches) {
      if (!nodes_.contains(peer)) {
        heard_[peer].MergeFrom(*message);
      } else if (!nodes_[peer].silent) {
        Play(peer, nodes_[peer], *message);
      }
    }
  }
}

void LeaderTest::Play(const std::string& name, PlayedNode& node, const wire::Message& message) {
  node.purges.insert(node.purges.end(), message.purges().begin(), message.purges().end());
  wire::Message reply;
  reply.set_node(name);
  for (const wire::InventoryRequest& request : message.inventory_requests()) {
    node.asked_in_first_rebuild = request.first_rebuild();
    if (request.scope().session() > node.session) {
      node.session = request.scope().session();
      node.attached = false;
      node.listed.clear();
      for (const auto& [id, replica] : node.published) node.listed.push_back(replica);
    }
    if (node.pages == 0) continue;
    --node.pages;
    wire::Inventory& page = *reply.add_inventories();
    *page.mutable_scope() = request.scope();
    page.set_page(request.page());
    const size_t end = std::min((request.page() + 1) * kReplicasPerPage, node.listed.size());
    for (size_t i = request.page() * kReplicasPerPage; i < end; ++i) *page.add_replicas() = node.listed[i];
    page.set_last(end == node.listed.size());
  }
  for (const wire::KeyQuestion& question : message.key_questions()) {
    const auto has_key = [&](const auto& replica) {
      return replica.object().key().low() == question.key().low();
    };
    (*reply.add_key_answers() = question).set_held(std::ranges::any_of(node.listed, has_key));
  }
  for (const auto& attached : message.attacheds())
    node.attached |= attached.scope().session() == node.session;

  for (const wire::Verdict& verdict : message.verdicts()) {
    if (verdict.scope().session() != node.session) continue;
    node.verdicts.push_back(verdict);
    if (verdict.outcome() == wire::Verdict::PUBLISHED)
      node.published.insert(node.sealed.extract(verdict.replica()));
    if (verdict.outcome() == wire::Verdict::FREE) node.published.erase(verdict.replica());
    if (verdict.outcome() == wire::Verdict::PENDING || verdict.outcome() == wire::Verdict::KEEP) continue;
    const bool recheck = verdict.outcome() == wire::Verdict::RECHECK;
    if (recheck && !node.rechecks) continue;
    wire::ReplicaReport& report = About(name, verdict.key().low(), reply.add_replica_reports());
    report.set_replica(verdict.replica());
    if (!node.published.contains(verdict.replica())) continue;
    report.set_state(wire::ReplicaReport::HELD);
    // Of a whole copy, this is right for a binding of zero.
    if (recheck) report.mutable_verified_sum()->set_low(verdict.checksum().low() + node.sum_error);
  }

  for (const wire::CopyOrder& order : message.copy_orders()) {
    node.orders.push_back(order);
    wire::Inventory::Replica& replica = node.sealed[order.replica()];
    replica.set_id(order.replica());
    replica.set_tier(order.tier());
    *replica.mutable_object() = order.object();
    if (!node.copies) continue;
    wire::CopyProgress& progress = About(name, order.object().key().low(), reply.add_copy_progress());
    progress.set_replica(order.replica());
    progress.set_state(wire::CopyProgress::SEALED);
  }
  leader_->Receive(now_, name, reply);
}

wire::Key LeaderTest::KeyOf(uint64_t key) const {
  wire::Key digest;
  digest.set_name_space(Raw(name_space_));
  digest.set_low(key);
  return digest;
}

wire::Message LeaderTest::Send(const Address& client, const wire::Message& message) {
  leader_->Receive(now_, client, message);
  Settle();
  return std::exchange(heard_[client], {});
}

void LeaderTest::SendFromNode(const std::string& node, wire::Message message) {
  message.set_node(node);
  Send(node, message);
}

wire::LookupAnswer LeaderTest::Lookup(uint64_t key, Duration term) {
  wire::Message message;
  wire::Lookup& lookup = *message.add_lookups();
  *lookup.mutable_key() = KeyOf(key);
  lookup.set_term_us(ToMicros(term));
  return Send("reader", message).lookup_answers().at(0);
}

std::set<std::string> LeaderTest::Readable(uint64_t key) {
  std::set<std::string> nodes;
  const wire::LookupAnswer answer = Lookup(key);
  for (const wire::Location& location : answer.locations()) nodes.insert(location.node());
  return nodes;
}

wire::ClaimAnswer LeaderTest::Claim(uint64_t key, uint64_t writer, uint32_t replicas, bool renewal) {
  wire::Message message;
  wire::Claim& claim = *message.add_claims();
  *claim.mutable_key() = KeyOf(key);
  claim.set_attempt(writer);
  claim.set_size_bytes(object_bytes_);
  claim.set_replicas(replicas);
  claim.set_group(group_);
  message.set_sender_host(writers_host_);
  claim.mutable_avoid_nodes()->Assign(avoided_.begin(), avoided_.end());
  claim.mutable_unreachable_nodes()->Assign(unreachable_.begin(), unreachable_.end());
  claim.set_renewal(renewal);
  return *Send("writer-" + std::to_string(writer), message).claim_answers().rbegin();
}

wire::Publish LeaderTest::Write(const wire::ClaimAnswer& ticket) {
  EXPECT_EQ(ticket.outcome(), wire::ClaimAnswer::GRANTED);
  wire::Publish publish;
  *publish.mutable_object() = ticket.object();
  publish.mutable_object()->mutable_checksum()->set_low(ticket.object().id());
  for (const wire::Target& target : ticket.targets()) {
    wire::Inventory::Replica& replica = nodes_[target.node()].sealed[target.replica()];
    replica.set_id(target.replica());
    *replica.mutable_object() = publish.object();
    wire::Publish::Seal& seal = *publish.add_seals();
    seal.set_replica(target.replica());
    seal.set_session(nodes_[target.node()].session);
  }
  return publish;
}

std::optional<wire::PublishAnswer> LeaderTest::Publish(const wire::Publish& publish) {
  wire::Message message;
  *message.add_publishes() = publish;
  const wire::Message reply = Send("publisher", message);
  return reply.publish_answers().empty() ? std::nullopt : std::optional(*reply.publish_answers().rbegin());
}

std::vector<wire::Target> LeaderTest::Put(uint64_t key, uint32_t replicas) {
  const wire::ClaimAnswer ticket = Claim(key, ++next_writer_, replicas);
  EXPECT_EQ(Publish(Write(ticket)).value().outcome(), wire::PublishAnswer::STORED);
  return {ticket.targets().begin(), ticket.targets().end()};
}

wire::Message LeaderTest::BeginRemove(uint64_t key) {
  wire::Message message;
  wire::Remove& remove = *message.add_removes();
  *remove.mutable_key() = KeyOf(key);
  const wire::Message answer = Send("remover", message);
  *remove.mutable_cutoff() = answer.cutoffs().at(0).birth();
  return message;
}

bool LeaderTest::Remove(uint64_t key) { return !Send("remover", BeginRemove(key)).dones().empty(); }

wire::Verdict LeaderTest::Evict(uint64_t key, const wire::Target& replica, wire::Eviction proposal) {
  wire::Message message;
  About(replica.node(), key, &proposal).set_replica(replica.replica());
  *message.add_evictions() = proposal;
  nodes_[replica.node()].verdicts.clear();
  SendFromNode(replica.node(), message);
  return nodes_[replica.node()].verdicts.at(0);
}

wire::Verdict::Outcome LeaderTest::AskVerdict(uint64_t key, const wire::Target& replica) {
  wire::Message message;
  About(replica.node(), key, message.add_verdict_requests()).set_replica(replica.replica());
  nodes_[replica.node()].verdicts.clear();
  SendFromNode(replica.node(), message);
  return nodes_[replica.node()].verdicts.at(0).outcome();
}

wire::MetaStatus LeaderTest::Status() {
  wire::MetaStatus status;
  status.add_leads();
  leader_->FillStatus(now_, status);
  return status;
}

}  // namespace kvtarn::meta
