// Which pool answers at each of a caller's addresses, and whether that lets the caller change a pool.
//
// A Remove, a Clear or an order needs its pool to have more than half of the addresses. A pool has:
//
//   - An address at which it answers. But not if it has no nodes, and another pool lists that server's
//     address: that is how a wrong --etcd looks (meta/rivals.h).
//   - A silent address that its record lists, under any name, unless another pool that has answered lists it
//   too.
//
// The second kind counts only once every address has had its chance, since any answer may take it away.
#pragma once

#include <absl/status/status.h>

#include <map>
#include <set>
#include <string>
#include <vector>

#include "wire/common.pb.h"

namespace kvtarn {

// Whether one of the map's servers has this address, which may be pinned (pinned.h).
bool Lists(const wire::ShardMap& map, const std::string& address);

// For each of some addresses, every IP:PORT that it stands for.
using Aliases = std::map<std::string, std::set<std::string>>;

class Canvass {
 public:
  explicit Canvass(std::vector<std::string> seeds) : seeds_(std::move(seeds)) {}

  // As Actor::Dialled. Returns whether that was one of the seeds.
  bool Dialled(const std::string& peer, const std::vector<std::string>& pinned);
  // The seeds, and then the pinned ones. A name itself stands for the address to which its connection leads.
  std::vector<std::string> Addresses() const;
  bool IsListed(const std::string& address, const wire::ShardMap& map) const {
    return Lists(map, Leading(address));
  }

  // By address. A map is empty for one that has failed, or offers no pool.
  using Answers = std::map<std::string, wire::ShardMap>;
  Answers& answers() { return answers_; }
  const Answers& answers() const { return answers_; }
  bool complete() const;

  // A pool may list a dead server under another name than the caller has. So before a no, resolve these.
  std::set<std::string> ToResolve() const;
  void Resolved(Aliases aliases) { aliases_ = std::move(aliases); }

  // With `waited`, an address that has neither answered nor failed has had its chance.
  bool AllowsChange(const wire::ShardMap& pool, bool waited = false) const;
  // For a pool that may not be changed. It names each pool that has answered.
  absl::Status Refusal(const wire::ShardMap& pool) const;

 private:
  const std::string& Leading(const std::string& address) const;
  // Null if no pool has answered there.
  const wire::ShardMap* PoolAt(const std::string& address) const;
  std::set<std::string> EndsOf(const std::string& address) const;
  bool IsListedByAnyName(const std::string& address, const wire::ShardMap& map) const;
  bool IsListedOnlyBy(const wire::ShardMap& pool, const std::string& address) const;

  std::vector<std::string> seeds_;
  std::map<std::string, std::vector<std::string>> pinned_;  // By seed.
  Answers answers_;
  Aliases aliases_;
};

}  // namespace kvtarn
