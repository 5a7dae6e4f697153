// The simulated etcd: one register, which goes back only if it is restored, but may be slow, out of reach, or
// late. A glance at it may see the past. Beside it is the archive, which fails in the same ways.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "meta/control/archive.h"
#include "meta/control/etcd.h"
#include "meta/control/record.h"
#include "sim/network.h"

namespace kvtarn::sim {

class EtcdCluster {
 public:
  // A swap on its way. Calling it tries the swap.
  using Landing = std::function<void()>;

  EtcdCluster(Scheduler& scheduler, Network& network) : scheduler_(scheduler), network_(network) {}

  const meta::PoolRecord& record() const { return record_; }
  // Restarts etcd with this record, which may be an older one. Calls on their way are lost.
  void Overwrite(const meta::PoolRecord& record);
  struct Backup {
    meta::PoolRecord record;
    absl::btree_map<std::string, std::string> archive;
    int64_t revision = 0;
    int64_t raft_index = 0;
  };
  Backup BackUp() const { return {record_, archive_, revision_, raft_index_}; }
  // Puts back copies of all its disks, which nothing in etcd shows.
  void Restore(const Backup& backup);
  // As `etcdutl snapshot restore` does, it begins a new log.
  void RestoreSnapshot(const Backup& backup);

  absl::btree_map<std::string, std::string>& archive() { return archive_; }

  // Cuts are counted, like the network's.
  void Cut(const Process& server) { ++cuts_[server.index()]; }
  void Mend(const Process& server);
  void MendAll() { cuts_.clear(); }

  // The chance that a call fails although etcd is in reach. Its swap may land all the same, at any time.
  double flakiness = 0;
  // The chance that a glance sees an old value: mostly the one that its server last had from etcd, which the
  // server cannot tell from a fresh one.
  double staleness = 0;
  Duration latency = 2ms;
  absl::btree_map<size_t, Duration> distance;  // By process: what its calls take on top of that.
  Duration timeout = 300ms;
  // Returns true to make the call fail, and to keep `landing` for later.
  std::function<bool(Process& server, const meta::PoolRecord& desired, Landing landing)> intercept;
  std::vector<std::function<void(const meta::PoolRecord& before)>> on_changed;

 private:
  friend class EtcdClient;
  static constexpr int64_t kEntriesOfAStart = 4;

  void Call(Process& server, Landing landing, bool glance, meta::Etcd::Done done, bool shows = true);
  const std::string& Show(const Process& server, bool glance);
  void Write(const std::string& value);

  Scheduler& scheduler_;
  Network& network_;
  std::vector<std::string> values_{1};     // All that it has held.
  absl::btree_map<size_t, size_t> shown_;  // To each server: the last of those.
  meta::PoolRecord record_;
  uint64_t restarts_ = 0;
  int64_t revision_ = 1;
  int64_t raft_index_ = kEntriesOfAStart;
  absl::btree_map<std::string, std::string> archive_;
  absl::btree_map<size_t, uint32_t> cuts_;
};

class EtcdClient final : public meta::Etcd, public meta::Archive {
 public:
  EtcdClient(EtcdCluster& cluster, Process& server) : cluster_(cluster), server_(server) {}

  void Read(Done done) override { cluster_.Call(server_, nullptr, false, Gauged(std::move(done))); }
  void Glance(Done done) override { cluster_.Call(server_, nullptr, true, Gauged(std::move(done))); }
  void Swap(std::string expected, std::string desired, Done done) override;
  void GaugeWithNextCall() override { gauges_ = true; }
  meta::Slack slack() const override { return slack_; }
  uint64_t restarts() const override { return cluster_.restarts_; }
  void Write(Edit edit, Written done) override;
  void List(std::string prefix, Listed done) override;

 private:
  Done Gauged(Done done);

  EtcdCluster& cluster_;
  Process& server_;
  bool gauges_ = false;
  meta::Slack slack_;
};

}  // namespace kvtarn::sim
