// close: telling the restart gate that the pool is being taken down on purpose.
#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>

#include "base/status.h"
#include "cli/commands.h"
#include "cli/patterns.h"
#include "launch/restart_gate.h"

namespace kvtarn::cli {
namespace {

using launch::Survey;

constexpr Duration kServerPatience = 3s;

struct CloseFlags {
  PoolFlags pool;
  bool cancel = false;
};

// Returns the servers that did not answer.
std::vector<std::string> TellAll(const Survey& survey, const net::Identity& identity,
                                 const wire::Message& order) {
  std::vector<std::string> untold;
  for (const Survey::Meta& server : survey.meta) {
    const auto answer = server.up
                            ? net::AskMeta(launch::WayTo(server, survey), identity, order, kServerPatience)
                            : wire::Message();
    if (!answer.ok() || !answer->has_meta_status())
      untold.push_back(server.name.empty() ? server.address : server.name);
  }
  return untold;
}

// It needs neither etcd nor a leader, since a pool that has lost those may have to be taken down too.
absl::Status Close(CloseFlags& flags) {
  KVTARN_TRY(Resolve(flags.pool));
  if (ScopeOf(flags.pool).level != Scope::Level::kPool)
    return absl::PermissionDeniedError("only the pool's own token may close it");
  const absl::StatusOr<Survey> survey = launch::SurveyMeta(flags.pool.address, flags.pool.identity());
  KVTARN_TRY(survey.status());
  KVTARN_TRY(survey->mandate);

  wire::Message order;
  order.set_pool(survey->map.pool());
  order.mutable_close_pool()->set_cancel(flags.cancel);
  // A server that is still passing on an earlier cancel can reopen one that was closed before it.
  if (!flags.cancel) TellAll(*survey, flags.pool.identity(), order);
  const std::vector<std::string> untold = TellAll(*survey, flags.pool.identity(), order);
  if (untold.size() == survey->meta.size())
    return absl::UnavailableError("no metadata server answers; see `kvtarn status`");
  if (flags.cancel && !untold.empty()) {
    return absl::UnavailableError(
        absl::StrCat("the others are open, but ", absl::StrJoin(untold, " and "),
                     " did not answer, and stays closed until it hears from them. Repeat this to be sure"));
  }
  absl::PrintF("%s\n", flags.cancel ? "The pool is open: a server may stop only if the pool can spare it."
                                    : "The pool is closed: any server may stop at once.");
  if (!untold.empty()) absl::PrintF("If %s answers again, repeat this.\n", absl::StrJoin(untold, " or "));
  return absl::OkStatus();
}

}  // namespace

void AddCloseCommand(Command& kvtarn) {
  Command& close = kvtarn.Subcommand("close", "Let every server stop at once, to take the pool down");
  close.Footer(
      "It stops nothing itself, and the pool goes on serving. But `kvtarn status --may-restart` says yes to\n"
      "everybody, so no stop hook waits. That lasts until it is cancelled, or a metadata server starts.");
  auto& flags = close.Keep<CloseFlags>();
  AddPoolFlags(close, flags.pool);
  close.Add("--cancel", flags.cancel, "Open it again");
  close.Run([&flags] { return Close(flags); });
}

}  // namespace kvtarn::cli
