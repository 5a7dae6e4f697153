// The truth about every Put, object and replica of a run, which no simulated process can see. The checks in
// history.h, leases.h and client_host.h hold what the processes say and do against it.
#pragma once

#include <absl/container/node_hash_map.h>

#include <deque>
#include <map>
#include <optional>

#include "base/key.h"
#include "kvtarn/client.h"
#include "sim/process.h"
#include "sim/settings.h"
#include "wire/payload.pb.h"

namespace kvtarn::sim {

// Earlier than anything in a run.
inline constexpr Time kNotYet = Time(-1);

// A Put is known by the first eight bytes of its first piece, however many pieces its run has.
inline constexpr uint32_t kLeastMemberBytes = 32;

// Those that a claim or a ticket is for.
std::vector<Key> KeysOf(const wire::Key& key, const std::string& members);

struct ObjectFacts;

struct PutFacts {
  HashedKey key;
  std::vector<std::byte> bytes;        // They begin with the Put's number, so no two Puts are alike.
  std::vector<std::byte> packed = {};  // Empty, unless its writer has a layout that they fit.
  Time began_at{};
  std::vector<ObjectFacts*> attempts;
  std::optional<PutResult> result;
  std::optional<Time> shown;  // When a leader first told somebody of one of its objects.
  Time last_shown_at{};
};

struct ReplicaFacts {
  // These two are worked out afresh here, so that they do not share a mistake with base/parity.h.
  uint32_t piece() const;
  // What it should hold, once its object's Put is known.
  const std::vector<std::byte>& RightBytes() const;
  // Whether these are right at that offset. Any are, of a member that may have been erased.
  bool MayHave(Time now, uint64_t offset, std::span<const std::byte> bytes) const;

  ReplicaId id{};
  ObjectFacts* object = nullptr;
  Process* node = nullptr;  // Null for one that no leader has ordered.
  bool held = false;        // Sealed, and still there.
  bool on_ssd = false;
  size_t drive = 0;             // Which of its node's, if so.
  bool offerable = false;       // While it is held: an inventory would list it.
  Time confirmed_at = kNotYet;  // When its node learned that it is published.
  Time freed_at = kNotYet;
  Time crashed_at = kNotYet;  // When its node first stopped while holding it.
  Time leased_until = kNotYet;
  Time listed_at = kNotYet;    // The last time that a metadata server received it in an inventory.
  Time verified_at = kNotYet;  // And a report that its node had just read it back.
  bool lost = false;           // To a crash or to damage.
  bool torn = false;           // Its bytes were wrong when its node last started on a torn disk.
  bool moving = false;         // Its node wants to be rid of it, but not of the object.
  bool relayed = false;        // It is a fan-out copy.
  Time no_room_at = kNotYet;   // When a leader last found no room for it.
};

struct ObjectFacts {
  ObjectId id{};
  Key key;
  Generation generation{};
  uint32_t wanted_replicas = 0;
  Time granted_at{};
  uint32_t data_pieces = 1;
  std::vector<std::vector<std::byte>> pieces;  // Filled in when first needed.
  std::vector<Key> keys;                       // Its own, or a run's members'.
  std::vector<PutFacts*> puts;                 // One for each, once its first piece is sent.
  std::vector<ReplicaFacts*> replicas;
  // Members that a leader has told some node to erase, each with the end of the leases that it named.
  std::map<MemberSet, Time> dropped;
  bool packed = false;
  bool stored = false;             // A leader has said so.
  bool garbled = false;            // Somewhere, on purpose.
  std::map<Key, Time> removed_at;  // By a Remove whose leader listed all of its replicas.
  // The last time that a metadata server received each of these.
  Time published_at = kNotYet;
  Time listed_at = kNotYet;    // In an inventory.
  Time proposed_at = kNotYet;  // For eviction.

  uint32_t parities() const { return data_pieces > 1 ? wanted_replicas - data_pieces : 0; }
  // Null if it does not have the key, or has not been sent.
  PutFacts* PutOf(const Key& of) const;
  // Whether a Remove or a Clear that began then must end it for this key. A Put's later attempts bear the
  // same bytes.
  bool Predates(const Key& of, Time time) const;
};

class Ledger {
 public:
  Ledger(Scheduler& scheduler, Network& network, const Settings& settings);

  // With a layout, most of them look like state, and most of those can be packed.
  PutFacts& NewPut(const HashedKey& key, uint32_t size_bytes, const std::optional<Layout>& layout = {});
  // The Put whose packed bytes begin like these, if any.
  PutFacts* PackerOf(const ConstPieces& bytes);
  // The Put whose bytes begin like these, if any.
  PutFacts* WriterOf(const ConstPieces& bytes);

  ObjectFacts& object(uint64_t id) { return objects_[ObjectId{id}]; }
  const std::vector<ObjectFacts*>& ObjectsOf(const Key& key) { return by_key_[key]; }
  ReplicaFacts& replica(uint64_t id) { return replicas_[ReplicaId{id}]; }

  // The label with which a node starts.
  std::string RackOf(const Process& node) const;
  void Relabel(const Process& node, std::string rack) { labels_[node.index()] = std::move(rack); }

  // A node is handing out these bytes of a replica. It must get them right without the checksum's help (R4).
  void CheckServed(const Process& node, const wire::Read& request, uint64_t offset,
                   std::span<const std::byte> bytes);

 private:
  void Sent(const wire::Message& message, Process& to);
  void Received(const wire::Message& message);
  void MakeState(PutFacts& put, const Layout& layout);
  void CheckApart(const ObjectFacts& object);
  void AddReplica(ObjectFacts& object, uint64_t id, Process* node);

  Scheduler& scheduler_;
  Network& network_;
  const Settings& settings_;
  absl::node_hash_map<size_t, std::string> labels_;  // Those that are not as the settings say.
  std::deque<PutFacts> puts_;
  std::map<std::vector<std::byte>, PutFacts*> by_header_;  // Of their packed bytes.
  absl::node_hash_map<ObjectId, ObjectFacts> objects_;
  absl::node_hash_map<Key, std::vector<ObjectFacts*>> by_key_;
  absl::node_hash_map<ReplicaId, ReplicaFacts> replicas_;
};

}  // namespace kvtarn::sim
