// What a shard remembers of its Removes, so that they bind whatever could not be told: a node that was
// absent, an SSD that had failed, and an SSD or kept memory that has gone back to an earlier state.
//
// A *bar* is a key and a cutoff. Whenever a node offers an object of that key from before the cutoff, it is
// refused. Bars are in the log, for failovers, and in the archive, for rebuilds. They are in the order of
// their *stamps*, which say when they were added.
//
// Only the latest can be kept. The *horizon* is the stamp up to which they have been forgotten. Before it
// moves, every node that has not been given up withdraws those keys once more, and notes beside its replicas,
// on each drive and for its memory, that it has reached the new horizon (withdrawals.h). So a drive or a
// memory that turns up short of the horizon may have missed a Remove that nobody remembers. Its node
// withdraws all that it holds there from before the horizon, and need be known to nobody meanwhile.
//
// What release 0.2.0 has left has no horizon. Of its replicas from before the shard's, those are taken whose
// objects the index lists, since no Remove has taken these, or has listed since the horizon last moved, since
// a Remove of one of those still has its bar. The rest are refused, unless TrustsUpgrade.
//
// In the log, each bar travels as the tombstone of a replica that does not exist, since a backup of release
// 0.2.0 can read no new kind of entry.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <memory>

#include "meta/leader/leadership.h"

namespace kvtarn::meta {

class Bars {
 public:
  struct Bar {
    Key key;
    Birth cutoff;
  };
  using ByStamp = absl::btree_map<Birth, Bar>;

  Bars(Leadership& leadership, Succession succession);

  static bool IsBar(const Tombstone& tombstone);
  // For a backup's index too. There is none until a leader has logged it.
  static std::optional<Birth> HorizonIn(const Index& index);

  // Unless the log shows that it has them all, they must first be read from the archive. Until then no
  // inventory can be judged, and none is forgotten.
  bool known() const { return !loading_; }
  Birth horizon() const { return horizon_; }
  Birth last_stamp() const { return bars_.empty() ? horizon_ : bars_.rbegin()->first; }

  // Returns false if there is no room, because a node that is still awaited has missed too many.
  bool Add(const Key& key, Birth cutoff);
  bool Covers(const Object& object) const;
  // Whether the node may have only just left release 0.2.0, with no Remove forgotten since.
  bool TrustsUpgrade(const Node& node) const;
  // The index lists the object, and is about to drop a replica that the node has lost with its drive. That
  // drive may return undated, when the node's upgrade seems to be over.
  void NoteLost(const Object& object, const std::string& node);
  // Whether this leader has noted that since the horizon last moved.
  bool WasListed(const Object& object) const { return lost_.contains(object.birth()); }

  // The oldest few, if there are more than need be kept.
  ByStamp Surplus() const;
  void ForgetThrough(Birth stamp);

  // Begins after a round, so that the archive gets no bar and no horizon that the next leader could lack. It
  // is tried until it succeeds.
  void SaveThrough(Birth stamp);
  // Returns whether that round has now been done.
  bool RoundDone(Round round);
  Birth saved_through() const { return saved_through_; }
  // Whether the last call to the archive failed.
  bool cannot_save() const { return cannot_save_; }

  Instant Poll();

 private:
  // A call to the archive, which may outlast this leader.
  struct Call {
    bool ended = false;
    bool ok = false;
    Birth saves_through;
    uint64_t moved_in = 0;
    std::vector<std::string> listed;
  };

  void Insert(Birth stamp, const Bar& bar);
  void Log(ReplicaId id, Birth stamp, const Bar& bar);
  size_t CountSaved() const;
  void LogBounds();
  std::string ArchiveKey(std::optional<Birth> stamp) const;
  void BeginList();
  void Decode(const std::vector<std::string>& values);
  void TakeUpSome();
  void BeginSave();

  Leadership& leadership_;
  const size_t kept_ = leadership_.shared_state().bars_kept;
  ByStamp bars_;
  absl::flat_hash_map<Key, Birth> latest_;  // The stamp of the key's bar with the greatest cutoff.
  Birth horizon_;
  absl::btree_set<Birth> lost_;
  Instant moved_at_ = kLongAgo;  // By this leader.
  // Its forerunner may have missed a node of release 0.2.0 that this server has heard since then.
  Instant listens_from_ = leadership_.now() - leadership_.timing().grace;
  uint64_t moved_in_ = 0;          // As in stored::Bars.
  bool moved_in_unsaved_ = false;  // It has become zero.
  Birth saved_through_;
  Birth to_save_;
  std::optional<Round> awaited_round_;
  bool cannot_save_ = false;
  bool loading_ = false;
  std::optional<ByStamp> loaded_;  // Those that are yet to be logged.
  std::shared_ptr<Call> call_;
  Instant next_call_ = kLongAgo;
};

}  // namespace kvtarn::meta
