// Reading one chunk: which of its bytes are still wanted, which replica to ask, and whether what came adds up
// to the writer's checksum. This is the client's only way from a replica to a caller's buffer (R4).
#pragma once

#include <optional>

#include "client/call.h"

namespace kvtarn::client {

class ChunkRead {
 public:
  // Gives the memory for an object of this size. Any other length of it fails the read.
  using BufferFor = std::function<Pieces(size_t size_bytes)>;

  // Some of the chunk's bytes, on their way from one replica.
  struct Stripe {
    ReplicaId replica;
    uint64_t offset;
    uint64_t length;
  };

  ChunkRead(Context& context, const HashedKey& key, uint32_t depth, BufferFor buffer_for);

  // A hit, from the first lookup or a renewal.
  void Found(const wire::LookupAnswer& answer, Instant lease_until);
  // The latest lookup was no hit. The read goes on while a replica that it knows of may still answer.
  void NotFound(StopReason why);
  void Fail(StopReason why) { outcome_ = outcome_.value_or(why); }

  // The best replica to ask now, if there are bytes to ask for.
  const wire::Location* NextSource(Instant now) const;
  // Takes about `target_bytes` of the wanted bytes. Every stripe must come back through Finish.
  std::pair<Stripe, ReadPart> TakeStripe(const wire::Location& source, uint64_t target_bytes);
  // `cancelled`: the transfer was stopped on purpose, so its breaking is no news about the replica.
  void Finish(Instant now, const Stripe& stripe, const PartResult& result, bool cancelled);

  // Whether a stripe that is slow at `node` should move to a node in better standing. A stripe that has
  // `begun` does not go back to one that was slow before: if all are swamped, moving only loses its last
  // block.
  bool LeaveIfBetterElsewhere(Instant now, const Address& node, bool begun);
  // Every replica that it knows of has failed, and only a new lookup can help; or a relay has.
  bool WantsLookup() const;
  // A relay's readers are too many to fall on the replicas. Each reports it in a lookup, and reads nothing
  // until it has been Redirected by the answer, which is null unless it was a hit.
  ReplicaId failed_relay() const { return failed_relay_; }
  void Redirected(const wire::LookupAnswer* answer);
  // When a replica that is being rested may be asked again.
  Instant RestedAt(Instant now) const;

  const Key& key() const { return key_.key; }
  bool found() const { return object_.has_value(); }
  std::optional<StopReason> lost() const { return lost_; }
  // kNone once it is verified.
  std::optional<StopReason> outcome() const { return outcome_; }
  uint64_t wanted_bytes() const;
  // At the least crowded of its sources.
  const wire::Crowding& crowding() const;

 private:
  struct Source {
    wire::Location location;
    Instant lease_until;
    bool listed = true;  // By the latest lookup.
    bool was_slow = false;
    int failures = 0;
    Instant rest_until = Instant::min();
    uint64_t bytes_given = 0;  // Toward the present sum.
    Checksum stored_sum;
  };
  struct Range {
    uint64_t offset;
    uint64_t length;
  };

  static bool Usable(const Source& source);
  Source* FindSource(ReplicaId replica);
  void Begin(const wire::Object& object);
  void Rewind();
  void Blame(Instant now, Source& source, wire::TransferStatus status);
  void LeaveRelay(Source& source);
  void Verify(Instant now);
  void Complain(Instant now, const Source& source, bool wrong_object);
  void Reconsider();

  Context& context_;
  HashedKey key_;
  uint32_t depth_;
  BufferFor buffer_for_;

  std::optional<wire::Object> object_;
  Pieces buffer_;
  std::vector<Source> sources_;  // In the leader's order of preference.
  std::vector<Range> wanted_;    // The next is last.
  int stripes_out_ = 0;
  Checksum sum_;

  int restarts_ = 0;
  int relays_left_ = 0;
  ReplicaId failed_relay_{};
  bool looked_since_failure_ = false;
  StopReason last_failure_ = StopReason::kUnavailable;
  std::optional<StopReason> lost_;  // Why the leader no longer offers this object.
  std::optional<StopReason> outcome_;
};

}  // namespace kvtarn::client
