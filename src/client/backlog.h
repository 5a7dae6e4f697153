// How much a call has handed to the mover and not got back, and whether to hand it more.
//
// The mover orders and paces what it is given, so a call need only keep it supplied: with enough bytes to
// fill the link, and enough parts to choose among nodes. More would cost memory, and fix each part's node too
// early. A call waits until its backlog is low and then fills it to twice that, so that small parts can share
// transfers.
#pragma once

#include <cstddef>
#include <cstdint>

namespace kvtarn::client {

class Backlog {
 public:
  void Add(uint64_t bytes, bool relayed = false) { bytes_ += bytes, ++parts_, relayed_parts_ += relayed; }
  void Remove(uint64_t bytes, bool relayed = false) { bytes_ -= bytes, --parts_, relayed_parts_ -= relayed; }

  // `enough_bytes` keep the link full until the call has been woken and has handed over more.
  bool IsLow(uint64_t enough_bytes) const { return IsUnder(1, enough_bytes); }
  bool HasRoom(uint64_t enough_bytes) const { return IsUnder(2, enough_bytes); }
  uint64_t bytes() const { return bytes_; }

 private:
  static constexpr uint64_t kLeastBytes = 32 << 20;  // For a link whose rate is not known yet.
  static constexpr size_t kLeastParts = 16;
  static constexpr size_t kMostParts = 512;
  // A relay fetches each as it is asked for, into the little room that it has for such copies.
  static constexpr size_t kMostRelayedParts = 16;

  bool IsUnder(size_t times, uint64_t enough_bytes) const {
    if (parts_ >= times * kMostParts || relayed_parts_ >= times * kMostRelayedParts) return false;
    return parts_ < times * kLeastParts || bytes_ < times * kLeastBytes || bytes_ < times * enough_bytes;
  }

  uint64_t bytes_ = 0;
  size_t parts_ = 0;
  size_t relayed_parts_ = 0;
};

}  // namespace kvtarn::client
