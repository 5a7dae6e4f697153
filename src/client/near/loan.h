// A near copy that a restore has found for a caller who fetches and verifies it elsewhere, as on a GPU
// (docs/gpu.md). The slot is not pinned. It has just been used, so it is among the last to be given out
// again.
#pragma once

#include "client/deliveries.h"
#include "near/region.h"

namespace kvtarn::client {

struct Loan {
  size_t index = 0;  // Among the restore's keys.
  StoredForm form;   // From this restore's own lookup.
  // It may hold anything, at any time. Only a private copy that matches the form is the key's bytes (R4).
  std::span<const std::byte> slot;
  std::shared_ptr<const near::Region> region;  // Keeps the slot mapped.
};

}  // namespace kvtarn::client
