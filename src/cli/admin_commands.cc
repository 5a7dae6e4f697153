// explain, retire and recover: looking after a pool.
#include <absl/strings/escaping.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>

#include <thread>

#include "base/status.h"
#include "base/timing.h"
#include "base/units.h"
#include "cli/admin_flags.h"
#include "cli/commands.h"
#include "cli/drain_commands.h"
#include "cli/patterns.h"
#include "cli/pool_flags.h"
#include "cli/table.h"
#include "launch/local_pool.h"
#include "launch/survey.h"
#include "launch/usage.h"
#include "meta/control/gateway.h"
#include "net/ask.h"
#include "net/clock.h"
#include "wire/convert.h"

namespace kvtarn::cli {
namespace {

using launch::Survey;

// What the user may have meant, if the leader knows nothing of the key.
std::string Hint(const AdminFlags& flags, const net::Identity& identity) {
  const KeyFlags& key = flags.key;
  if (!key.hex && key.bytes.size() >= 16 && IsHex(key.bytes))
    return "If this is a binary key in hexadecimal, as an engine's adapter logs them, add --hex.\n";
  const auto listing = launch::ListNamespaces(flags.pool.address, identity, key.name_space, 1s);
  if (!listing.ok() || !listing->omission.empty() ||
      (!listing->namespaces.empty() && listing->namespaces[0].objects() > 0))
    return "";
  return absl::StrCat("The namespace '", key.name_space,
                      "' holds nothing at all. `kvtarn namespaces` lists those that do.\n");
}

struct Explained {
  wire::Explanation explanation;
  std::string shard;  // Its number, and who leads it.
};

// The shard may change hands meanwhile, so each attempt begins with the map.
absl::StatusOr<Explained> AskLeader(const std::string& addresses, const net::Identity& identity, Key key) {
  wire::Message question;
  ToWire(key, question.mutable_explain()->mutable_key());
  const Instant began = Now();
  for (;; std::this_thread::sleep_for(kPollInterval)) {
    const absl::StatusOr<wire::ShardMap> map = launch::AskForMap(addresses, identity, 1s);
    KVTARN_TRY(map.status());
    question.set_pool(map->pool());
    const uint32_t shard = Raw(ShardOf(key, map->shards_size()));
    const std::string& leader = map->shards(shard).leader();
    const auto server = std::ranges::find(map->servers(), leader, &wire::ShardMap::Server::address);
    const Duration patience = std::min<Duration>(1s + (Now() - began), kAskPatience);
    const wire::Message answer = net::AskMeta(leader, identity, question, patience).value_or(wire::Message());
    if (answer.has_explanation() && server != map->servers().end())
      return Explained{answer.explanation(), absl::StrCat(shard, ", led by ", server->name())};
    if (Now() >= began + kAskPatience)
      return absl::UnavailableError(absl::StrCat("it misses: no leader answers for its shard, ", shard));
  }
}

// It asks only what a tenant's token may ask.
absl::Status Explain(AdminFlags& flags) {
  KVTARN_TRY(Resolve(flags.key));
  KVTARN_TRY(Resolve(flags.pool));
  net::Identity identity = flags.pool.identity();
  identity.name_space = flags.key.name_space;
  const Key key = HashKey(flags.key.name_space, flags.key.bytes).key;
  const absl::StatusOr<Explained> answer = AskLeader(flags.pool.address, identity, key);
  KVTARN_TRY(answer.status());

  const wire::Explanation& found = answer->explanation;
  std::vector<std::vector<std::string>> rows = {{"  digest", ToString(key)}, {"  shard", answer->shard}};
  if (found.replicas_size() > 0) {
    const Duration lease = FromMicros(found.leased_for_us());
    const Duration idle = FromMicros(found.idle_us());
    const uint64_t unpacked =
        uint64_t{found.object().unpacked_bytes()} * FromWire(found.object()).key_count();
    rows.push_back({"  size", FormatSize(found.object().size_bytes()) +
                                  (unpacked > 0 ? ", packed from " + FormatSize(unpacked) : "")});
    rows.push_back(
        {"  last use", idle > 0s ? FormatDuration(idle) + " ago" : "none that its leader knows of"});
    rows.push_back({"  leased", lease > 0s ? "for another " + FormatDuration(lease) : "no"});
  }
  const Object object = FromWire(found.object());
  std::set<uint32_t> pieces_up;
  for (const wire::Explanation::Replica& replica : found.replicas()) {
    const ReplicaId id{replica.location().replica()};
    const std::string what = !object.has_parity()  ? ""
                             : object.IsParity(id) ? " (parity)"
                                                   : absl::StrCat(" (piece ", object.PieceOf(id) + 1, ")");
    rows.push_back(
        {"  replica", absl::StrCat(replica.location().tier() == wire::SSD ? "SSD" : "memory", " of ",
                                   replica.node_name(), replica.node_up() ? "" : ", which is absent", what)});
    if (replica.node_up()) pieces_up.insert(object.PieceOf(id));
  }
  absl::PrintF("%s\n%s", found.summary(), FormatTable(rows));
  if (found.replicas().empty()) absl::PrintF("%s", Hint(flags, identity));
  return pieces_up.size() >= object.data_pieces && !found.held() ? absl::OkStatus() : absl::NotFoundError("");
}

absl::Status NotDead(const std::string& name) {
  return absl::InvalidArgumentError(name + " is not dead: it has just answered");
}

// A server that died, or was paused or cut off, a moment ago still counts as heard. So a refusal to call it
// dead is not final at once.
absl::StatusOr<wire::Message> OrderRetirement(const AdminFlags& flags, const Address& server,
                                              const wire::Message& order) {
  for (const Instant until = Now() + 2 * Timing().node_absent;; std::this_thread::sleep_for(kPollInterval)) {
    absl::StatusOr<wire::Message> answer = net::AskMeta(server, flags.pool.identity(), order, kAskPatience);
    if (!answer.ok() || answer->meta_status().refusal().empty() || !flags.dead || Now() >= until)
      return answer;
  }
}

absl::Status RetireMeta(AdminFlags& flags, const Survey& survey, const Survey::Meta& leaver) {
  const auto stayer =
      std::ranges::find_if(survey.meta, [&](const auto& m) { return m.up && m.name != leaver.name; });
  if (stayer == survey.meta.end()) return absl::FailedPreconditionError("no other metadata server is up");
  if (leaver.up && flags.dead) return NotDead(leaver.name);
  wire::Message order;
  order.set_pool(survey.map.pool());
  order.mutable_retire()->set_server(leaver.name);
  order.mutable_retire()->set_dead(flags.dead);
  const auto ask = [&](const std::string& address, const wire::Message& question) {
    return net::AskMeta(address, flags.pool.identity(), question, kAskPatience);
  };
  const absl::StatusOr<wire::Message> taken = OrderRetirement(flags, stayer->address, order);
  KVTARN_TRY(taken.status());
  if (const std::string& why = taken->meta_status().refusal(); !why.empty())
    return absl::FailedPreconditionError(why);

  wire::Message question;
  question.mutable_status_request();
  KVTARN_TRY(CountDown(flags, "shard copies", [&]() -> std::optional<uint64_t> {
    // Any of the others may have left as well, or have restarted and have yet to join the pool.
    wire::ShardMap map;
    for (const Survey::Meta& other : survey.meta) {
      if (other.up && other.name != leaver.name && map.pool() != survey.map.pool())
        map = ask(other.address, question).value_or(wire::Message()).meta_status().map();
    }
    if (map.pool() != survey.map.pool()) return std::nullopt;
    if (std::ranges::none_of(map.servers(), [&](const auto& s) { return s.name() == leaver.name; })) return 0;
    const uint32_t copies = ask(leaver.address, question).value_or(wire::Message()).meta_status().in_sync();
    return copies > 0 ? std::optional(copies) : std::nullopt;
  }));
  absl::PrintF("%s is retired\n", flags.name);
  return absl::OkStatus();
}

// As for a metadata server, a refusal is not final at once.
absl::Status CallNodeDead(const AdminFlags& flags, const Survey& survey) {
  for (const Instant until = Now() + 2 * Timing().node_absent;; std::this_thread::sleep_for(kPollInterval)) {
    absl::Status status = Order(flags, survey, wire::NodeOrder::RETIRE);
    if (!absl::IsInvalidArgument(status) || Now() >= until) return status;
  }
}

// Whoever mistyped the name of a metadata server must not be left to believe that it is fenced.
absl::Status RetireDeadNode(const AdminFlags& flags, const Survey& survey) {
  if (const auto node = std::ranges::find(survey.nodes, flags.name, &wire::NodeStatus::name);
      node != survey.nodes.end() || HasDrainOrder(flags, survey)) {
    if (node != survey.nodes.end() && node->up()) return NotDead(flags.name);
    KVTARN_TRY(CallNodeDead(flags, survey));
    absl::PrintF("%s is retired. What it held is copied again from the other nodes, if they have it.\n",
                 flags.name);
    return absl::OkStatus();
  }
  if (!flags.pool.dir.empty()) {  // The pool may have forgotten it, and pool.json not.
    launch::PoolFile local = launch::LoadPoolFile(flags.pool.dir).value_or(launch::PoolFile());
    const launch::Process* process = local.Find(flags.name);
    if (process != nullptr && process->role != launch::Role::kEtcd) return absl::OkStatus();
  }
  return absl::InvalidArgumentError(
      absl::StrCat("the pool has no metadata server or node '", flags.name, "'; see `kvtarn status`"));
}

absl::Status Retire(AdminFlags& flags) {
  KVTARN_TRY(ResolveAsOwner(flags));
  const absl::StatusOr<Survey> survey =
      launch::ToChange(launch::TakeSurvey(flags.pool.address, flags.pool.identity()));
  KVTARN_TRY(survey.status());
  const auto server = std::ranges::find(survey->meta, flags.name, &Survey::Meta::name);
  const bool is_node = std::ranges::count(survey->nodes, flags.name, &wire::NodeStatus::name) > 0;
  if (server != survey->meta.end() && server->up && flags.dead && is_node) {
    // Of the two, only the node can be dead. The process that --dir has under this name is the other.
    KVTARN_TRY(RetireDeadNode(flags, *survey));
    absl::PrintF("That was the node. The metadata server of that name is running, and stays in the pool.\n");
    return absl::OkStatus();
  }
  if (server != survey->meta.end()) {
    KVTARN_TRY(RetireMeta(flags, *survey, *server));
    if (is_node)
      absl::PrintF("That was the metadata server. To retire the node of that name too, run this again.\n");
  } else {
    KVTARN_TRY(flags.dead ? RetireDeadNode(flags, *survey) : Drain(flags, *survey));
  }
  if (flags.pool.dir.empty()) return absl::OkStatus();
  KVTARN_TRY(launch::RemoveServer(flags.pool.dir, flags.name));
  absl::PrintF("%s is stopped, and no longer in %s\n", flags.name, flags.pool.dir);
  return absl::OkStatus();
}

void AddExplain(Command& kvtarn) {
  Command& explain = kvtarn.Subcommand("explain", "Say where a key is, or why it misses");
  explain.Footer("Exits 1 if the key would miss. It takes no lease, and does not count as a use.");
  auto& flags = explain.Keep<AdminFlags>();
  AddPoolFlags(explain, flags.pool);
  AddKey(explain, flags.key);
  explain.Run([&flags] { return Explain(flags); });
}

void AddRetire(Command& kvtarn) {
  Command& retire = kvtarn.Subcommand("retire", "Take a server out of the pool for good");
  retire.Footer(
      "It waits until the server holds nothing. With --dir it then stops the process; otherwise, you do.");
  AdminFlags& flags = AddMovingFlags(retire, "SERVER", "The name of a metadata server or a node");
  retire.Add("--dead", flags.dead, "You vouch that it has stopped and will not resume");
  retire.Run([&flags] { return Retire(flags); });
}

}  // namespace

void AddAdminCommands(Command& kvtarn) {
  AddExplain(kvtarn);
  AddDrainCommands(kvtarn);
  AddRetire(kvtarn);
  AddRecoverCommand(kvtarn);
}

}  // namespace kvtarn::cli
