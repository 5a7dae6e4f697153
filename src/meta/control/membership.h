// Which processes are the pool's metadata servers: enrolling, retiring, and proving that one has stopped.
#pragma once

#include <absl/status/status.h>

#include <optional>

#include "base/random.h"
#include "meta/control/record.h"
#include "meta/meta_config.h"
#include "meta/replication/peers.h"

namespace kvtarn::meta {

class Membership {
 public:
  Membership(const MetaConfig& config, const Peers& peers, Random& random)
      : config_(config), peers_(peers), random_(random) {}

  // These have been found to lead to this process, so whoever had one has stopped. Call it before enrolment.
  void HoldAddresses(std::vector<Address> addresses) { held_addresses_ = std::move(addresses); }
  void Follow(const PoolRecord& previous, const PoolRecord& record);
  // Time without etcd does not count against a challenged server, which could not have answered.
  void EtcdFailed();

  const MetaConfig& config() const { return config_; }
  bool enrolled() const { return enrolled_; }
  // Why this server must stop, once it must. OK if it has been retired.
  const std::optional<absl::Status>& dismissal() const { return dismissal_; }
  // The list of servers has stood for long enough that each has been heard, if it is up.
  bool Settled() const { return peers_.awake() - changed_at_ >= config_.timing.copy_silence; }

  // etcd may have lost a history in which this server's copies were dropped as out of date. So it changes no
  // shard until the nodes have had time to show that, unless a server that has been listening to them has its
  // record. Two servers may have been cut off together, so that counts only if this one hears its nodes too.
  void Listen() { listens_until_ = peers_.awake() + config_.timing.node_absent; }
  bool HasListened() const { return peers_.awake() >= listens_until_; }
  bool Listening(const PoolRecord& record, bool hears_its_nodes) const;

  // Creates the pool if need be and adds this server; later, answers challenges and removes retired servers.
  void Plan(PoolRecord& next);

  // Whether etcd marks this server as the only one, and will until it has seen a record later than `record`.
  bool Sole(const PoolRecord& record) const;

  // A server that this one cannot hear may be well, and serving, beyond a partition. So before giving it up
  // for good, ask it through etcd. Returns whether it has ignored that for ten times the usual silence.
  bool Challenge(Incarnation id, PoolRecord& next);

 private:
  struct Challenged {
    uint64_t in_version = 0;
    Duration since{};
  };

  void Enrol(PoolRecord& next);
  bool Holds(const Address& address) const;

  const MetaConfig& config_;
  const Peers& peers_;
  Random& random_;
  std::vector<Address> held_addresses_;
  bool enrolled_ = false;
  std::optional<absl::Status> dismissal_;
  Duration changed_at_{};
  Duration listens_until_{};
  absl::btree_map<Incarnation, Duration> known_since_;
  absl::btree_map<Incarnation, Challenged> challenged_;  // The latest challenge seen of each server.
};

}  // namespace kvtarn::meta
