#include "cli/admin_flags.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>

#include <thread>

#include "base/status.h"
#include "base/units.h"
#include "cli/patterns.h"
#include "launch/orders.h"
#include "net/clock.h"

namespace kvtarn::cli {

using launch::Survey;

AdminFlags& AddMovingFlags(Command& command, const std::string& what, const std::string& help) {
  auto& flags = command.Keep<AdminFlags>();
  command.Add(what, flags.name, help).Required();
  AddPoolFlags(command, flags.pool);
  command.Add("--timeout", flags.stall, "Stop waiting once nothing has moved for this long");
  return flags;
}

absl::Status ResolveAsOwner(AdminFlags& flags) {
  KVTARN_TRY(Resolve(flags.pool));
  // A server would only hang up on the order, which looks like a failure of the network.
  if (ScopeOf(flags.pool).level != Scope::Level::kPool)
    return absl::PermissionDeniedError("only the pool's own token may drain or retire a server");
  return absl::OkStatus();
}

absl::Status Order(const AdminFlags& flags, const Survey& survey, wire::NodeOrder::Kind kind,
                   Incarnation only_for) {
  return launch::GiveOrder(survey.map, flags.pool.identity(), flags.name, kind, only_for);
}

bool HasDrainOrder(const AdminFlags& flags, const Survey& survey) {
  return std::ranges::count(survey.map.draining(), flags.name) > 0;
}

absl::Status CountDown(const AdminFlags& flags, const std::string& noun,
                       const std::function<std::optional<uint64_t>()>& left) {
  uint64_t least = UINT64_MAX;
  Instant next_line{};
  for (Instant fell = Now(); Now() < fell + flags.stall; std::this_thread::sleep_for(kPollInterval)) {
    const std::optional<uint64_t> count = left();
    if (count == 0) return absl::OkStatus();
    if (!count || *count >= least) continue;
    least = *count;
    fell = Now();
    if (fell < next_line) continue;
    next_line = fell + 1s;
    absl::FPrintF(stderr, "%s: %s to move: %d\n", flags.name, noun, least);
  }
  return absl::DeadlineExceededError(
      absl::StrCat("no ", noun, " have left ", flags.name, " for ", FormatDuration(flags.stall),
                   "; they need other servers with room. The pool keeps trying: see `kvtarn status`"));
}

}  // namespace kvtarn::cli
