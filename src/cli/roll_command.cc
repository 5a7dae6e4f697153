// roll: restarts a whole pool as fast as is safe, by a command of the operator's.
#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <map>
#include <thread>

#include "base/names.h"
#include "base/status.h"
#include "base/units.h"
#include "cli/commands.h"
#include "cli/pool_flags.h"
#include "launch/problems.h"
#include "launch/restart_gate.h"
#include "net/clock.h"
#include "net/socket.h"

namespace kvtarn::cli {
namespace {

using launch::Survey;
using Names = std::set<std::string>;

constexpr Duration kPollInterval = 500ms;
constexpr Duration kPatience = 1s;

struct RollFlags {
  PoolFlags pool;
  std::string command;
  Duration timeout = 15min;
  bool nodes_only = false;
};

// Servers that might restart together: one metadata server, the nodes of one rack, or one node of none.
struct Group {
  std::string role;
  Names names;
};

std::vector<Group> Groups(const Survey& survey) {
  std::vector<Group> groups;
  for (const Survey::Meta& server : survey.meta) groups.push_back({"meta", {server.name}});
  std::map<std::string, Names> racks;
  for (const wire::NodeStatus& node : survey.nodes) {
    if (node.rack().empty()) {
      groups.push_back({"node", {node.name()}});
    } else {
      racks[node.rack()].insert(node.name());
    }
  }
  for (const auto& [rack, names] : racks) groups.push_back({"node", names});
  return groups;
}

// A node and a metadata server may have the same name, as on a machine that runs both.
Names Serving(const Survey& survey, const std::string& role) {
  Names names;
  for (const Survey::Meta& server : survey.meta) {
    if (role == "meta" && server.up) names.insert(server.name);
  }
  for (const wire::NodeStatus& node : survey.nodes) {
    if (role == "node" && node.up() && node.unattached_shards() == 0) names.insert(node.name());
  }
  return names;
}

// Surveys the pool until `lack` finds nothing to say, and returns that survey.
absl::StatusOr<Survey> Await(const RollFlags& flags, net::KeptConnections& kept,
                             const std::function<std::string(const Survey&)>& lack) {
  for (const Instant give_up_at = Now() + flags.timeout;; std::this_thread::sleep_for(kPollInterval)) {
    absl::StatusOr<Survey> survey =
        launch::TakeSurvey(flags.pool.address, flags.pool.identity(), kPatience, &kept);
    KVTARN_TRY(survey.status());
    const std::string lacking = lack(*survey);
    if (lacking.empty()) return survey;
    if (Now() >= give_up_at) {
      return absl::DeadlineExceededError(
          absl::StrCat("gave up after ", FormatDuration(flags.timeout), ": ", lacking));
    }
  }
}

// Runs the command for all of them at once, and waits for every one to end.
absl::Status RunCommand(const RollFlags& flags, const Group& batch) {
  // The names come from the network, and the operator's command may hand them to a shell.
  if (const auto odd = std::ranges::find_if_not(batch.names, IsServerName); odd != batch.names.end())
    return absl::AbortedError("no command is run for '" + *odd +
                              "', which is not a name that a server may have");
  std::map<std::string, pid_t> children;
  for (const std::string& name : batch.names) {
    const char* argv[] = {"sh",   "-c", flags.command.c_str(), "roll", name.c_str(), batch.role.c_str(),
                          nullptr};
    if (posix_spawn(&children[name], "/bin/sh", nullptr, nullptr, const_cast<char**>(argv), environ) != 0)
      children[name] = 0;
  }
  Names failed;
  for (const auto& [name, child] : children) {
    int outcome = 0;
    if (child == 0 || waitpid(child, &outcome, 0) != child || outcome != 0) failed.insert(name);
  }
  return failed.empty() ? absl::OkStatus()
                        : absl::AbortedError("the command failed for " + absl::StrJoin(failed, ", "));
}

// Once what an earlier roll left down has been repaired, the gate would allow the next rack, so a release
// that cannot start would take one more with every try. Metadata servers that have restarted since know
// of no earlier roll, so a rack that is wholly down counts too.
std::string ObjectionToRoll(const Survey& survey) {
  Names left_by_rolls;
  for (const Survey::Meta& server : survey.meta)
    left_by_rolls.insert(server.status.left_by_rolls().begin(), server.status.left_by_rolls().end());
  std::map<std::string, bool> is_up;
  Names left_down;
  for (const wire::NodeStatus& node : survey.nodes) {
    if (node.draining()) continue;
    if (!node.rack().empty()) is_up[node.rack()] |= node.up();
    if (!node.up() && left_by_rolls.contains(node.name())) left_down.insert(node.name());
  }
  for (const auto& [rack, up] : is_up) {
    if (!up)
      return absl::StrCat("rack ", rack, " is down. Bring it back, or `kvtarn retire --dead` its nodes");
  }
  if (left_down.empty()) return "";
  return absl::StrCat("an earlier roll left ", absl::StrJoin(left_down, ", "),
                      " down. Bring each back, or `kvtarn retire --dead` it");
}

// Fills `batch` with as many of the group as the pool can spare. If that is none, it returns why.
std::string ChooseBatch(const Survey& survey, const Group& group, launch::RestartGate& gate, Names& batch) {
  const auto text = [](const absl::StatusOr<std::string>& answer) {
    return answer.ok() ? *answer : std::string(answer.status().message());
  };
  std::string objection = ObjectionToRoll(survey);
  if (!objection.empty()) return objection;
  const launch::Findings findings = gate.FirstFindings(survey);
  const bool nodes_only = group.role == "node";
  batch.clear();
  for (const std::string& name : group.names) {
    batch.insert(name);
    objection = text(launch::ObjectionToRestart(survey, batch, findings, nodes_only));
    if (!objection.empty()) batch.erase(name);
  }
  return batch.empty() ? objection : text(gate.Ask(batch, nodes_only));
}

// Whether the node has been drained and stopped, or forgotten, since the roll began.
bool HasLeft(const Survey& survey, const std::string& name) {
  const auto node = std::ranges::find(survey.nodes, name, &wire::NodeStatus::name);
  return survey.ready() && (node == survey.nodes.end() || (!node->up() && node->draining()));
}

// Restarts as many of the group as the pool can spare, and takes them out of it. Those that have left the
// pool go to `left_out`.
absl::Status RestartSome(const RollFlags& flags, net::KeptConnections& kept, Group& group, Names& left_out) {
  Group batch = {group.role};
  launch::RestartGate gate(flags.pool.address, flags.pool.identity(), launch::RestartGate::Asker::kRoll,
                           kPatience, &kept);
  KVTARN_TRY(Await(flags, kept, [&](const Survey& survey) {
               std::erase_if(group.names, [&](const std::string& name) {
                 return group.role == "node" && HasLeft(survey, name) && left_out.insert(name).second;
               });
               return group.names.empty() ? "" : ChooseBatch(survey, group, gate, batch.names);
             }).status());
  if (group.names.empty()) return absl::OkStatus();

  absl::PrintF("Restarting %s\n", absl::StrJoin(batch.names, ", "));
  std::fflush(stdout);
  KVTARN_TRY(RunCommand(flags, batch));
  for (const std::string& name : batch.names) group.names.erase(name);

  // A release that cannot start must stop the roll at its first rack.
  KVTARN_TRY(Await(flags, kept, [&](const Survey& survey) {
               Names missing = batch.names;
               for (const std::string& name : Serving(survey, batch.role)) missing.erase(name);
               return missing.empty() ? "" : absl::StrJoin(missing, ", ") + " did not come back";
             }).status());
  gate.Release();  // The command may have found nothing to restart.
  return absl::OkStatus();
}

absl::Status Roll(RollFlags& flags) {
  KVTARN_TRY(Resolve(flags.pool));
  net::RaiseFileLimit();
  net::KeptConnections kept;
  const Instant began = Now();
  const absl::StatusOr<Survey> first = Await(flags, kept, [](const Survey& survey) {
    if (!survey.mandate.ok() || survey.closed()) return std::string();  // Waiting would not help.
    return survey.ready() ? ObjectionToRoll(survey) : "the pool is not ready; see `kvtarn status`";
  });
  KVTARN_TRY(first.status());
  KVTARN_TRY(first->mandate);
  if (first->closed()) return absl::AbortedError("the pool is closed; run `kvtarn close --cancel` first");

  if (!flags.nodes_only && first->meta.size() == 1) {
    return absl::FailedPreconditionError(
        absl::StrCat(launch::kOnlyMetaServer, " Restart it yourself, and add --nodes-only."));
  }

  Names down;
  for (const wire::NodeStatus& node : first->nodes) {
    if (!node.up()) down.insert(node.name());
  }
  size_t restarted = 0;
  for (Group& group : Groups(*first)) {
    if (flags.nodes_only && group.role != "node") continue;
    std::erase_if(group.names,
                  [&](const std::string& name) { return group.role == "node" && down.contains(name); });
    const size_t listed = group.names.size() + down.size();
    while (!group.names.empty()) KVTARN_TRY(RestartSome(flags, kept, group, down));
    restarted += listed - down.size();
  }
  absl::PrintF("Restarted %s in %s\n", launch::Count(restarted, "server"), FormatDuration(Now() - began));
  if (!down.empty()) absl::PrintF("These were down, and were left out: %s\n", absl::StrJoin(down, " "));
  return absl::OkStatus();
}

}  // namespace

void AddRollCommand(Command& kvtarn) {
  Command& roll = kvtarn.Subcommand("roll", "Restart every server, a rack at a time, as for an upgrade");
  roll.Footer(
      "The command is run by sh for each server, with its name in $1 and \"meta\" or \"node\" in $2. It "
      "must\n"
      "not return before the old process has ended. For example:\n"
      "  kvtarn roll --address ... --run 'ssh -n \"$1\" sudo systemctl restart \"kvtarn-$2\"'\n"
      "The roll stops if a command fails or a server does not come back, and does not go on while a rack is "
      "down,\nor a node that an earlier roll stopped.");
  auto& flags = roll.Keep<RollFlags>();
  AddPoolFlags(roll, flags.pool);
  roll.Add("--run", flags.command, "What restarts one server").Shown("COMMAND").Required();
  roll.Add("--nodes-only", flags.nodes_only, "Leave the metadata servers alone");
  roll.Add("--timeout", flags.timeout, "The longest wait for the pool, before and after each rack");
  roll.Run([&flags] { return Roll(flags); });
}

}  // namespace kvtarn::cli
