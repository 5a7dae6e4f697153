// The keys that a pool keeps in etcd beside its record: facts that must outlive every metadata server, but
// are too many for the record, or change too often. Nobody compares before writing, so each must be safe to
// write twice, late, or from a server that has been replaced.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"

namespace kvtarn::meta {

// Any number of calls may be in progress. Each ends by calling `done` once: later, on the actor's thread, as
// an event of a turn.
class Archive {
 public:
  struct Edit {
    std::string key;  // Empty if there is nothing to put.
    std::string value;
    // The keys from the first to just before the second are erased, unless they are empty.
    std::string erase_from;
    std::string erase_to;
    bool unpaced = false;  // It is not held to the pace of what tenants cause.
  };
  using Written = std::function<void(bool written)>;
  using Listed = std::function<void(std::optional<std::vector<std::string>> values)>;

  virtual ~Archive() = default;

  // All or nothing. One that has failed may still take effect, at any later time.
  virtual void Write(Edit edit, Written done) = 0;
  // The values of the keys that begin so, through etcd's log: none that was written before the call is
  // missed. The prefix ends with a slash.
  virtual void List(std::string prefix, Listed done) = 0;
};

}  // namespace kvtarn::meta
