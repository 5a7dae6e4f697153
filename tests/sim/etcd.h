// The simulated etcd: one register, which never goes back but may be slow, out of reach, or late.
#pragma once

#include <absl/container/btree_map.h>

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
  // What an operator's recovery does.
  void Overwrite(const meta::PoolRecord& record) { Write(meta::Serialize(record)); }

  // Cuts are counted, like the network's.
  void Cut(const Process& server) { ++cuts_[server.index()]; }
  void Mend(const Process& server);
  void MendAll() { cuts_.clear(); }

  // The chance that a call fails although etcd is in reach. Its swap may land all the same, at any time.
  double flakiness = 0;
  Duration latency = 2ms;
  Duration timeout = 300ms;
  // Returns true to make the call fail, and to keep `landing` for later.
  std::function<bool(Process& server, const meta::PoolRecord& desired, Landing landing)> intercept;
  std::vector<std::function<void(const meta::PoolRecord& before)>> on_changed;

 private:
  friend class EtcdClient;

  void Call(Process& server, Landing landing, meta::Etcd::Done done);
  void Write(const std::string& value);

  Scheduler& scheduler_;
  Network& network_;
  std::string value_;
  meta::PoolRecord record_;
  absl::btree_map<size_t, uint32_t> cuts_;
};

class EtcdClient final : public meta::Etcd {
 public:
  EtcdClient(EtcdCluster& cluster, Process& server) : cluster_(cluster), server_(server) {}

  void Read(Done done) override { cluster_.Call(server_, nullptr, std::move(done)); }
  void Swap(std::string expected, std::string desired, Done done) override;

 private:
  EtcdCluster& cluster_;
  Process& server_;
};

}  // namespace kvtarn::sim
