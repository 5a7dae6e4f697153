// The names of namespaces, kept in etcd so that a server can name objects that it has not seen a client for.
//
// No promise rests on them (namespaces.h says why), so they are not in the pool's record, where every
// failover would have to carry them. They are spread over 64 keys by their digests, and each key is bounded.
// A name is its own proof, since its digest is the namespace's id, and so what is stale or lost does no harm.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <condition_variable>
#include <mutex>
#include <thread>

#include "meta/control/gateway.h"
#include "meta/tenants/namespaces.h"

namespace kvtarn::meta {

// The value of one key with these names added. If that is too long, the tenant that takes most of it loses
// its earliest names.
std::string WithNames(const std::string& value, const absl::btree_set<std::string>& names);

// Talks to etcd on a thread of its own.
class SavedNames {
 public:
  explicit SavedNames(EtcdAccess etcd);
  // Makes one last attempt to save what is waiting.
  ~SavedNames();

  // Takes on the server's errands, and tells it what has been found. It never waits for etcd.
  void Serve(Instant now, Namespaces& namespaces);

 private:
  struct Errands {
    absl::btree_set<std::string> save;
    absl::btree_set<NamespaceId> find;
  };

  void Work(std::stop_token stop);
  // Returns how many bytes it wrote.
  absl::StatusOr<size_t> Run(uint32_t key, const Errands& errands);

  Gateway gateway_;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  absl::btree_map<uint32_t, Errands> waiting_;  // By key.
  std::vector<std::string> found_;
  std::jthread thread_;
};

}  // namespace kvtarn::meta
