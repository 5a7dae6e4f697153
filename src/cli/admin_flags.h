// What the commands that look after a pool's servers share.
#pragma once

#include <functional>
#include <optional>

#include "cli/pool_flags.h"
#include "launch/survey.h"

namespace kvtarn::cli {

inline constexpr Duration kAskPatience = 5s;
inline constexpr Duration kPollInterval = 100ms;

struct AdminFlags {
  PoolFlags pool;
  std::string name;  // Of the server.
  KeyFlags key;
  Duration stall = 1min;
  bool dead = false;
};

// The server's name, which is called `what`; the pool's flags; and --timeout.
AdminFlags& AddMovingFlags(Command& command, const std::string& what, const std::string& help);

// Resolves the pool's flags, and fails unless they have its own token.
absl::Status ResolveAsOwner(AdminFlags& flags);

absl::Status Order(const AdminFlags& flags, const launch::Survey& survey, wire::NodeOrder::Kind kind,
                   Incarnation only_for = {});
// A drain stays with a name after the pool has forgotten the node.
bool HasDrainOrder(const AdminFlags& flags, const launch::Survey& survey);

// Waits until `left` says none, printing how it goes. Fails if that number has not fallen for `stall`.
absl::Status CountDown(const AdminFlags& flags, const std::string& noun,
                       const std::function<std::optional<uint64_t>()>& left);

}  // namespace kvtarn::cli
