// status: a survey of the pool, for a person or for a script.
#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_split.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "base/status.h"
#include "base/units.h"
#include "cli/commands.h"
#include "cli/configured_server.h"
#include "cli/pool_flags.h"
#include "cli/table.h"
#include "launch/problems.h"
#include "launch/restart_gate.h"
#include "net/clock.h"

namespace kvtarn::cli {
namespace {

using Json = nlohmann::ordered_json;
using launch::Count;
using launch::Survey;

// In a larger pool, the table lists only nodes that need attention, and only so many.
constexpr size_t kMaxListedNodes = 40;
constexpr Duration kAskAgainAfter = 500ms;

struct StatusFlags {
  PoolFlags pool;
  bool no_reserve = false;
  bool json = false;
  bool all = false;
  Duration patience = 1s;
  std::string server_config;
  std::string may_restart;
  bool of_node = false;  // It is known to be a node's name, whoever else has it.
  Duration wait{};
  Duration wait_if_refused{};
};

Json NodeJson(const wire::NodeStatus& node) {
  Json json = {{"name", node.name()},
               {"up", node.up()},
               {"address", node.address()},
               {"rack", node.rack()},
               {"release", node.release()},
               {"draining", node.draining()},
               {"back_within_s", ToSeconds(FromMicros(node.back_within_us()))},
               {"slow", node.slow()},
               {"unreachable_by", node.unreachable_by()},
               {"unattached_shards", node.unattached_shards()}};
  const wire::NodeStats& stats = node.stats();
  for (int i = 0; i < stats.GetDescriptor()->field_count(); ++i) {
    const google::protobuf::FieldDescriptor* field = stats.GetDescriptor()->field(i);
    if (field->is_repeated()) continue;
    if (field->cpp_type() == field->CPPTYPE_UINT64)
      json[field->name()] = stats.GetReflection()->GetUInt64(stats, field);
    if (field->cpp_type() == field->CPPTYPE_UINT32)
      json[field->name()] = stats.GetReflection()->GetUInt32(stats, field);
  }
  return json;
}

std::string ToJson(const Survey& survey) {
  Json json = {{"ready", survey.ready()},
               {"closed", survey.closed()},
               {"objects", survey.objects},
               {"hold", survey.hold != 0},
               {"unfenced", survey.unfenced},
               {"held_objects", survey.held_objects},
               {"under_replicated", survey.under_replicated},
               {"rack_exposed", survey.rack_exposed ? Json(*survey.rack_exposed) : Json()},
               {"unchecked_replicas", survey.unchecked_replicas()},
               {"shards", survey.shards},
               {"problems", Problems(survey)},
               {"remarks", Remarks(survey)},
               {"meta", Json::array()},
               {"nodes", Json::array()}};
  for (const Survey::Meta& server : survey.meta) {
    const auto& counters = server.status.counters();
    json["meta"].push_back({{"name", server.name},
                            {"up", server.up},
                            {"address", server.address},
                            {"release", server.status.release()},
                            {"leads", server.status.leads_size()},
                            {"in_sync", server.status.in_sync()},
                            {"etcd_reachable", server.status.etcd_reachable()},
                            {"counters", std::map<std::string, uint64_t>(counters.begin(), counters.end())}});
  }
  for (const wire::NodeStatus& node : survey.nodes) json["nodes"].push_back(NodeJson(node));
  return json.dump(2, ' ', false, Json::error_handler_t::replace) + "\n";
}

std::string Fill(uint64_t used, uint64_t capacity) {
  if (capacity == 0) return "-";
  return absl::StrFormat("%.0f%% of %s", 100.0 * used / capacity, FormatSize(capacity));
}

std::string Headline(const Survey& survey) {
  uint64_t memory = 0, memory_used = 0, ssd = 0, ssd_used = 0;
  for (const wire::NodeStatus& node : survey.nodes) {
    if (!node.up()) continue;
    memory += node.stats().memory_bytes();
    memory_used += node.stats().memory_used_bytes();
    ssd += node.stats().ssd_bytes();
    ssd_used += node.stats().ssd_used_bytes();
  }
  if (survey.unserved_shards() == survey.shards) return "The pool is DOWN.\n";
  const bool serves_all = survey.unserved_shards() + survey.rebuilding_shards == 0;
  const char* ready = Problems(survey).empty() ? "ready" : "ready, but NOT HEALTHY";
  const char* state = survey.ready() ? ready : serves_all ? "serving, but DEGRADED" : "PARTLY DOWN";
  return absl::StrCat("The pool is ", state, ": ", Count(survey.objects, "object"),
                      memory > 0 ? ", memory " + Fill(memory_used, memory) : "",
                      ssd > 0 ? ", SSD " + Fill(ssd_used, ssd) : "", ".\n");
}

// Nothing unless an upgrade is under way.
std::string Releases(const Survey& survey) {
  std::map<std::string, size_t> servers;
  for (const Survey::Meta& server : survey.meta) ++servers[server.status.release()];
  for (const wire::NodeStatus& node : survey.nodes) ++servers[node.release()];
  servers.erase("");  // Those that did not answer.
  if (servers.size() < 2) return "";
  std::string text;
  for (const auto& [release, count] : servers)
    absl::StrAppend(&text, text.empty() ? "Releases: " : ", ", release, " on ", Count(count, "server"));
  return text + ".\n";
}

std::string MetaTable(const Survey& survey) {
  std::vector<std::vector<std::string>> rows = {{"METADATA", "ADDRESS", "STATE", "LEADS", "IN SYNC"}};
  for (const Survey::Meta& server : survey.meta) {
    rows.push_back({server.name.empty() ? "?" : server.name, server.address, server.up ? "up" : "DOWN"});
    if (!server.up) continue;
    rows.back().push_back(absl::StrCat(server.status.leads_size()));
    rows.back().push_back(absl::StrCat(server.status.in_sync()));
  }
  return FormatTable(rows);
}

std::string NodeTable(const Survey& survey, bool all) {
  std::vector<std::vector<std::string>> rows = {
      {"NODE", "ADDRESS", "STATE", "REPLICAS", "MEMORY", "SSD", "SENT", "RECEIVED"}};
  size_t unlisted = 0;
  for (const wire::NodeStatus& node : survey.nodes) {
    const std::string state = node.up() ? launch::StateOf(node) : "DOWN";
    const wire::NodeStats& stats = node.stats();
    if (!all && survey.nodes.size() > kMaxListedNodes && (state == "up" || rows.size() > kMaxListedNodes)) {
      ++unlisted;
    } else if (!node.up()) {
      rows.push_back({node.name(), node.address(), state});
    } else {
      rows.push_back({node.name(), node.address(), state, absl::StrCat(stats.replicas()),
                      Fill(stats.memory_used_bytes(), stats.memory_bytes()),
                      Fill(stats.ssd_used_bytes(), stats.ssd_bytes()), FormatSize(stats.payload_bytes_sent()),
                      FormatSize(stats.payload_bytes_received())});
    }
  }
  return (rows.size() > 1 ? FormatTable(rows) : "") +
         (unlisted > 0 ? Count(unlisted, "more node") + "; --all lists them.\n" : "");
}

absl::Status AnswerMayRestart(const StatusFlags& flags) {
  const std::set<std::string> names = absl::StrSplit(flags.may_restart, ',');
  Instant give_up_at = Now() + flags.wait;
  const Instant at_the_latest = Now() + flags.wait_if_refused;
  absl::StatusOr<std::string> objection;
  using Asker = launch::RestartGate::Asker;
  launch::RestartGate gate(flags.pool.address, flags.pool.identity(),
                           flags.no_reserve ? Asker::kOnlooker : Asker::kRestarter, flags.patience);
  for (;; std::this_thread::sleep_for(kAskAgainAfter)) {
    objection = gate.Ask(names, flags.of_node);
    KVTARN_TRY(objection.status());
    if (objection->empty() || *objection == launch::kOnlyMetaServer) break;
    const Instant now = Now();
    if (gate.at_stake()) give_up_at = std::max(give_up_at, std::min(now + flags.wait, at_the_latest));
    if (now >= give_up_at && (!gate.at_stake() || now >= at_the_latest)) break;
  }
  if (flags.json) {
    const Json json = {{"may_restart", objection->empty()}, {"objection", *objection}};
    absl::PrintF("%s\n", json.dump(2, ' ', false, Json::error_handler_t::replace));
  } else if (objection->empty()) {
    absl::PrintF("Yes, %s may restart now.\n", flags.may_restart);
  } else {
    absl::PrintF("No. %s\n", *objection);
  }
  return objection->empty() ? absl::OkStatus() : absl::UnavailableError("");
}

absl::Status ShowStatus(StatusFlags& flags) {
  if (!flags.server_config.empty()) {
    const absl::StatusOr<ConfiguredServer> server = FindServer(flags.server_config, flags.pool);
    KVTARN_TRY(server.status());
    flags.may_restart = server->name;
    flags.of_node = server->is_node;
  }
  KVTARN_TRY(Resolve(flags.pool));
  if (!flags.may_restart.empty()) return AnswerMayRestart(flags);
  if (flags.wait > 0s) return absl::InvalidArgumentError("--wait goes with --may-restart");
  if (flags.wait_if_refused > 0s)
    return absl::InvalidArgumentError("--wait-if-refused goes with --may-restart");
  if (flags.no_reserve) return absl::InvalidArgumentError("--no-reserve goes with --may-restart");
  const absl::StatusOr<Survey> survey =
      launch::TakeSurvey(flags.pool.address, flags.pool.identity(), flags.patience);
  KVTARN_TRY(survey.status());
  if (flags.json) {
    absl::PrintF("%s", ToJson(*survey));
    return absl::OkStatus();
  }
  absl::PrintF("%s%s", Headline(*survey), Releases(*survey));
  for (const std::string& problem : Problems(*survey)) absl::PrintF("  ! %s\n", problem);
  for (const std::string& remark : Remarks(*survey)) absl::PrintF("  - %s\n", remark);
  absl::PrintF("\n%s", MetaTable(*survey));
  if (!survey->nodes.empty()) absl::PrintF("\n%s", NodeTable(*survey, flags.all));
  return survey->ready() ? absl::OkStatus() : absl::UnavailableError("");
}

}  // namespace

void AddStatusCommand(Command& kvtarn) {
  Command& status = kvtarn.Subcommand("status", "Show the pool's servers, and what is wrong");
  status.Footer(
      "Ready means that every shard has a leader that takes Puts, and all its copies in sync. Exits 3\n"
      "if the pool is not ready; with --json, exits 0 whenever it prints a status.");
  auto& flags = status.Keep<StatusFlags>();
  AddPoolFlags(status, flags.pool);
  status.Add("--json", flags.json, "For scripts, with every counter");
  status.Add("--all", flags.all, "List every node, however many there are");
  status.Add(
      "--timeout", flags.patience,
      "A server that takes longer is shown as down, unless others hear it and it answers a second try");
  // An empty name, as from a variable that is not set, must not pass for a yes.
  status.AddCustom({"--may-restart",
                    "Only say whether these servers or racks may restart now; exits 3 for no", "NAME[,...]",
                    "", [&flags](const std::string& names) {
                      flags.may_restart = names;
                      flags.of_node = false;
                      return names.empty() ? absl::InvalidArgumentError("expected a name") : absl::OkStatus();
                    }});
  status.AddCustom({"--may-restart-config", "The same for the server that has this --config, in its pool",
                    "FILE", "", [&flags](const std::string& file) {
                      flags.server_config = file;
                      return file.empty() ? absl::InvalidArgumentError("expected a file") : absl::OkStatus();
                    }});
  status.Add("--wait", flags.wait, "With --may-restart, wait this long for the answer to be yes", 0s);
  // Keeps a stop hook from stopping a server that the pool cannot spare; that gain was not measured. Off,
  // since it holds up every stop of a pool that is taken down without `kvtarn close`. Turn it on in a stop
  // hook, as the chart and the systemd units do. See journal/closing-a-pool.md.
  status.Add("--wait-if-refused", flags.wait_if_refused,
             "With --may-restart, wait this long while the pool says no; --wait is then for its silence", 0s);
  // Spares other restarts the 10 s for which a yes holds them up; no other gain was measured. Off, since two
  // askers could both be told yes, and together lose objects. Turn it on only in a script that restarts
  // nothing. See journal/bugs/gate-two-askers.md.
  status.Add("--no-reserve", flags.no_reserve,
             "With --may-restart, only look: a yes then holds up no other restart");
  status.Run([&flags] { return ShowStatus(flags); });
}

}  // namespace kvtarn::cli
