// quota: setting, removing and showing the limits on what tenants may hold.
#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>

#include <nlohmann/json.hpp>

#include "base/namespaces.h"
#include "base/status.h"
#include "base/units.h"
#include "cli/commands.h"
#include "cli/patterns.h"
#include "cli/table.h"
#include "launch/set_quota.h"
#include "launch/usage.h"

namespace kvtarn::cli {
namespace {

using Json = nlohmann::ordered_json;

constexpr Duration kServerPatience = 2s;

struct QuotaFlags {
  PoolFlags pool;
  std::string pattern;
  uint64_t limit_bytes = 0;
  bool remove = false;
  bool json = false;
  Duration timeout = 5s;
};

absl::Status Change(const QuotaFlags& flags) {
  if (ScopeOf(flags.pool).level != Scope::Level::kPool)
    return absl::PermissionDeniedError("only the pool's own token may change a quota");
  const net::Identity identity = flags.pool.identity();
  const absl::StatusOr<wire::ShardMap> map =
      launch::AskForMap(flags.pool.address, identity, kServerPatience, launch::Purpose::kChange);
  KVTARN_TRY(map.status());
  const auto before = launch::ListNamespaces(flags.pool.address, identity, flags.pattern, kServerPatience);
  KVTARN_TRY(before.status());
  const std::string name = absl::StrCat("'", Printable(flags.pattern), "'");
  if (flags.remove && std::ranges::count(before->quotas, flags.pattern, &wire::QuotaUsage::pattern) == 0) {
    if (before->omission.empty())
      return absl::NotFoundError(absl::StrCat(name, " has no quota; `kvtarn quota` lists those that do"));
  }
  KVTARN_TRY(launch::SetQuota(*map, identity, flags.pattern, flags.limit_bytes, flags.timeout));
  if (flags.remove) {
    absl::PrintF("%s now has no limit\n", name);
    return absl::OkStatus();
  }
  uint64_t held = 0;
  for (const wire::Usage& usage : before->namespaces) held += usage.stored_bytes();
  absl::PrintF("%s may take %s, and takes %s%s\n", name, FormatSize(flags.limit_bytes), FormatSize(held),
               held > flags.limit_bytes ? ", so its coldest objects are being evicted" : "");
  if (!IsPrefixPattern(flags.pattern) && held == 0)
    absl::PrintF("That is one namespace. For a whole tenant, write '%s/*'.\n",
                 Printable(TenantOf(flags.pattern)));
  return absl::OkStatus();
}

absl::Status Show(const QuotaFlags& flags) {
  const absl::StatusOr<net::Identity> identity = IdentityToRead(flags.pool, flags.pattern);
  KVTARN_TRY(identity.status());
  const auto listing = launch::ListNamespaces(flags.pool.address, *identity, flags.pattern, kServerPatience);
  KVTARN_TRY(listing.status());
  Json json = Json::array();
  std::vector<std::vector<std::string>> rows = {{"PREFIX", "LIMIT", "USED", "", "EVICTED"}};
  for (const wire::QuotaUsage& quota : listing->quotas) {
    json.push_back({{"prefix", quota.pattern()},
                    {"limit_bytes", quota.limit_bytes()},
                    {"used_bytes", quota.used_bytes()},
                    {"evictions", quota.evictions()}});
    const double share = static_cast<double>(quota.used_bytes()) / static_cast<double>(quota.limit_bytes());
    rows.push_back({Printable(quota.pattern()), FormatSize(quota.limit_bytes()),
                    FormatSize(quota.used_bytes()), absl::StrFormat("%.0f%%", 100 * share),
                    absl::StrCat(quota.evictions())});
  }
  if (flags.json) {
    absl::PrintF("%s\n", json.dump(2, ' ', false, Json::error_handler_t::replace));
  } else if (listing->quotas.empty()) {
    absl::PrintF("There is no quota within '%s'.\n", Printable(flags.pattern));
  } else {
    absl::PrintF("%s", FormatTable(rows));
  }
  return listing->omission.empty() ? absl::OkStatus() : absl::UnavailableError(listing->omission);
}

absl::Status Quota(QuotaFlags& flags) {
  const bool changes = flags.remove || flags.limit_bytes > 0;
  if (flags.remove && flags.limit_bytes > 0)
    return absl::InvalidArgumentError("give a SIZE or --remove, not both");
  if (changes && flags.pattern.empty())
    return absl::InvalidArgumentError("say whose quota, as in `kvtarn quota 'chat/*' 256GiB`");
  if (changes && flags.json) return absl::InvalidArgumentError("--json is only for showing quotas");
  if (flags.pattern.empty()) flags.pattern = "*";
  KVTARN_TRY(CheckPattern(flags.pattern));
  KVTARN_TRY(Resolve(flags.pool));
  return changes ? Change(flags) : Show(flags);
}

}  // namespace

void AddQuotaCommand(Command& kvtarn) {
  Command& quota = kvtarn.Subcommand("quota", "Set, show or remove a limit on what a tenant may hold");
  quota.Footer(
      "A tenant at its limit evicts its own coldest objects. SIZE is the space that its objects take, in "
      "memory\n"
      "and on SSD, with their parity, replicas and fan-out copies. Without SIZE or --remove, this shows the\n"
      "quotas within PREFIX, or all of them. A tenant's token can see its own, and change none.");
  auto& flags = quota.Keep<QuotaFlags>();
  quota.Add("PREFIX", flags.pattern, "A prefix and a *, as in 'chat/*'; or one namespace's name");
  // A size whose unit was forgotten would evict all that the tenant has.
  quota.AddSize("SIZE", flags.limit_bytes, "Its new limit", 4 << 10).default_text.clear();
  AddPoolFlags(quota, flags.pool);
  quota.Add("--remove", flags.remove, "Take its limit away");
  quota.Add("--json", flags.json, "For scripts");
  quota.Add("--timeout", flags.timeout, "Give up after this long");
  quota.Run([&flags] { return Quota(flags); });
}

}  // namespace kvtarn::cli
