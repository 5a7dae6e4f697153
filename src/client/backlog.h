// How much a call has handed to the mover and not got back, and whether to hand it more.
//
// The mover orders and paces what it is given, so a call need only keep it supplied: with enough bytes to
// fill the link, and enough parts to choose among nodes. More would cost memory, and fix each part's node too
// early. A call waits until its backlog is low and then fills it to twice that, so that small parts can share
// transfers.
//
// A client's publishes share the least backlog. A piece holds a node's memory until the rest of its object is
// stored, so many calls that each offered that much would fill the nodes with parts of objects.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

namespace kvtarn::client {

class Backlog {
 public:
  struct Total {
    uint64_t bytes = 0;
    size_t parts = 0;
    uint64_t least_bytes = kLeastBytes;
    size_t least_parts = kLeastParts;
    uint64_t most_bytes = UINT32_MAX;
  };

  Backlog() = default;
  // `shared` counts this backlog too, and must outlive it.
  explicit Backlog(Total& shared) : shared_(&shared) {}

  void Add(uint64_t bytes, bool relayed = false) {
    own_.bytes += bytes, ++own_.parts, relayed_parts_ += relayed;
    if (shared_ != nullptr) shared_->bytes += bytes, ++shared_->parts;
  }
  void Remove(uint64_t bytes, bool relayed = false) {
    own_.bytes -= bytes, --own_.parts, relayed_parts_ -= relayed;
    if (shared_ != nullptr) shared_->bytes -= bytes, --shared_->parts;
  }

  // `enough_bytes` keep the link full until the call has been woken and has handed over more.
  bool IsLow(uint64_t enough_bytes) const { return IsUnder(1, enough_bytes); }
  bool HasRoom(uint64_t enough_bytes) const { return IsUnder(2, enough_bytes); }
  uint64_t bytes() const { return own_.bytes; }
  // For publishes. They need enough on offer to go on while a node's link is taken by a restore. On a slow
  // link the least backlog is far more than that. The rate is zero if it is not known.
  void FitToLink(uint64_t bytes_per_s) {
    shared_->least_parts = 2 * kLeastParts;
    if (bytes_per_s > 0) shared_->most_bytes = std::max(bytes_per_s / 4, 2 * kLeastOwnBytes);
  }
  // The call has ended. If it was long enough to have found the link's pace, the next begins with that.
  void Bequeath(uint64_t moved_bytes, uint64_t enough_bytes) {
    if (moved_bytes > 2 * kLeastBytes) shared_->least_bytes = std::max(enough_bytes, kLeastBytes);
  }

 private:
  static constexpr uint64_t kLeastBytes = 32 << 20;  // For a link whose rate is not known yet.
  static constexpr size_t kLeastParts = 16;
  static constexpr uint64_t kLeastOwnBytes = 2 << 20;  // Whatever the other calls have handed over.
  static constexpr size_t kMostParts = 512;
  // A relay fetches each as it is asked for, into the little room that it has for such copies.
  static constexpr size_t kMostRelayedParts = 16;
  // Small ones need no such room. So few would leave the link idle while some wait in line at busy sources.
  static constexpr size_t kMostSmallRelayedParts = 64;

  bool IsUnder(size_t times, uint64_t enough_bytes) const {
    const size_t most_relayed =
        own_.bytes < times * kLeastOwnBytes ? kMostSmallRelayedParts : kMostRelayedParts;
    if (own_.parts >= times * kMostParts || relayed_parts_ >= times * most_relayed) return false;
    const Total& all = shared_ != nullptr ? *shared_ : own_;
    if (own_.bytes < times * std::max(enough_bytes, kLeastOwnBytes)) return true;
    if (all.bytes >= times * all.most_bytes) return false;
    return all.parts < times * all.least_parts || all.bytes < times * all.least_bytes;
  }

  Total own_;
  Total* shared_ = nullptr;
  size_t relayed_parts_ = 0;
};

}  // namespace kvtarn::client
