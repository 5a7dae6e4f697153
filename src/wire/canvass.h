// Which pool a caller means by its addresses. Clients, nodes and commands all go by this rule, for all that
// they do.
//
// It is the pool that has more than half of them. A pool has:
//
//   - An address at which it answers. But a pool with a rival and no nodes counts as silent: that is how a
//     wrong --etcd looks (meta/rivals.h).
//   - A silent address that its record lists, under any name, unless another pool that has answered has as
//     good a claim. A server's address is a better claim than a former server's.
//
// The second kind counts only once every address has had its chance, since any answer may take it away.
#pragma once

#include <absl/status/status.h>

#include <map>
#include <set>
#include <string>
#include <vector>

#include "wire/common.pb.h"
#include "wire/pinned.h"

namespace kvtarn {

class Canvass {
 public:
  explicit Canvass(std::vector<std::string> seeds) : seeds_(std::move(seeds)) {}

  // As Actor::Dialled. Returns whether that has added addresses.
  bool Dialled(const std::string& peer, const std::vector<std::string>& pinned);
  // The seeds, and then the pinned ones. A name itself stands for the address to which its connection leads.
  std::vector<std::string> Addresses() const;

  // By address. A map is empty for one that has failed, or offers no pool.
  using Answers = std::map<std::string, wire::ShardMap>;
  Answers& answers() { return answers_; }
  // Whether any address has answered with a pool's map, or to say that its own has a rival.
  bool HasOffer() const;

  // A pool may list a dead server under another name than the caller has. So before a no, resolve these.
  std::set<std::string> ToResolve() const;
  void Resolved(Aliases aliases) { aliases_ = std::move(aliases); }

  // With `waited`, an address that has neither answered nor failed has had its chance.
  bool Means(uint64_t pool, bool waited = false) const;
  bool MeansOnly(uint64_t pool, bool waited = false) const;  // It has every address.
  bool complete() const;

  // Of the pools that have answered, the one with the most addresses, and then with the earliest. Or null.
  const wire::ShardMap* Likeliest() const;
  // For when no pool is meant. It says what has answered where.
  absl::Status Doubt() const;

 private:
  enum class Listing { kNone, kFormer, kServer };

  const std::string& Leading(const std::string& address) const;
  std::set<std::string> EndsOf(const std::string& address) const;
  // Zero if none counts as having answered there.
  uint64_t PoolAt(const std::string& address) const;
  Listing ListingOf(const std::string& address, const wire::ShardMap& map) const;
  // Zero if none has.
  uint64_t WhoHas(const std::string& address, bool waited) const;
  // How many addresses the pool has, and how many there are. One that is given twice, or also through a name,
  // counts once.
  std::pair<size_t, size_t> ShareOf(uint64_t pool, bool waited) const;

  std::vector<std::string> seeds_;
  std::map<std::string, std::vector<std::string>> pinned_;  // By seed.
  Answers answers_;
  Aliases aliases_;
};

}  // namespace kvtarn
