// release: serving the objects that the pool holds back, because a lost call may have taken them.
#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>

#include <thread>

#include "base/status.h"
#include "cli/commands.h"
#include "cli/patterns.h"
#include "launch/problems.h"
#include "launch/survey.h"
#include "net/ask.h"
#include "net/clock.h"

namespace kvtarn::cli {
namespace {

using launch::Survey;

constexpr Duration kServerPatience = 3s;
constexpr Duration kPollInterval = 100ms;

struct ReleaseFlags {
  PoolFlags pool;
  std::string node;
  Duration timeout = 15s;
};

// It names the hold that the survey showed, so a request that comes late cannot end another.
absl::Status ReleasePool(const ReleaseFlags& flags, const Survey& survey) {
  if (survey.hold == 0) {
    absl::PrintF("The pool is under no hold.\n");
    return absl::OkStatus();
  }
  wire::Message request;
  request.set_pool(survey.map.pool());
  request.mutable_release_hold()->set_hold(survey.hold);
  const Instant deadline = Now() + flags.timeout;
  for (size_t turn = 0; Now() < deadline; ++turn, std::this_thread::sleep_for(kPollInterval)) {
    const Survey::Meta& server = survey.meta[turn % survey.meta.size()];
    if (!server.up) continue;
    const auto answer = net::AskMeta(server.address, flags.pool.identity(), request, kServerPatience);
    if (!answer.ok() || !answer->has_release_answer()) continue;
    if (const std::string& why = answer->release_answer().refusal(); !why.empty())
      return absl::FailedPreconditionError(why);
    absl::PrintF("The hold has ended, which releases %s.\n", launch::Count(survey.held_objects, "object"));
    absl::PrintF(
        "Any Remove, Clear or change of a quota or an age since the backup that you have not repeated may be "
        "undone.\n");
    return absl::OkStatus();
  }
  return absl::UnavailableError("the pool did not confirm it in time; see `kvtarn status`, and try again");
}

// The node counts a replica as withheld until a leader has taken it. The request is repeated until then, in
// case the node restarts.
absl::Status ReleaseNode(const ReleaseFlags& flags, const Survey& survey) {
  const auto node = std::ranges::find(survey.nodes, flags.node, &wire::NodeStatus::name);
  if (node == survey.nodes.end())
    return absl::InvalidArgumentError(
        absl::StrCat("the pool has no node '", flags.node, "'; see `kvtarn status`"));
  if (!node->up()) return absl::UnavailableError(flags.node + " is absent; start it first");
  wire::NodeMessage request;
  request.set_release_node(flags.node);
  for (const Instant deadline = Now() + flags.timeout; Now() < deadline;
       std::this_thread::sleep_for(kPollInterval)) {
    const auto answer = net::AskNode(node->address(), flags.pool.identity(), request, kServerPatience);
    if (!answer.ok()) continue;
    const wire::NodeStatus& status = answer->node_status();
    if (status.name() != flags.node || status.unattached_shards() + status.stats().withheld_replicas() > 0)
      continue;
    absl::PrintF("%s withholds nothing now.\n", flags.node);
    return absl::OkStatus();
  }
  return absl::UnavailableError(flags.node + " has not finished in time; see `kvtarn status`, and try again");
}

absl::Status Release(ReleaseFlags& flags) {
  KVTARN_TRY(Resolve(flags.pool));
  if (ScopeOf(flags.pool).level != Scope::Level::kPool)
    return absl::PermissionDeniedError("only the pool's own token may release objects");
  const absl::StatusOr<Survey> survey =
      launch::ToChange(launch::SurveyMeta(flags.pool.address, flags.pool.identity()));
  KVTARN_TRY(survey.status());
  return flags.node.empty() ? ReleasePool(flags, *survey) : ReleaseNode(flags, *survey);
}

}  // namespace

void AddReleaseHeldCommand(Command& kvtarn) {
  Command& release = kvtarn.Subcommand("release", "Serve the objects that are held since etcd lost writes");
  release.Footer(
      "An object whose Remove or Clear was lost can then be read again. So first repeat those calls, or\n"
      "clear the namespaces that are in doubt. `kvtarn status` says what is held.");
  auto& flags = release.Keep<ReleaseFlags>();
  release.Add("NODE", flags.node, "Instead, serve what this node withholds since it missed an upgrade");
  AddPoolFlags(release, flags.pool);
  release.Add("--timeout", flags.timeout, "Give up after this long");
  release.Run([&flags] { return Release(flags); });
}

}  // namespace kvtarn::cli
