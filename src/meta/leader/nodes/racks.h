// Which of a shard's objects would not outlive the loss of some rack.
//
// A Put never makes such an object, but much else does: a repair or a drain that finds no rack of its own,
// the loss of a duplicate that stood in for a piece, or an operator who labels the nodes anew. `kvtarn
// status` and the restart gate rely on the count, so it must never be too low. It is therefore not the result
// of a search, which would have to know when to look. Each record has a mark, which is set or cleared
// whenever the record changes.
//
// A record's mark also depends on labels. So a new leader, and one that sees a holder's label change, walks
// the index to mark every record afresh, and says until then that it does not know.
#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "meta/index/index.h"
#include "meta/leader/nodes/fleet.h"

namespace kvtarn::meta {

class Racks {
 public:
  using Filter = absl::FunctionRef<bool(const Replica&)>;

  Racks(const Index& index, const Fleet& fleet);

  // Applies to this object's tables an entry that the index is about to take, or has just taken.
  void Before(const Entry& entry);
  void After(const Entry& entry);
  // The same for a record that has changed in another way.
  void Review(const Record& record);
  // Call it whenever the fleet may have changed.
  void FollowLabels();

  bool Shared(Slot one, Slot other) const { return by_slot_[Raw(one)].rack == by_slot_[Raw(other)].rack; }
  // Whether the replicas that `counts` accepts could still be read after the loss of any one rack. An object
  // that was put as a single copy is not expected to.
  bool OutliveAny(const Record& record, Filter counts) const;
  // If the object has all its pieces and would not outlive some rack: a replica there, which should move.
  const Replica* Crowded(const Record& record) const;

  // How many records are marked, and whether that is the true number of objects that are exposed.
  uint64_t exposed() const { return exposed_; }
  bool counted() const;

  bool walking() const { return cursor_.has_value(); }
  void Step();

 private:
  struct Holder {
    uint64_t rack = 0;  // If it is unknown or the session has ended, a rack of its own.
    bool known = true;

    bool operator==(const Holder&) const = default;
  };

  Holder HolderOf(Slot slot) const;
  void Update(Slot slot);
  void Mark(RecordTable::Position position, bool exposed);

  const Index& index_;
  const Fleet& fleet_;
  std::vector<Holder> by_slot_;
  uint64_t racks_version_;      // The fleet's, as of by_slot_.
  std::vector<uint8_t> marks_;  // By position: how many keys are exposed.
  uint64_t exposed_ = 0;
  std::optional<RecordTable::Position> cursor_;
};

}  // namespace kvtarn::meta
