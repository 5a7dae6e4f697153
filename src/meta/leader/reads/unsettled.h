// The keys about which a leader knows more than its heir might, because an entry's round is not done yet.
//
// A quick round carries only leases. So an answer that rests on any other such entry must wait for the log:
//   1. The leader logs a publish, and dies before any backup has it.
//   2. It has meanwhile given a reader that object, after a quick round.
//   3. The heir lacks the record, and so cannot keep the lease. It tells the nodes to free the replicas.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "meta/index/index.h"

namespace kvtarn::meta {

class Unsettled {
 public:
  // Call it before the entry, which `round` will carry, is applied to `index`.
  void Note(Round round, const Index& index, const Entry& entry);
  void NoteAll(Round round) { all_until_ = round; }
  void RoundDone(Round round);

  // Ask this of the record's own key, or of the client's if no record has that.
  bool Has(const Key& key) const { return all_until_ || (!until_.empty() && until_.contains(key)); }

 private:
  void NoteMembers(Round round, const Index& index, const Key& key, MemberSet members);

  absl::flat_hash_map<Key, Round> until_;
  std::optional<Round> all_until_;
};

}  // namespace kvtarn::meta
