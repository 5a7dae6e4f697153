#include "sim/absences.h"

namespace kvtarn::sim {

Absences::Absences(Scheduler& scheduler, Network& network, EtcdCluster& etcd, const Settings& settings)
    : scheduler_(scheduler), network_(network), etcd_(etcd), settings_(settings), shards_(settings.shards) {
  network.on_received.push_back([this](const Packet& packet) { Received(packet); });
  network.on_sent.push_back([this](const Packet& packet) { Sent(packet); });
  etcd.on_changed.push_back([this](const meta::PoolRecord&) { FollowEtcd(); });
}

void Absences::Received(const Packet& packet) {
  if (!packet.message->has_heartbeat()) return;
  hearings_[{packet.to.index(), packet.from.index()}].incarnation = packet.message->heartbeat().incarnation();
  const wire::NodeStats& stats = packet.message->heartbeat().stats();
  Time& mute_until = hearings_[{packet.to.index(), packet.from.index()}].mute_until;
  mute_until = stats.payload_stuck() > 0 && !stats.still_sends() ? Time::max()
                                                                 : std::min(mute_until, scheduler_.now());
  for (Shard& shard : shards_) {
    Standing& standing = shard.nodes[packet.from.index()];
    if (shard.leader == &packet.to && LeaderHearsAnother(shard, packet.from.index(), standing))
      standing.open_since = Time::max();
  }
  if (packet.from_life != packet.from.life()) {
    hearings_[{packet.to.index(), packet.from.index()}].doubted_for = 2 * settings_.timing.node_absent;
    return;
  }
  for (Shard& shard : shards_) {
    if (shard.leader == &packet.to) Judge(shard, packet.from.index());
  }
  const Time now = scheduler_.now();
  const bool absent = SeemedAbsentSince(packet.to, packet.from, now);
  Hearing& hearing = hearings_[{packet.to.index(), packet.from.index()}];
  hearing.doubted_for -= std::min<Duration>(now - hearing.heard_at, settings_.timing.node_heartbeat);
  hearing.heard_at = now;
  if (absent) hearing.absent_at = now;
}

bool Absences::SeemedAbsentSince(const Process& server, const Process& node, Time since) {
  // A server counts silence in ticks, and the first may have begun a heartbeat early.
  const Duration silence = (settings_.timing.node_absent - settings_.timing.node_heartbeat) * 98 / 100;
  const Hearing& hearing = hearings_[{server.index(), node.index()}];
  return hearing.doubted_for > 0s || hearing.absent_at >= since ||
         scheduler_.now() - std::max(hearing.heard_at, server.started_at()) >= silence;
}

bool Absences::LeaderHearsAnother(const Shard& shard, size_t node, const Standing& standing) {
  const uint64_t heard = shard.leader == nullptr ? 0 : hearings_[{shard.leader->index(), node}].incarnation;
  return heard != 0 && heard != standing.incarnation;
}

bool Absences::HiddenSince(const Process& server, const Key& key, const Process& node, Time since) {
  Shard& shard = shards_[IndexOf(key)];
  const Standing& standing = shard.nodes[node.index()];
  return SeemedAbsentSince(server, node, since) || standing.open_since >= since ||
         standing.attached_in < shard.emptied_in ||
         hearings_[{server.index(), node.index()}].mute_until >= since;
}

void Absences::Sent(const Packet& packet) {
  for (const auto& request : packet.message->inventory_requests()) {
    Standing& standing = shards_[request.scope().shard()].nodes[packet.to.index()];
    standing.session = request.scope().session();
    standing.incarnation = request.incarnation();
    standing.open_since = Time::max();
  }
  for (const auto& attached : packet.message->attacheds()) {
    Shard& shard = shards_[attached.scope().shard()];
    Judge(shard, packet.to.index());
    Standing& standing = shard.nodes[packet.to.index()];
    standing.attached_in = std::max(standing.attached_in, Epoch{attached.scope().epoch()});
    if (attached.scope().session() == standing.session &&
        !LeaderHearsAnother(shard, packet.to.index(), standing))
      standing.open_since = std::min(standing.open_since, scheduler_.now());
  }
  for (const auto& inventory : packet.message->inventories()) {
    shards_[inventory.scope().shard()].nodes[packet.from.index()].inventories.push_back(scheduler_.now());
  }
}

void Absences::FollowEtcd() {
  const meta::PoolRecord& record = etcd_.record();
  for (size_t i = 0; i < shards_.size(); ++i) {
    Shard& shard = shards_[i];
    for (const auto& [node, standing] : shard.nodes) Judge(shard, node);
    const meta::ServerRecord* leader = record.Server(record.shards[i].leader);
    shard.leader = leader != nullptr ? network_.Find(leader->address) : nullptr;
    if (shard.leader != nullptr) shard.leader_started_at = shard.leader->started_at();
    for (auto& [node, standing] : shard.nodes) {
      if (LeaderHearsAnother(shard, node, standing)) standing.open_since = Time::max();
    }
    if (record.shards[i].emptied_in > shard.emptied_in) {
      shard.emptied_in = record.shards[i].emptied_in;
      shard.emptied_at = scheduler_.now();
    }
  }
}

void Absences::Judge(Shard& shard, size_t node) {
  const Time now = scheduler_.now();
  const Duration grace = settings_.timing.grace - settings_.timing.grace / 100;  // On the fastest clock.
  Standing& standing = shard.nodes[node];
  if (standing.attached_in < shard.emptied_in && now - shard.emptied_at >= grace)
    standing.written_off_at = now;
  if (shard.leader == nullptr) return;
  const Time heard_at = std::max(hearings_[{shard.leader->index(), node}].heard_at, shard.leader_started_at);
  if (now - heard_at >= grace) standing.written_off_at = now;
}

bool Absences::WrittenOffSince(const Key& key, const Process& node, Time since) {
  Shard& shard = shards_[IndexOf(key)];
  Judge(shard, node.index());
  return shard.nodes[node.index()].written_off_at >= since;
}

Time Absences::FirstInventorySince(const Key& key, const Process& node, Time since) {
  const std::vector<Time>& inventories = shards_[IndexOf(key)].nodes[node.index()].inventories;
  const auto first = std::ranges::lower_bound(inventories, since);
  return first == inventories.end() ? kNotYet : *first;
}

}  // namespace kvtarn::sim
