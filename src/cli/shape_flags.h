// The flags that say how a new pool cuts its objects into pieces.
#pragma once

#include <absl/status/status.h>

#include "base/parity.h"
#include "cli/command.h"

namespace kvtarn::cli {

std::vector<const Option*> AddShapeFlags(Command& command, Shape& shape);

// `replicas` is the number of whole copies that is asked for beside it, or zero.
absl::Status CheckShape(const Shape& shape, uint32_t replicas);
// The same, and that a pool of so many nodes could store anything in this shape.
absl::Status CheckShape(const Shape& shape, uint32_t replicas, uint32_t nodes);

}  // namespace kvtarn::cli
