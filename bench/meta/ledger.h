// What the stand-in clients and nodes know of every object, in memory that all their processes share. It
// takes the place of the data path, and it is the truth against which the metadata servers are judged.
#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <optional>
#include <span>
#include <string>

#include "base/object.h"
#include "bench/meta/prompts.h"
#include "wire/actor.h"

namespace kvtarn::bench {

// Milliseconds since the ledger was made.
using Millis = uint32_t;

// What a stand-in client leaves for the stand-in nodes, each of whose processes reads it all.
class Mailbox {
 public:
  struct Note {
    ObjectNumber object;
    Millis at;  // Never zero.
  };

  void Add(Note note) { notes_[added_++ % notes_.size()] = note; }
  // Nothing if it has yet to be written. A reader that is four million behind reads later ones instead.
  std::optional<Note> At(uint64_t index) const {
    const Note note = index < added_ ? notes_[index % notes_.size()].load() : Note{};
    return note.at == 0 ? std::nullopt : std::optional(note);
  }

 private:
  std::atomic<uint64_t> added_;
  std::array<std::atomic<Note>, 1 << 22> notes_;
};

class Ledger {
 public:
  // Of one object.
  static constexpr uint32_t kMostHolders = kDataPiecesPerParity + 1;
  // A node's rack is its number's remainder by this.
  static constexpr uint32_t kRacks = 40;
  // Numbered after the others. They are empty, and one joins for each loss of a node.
  static constexpr uint32_t kSpareNodes = 8;

  struct Replica {
    enum class State : uint8_t { kVacant, kSealed, kPublished, kFreed };

    uint64_t id;
    std::atomic<Millis> leased_until;  // As its holders count: from before they asked.
    uint16_t node;
    std::atomic<State> state;
    uint8_t tier;  // A wire::Tier.

    bool exists() const { return state == State::kSealed || state == State::kPublished; }
  };

  enum Flag : uint16_t {
    kStored = 1,    // Its Put has succeeded.
    kProposed = 2,  // A node has offered to evict it.
    kEvicted = 4,   // A node has freed all that it had of it, and not to make way for a copy elsewhere.
    kMissed = 8,    // A lookup that began after it was stored has missed, with no proposal undeclined.
    kRemoved = 16,  // A client has asked to remove its first key.
    kDrained = 32,  // A draining node has offered to give way to another.
    kFound = 64,    // The audit has found it, even if its Put was never confirmed.
    kGone = 128,    // The Remove of its first key has been confirmed.
  };

  struct Row {
    uint64_t id;
    uint64_t epoch;
    uint64_t generation;
    uint32_t group;
    KeySpan keys;
    std::atomic<uint16_t> flags;
    // Evictions sent, less those answered otherwise than by FREE. Any of the rest may have been granted,
    // though nothing is freed: a FREE can be lost in a failover.
    std::atomic<uint16_t> undeclined;
    std::atomic<Millis> leased_until;  // The latest of any replica's, for counting the objects under lease.
    std::atomic<Millis> asked_until;   // The same for every request sent, answered or not.
    std::atomic<Millis> read_at;       // Zero if no client has read it in this run.
    // Each holder's two tiers, and a copy on its way to another node.
    Replica replicas[2 * kMostHolders + 1];

    Replica* Find(uint64_t replica);
    Replica* Find(uint32_t node, wire::Tier tier);  // One that exists.
    // Null if there is no room.
    Replica* Seal(uint64_t replica, uint32_t node, wire::Tier tier);
  };

  enum class Life : uint8_t { kUnborn, kRunning, kDraining, kDead };

  explicit Ledger(const MetaBenchOptions& options);
  ~Ledger();
  Ledger(const Ledger&) = delete;

  Millis ToMillis(Instant instant) const { return static_cast<Millis>((instant - origin_) / 1ms); }
  Instant FromMillis(Millis millis) const { return origin_ + 1ms * millis; }

  Row& operator[](ObjectNumber object) const { return rows_[object]; }
  ObjectNumber size() const { return header_->size; }
  KeySpan NewKeys(uint32_t count) const { return {header_->keys.fetch_add(count), count}; }
  // Keys of the same numbers have other digests in each object.
  ObjectNumber Add(KeySpan keys) const;

