// namespaces and clear: looking after whole namespaces, and whole tenants.
#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "base/key.h"
#include "base/namespaces.h"
#include "base/status.h"
#include "base/token.h"
#include "base/units.h"
#include "cli/commands.h"
#include "cli/patterns.h"
#include "cli/pool_flags.h"
#include "cli/table.h"
#include "launch/problems.h"
#include "launch/usage.h"
#include "net/ask.h"
#include "net/clock.h"

namespace kvtarn::cli {
namespace {

using Json = nlohmann::ordered_json;
using launch::Count;

constexpr Duration kServerPatience = 2s;

struct NamespaceFlags {
  PoolFlags pool;
  std::string pattern = "*";
  bool json = false;
  Duration timeout = 5s;
};

std::string NameOf(const wire::Usage& usage) {
  return usage.name().empty() ? absl::StrFormat("#%016x", usage.id()) : usage.name();
}

Json ToJson(const wire::Usage& usage) {
  const Json age = usage.evictions() == 0 ? Json() : Json(usage.eviction_age_s() / usage.evictions());
  return {{"name", NameOf(usage)},
          {"objects", usage.objects()},
          {"bytes", usage.bytes()},
          {"stored_bytes", usage.stored_bytes()},
          {"hits", usage.hits()},
          {"misses",
           {{"unknown", usage.misses_unknown()},
            {"writing", usage.misses_writing()},
            {"absent", usage.misses_absent()},
            {"rebuilding", usage.misses_rebuilding()},
            {"held", usage.misses_held()}}},
          {"evictions", usage.evictions()},
          {"mean_eviction_age_s", age}};
}

std::vector<std::string> ToRow(const std::string& name, const wire::Usage& usage) {
  std::string misses = absl::StrCat(launch::MissesOf(usage));
  // The usual miss is of a key that was never put, or has been evicted.
  for (const auto& [reason, count] : {std::pair("being written", usage.misses_writing()),
                                      {"node absent", usage.misses_absent()},
                                      {"rebuilding", usage.misses_rebuilding()},
                                      {"held", usage.misses_held()}}) {
    if (count > 0) absl::StrAppend(&misses, " (", count, " ", reason, ")");
  }
  const auto age =
      std::chrono::duration<double>(usage.eviction_age_s() / std::max<double>(usage.evictions(), 1));
  return {Printable(name),
          absl::StrCat(usage.objects()),
          FormatSize(usage.bytes()),
          FormatSize(usage.stored_bytes()),
          absl::StrCat(usage.hits()),
          misses,
          absl::StrCat(usage.evictions()),
          usage.evictions() == 0 ? "-" : FormatDuration(std::chrono::duration_cast<Duration>(age))};
}

// A tenant with several namespaces gets a row for its total, after them.
std::string ToTable(const std::vector<wire::Usage>& namespaces) {
  std::vector<std::vector<std::string>> rows = {
      {"NAMESPACE", "OBJECTS", "BYTES", "SPACE", "HITS", "MISSES", "EVICTED", "IDLE WHEN EVICTED"}};
  for (auto first = namespaces.begin(), next = first; first != namespaces.end(); first = next) {
    const std::string tenant = TenantPattern(NameOf(*first));
    wire::Usage total;
    for (; next != namespaces.end() && TenantPattern(NameOf(*next)) == tenant; ++next) {
      rows.push_back(ToRow(NameOf(*next), *next));
      launch::operator+=(total, *next);
    }
    if (next - first > 1) rows.push_back(ToRow(tenant, total));
  }
  return FormatTable(rows);
}

absl::Status List(NamespaceFlags& flags) {
  KVTARN_TRY(CheckPattern(flags.pattern));
  KVTARN_TRY(Resolve(flags.pool));
  const absl::StatusOr<net::Identity> identity = IdentityToRead(flags.pool, flags.pattern);
  KVTARN_TRY(identity.status());
  const auto listing = launch::ListNamespaces(flags.pool.address, *identity, flags.pattern, kServerPatience);
  KVTARN_TRY(listing.status());
  if (flags.json) {
    Json json = Json::array();
    for (const wire::Usage& usage : listing->namespaces) json.push_back(ToJson(usage));
    absl::PrintF("%s\n", json.dump(2, ' ', false, Json::error_handler_t::replace));
  } else if (listing->namespaces.empty()) {
    absl::PrintF("No namespace that matches '%s' holds anything, or has been asked for anything.\n",
                 flags.pattern);
  } else {
    absl::PrintF("%s", ToTable(listing->namespaces));
  }
  return listing->omission.empty() ? absl::OkStatus() : absl::UnavailableError(listing->omission);
}

// Asks the servers in turn until one has an answer that `is_final` accepts. The request must be safe to
// repeat.
absl::StatusOr<wire::Message> AskAny(const wire::ShardMap& map, const net::Identity& identity,
                                     const wire::Message& request, Instant deadline,
                                     bool (*is_final)(const wire::Message&)) {
  for (int turn = 0; Now() < deadline && map.servers_size() > 0; ++turn) {
    const Address& server = map.servers(turn % map.servers_size()).address();
    const Duration patience = std::min<Duration>(kServerPatience, deadline - Now());
    absl::StatusOr<wire::Message> answer = net::AskMeta(server, identity, request, patience);
    if (answer.ok() ? is_final(*answer) : !absl::IsUnavailable(answer.status())) return answer;
    std::this_thread::sleep_for(50ms);
  }
  return absl::UnavailableError("the pool did not confirm it in time; see `kvtarn status`, and try again");
}

// The two steps of wire::ClearNamespace.
absl::Status SendClear(const NamespaceFlags& flags, const net::Identity& identity) {
  const absl::StatusOr<wire::ShardMap> map = launch::AskForMap(flags.pool.address, identity, kServerPatience);
  KVTARN_TRY(map.status());
  wire::Message request;
  request.set_pool(map->pool());
  wire::ClearNamespace& clear = *request.add_clears();
  IsPrefixPattern(flags.pattern) ? clear.set_pattern(flags.pattern)
                                 : clear.set_name_space(Raw(HashNamespace(flags.pattern)));
  const auto is_final = [](const wire::Message& answer) {
    return answer.cutoffs_size() + answer.dones_size() > 0;
  };
  for (const Instant deadline = Now() + flags.timeout;;) {
    const absl::StatusOr<wire::Message> answer = AskAny(*map, identity, request, deadline, is_final);
    KVTARN_TRY(answer.status());
    if (answer->dones().empty()) {
      clear.set_cutoff(answer->cutoffs(0).generation());
      continue;
    }
    const std::string& refusal = answer->dones(0).refusal();
    return refusal.empty() ? absl::OkStatus() : absl::FailedPreconditionError(refusal);
  }
}

absl::Status Clear(NamespaceFlags& flags) {
  KVTARN_TRY(CheckPattern(flags.pattern));
  KVTARN_TRY(Resolve(flags.pool));
  if (const Scope scope = ScopeOf(flags.pool);
      scope.level < Scope::Level::kWrite || !scope.Covers(flags.pattern))
    return absl::PermissionDeniedError(absl::StrCat("this token may not clear '", flags.pattern, "'"));
  net::Identity identity = flags.pool.identity();
  identity.name_space = flags.pattern;
  const auto before = launch::ListNamespaces(flags.pool.address, identity, flags.pattern, kServerPatience);
  KVTARN_TRY(before.status());
  // Even if it seems empty, since a node that is away may hold some of it.
  KVTARN_TRY(SendClear(flags, identity));

  uint64_t objects = 0, namespaces = 0;
  for (const wire::Usage& usage : before->namespaces) {
    objects += usage.objects();
    namespaces += usage.objects() > 0;
  }
  if (!before->omission.empty() || (before->has_nameless && objects == 0)) {
    absl::PrintF("cleared '%s'\n", flags.pattern);
  } else if (objects == 0) {
    absl::PrintF("'%s' held nothing; `kvtarn namespaces` lists those that do\n", flags.pattern);
  } else {
    absl::PrintF("cleared %s in %s\n", Count(objects, "object"), Count(namespaces, "namespace"));
  }
  if (before->has_nameless) WarnOfNameless(flags.pattern);
  return absl::OkStatus();
}

}  // namespace

void AddNamespaceCommands(Command& kvtarn) {
  Command& clear = kvtarn.Subcommand("clear", "Remove everything in a namespace, or in a tenant, for good");
  auto& clear_flags = clear.Keep<NamespaceFlags>();
  clear_flags.pattern.clear();
  clear.Add("NAMESPACE", clear_flags.pattern, "Its name; or a prefix and a *, as in 'chat/*'").Required();
  AddPoolFlags(clear, clear_flags.pool);
  clear.Add("--timeout", clear_flags.timeout, "Give up after this long");
  clear.Run([&clear_flags] { return Clear(clear_flags); });

  Command& list =
      kvtarn.Subcommand("namespaces", "Show what each namespace holds, and how it hits and misses");
  list.Footer(
      "BYTES are the objects' own, and SPACE includes their other replicas. Hits, misses and evictions are\n"
      "counted since the metadata servers started. A tenant's token sees only its own namespaces. If two\n"
      "engines should share one and do not, `python -m kvtarn.engines diff` says which setting differs.");
  auto& list_flags = list.Keep<NamespaceFlags>();
  list.Add("PATTERN", list_flags.pattern, "A name; or a prefix and a *, as in 'chat/*'");
  AddPoolFlags(list, list_flags.pool);
  list.Add("--json", list_flags.json, "For scripts");
  list.Run([&list_flags] { return List(list_flags); });
}

}  // namespace kvtarn::cli
