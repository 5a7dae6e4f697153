// All that the processes of one run share: time, the network, etcd, and the checks that watch them.
#pragma once

#include "sim/history.h"

namespace kvtarn::sim {

struct Stage {
  Stage(uint64_t seed, const Settings& chosen, bool tracing) : settings(chosen), scheduler(seed, tracing) {
    etcd.on_changed.push_back([this](const meta::PoolRecord&) { calm = false; });
  }
  Stage(const Stage&) = delete;

  std::vector<Address> MetaAddresses() const {
    std::vector<Address> addresses;
    for (uint32_t i = 0; i < settings.metas; ++i) addresses.push_back(absl::StrCat("meta", i));
    return addresses;
  }

  // While the pool is ready, nothing has gone wrong and no shard has moved, more is asked of it.
  bool calm = false;

  const Settings settings;
  Scheduler scheduler;
  Network network{scheduler, settings.timing, settings.port};
  EtcdCluster etcd{scheduler, network};

  Ledger ledger{scheduler, network, settings};
  Absences absences{scheduler, network, etcd, settings};
  Leases leases{scheduler, settings};
  Rounds rounds{scheduler, network, etcd, settings.shards};
  History history{scheduler, network, etcd, ledger, absences, leases, rounds};
};

}  // namespace kvtarn::sim
