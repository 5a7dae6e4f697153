// Something that a benchmark does to a server on this machine, to see what it costs.
#pragma once

#include <absl/status/statusor.h>

#include <span>
#include <stop_token>
#include <string>

#include "base/time.h"
#include "bench/fleet.h"
#include "bench/usage.h"

namespace kvtarn::bench {

struct Fault {
  enum Kind {
    kKill,
    kPause,
    kSlow,      // It runs for a tenth of every 10 ms.
    kSlowLink,  // Its server's link has a tenth of its rate.
    kCut,       // Its server's link loses every packet.
    kJumbo,     // It loses only the large ones.
    kNone,      // Nothing happens, and the same window is reported, to compare a fault with.
  };

  // From "KIND:SERVER@SECONDS", such as "kill:store-a@20". SERVER is a name, or a role for its first server.
  static absl::StatusOr<Fault> Parse(const std::string& text, std::span<const Server> servers,
                                     const Fleet* fleet = nullptr);

  // Waits for its time and strikes. A pause or a slowing lasts kFaultWindow, and this returns after it.
  // Returns whether it struck: it may be stopped first.
  bool Inflict(Instant start, const std::stop_token& stop) const;

  std::string text;
  Kind kind = kKill;
  Server victim;
  Duration at{};
  const Fleet* fleet = nullptr;
};

// How long after a fault its cost is measured.
inline constexpr Duration kFaultWindow = 10s;

}  // namespace kvtarn::bench
