// The state of any pool, as its servers report it just now.
#pragma once

#include <absl/status/statusor.h>

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/time.h"
#include "net/ask.h"
#include "wire/admin.pb.h"

namespace kvtarn::launch {

struct Survey {
  struct Meta {
    std::string name;  // Empty if it did not answer and no other server knows it.
    std::string address;
    bool up = false;
    bool indirect = false;         // It answered only through another server.
    wire::MetaStatus status;       // Empty unless it is up.
    bool of_another_pool = false;  // Such a server answered at its address, so it is not up.
    std::vector<Address> pinned;   // If it was dialled by a name: that name's addresses.
  };

  std::vector<Meta> meta;  // By name.
  // By name. One is `up` if it answered and the metadata servers hear it; then its counters are its own.
  std::vector<wire::NodeStatus> nodes;
  std::set<std::string> unanswering;  // The names of those that the servers hear, but that did not answer.
  std::set<std::string>
      just_returned;  // And of those whose restart or return some metadata server has yet to notice.

  wire::ShardMap map;  // The newest that any server has.
  // Unless it is OK, this may not be the pool that the addresses mean, and is only to be shown.
  absl::Status mandate;
  uint32_t shards = 0;
  uint32_t leaderless_shards = 0;
  uint32_t stalled_shards = 0;     // Led, but answering nothing.
  uint32_t rebuilding_shards = 0;  // Led, but refusing Puts.
  uint32_t attaching_shards = 0;   // Serving, while they take the inventory of a node that has just come.
  uint32_t short_shards = 0;       // Led, with a copy missing or out of sync.
  uint64_t objects = 0;
  uint64_t hold = 0;                  // The latest that any server obeys (MetaStatus.hold), or zero.
  std::vector<std::string> unfenced;  // The metadata servers for which Removes and Clears wait.
  uint64_t held_objects = 0;          // These count among `objects` too.
  uint64_t under_replicated = 0;
  // Its two causes: replicas that are lost, and the nodes that hold replicas and cannot be reached just now,
  // or are stopping, or have missed a heartbeat.
  uint64_t awaiting_repair = 0;
  std::set<std::string> unreachable_holders;
  // Objects with all their replicas, which would not outlive some rack. Nothing while that is unknown.
  std::optional<uint64_t> rack_exposed;
  // The fewest nodes whose return could bring back an object that has lost too many pieces, if there is such
  // an object.
  std::optional<uint32_t> fragments_lack;
  // For each node that has any: the replicas that it doubts, which `under_replicated` counts as sound.
  std::map<std::string, uint64_t> unchecked;

  uint64_t unchecked_replicas() const;
  bool has_labels() const;
  // Every metadata server that answers has been told so, by `kvtarn close`.
  bool closed() const;
  uint32_t unserved_shards() const { return leaderless_shards + stalled_shards; }
  // Every shard has a leader that takes Puts and knows every node's replicas, and all its copies in sync.
  bool ready() const {
    return shards > 0 && unserved_shards() + rebuilding_shards + attaching_shards + short_shards == 0;
  }
};

// Asks every server at once. One that takes longer than `patience` counts as down; but if the
// metadata servers hear it, it is first asked again, and given three times as long. Fails only for a bad
// address or a refused handshake: a pool that is wholly out of reach is a survey with nothing up.
// Whoever surveys again and again gives `kept`.
absl::StatusOr<Survey> TakeSurvey(const std::string& addresses, const net::Identity& identity,
                                  Duration patience = 1s, net::KeptConnections* kept = nullptr);
// The same without asking the nodes, which are as the metadata servers last heard them.
absl::StatusOr<Survey> SurveyMeta(const std::string& addresses, const net::Identity& identity,
                                  Duration patience = 1s);
// For a command that changes the pool: passes a survey on only if its pool is up, and is the one that was
// meant.
absl::StatusOr<Survey> ToChange(absl::StatusOr<Survey> survey);
// What TakeSurvey adds to that. With `probe`, a drive that does not answer a read in time is in doubt, and a
// node that does not pass a new trial in time has `payload_stuck`.
void AskNodes(const net::Identity& identity, Duration patience, Survey& survey, bool probe = false,
              net::KeptConnections* kept = nullptr);

}  // namespace kvtarn::launch
