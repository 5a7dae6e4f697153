// The pool that a benchmark runs against: one that exists, or one started for the occasion.
#pragma once

#include <absl/status/statusor.h>

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "bench/fleet.h"
#include "bench/usage.h"
#include "kvtarn/client.h"
#include "launch/pool_file.h"
#include "launch/survey.h"
#include "net/socket.h"

namespace kvtarn::bench {

// What a fleet's nodes have beyond their PoolSpec.
struct FleetNodes {
  int racks = 0;  // Server s is in rack s % racks. Zero gives no labels.
  // Keep each SSD in the pool's temporary folder. Otherwise it is in memory, so that disks are not the limit.
  bool real_disk = false;
  uint64_t disk_bytes_per_s = 0;  // A cap on each node's reads, and on its writes. It implies a real disk.
};

class Pool {
 public:
  // Whom a survey asks. The metadata servers have the nodes' counters from their heartbeats. Of a thousand
  // machines that share a run, all but one ask nobody, or the asking would be the greater load.
  enum class Asks { kEveryServer, kMeta, kNobody };

  // `dir` is the folder of a pool on this machine, or empty; then its processes are unknown.
  static absl::StatusOr<std::unique_ptr<Pool>> Join(const std::string& address, const net::Identity& identity,
                                                    const std::string& dir, Asks asks);
  // In a temporary folder. It is all gone when this object or this process ends.
  static absl::StatusOr<std::unique_ptr<Pool>> Start(const launch::PoolSpec& spec);
  // The same with its nodes on the fleet's first servers, and the metadata servers in its switch.
  static absl::StatusOr<std::unique_ptr<Pool>> Start(launch::PoolSpec spec, const Fleet& fleet,
                                                     const FleetNodes& nodes);
  ~Pool();

  // From now on, clients get a token that is derived from the pool's, as a tenant's would be.
  void NarrowClientToken();
  // Limits the clients' namespace to that many bytes, and adds other tenants up to that number. Each of those
  // has a quota too, and holds one small object. This process has other threads meanwhile.
  absl::Status SetQuotas(uint64_t limit_bytes, uint32_t tenants) const;
  ClientOptions client_options() const;
  const net::Identity& identity() const { return identity_; }
  const std::string& dir() const { return dir_; }
  const std::vector<Server>& servers() const { return servers_; }
  // Memory and SSD of the nodes that were up at first.
  uint64_t capacity_bytes() const { return capacity_bytes_; }

  // As it is now. A server that is slow to answer counts as down.
  launch::Survey Survey() const;
  // The same without asking the nodes, so that it costs little however many they are, and however busy.
  launch::Survey SurveyMeta() const;

 private:
  Pool() = default;
  absl::Status Inspect();
  absl::StatusOr<launch::Survey> TakeSurvey(Duration patience) const;
  absl::Status StartNode(const launch::PoolSpec& spec, const FleetNodes& nodes, int server);
  absl::Status AwaitFleetNodes() const;

  std::string address_;
  net::Identity identity_;
  std::string narrow_token_;
  std::string dir_;
  std::vector<Server> servers_;
  std::vector<launch::ProcessId> fleet_nodes_;
  std::vector<net::Fd> disk_caps_;
  uint64_t capacity_bytes_ = 0;
  Asks asks_ = Asks::kEveryServer;
  net::Fd sweeper_;  // When this closes, the temporary folder goes.
};

// One of the nodes' counters, added up over those that are up: Total(survey, &NodeStats::reserved_bytes).
uint64_t Total(const launch::Survey& survey, uint64_t (wire::NodeStats::*counter)() const);

// The bytes that the pool stores for each byte of an object of this size, in so many `replicas` or, for zero,
// by default.
double RedundancyOf(const launch::Survey& survey, uint32_t replicas, uint32_t size_bytes);

// The nodes that any of the metadata servers has marked as slow.
std::set<std::string> MarkedSlow(const launch::Survey& survey);

// By name, the state of each node and metadata server that is not simply up.
std::map<std::string, std::string> Unwell(const launch::Survey& survey);

// One of a metadata server's counters. Zero if it has none of that name.
uint64_t CounterOf(const launch::Survey::Meta& server, const std::string& name);

}  // namespace kvtarn::bench
