// Which read has its next stretch (disk.h) fetched from a drive.
//
// A stretch takes a *place* from when the drive is asked for it until its last byte has been handed out. The
// places bound the memory that waits for readers. A reader may stop at any time, so no place is its own to
// keep: when none is free, a read takes one from a read that needs it less, or whose party has more.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/node_hash_map.h>

#include <array>
#include <optional>

#include "base/counts.h"
#include "peer/schedule.h"

namespace kvtarn::node {

class ReadPlaces {
 public:
  static constexpr size_t kPlaces = 64;  // At most.

  // A later read has a higher one.
  using Name = uint64_t;

  // Why a read wants a stretch. The most urgent is last.
  enum class Need {
    kOpened,  // Its reader has pulled nothing yet.
    kAhead,   // Its reader has begun, and has other bytes to take first.
    kPulled,  // Its reader waits for these very bytes.
  };

  struct Turn {
    Name name;                   // It has one more place, and is no longer in line.
    std::optional<Name> robbed;  // It has lost the place of its last stretch, and is not in line either.
  };

  // For `term` after its first stretch has come, a read that has been pulled keeps that from its own party.
  ReadPlaces(Duration term, size_t places) : term_(term), places_(std::min(places, kPlaces)) {}

  size_t size() const { return places_; }

  void Add(Name name, Party party) { reads_.emplace(name, Read{.party = party}); }
  void Remove(Name name);
  // Puts the read in line for one more place, or with no need takes it out. Returns whether that is a change.
  bool Want(Name name, std::optional<Need> need);
  // Its reader has pulled the read's first stretch, which came at that time, or has yet to: kNever.
  void Pulled(Name name, Instant came_at) { reads_.at(name).came_at = came_at; }
  void Release(Name name, size_t places);

  // The most urgent need goes first. Among equal ones tenants take turns, as do each one's tokens, and a
  // token's oldest read is first. Nothing if no read with at least that need can have a place.
  std::optional<Turn> Next(Instant now, Need least);

 private:
  struct Read {
    Party party;
    size_t places = 0;
    std::optional<Need> need = {};
    std::optional<Instant> came_at = {};
  };
  struct Queue {
    absl::btree_set<Name> names;
    uint64_t last_turn = 0;
  };
  struct Line {
    absl::btree_map<Party, Queue> queues;  // None is empty.
    uint64_t last_tenant = 0;
  };

  Line& LineFor(Need need) { return lines_.at(static_cast<size_t>(need)); }
  Name Rotate(Line& line);
  // The first read of the party that has the fewest places.
  Name Poorest(const Line& line) const;
  std::optional<Name> FindVictim(Instant now, Party taker, Need need) const;
  // What the read needs its last place for.
  Need WorthOf(Instant now, const Read& read) const;
  // How many more places the one has than the other: as tenants, or as tokens if they are of one tenant.
  int64_t Lead(Party one, Party other) const;
  void Count(Name name, Read& read, int64_t places);

  Duration term_;
  size_t places_;
  absl::node_hash_map<Name, Read> reads_;
  std::array<Line, 3> lines_;
  absl::btree_map<Name, const Read*> holders_;
  Counts<Party> places_by_party_;
  Counts<uint64_t> places_by_tenant_;
  size_t taken_ = 0;
  uint64_t turns_ = 0;
};

}  // namespace kvtarn::node
