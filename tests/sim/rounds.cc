#include "sim/rounds.h"

namespace kvtarn::sim {

Rounds::Rounds(Scheduler& scheduler, Network& network, EtcdCluster& etcd, uint32_t shard_count)
    : scheduler_(scheduler), etcd_(etcd), shards_(shard_count) {
  etcd.on_changed.push_back([this](const meta::PoolRecord& before) { FollowEtcd(before); });
  network.on_sent.push_back([this](const Packet& packet) { Sent(packet.message->replication()); });
}

void Rounds::FollowEtcd(const meta::PoolRecord& before) {
  const meta::PoolRecord& record = etcd_.record();
  for (size_t i = 0; i < before.shards.size(); ++i) {
    if (record.shards[i].epoch == before.shards[i].epoch) continue;
    Shard& shard = shards_[i];
    for (auto& [server, until] : shard.led_until) until = std::min(until, scheduler_.now());
    if (const auto* leader = record.Server(record.shards[i].leader))
      shard.led_until[leader->address] = Time::max();
    shard.inherited.reset();
    shard.acknowledged.clear();
  }
}

void Rounds::CheckAnswer(const Process& server, const Key& key, Time arrived_at) {
  if (shards_[Raw(ShardOf(key, shards_.size()))].led_until[server.name()] < arrived_at) {
    scheduler_.Fail("deposed", server.name(), " answers a request that arrived at ", ToSeconds(arrived_at));
  }
}

// What a leader calls committed must be on every copy that could succeed it.
void Rounds::Sent(const wire::Replication& frame) {
  for (const wire::LogAck& ack : frame.acks()) {
    if (Epoch{ack.epoch()} != etcd_.record().shards[ack.shard()].epoch) continue;
    uint64_t& acknowledged = shards_[ack.shard()].acknowledged[Incarnation{frame.from()}];
    acknowledged = std::max(acknowledged, ack.matched());
  }
  for (const wire::LogBatch& batch : frame.batches()) {
    const meta::ShardRecord& record = etcd_.record().shards[batch.shard()];
    Shard& shard = shards_[batch.shard()];
    if (Epoch{batch.epoch()} != record.epoch) continue;
    if (!shard.inherited) shard.inherited = batch.committed();
    for (const Incarnation backup : record.backups) {
      if (batch.committed() > std::max(*shard.inherited, shard.acknowledged[backup])) {
        scheduler_.Fail("committed", "round ", batch.committed(), " of shard ", batch.shard(), " is not on ",
                        Raw(backup));
      }
    }
  }
}

}  // namespace kvtarn::sim
