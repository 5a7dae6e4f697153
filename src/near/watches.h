// Vouches for a keeper's slots without asking about each, so that idle near copies cost the leaders little
// (journal/watching-near-copies.md).
//
// A leader that finds an item names its *cohort*: the objects of one namespace in its shard that every Clear
// and hold treats alike. So an answer about one of them, a *witness*, holds for the others, except for keys
// that have been removed and for dates that have expired. The answer names both. An item that the pool has
// only evicted is still vouched for, since nothing promises to erase it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "near/notes.h"

namespace kvtarn::near {

// What a leader has said of one item.
struct Standing {
  uint64_t cohort = 0;   // Zero until it has.
  uint64_t removes = 0;  // It was live after so many of that leader's Removes.
  uint64_t put_date = 0;
};

// The whole of that answer, as in wire::Watch.
struct Sighting {
  Standing standing;
  uint64_t listed_from = 0;
  std::vector<uint64_t> removed = {};
  uint64_t earliest_date = 0;
  uint64_t latest_date = UINT64_MAX;
};

struct Doubt {
  Item item;
  std::optional<uint64_t> list_from = {};  // For a witness.
};

class Watches {
 public:
  // An answer about a cohort is used for so long.
  static constexpr Duration kFresh = 5s;

  // `term` is the longest that a slot lasts without being vouched for.
  Watches(Duration ask_again_after, Duration term) : ask_again_after_(ask_again_after), term_(term) {}

  enum class Verdict { kLive, kAsk, kAskAsWitness, kAwaitWitness };
  struct Finding {
    Verdict verdict;
    // With kLive and kAskAsWitness: the latest that is known of the cohort.
    Instant as_of{};
    uint64_t removes = 0;
  };
  Finding Judge(Instant now, const Key& key, const Standing& standing);

  void Hear(Instant as_of, const Sighting& sighting, bool of_witness);
  void WitnessIsGone(uint64_t cohort);
  // Forgets what no slot can need any more.
  void Expire(Instant now);

 private:
  struct Removed {
    uint64_t removes;  // It was among so many.
    Instant as_of;
  };

  struct Watch {
    // `removed` has the keys of the Removes between these two counts.
    uint64_t known_from = 0;
    uint64_t removes = 0;
    absl::flat_hash_map<uint64_t, Removed> removed = {};
    uint64_t earliest_date = 0;
    uint64_t latest_date = 0;
    Instant as_of = Instant::min();
    Instant asked_at = Instant::min();
    int witnesses_gone = 0;  // Since its last answer.
  };

  const Duration ask_again_after_;
  const Duration term_;
  absl::flat_hash_map<uint64_t, Watch> watches_;  // By cohort.
};

}  // namespace kvtarn::near
