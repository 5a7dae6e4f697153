#include "cli/shape_flags.h"

#include <absl/strings/str_cat.h>

namespace kvtarn::cli {

std::vector<const Option*> AddShapeFlags(Command& command, Shape& shape) {
  // When a tenth of 48 nodes die together, two parities keep 95% of long conversations whole, and one 81%.
  // One is the default, since two cost a third more CPU and 60% more index for a key by itself. Ask for two
  // where nodes often die together, as spot machines do. See journal/two-parities.md.
  return {
      &command.Add("--parities", shape.parities,
                   "For a new pool: how many nodes an object in pieces outlives at once", 1, kMaxParities),
      &command.Add("--data-pieces", shape.most_data_pieces,
                   "For a new pool: the most pieces to cut an object into; 0 is four for each parity", 0,
                   kMaxDataPieces)};
}

absl::Status CheckShape(const Shape& shape, uint32_t replicas) {
  if (replicas > 0 && shape != Shape{}) {
    return absl::InvalidArgumentError(
        "--replicas asks for whole copies, so it cannot go with --parities or --data-pieces");
  }
  if (shape.most_data_pieces > shape.DataPieces()) {
    return absl::InvalidArgumentError(
        absl::StrCat("--data-pieces can be at most ", kDataPiecesPerParity, " for each of the --parities"));
  }
  return absl::OkStatus();
}

absl::Status CheckShape(const Shape& shape, uint32_t replicas, uint32_t nodes) {
  if (shape.parities > 1 && nodes > 0 && nodes <= shape.parities) {
    return absl::InvalidArgumentError(
        absl::StrCat("--parities ", shape.parities, " needs at least ", shape.parities + 1, " --nodes"));
  }
  return CheckShape(shape, replicas);
}

}  // namespace kvtarn::cli
