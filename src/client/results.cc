#include "base/check.h"
#include "kvtarn/client.h"

namespace kvtarn {

std::string_view ToString(PutResult result) {
  switch (result) {
    case PutResult::kStored:
      return "stored";
    case PutResult::kExists:
      return "exists";
    case PutResult::kRefused:
      return "refused";
    case PutResult::kUnknown:
      return "unknown";
  }
  KVTARN_UNREACHABLE();
}

std::string_view ToString(StopReason reason) {
  switch (reason) {
    case StopReason::kNone:
      return "none";
    case StopReason::kMiss:
      return "miss";
    case StopReason::kTimeout:
      return "timeout";
    case StopReason::kUnavailable:
      return "unavailable";
    case StopReason::kOverloaded:
      return "overloaded";
    case StopReason::kCorrupt:
      return "corrupt";
    case StopReason::kSize:
      return "size";
  }
  KVTARN_UNREACHABLE();
}

}  // namespace kvtarn
