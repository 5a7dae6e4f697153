// explain, drain, retire and recover: looking after a pool.
#include <absl/strings/escaping.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>

#include <thread>

#include "base/status.h"
#include "base/timing.h"
#include "base/units.h"
#include "cli/commands.h"
#include "cli/patterns.h"
#include "cli/pool_flags.h"
#include "cli/table.h"
#include "launch/local_pool.h"
#include "launch/orders.h"
#include "launch/survey.h"
#include "launch/usage.h"
#include "meta/control/gateway.h"
#include "net/ask.h"
#include "net/clock.h"
#include "wire/convert.h"

namespace kvtarn::cli {
namespace {

using launch::Survey;

constexpr Duration kAskPatience = 5s;
constexpr Duration kPollInterval = 100ms;

struct AdminFlags {
  PoolFlags pool;
  std::string name;  // Of the server.
  KeyFlags key;
  Duration stall = 1min;
  bool cancel = false;
  bool dead = false;
};

absl::StatusOr<Survey> Look(AdminFlags& flags) {
  KVTARN_TRY(Resolve(flags.pool));
  // A server would only hang up on the order, which looks like a failure of the network.
  if (ScopeOf(flags.pool).level != Scope::Level::kPool)
    return absl::PermissionDeniedError("only the pool's own token may drain or retire a server");
  return launch::ToChange(launch::TakeSurvey(flags.pool.address, flags.pool.identity()));
}

// Waits until `left` says none, printing how it goes. Fails if that number has not fallen for `stall`.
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

// Whether the metadata servers agree with a node that says that it is empty. Its heartbeats must have told
// them so too: if it were stopped before the next one, it would be taken for a failure.
bool IsEmptyInTheIndex(const AdminFlags& flags) {
  const absl::StatusOr<Survey> survey = launch::SurveyMeta(flags.pool.address, flags.pool.identity());
  if (!survey.ok() || survey->shards == 0 || survey->unserved_shards() + survey->rebuilding_shards > 0)
    return false;
  const auto unaware = [&](const wire::NodeStatus& node) {
    return node.name() == flags.name && node.up() && !node.emptied();
  };
  const auto lists_it = [&](const wire::MetaStatus::Shard& shard) {
    return std::ranges::count(shard.draining_holders(), flags.name) > 0;
  };
  return !survey->unreachable_holders.contains(flags.name) &&
         std::ranges::none_of(survey->meta, [&](const Survey::Meta& server) {
           return std::ranges::any_of(server.status.nodes(), unaware) ||
                  std::ranges::any_of(server.status.leads(), lists_it);
         });
}

absl::Status Order(const AdminFlags& flags, const Survey& survey, wire::NodeOrder::Kind kind) {
  return launch::GiveOrder(survey.map, flags.pool.identity(), flags.name, kind);
}

// Fails if another node has taken its address.
absl::StatusOr<wire::NodeStatus> AskNodeItself(const AdminFlags& flags, const Address& address) {
  wire::NodeMessage question;
  question.mutable_status_request();
  const absl::StatusOr<wire::NodeMessage> answer =
      net::AskNode(address, flags.pool.identity(), question, kAskPatience);
  KVTARN_TRY(answer.status());
  if (const std::string& name = answer->node_status().name(); name != flags.name) {
    return absl::FailedPreconditionError(
        absl::StrCat("its address, ", address, ", is now that of '", absl::CHexEscape(name),
                     "'. If it is gone for good, use `kvtarn retire --dead`"));
  }
  return answer->node_status();
}

// A node that is running learns of it with its next heartbeat, and until then refuses Puts.
absl::Status CancelDrain(const AdminFlags& flags, const Survey& survey, const Address& address) {
  KVTARN_TRY(Order(flags, survey, wire::NodeOrder::CANCEL));
  const Instant deadline = Now() + kAskPatience;
  const auto drains = [&](const wire::NodeStatus& node) {
    return node.name() == flags.name && node.draining();
  };
  const auto avoids_it = [&](const Survey::Meta& server) {
    return std::ranges::any_of(server.status.nodes(), drains);
  };
  while (
      Now() < deadline &&
      (drains(AskNodeItself(flags, address).value_or(wire::NodeStatus())) ||
       std::ranges::any_of(
           launch::SurveyMeta(flags.pool.address, flags.pool.identity()).value_or(Survey()).meta, avoids_it)))
    std::this_thread::sleep_for(kPollInterval);
  return absl::OkStatus();
}

// A drain stays with a name after the pool has forgotten the node.
bool HasDrainOrder(const AdminFlags& flags, const Survey& survey) {
  return std::ranges::count(survey.map.draining(), flags.name) > 0;
}

absl::Status Drain(AdminFlags& flags, const Survey& survey) {
  const auto node = std::ranges::find(survey.nodes, flags.name, &wire::NodeStatus::name);
  if (node == survey.nodes.end()) {
    if (flags.cancel && HasDrainOrder(flags, survey)) return Order(flags, survey, wire::NodeOrder::CANCEL);
    return absl::InvalidArgumentError(
        absl::StrCat("the pool has no node '", flags.name, "'; see `kvtarn status`"));
  }
  Address address = node->address();
  if (flags.cancel) return CancelDrain(flags, survey, address);
  if (const absl::Status status = AskNodeItself(flags, address).status(); !status.ok()) {
    return absl::Status(status.code(), absl::StrCat(flags.name, " cannot be drained: ", status.message()));
  }
  KVTARN_TRY(Order(flags, survey, wire::NodeOrder::DRAIN));

  // The node may restart meanwhile, at another address.
  KVTARN_TRY(CountDown(flags, "replicas", [&]() -> std::optional<uint64_t> {
    const absl::StatusOr<wire::NodeStatus> answer = AskNodeItself(flags, address);
    if (!answer.ok()) {
      const Survey latest = launch::SurveyMeta(flags.pool.address, flags.pool.identity()).value_or(Survey());
      const auto moved = std::ranges::find(latest.nodes, flags.name, &wire::NodeStatus::name);
      if (moved != latest.nodes.end() && moved->up()) address = moved->address();
      return std::nullopt;
    }
    // A node that has just started counts nothing until it has read its SSD, which it does before it
    // attaches.
    const uint64_t replicas = answer->stats().replicas();
    if (answer->unattached_shards() > 0 || (replicas == 0 && !IsEmptyInTheIndex(flags))) return std::nullopt;
    return replicas;
  }));
  absl::PrintF("%s is empty, and can be stopped\n", flags.name);
  return absl::OkStatus();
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
  const absl::StatusOr<Survey> survey = Look(flags);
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

AdminFlags& AddMovingFlags(Command& command, const std::string& what, const std::string& help) {
  auto& flags = command.Keep<AdminFlags>();
  command.Add(what, flags.name, help).Required();
  AddPoolFlags(command, flags.pool);
  command.Add("--timeout", flags.stall, "Stop waiting once nothing has moved for this long");
  return flags;
}

void AddExplain(Command& kvtarn) {
  Command& explain = kvtarn.Subcommand("explain", "Say where a key is, or why it misses");
  explain.Footer("Exits 1 if the key would miss. It takes no lease, and does not count as a use.");
  auto& flags = explain.Keep<AdminFlags>();
  AddPoolFlags(explain, flags.pool);
  AddKey(explain, flags.key);
  explain.Run([&flags] { return Explain(flags); });
}

void AddDrain(Command& kvtarn) {
  Command& drain =
      kvtarn.Subcommand("drain", "Move a node's replicas to other nodes, and wait until it is empty");
  drain.Footer(
      "The node keeps running. It takes nothing new, even after a restart or a long absence, until the\n"
      "drain is cancelled or the node is retired with --dead.");
  AdminFlags& flags = AddMovingFlags(drain, "NODE", "Its name");
  drain.Add("--cancel", flags.cancel, "Let it take replicas again");
  drain.Run([&flags] {
    const absl::StatusOr<Survey> survey = Look(flags);
    return survey.ok() ? Drain(flags, *survey) : survey.status();
  });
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
  AddDrain(kvtarn);
  AddRetire(kvtarn);
  AddRecoverCommand(kvtarn);
}

}  // namespace kvtarn::cli
