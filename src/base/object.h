// All that the pool knows of one Put's bytes. It never changes once published, and every replica carries it,
// so an index can be rebuilt from the nodes. This is wire::Object in a third of the memory.
#pragma once

#include "base/key.h"
#include "base/run.h"
#include "kvtarn/limits.h"

namespace kvtarn {

// What a server accepts. The client itself asks for kMaxReplicas at most.
inline constexpr uint32_t kMaxWantedReplicas = 16;

// The most pieces that an object is cut into, not counting its parities (base/parity.h).
inline constexpr uint32_t kDataPiecesPerParity = 4;
inline constexpr uint32_t kMaxDataPieces = kDataPiecesPerParity * kMaxParities;
inline constexpr uint32_t kMaxPieces = kMaxDataPieces + kMaxParities;

// Names the few nodes on which the chunks of one prompt are placed (meta/leader/writes/placement.h). Zero is
// none.
enum class GroupId : uint32_t {};

constexpr bool IsObjectSize(uint64_t size_bytes) { return size_bytes >= 1 && size_bytes <= kMaxObjectBytes; }

constexpr uint32_t PieceBytes(uint32_t size_bytes, uint32_t data_pieces) {
  return static_cast<uint32_t>((uint64_t{size_bytes} + data_pieces - 1) / data_pieces);
}

// A node gives out memory in granules, which are larger on a larger node, and at most this. So whatever its
// length, a replica is counted as a whole number of these. That also bounds how many replicas a quota holds.
inline constexpr uint64_t kLargestGranuleBytes = 32 << 10;

// The simulator's objects are tiny, and so are its nodes' granules.
#ifdef KVTARN_PROBES
inline thread_local uint64_t simulated_granule_bytes = kLargestGranuleBytes;
inline uint64_t GranuleBytes() { return simulated_granule_bytes; }
#else
constexpr uint64_t GranuleBytes() { return kLargestGranuleBytes; }
#endif

// The space that a replica of this length counts as.
inline uint64_t ReplicaSpace(uint64_t length) {
  return (length + GranuleBytes() - 1) / GranuleBytes() * GranuleBytes();
}

// A moment in one shard's life. It tells exactly which of two objects of a key was claimed first.
struct Birth {
  Epoch epoch{};
  ObjectId id{};

  auto operator<=>(const Birth&) const = default;
};

// An object is stored as `wanted_replicas` replicas, on as many nodes, and any `data_pieces` different ones
// of them give its bytes. If that is one, each replica is a whole copy. Otherwise each is one piece of the
// object, and the one or two pieces more are their parities. To a node these are all the same thing:
// piece_bytes() bytes with a sum.
struct Object {
  Key key;
  Generation generation{};
  Epoch epoch{};  // Of the leader that issued the id.
  ObjectId id{};
  uint32_t size_bytes = 0;
  uint32_t wanted_replicas = 0;
  uint32_t data_pieces = 1;
  GroupId group{};
  Checksum checksum;          // Zero in a ticket, and on a node until it hears that the object is published.
  uint32_t member_count = 0;  // Zero unless it is a run.
  // Zero unless it is packed (pack/format.h). It is then the length of each key's raw bytes. All other sizes
  // and sums are of the stored bytes.
  uint32_t unpacked_bytes = 0;
  uint32_t waited_ms = 0;   // From the start of its Put until the writer had its ticket. Zero in a ticket.
  RunMembers members = {};  // Readers and relays are not given this.

  bool operator==(const Object&) const = default;
  // A replica that release 0.6.0 has saved or copied has lost its wait, and is as good as any other.
  bool IsSameAs(Object other) const {
    other.waited_ms = waited_ms;
    return *this == other;
  }
  Birth birth() const { return {epoch, id}; }

  bool has_parity() const { return data_pieces > 1; }
  uint32_t parities() const { return has_parity() ? 1 + (wanted_replicas == data_pieces + 2) : 0; }
  // How many different pieces there are. Whole copies are all piece 0.
  uint32_t piece_count() const { return data_pieces + parities(); }
  // How many of its replicas one rack may hold. Whole copies are kept as far apart as they can be.
  uint32_t most_in_a_rack() const { return has_parity() ? parities() : 1; }
  bool is_run() const { return member_count > 0; }
  uint32_t key_count() const { return is_run() ? member_count : 1; }
  // Whether it names all its keys, as KeyAt needs. A plain object always does.
  bool has_list() const { return members.list().size() == member_count; }
  Key KeyAt(uint32_t place) const { return is_run() ? members.list()[place].KeyIn(key.name_space) : key; }
  // The length of one key's bytes, and of their share of each replica.
  uint32_t member_bytes() const { return size_bytes / key_count(); }
  bool is_packed() const { return unpacked_bytes > 0; }
  // The length of one key's bytes in a caller's buffer.
  uint32_t raw_bytes() const { return is_packed() ? unpacked_bytes : member_bytes(); }
  uint32_t stride() const { return PieceBytes(member_bytes(), data_pieces); }
  BlockGrid grid() const { return is_run() ? BlockGrid(stride()) : BlockGrid(); }
  // The length of each of its replicas.
  uint32_t piece_bytes() const { return stride() * key_count(); }
  // The space that it takes with all the replicas that it wants.
  uint64_t stored_bytes() const { return ReplicaSpace(piece_bytes()) * wanted_replicas; }

  // A replica's id says which piece it holds. So no message, log entry or catalogue can mislabel one.
  uint32_t PieceOf(ReplicaId replica) const { return static_cast<uint32_t>(Raw(replica) % piece_count()); }
  bool IsParity(ReplicaId replica) const { return PieceOf(replica) >= data_pieces; }
  ReplicaId NewReplicaId(uint32_t piece, uint64_t random) const {
    return ReplicaId{(random / 16 + 1) * piece_count() + piece};
  }

  bool HasValidSize() const {
    return IsObjectSize(size_bytes) && data_pieces >= 1 && data_pieces <= kMaxDataPieces &&
           member_count != 1 && member_count <= kMaxRunMembers && size_bytes % key_count() == 0 &&
           (members.list().empty() || has_list()) && IsObjectSize(raw_bytes()) &&
           raw_bytes() >= member_bytes();
  }
  bool IsValid() const {
    return HasValidSize() && wanted_replicas >= 1 && wanted_replicas <= kMaxWantedReplicas &&
           (!has_parity() || wanted_replicas == piece_count());
  }
};

}  // namespace kvtarn
