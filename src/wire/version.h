// The versions of the protocol that this build speaks. docs/upgrades.md has the rule for changing them.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "wire/message.pb.h"

namespace kvtarn::wire {

// The first change to the protocol after a release raises this by one. CHANGELOG.md says what each added.
inline constexpr uint32_t kProtocolVersion = 5;
// At most the kProtocolVersion of the last release, so that the two can share a pool.
inline constexpr uint32_t kOldestProtocolVersion = 4;

// The first version that has SetQuota.
inline constexpr uint32_t kQuotasVersion = 5;
// The first in which a node answers a RECHECK with ReplicaReport.verified_sum.
inline constexpr uint32_t kVerifiedSumsVersion = 5;
// The first whose leaders keep a horizon of Removes.
inline constexpr uint32_t kHorizonsVersion = 5;
// The first whose nodes obey StatusRequest.probe.
inline constexpr uint32_t kDriveProbesVersion = 5;
// The first version whose leaders let their claims end before they hand a shard over.
inline constexpr uint32_t kWindDownVersion = 5;
// The first version whose leaders set Target.stamp and Verdict.claimed.
inline constexpr uint32_t kStampedTicketsVersion = 5;

// The first version whose relays say that they wait, and turn to another source if theirs fails.
inline constexpr uint32_t kPlannedTreesVersion = 5;
// The first version that has LinkReport.sent_bytes_per_s.
inline constexpr uint32_t kSentRateVersion = 5;

// The newest version that both this build and the sender of `hello` speak, if there is one.
inline std::optional<uint32_t> Agree(const Hello& hello) {
  const uint32_t their_oldest = hello.oldest_version() != 0 ? hello.oldest_version() : hello.version();
  const uint32_t newest = std::min(kProtocolVersion, hello.version());
  if (newest < std::max(kOldestProtocolVersion, their_oldest)) return std::nullopt;
  return newest;
}

// The version that was agreed with the sender of `received`. What is sent back must make sense in it. A
// message that came over no connection, as in a test, is from this build.
inline uint32_t VersionOf(const Message& received) {
  return received.agreed_version() != 0 ? received.agreed_version() : kProtocolVersion;
}

}  // namespace kvtarn::wire
