#include "sim/etcd.h"

namespace kvtarn::sim {
namespace {

std::string Describe(const meta::PoolRecord& record) {
  const auto name = [&](Incarnation id) { return record.Server(id) ? record.Server(id)->name : "(gone)"; };
  std::string text = absl::StrCat("version ", record.version, record.holding ? ", holding:" : ":");
  for (const auto& server : record.servers) {
    absl::StrAppend(&text, " ", server.name, "=", Raw(server.id), server.retiring ? "(retiring)" : "");
  }
  for (const auto& shard : record.shards) {
    absl::StrAppend(&text, " | epoch ", Raw(shard.epoch), " emptied in ", Raw(shard.emptied_in), " ",
                    name(shard.leader));
    for (const Incarnation backup : shard.backups) absl::StrAppend(&text, "+", name(backup));
  }
  return text;
}

}  // namespace

void EtcdCluster::Mend(const Process& server) {
  if (cuts_[server.index()] > 0) --cuts_[server.index()];
}

void EtcdCluster::Call(Process& server, Landing landing, bool glance, meta::Etcd::Done done, bool shows) {
  if (landing) {
    landing = [this, restarts = restarts_, land = std::move(landing)] {
      if (restarts != restarts_) return;
      ++raft_index_;
      land();
    };
  }
  if (cuts_[server.index()] > 0 || scheduler_.Chance(flakiness)) {
    if (landing && cuts_[server.index()] == 0 && scheduler_.Chance(0.7)) {
      scheduler_.After(scheduler_.Spread(latency, timeout * 8), std::move(landing));
    }
    return server.PostAfter(scheduler_.Spread(latency, timeout),
                            [done](Instant now) { done(now, std::nullopt); });
  }
  const Duration there =
      scheduler_.Between(latency / 4, latency) + network_.Latency() + distance[server.index()];
  scheduler_.After(std::min(there, timeout), [this, &server, life = server.life(), landing, glance, done,
                                              shows, restarts = restarts_] {
    raft_index_ += !landing && !glance;
    if (landing) landing();
    if (server.life() != life) return;
    std::optional<std::string> value;
    if (cuts_[server.index()] == 0 && restarts == restarts_) value = shows ? Show(server, glance) : "";
    server.PostAfter(std::min(network_.Latency(), timeout), [done, value](Instant now) { done(now, value); });
  });
}

const std::string& EtcdCluster::Show(const Process& server, bool glance) {
  size_t& shown = shown_[server.index()];
  if (!glance || !scheduler_.Chance(staleness)) return values_[shown = values_.size() - 1];
  scheduler_.Trace(server.name(), " glances at the past");
  return scheduler_.Chance((1 + staleness) / 2) ? values_[shown] : scheduler_.Pick(values_);
}

// The recovered cluster is a new one, with no past.
void EtcdCluster::Overwrite(const meta::PoolRecord& record) {
  ++restarts_;
  values_.clear();
  shown_.clear();
  Write(meta::Serialize(record));
}

void EtcdCluster::Restore(const Backup& backup) {
  archive_ = backup.archive;
  revision_ = backup.revision;
  raft_index_ = backup.raft_index + kEntriesOfAStart;
  Overwrite(backup.record);
}

void EtcdCluster::RestoreSnapshot(const Backup& backup) {
  Restore(backup);
  raft_index_ = kEntriesOfAStart;
}

void EtcdCluster::Write(const std::string& value) {
  const auto parsed = meta::ParseRecord(value);
  if (!parsed) return scheduler_.Fail("etcd", "a server wrote a record that cannot be read");
  if (restarts_ == 0 && parsed->least_epoch() != Epoch{})
    scheduler_.Fail("alarm", "a server found a loss in an etcd that has lost nothing");
  values_.push_back(value);
  const meta::PoolRecord before = std::exchange(record_, *parsed);
  if (scheduler_.tracing()) scheduler_.Trace("etcd holds ", Describe(record_));
  for (const auto& observer : on_changed) observer(before);
}

// The bounds are apart by the puts that others make meanwhile. They make none until a restored etcd has had
// its first swap, since those could hide a small fall (docs/promises.md).
meta::Etcd::Done EtcdClient::Gauged(Done done) {
  if (!std::exchange(gauges_, false)) return done;
  return [this, done = std::move(done)](Instant now, std::optional<std::string> value) {
    const int64_t slack = cluster_.raft_index_ - cluster_.revision_;
    const int64_t puts = cluster_.values_.size() > 1 ? cluster_.raft_index_ % 3 * 4 : 0;
    cluster_.raft_index_ += puts;
    cluster_.revision_ += puts;
    slack_ = {.least = slack - puts, .most = slack + puts};
    done(now, std::move(value));
  };
}

void EtcdClient::Swap(std::string expected, std::string desired, Done done) {
  EtcdCluster& cluster = cluster_;
  cluster.scheduler_.Trace(server_.name(), " sends a swap");
  const EtcdCluster::Landing landing = [&cluster, expected = std::move(expected), desired] {
    if (cluster.values_.back() != expected) return;
    ++cluster.revision_;
    cluster.Write(desired);
  };
  if (cluster.intercept && cluster.intercept(server_, *meta::ParseRecord(desired), landing)) {
    ++cluster.raft_index_;  // In case it lands.
    return server_.PostAfter(cluster.latency, [done](Instant now) { done(now, std::nullopt); });
  }
  cluster.Call(server_, landing, false, std::move(done));
}

void EtcdClient::Write(Edit edit, Written done) {
  const EtcdCluster::Landing landing = [&archive = cluster_.archive_, &revision = cluster_.revision_,
                                        edit = std::move(edit)] {
    ++revision;
    if (!edit.erase_to.empty())
      archive.erase(archive.lower_bound(edit.erase_from), archive.lower_bound(edit.erase_to));
    if (!edit.key.empty()) archive[edit.key] = edit.value;
  };
  const auto answer = [done](Instant, const auto& value) { done(value.has_value()); };
  cluster_.Call(server_, landing, false, answer, false);
}

void EtcdClient::List(std::string prefix, Listed done) {
  const auto values = std::make_shared<std::vector<std::string>>();
  const EtcdCluster::Landing landing = [&archive = cluster_.archive_, prefix = std::move(prefix), values] {
    for (auto it = archive.lower_bound(prefix); it != archive.end() && it->first.starts_with(prefix); ++it)
      values->push_back(it->second);
  };
  const auto answer = [done, values](Instant, const auto& value) {
    done(value ? std::optional(*values) : std::nullopt);
  };
  cluster_.Call(server_, landing, false, answer, false);
}

}  // namespace kvtarn::sim