  const Prompts& prompts() const { return prompts_; }
  // So many are on the nodes from the start.
  ObjectNumber first_objects() const { return objects_; }
  KeySpan KeysOf(ObjectNumber object) const {
    return object < objects_ ? prompts_.KeysOf(object) : rows_[object].keys;
  }

  // What all objects of as many keys have in common: their size, and how they are cut or copied.
  const Object& ShapeOf(ObjectNumber object) const { return shapes_[KeysOf(object).count - 1]; }
  // Among the first objects.
  double StoredBytesPerKey() const;
  // Fills in one of `parts` shares of the first objects.
  void Preload(uint32_t part, uint32_t parts) const;
  // So that this process takes no page fault when it first touches one of them.
  void MapFirstObjects() const;
  // In the order of their pieces. Neighbouring objects share a few nodes, as a prompt's chunks do.
  absl::InlinedVector<uint16_t, kMostHolders> FirstNodesOf(ObjectNumber object) const;
  // The lower its number, the more an object is read. Memory holds the most read sixteenth, and the least
  // read, which stands for the latest Puts.
  wire::Tier FirstTierOf(ObjectNumber object) const;
  uint32_t objects_in_memory() const { return objects_ / 8; }

  // Its own; and the key and checksum in one of its places.
  Key KeyOf(ObjectNumber object) const;
  Key KeyOf(ObjectNumber object, uint32_t place) const;
  Checksum ChecksumOf(ObjectNumber object, uint32_t place) const;
  // As in a message, with the checksums of an object that has its id. Empty for a plain object.
  std::string ListOf(ObjectNumber object, bool with_checksums) const;
  static ObjectNumber NumberOf(const wire::Key& key) { return static_cast<ObjectNumber>(key.low()); }
  void Describe(ObjectNumber object, wire::Object* out) const;

  static std::string NameOf(uint32_t node);
  // Nothing listens at a stand-in's address.
  static std::string AddressOf(uint32_t node);
  static uint16_t NodeAt(const std::string& address);

  std::atomic<Life>& LifeOf(uint32_t node) const { return machines_[node].life; }
  void NoteHeartbeat(uint32_t node, Instant now) const;
  // Whether a miss is the doing of stand-ins that were themselves silent for a whole grace period, and so
  // were rightly given up (R11).
  bool HoldersOutstayed(const Row& row, Instant now) const;
  // The published ones.
  std::atomic<uint32_t>& ReplicasAt(uint32_t node) const { return machines_[node].replicas; }
  // Zero unless the node has an open session.
  std::atomic<uint64_t>& Session(uint32_t node, ShardId shard) const;

  // Objects that were put under a long lease, for their nodes to test.
  Mailbox& long_leases() const { return header_->long_leases; }
  // Objects that were read from SSD so soon after their last read that their nodes would promote them.
  Mailbox& rereads() const { return header_->rereads; }

  // In keys.
  struct Audit {
    uint64_t kept = 0;  // Stored or found, and neither evicted nor removed.
    uint64_t lost = 0;  // Stored, then missed or freed without an eviction to explain it.
  };
  // No node proposes what a quota evicts, so as many objects as the servers say may have gone unproposed.
  Audit TakeAudit(uint64_t quota_evictions) const;

 private:
  struct Header {
    std::atomic<ObjectNumber> size;
    std::atomic<KeyNumber> keys;
    Mailbox long_leases;
    Mailbox rereads;
  };

  struct alignas(64) Machine {
    std::atomic<Life> life;
    alignas(64) std::atomic<uint32_t> replicas;
    std::atomic<Millis> beat_at;      // Zero before its first heartbeat.
    std::atomic<Millis> returned_at;  // After a silence of a grace period; or zero.
  };

  template <typename Item>
  std::span<Item> Map(uint64_t count);

  const Prompts prompts_;
  std::vector<NamespaceId> namespaces_;
  const uint32_t objects_;
  const uint32_t nodes_;
  const std::vector<Object> shapes_;
  const Instant origin_;
  std::vector<std::span<std::byte>> mappings_;
  Header* header_;
  std::span<Row> rows_;
  std::span<Machine> machines_;
  std::span<std::atomic<uint64_t>> sessions_;
};

// Raises the value to `floor`, and returns what it was.
template <typename Number>
Number RaiseTo(std::atomic<Number>& value, Number floor) {
  Number before = value;
  while (before < floor && !value.compare_exchange_weak(before, floor)) {
  }
  return before;
}

}  // namespace kvtarn::bench
