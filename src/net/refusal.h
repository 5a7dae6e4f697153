// The errors of a handshake that the server answered, and that trying again will not mend.
#pragma once

#include <absl/status/status.h>

namespace kvtarn::net {

inline constexpr absl::StatusCode kOtherProtocol = absl::StatusCode::kUnimplemented;

inline bool IsOtherProtocol(const absl::Status& status) { return status.code() == kOtherProtocol; }

// For the credential, or for the protocol.
inline bool IsRefusal(const absl::Status& status) {
  return absl::IsPermissionDenied(status) || IsOtherProtocol(status);
}

}  // namespace kvtarn::net
