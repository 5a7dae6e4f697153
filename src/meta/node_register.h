// The pool's nodes and their racks, kept in the archive. Without it, metadata servers that have all restarted
// would know only the nodes that still speak.
//
// Every server writes what it has heard at first hand, and erases the nodes that it has seen retired or has
// forgotten. They can disagree, so each reads the list again now and then, and puts back the nodes that it
// hears.
#pragma once

#include <absl/container/btree_map.h>

#include "meta/control/archive.h"
#include "meta/leader/nodes/fleet.h"

namespace kvtarn::meta {

class NodeRegister {
 public:
  using Entries = absl::btree_map<std::string, std::string>;  // Each node's rack, by its name.

  // No call to `archive` may end after this object has been destroyed.
  NodeRegister(Archive& archive, std::string prefix, Fleet& fleet)
      : archive_(archive), prefix_(std::move(prefix)), fleet_(fleet) {}

  // Call it at each of the fleet's ticks. While the listed nodes are awaited as witnesses
  // (control/witnesses.h), no other may be added.
  void Tick(Instant now, bool may_add);
  // Null until the archive has been read.
  const Entries* listed() const { return archived_ ? &*archived_ : nullptr; }
  // The nodes that a version without orders had noted as draining, if they have just been read.
  std::vector<std::string> TakeEarlierDrains() { return std::exchange(earlier_drains_, {}); }

 private:
  void Read(Instant now);
  void Take(const std::vector<std::string>& values);
  void Recall();
  void WriteChanges(bool may_add);
  void Write(const std::string& name, std::optional<std::string> rack);

  Archive& archive_;
  const std::string prefix_;
  Fleet& fleet_;
  std::optional<Entries> archived_;  // As far as this server knows.
  Entries news_;                     // Those that the fleet is yet to be told of.
  std::vector<std::string> earlier_drains_;
  Instant next_read_ = Instant::min();
  size_t calls_ = 0;  // In progress.
};

}  // namespace kvtarn::meta
