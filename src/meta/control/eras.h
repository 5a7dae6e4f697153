// The order of the record's versions, across restores of etcd.
//
// A restored etcd would issue again the numbers that it has lost. So its history is cut into *eras*, and a
// server begins one whenever etcd might have been restored without its knowledge. A version is 24 bits of the
// era's number, 24 of a random tag, and 16 of a count. So after two histories part, they share at most
// their first version, which its stamp tells apart (PoolRecord::Distinct). Epochs and generations are
// versions too.
//
// Within one history a later version is greater. One from a lost history may be greater than those that came
// after the restore, so whatever may be that old is compared by its *rank*.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "base/object.h"
#include "meta/control/memory_bounds.h"

namespace kvtarn::meta {

// Valid only until the record next changes, so it is never stored.
struct Rank {
  uint32_t place = 0;
  uint64_t version = 0;
  uint64_t then = 0;  // Orders the versions of overtaken eras, which follow that one.

  auto operator<=>(const Rank&) const = default;
};

class Eras {
 public:
  static constexpr int kCountBits = 16;
  static constexpr int kTagBits = 24;
  static constexpr uint64_t kMaxCount = (uint64_t{1} << kCountBits) - 1;
  static constexpr size_t kMostKept = MemoryBounds().eras;

  struct Era {
    uint64_t base = 0;  // Its versions are this plus a count, from one on.
    // The last count that this history has: kMaxCount in the newest era, and zero in one that was lost whole.
    uint32_t kept = 0;
    // The last lost count whose Clears and quotas have been given back.
    uint32_t given_back = 0;
    uint64_t last_stamp = 0;  // Of the version that ended it (PoolRecord::stamp).

    bool operator==(const Era&) const = default;
  };

  // Forgotten eras rank by their numbers. This one would then come before a lost version that it followed.
  struct Overtaken {
    uint64_t base = 0;
    uint64_t follows = 0;

    bool operator==(const Overtaken&) const = default;
  };

  static constexpr uint64_t BaseOf(uint64_t version) { return version & ~kMaxCount; }
  // Zero for the numbers that were stored before there were eras.
  static constexpr uint64_t NumberOf(uint64_t version) { return version >> (kTagBits + kCountBits); }

  Eras() = default;
  Eras(uint64_t floor, std::vector<Era> by_rank, std::vector<uint64_t> gaps = {},
       std::vector<Overtaken> overtaken = {});

  // An era that has been given back ranks just after the one that it followed. An unknown one ranks below all
  // others, but above zero.
  Rank RankOf(uint64_t version) const;
  Rank RankOf(Epoch epoch) const { return RankOf(Raw(epoch)); }
  Rank RankOf(Generation generation) const { return RankOf(Raw(generation)); }
  std::pair<Rank, ObjectId> RankOf(Birth birth) const { return {RankOf(birth.epoch), birth.id}; }
  template <typename Moment>
  bool Before(Moment first, Moment second) const {
    return RankOf(first) < RankOf(second);
  }
  template <typename Moment>
  Moment Later(Moment first, Moment second) const {
    return Before(first, second) ? second : first;
  }

  // Whether the version is of this history, or may yet be in its newest era. A forgotten one counts as such.
  bool IsOwn(uint64_t version) const;
  // Whether its era is no longer listed, so that nothing says if it was lost.
  bool IsForgotten(uint64_t version) const;
  bool IsGivenBack(uint64_t version) const;
  // Zero unless the version ended an era.
  uint64_t StampOf(uint64_t version) const;
  // The base of the first era of this history that surely began after the version was issued, or zero.
  uint64_t FirstAfter(uint64_t version) const;

  // Ends the newest era at the version `last`, and returns the base of the next, which is beyond `past` too.
  uint64_t Begin(uint64_t last, uint64_t last_stamp, uint64_t past, uint64_t random);
  // Adds what is missing of another history, which reached the version `last`. It may have forgotten all
  // that the two share. They are then taken to have parted just before the era `restored`, at the latest.
  void GiveBack(const Eras& other, uint64_t last, uint64_t restored);

  // The last version before the eras that are listed.
  uint64_t floor() const { return floor_; }
  const std::vector<Era>& by_rank() const { return by_rank_; }
  // Each is a lost version, before which its witness had forgotten some lost eras. They rank just before it.
  const std::vector<uint64_t>& gaps() const { return gaps_; }
  const std::vector<Overtaken>& overtaken() const { return overtaken_; }
  bool operator==(const Eras& other) const {
    return floor_ == other.floor_ && by_rank_ == other.by_rank_ && gaps_ == other.gaps_ &&
           overtaken_ == other.overtaken_;
  }

 private:
  const Era* Find(uint64_t version) const;
  void ForgetEarliest();
  // Returns the place of the first era that the other lists, if that is missing here.
  std::vector<Era>::iterator BridgeGap(const Eras& other, uint64_t restored);
  void Reindex();

  uint64_t floor_ = 0;
  std::vector<Era> by_rank_;
  std::vector<uint64_t> gaps_;                        // In order.
  std::vector<Overtaken> overtaken_;                  // By rank. Only a restore adds any.
  absl::flat_hash_map<uint64_t, uint32_t> index_of_;  // By base.
};

}  // namespace kvtarn::meta
