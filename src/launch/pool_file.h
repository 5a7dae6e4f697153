// What is known of a pool on this machine: DIR/pool.json, and DIR/token and DIR/tls beside it.
#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <string>
#include <vector>

#include "base/parity.h"
#include "launch/process.h"
#include "net/identity.h"

namespace kvtarn::launch {

struct PoolSpec {
  int meta = 3;
  int nodes = 4;
  uint64_t memory_bytes = uint64_t{1} << 30;  // Of each node.
  uint64_t ssd_bytes = 0;
  int replicas = 0;  // Whole copies; zero for pieces with parity.
  std::string token;
  bool tls = false;
  // Where the first metadata servers listen, if not on loopback. It is for benchmarks, and is not kept.
  std::string meta_host;
  std::vector<std::string> certified_ips;  // Likewise: what the certificate names beside loopback.
  // Further arguments for every `kvtarn meta` and every `kvtarn node`, such as "--shards=16".
  std::vector<std::string> meta_flags;
  std::vector<std::string> node_flags;
  Shape shape = {};
};

enum class Role { kEtcd, kMeta, kNode };

struct Process {
  std::string name;
  Role role = Role::kNode;
  ProcessId id;  // Of its last run.
  std::string listen;
  std::string http;
  std::string peer;  // etcd only: where the members talk to each other.
  std::string dir;
  std::string tls_dir;  // etcd only: set if it demands certificates, as in any pool with a token or TLS.

  std::string log() const { return dir + "/log"; }
};

struct PoolFile {
  std::string dir;  // Absolute.
  PoolSpec spec;
  bool wrote_token = false;  // DIR/token is not the operator's own file.
  // Of each secret that `up` has written. Empty until it has written them all.
  std::vector<std::string> secrets_stamps;
  std::vector<Process> processes;
  // Until then it holds nothing, and the next `up` makes it anew: perhaps a setting was wrong.
  bool was_ever_ready = false;  // Or may have been: its servers were started, and that was not undone.
  bool has_token = false;       // Even if DIR/token has gone.
  std::string saved_in;         // Once loaded. It differs from `dir` if the folder has been moved or copied.

  // The metadata servers' addresses, as a client takes them.
  std::string address() const;
  Process* Find(const std::string& name);
  std::string token_file() const { return dir + "/token"; }
  std::string tls_dir() const { return dir + "/tls"; }
  // What lets a tool in.
  net::Identity identity() const { return {.token = spec.token, .tls_dir = spec.tls ? tls_dir() : ""}; }
};

// Whoever can write to the folder decides what is run, killed and deleted, and where the token is sent. So it
// must be this user's or root's. Loading checks that too.
absl::Status CheckOwner(const std::string& dir);
// Fails if a server that was started now would let anybody in, though the pool was made with a token.
absl::Status CheckToken(const PoolFile& pool);
// Fails if the pool is stopped and another has its ports, as a copy of its folder would.
absl::Status CheckNoOtherPoolInItsPlace(const PoolFile& pool);

absl::StatusOr<PoolFile> LoadPoolFile(const std::string& dir);
absl::Status SavePoolFile(const PoolFile& pool);

}  // namespace kvtarn::launch
