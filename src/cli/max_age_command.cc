// max-age: setting, removing and showing how old the objects of a tenant may grow.
#include <absl/strings/ascii.h>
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

struct MaxAgeFlags {
  PoolFlags pool;
  std::string pattern;
  Duration age{};
  bool remove = false;
  bool json = false;
  Duration timeout = 5s;
};

// A number whose unit was forgotten would take all that the tenant has. So would an M that stood for months.
absl::Status ParseAge(const std::string& text, Duration& age) {
  const std::optional<Duration> parsed = ParseDuration(text);
  if (!parsed || !absl::ascii_isalpha(text.back()) || text.back() == 'M' || *parsed < 1s ||
      *parsed > 365 * 24h) {
    return absl::InvalidArgumentError(
        absl::StrCat("expected a time from 1s to 365d with its unit, such as 24h, not '", text, "'"));
  }
  age = *parsed;
  return absl::OkStatus();
}

void SayWhatHolds(const MaxAgeFlags& flags, const launch::Listing& before) {
  const std::string name = Printable(flags.pattern);
  if (flags.remove) {
    absl::PrintF("'%s' now has no greatest age of its own\n", name);
  } else {
    absl::PrintF("nothing in '%s' is read once it is %s old\n", name, FormatDuration(flags.age));
  }
  for (const auto& [other, age] : before.max_ages) {
    if (other != flags.pattern && (flags.remove || age < flags.age))
      absl::PrintF("'%s' is still held to %s.\n", Printable(other), FormatDuration(age));
  }
  if (!flags.remove && !IsPrefixPattern(flags.pattern) && before.namespaces.empty())
    absl::PrintF("That is one namespace. For a whole tenant, write '%s/*'.\n",
                 Printable(TenantOf(flags.pattern)));
}

absl::Status Change(const MaxAgeFlags& flags) {
  if (ScopeOf(flags.pool).level != Scope::Level::kPool)
    return absl::PermissionDeniedError("only the pool's own token may change a greatest age");
  const net::Identity identity = flags.pool.identity();
  const absl::StatusOr<wire::ShardMap> map =
      launch::AskForMap(flags.pool.address, identity, kServerPatience, launch::Purpose::kChange);
  KVTARN_TRY(map.status());
  const auto before = launch::ListNamespaces(flags.pool.address, identity, flags.pattern, kServerPatience);
  KVTARN_TRY(before.status());
  if (flags.remove && !before->max_ages.contains(flags.pattern) && before->omission.empty()) {
    return absl::NotFoundError(absl::StrCat("'", Printable(flags.pattern),
                                            "' has no greatest age; `kvtarn max-age` lists those that do"));
  }
  KVTARN_TRY(launch::SetMaxAge(*map, identity, flags.pattern, flags.age, flags.timeout));
  SayWhatHolds(flags, *before);
  return absl::OkStatus();
}

absl::Status Show(const MaxAgeFlags& flags) {
  const absl::StatusOr<net::Identity> identity = IdentityToRead(flags.pool, flags.pattern);
  KVTARN_TRY(identity.status());
  const auto listing = launch::ListNamespaces(flags.pool.address, *identity, flags.pattern, kServerPatience);
  KVTARN_TRY(listing.status());
  Json json = Json::array();
  std::vector<std::vector<std::string>> rows = {{"PREFIX", "MAX AGE"}};
  for (const auto& [pattern, age] : listing->max_ages) {
    json.push_back({{"prefix", pattern}, {"max_age_seconds", ToSeconds(age)}});
    rows.push_back({Printable(pattern), FormatDuration(age)});
  }
  if (flags.json) {
    absl::PrintF("%s\n", json.dump(2, ' ', false, Json::error_handler_t::replace));
  } else if (listing->max_ages.empty()) {
    absl::PrintF("Nothing within '%s' has a greatest age.\n", Printable(flags.pattern));
  } else {
    absl::PrintF("%s", FormatTable(rows));
  }
  return listing->omission.empty() ? absl::OkStatus() : absl::UnavailableError(listing->omission);
}

absl::Status MaxAge(MaxAgeFlags& flags) {
  const bool changes = flags.remove || flags.age > 0s;
  if (flags.remove && flags.age > 0s)
    return absl::InvalidArgumentError("give a DURATION or --remove, not both");
  if (changes && flags.pattern.empty())
    return absl::InvalidArgumentError("say whose objects, as in `kvtarn max-age 'chat/*' 24h`");
  if (changes && flags.json) return absl::InvalidArgumentError("--json is only for showing greatest ages");
  if (flags.pattern.empty()) flags.pattern = "*";
  KVTARN_TRY(CheckPattern(flags.pattern));
  KVTARN_TRY(Resolve(flags.pool));
  return changes ? Change(flags) : Show(flags);
}

}  // namespace

void AddMaxAgeCommand(Command& kvtarn) {
  Command& command =
      kvtarn.Subcommand("max-age", "Set, show or remove the greatest age of a tenant's objects");
  command.Footer(
      "An object's age counts from its Put. Once it is that old it misses, and its space is freed. This\n"
      "holds at once for what is stored already. What release 0.5.0 or an earlier one stored counts as\n"
      "too old. Where prefixes overlap, the least age holds. Without DURATION or --remove, this shows the\n"
      "ages that bear on PREFIX, or all of them. A tenant's token can see its own, and change none.");
  auto& flags = command.Keep<MaxAgeFlags>();
  command.Add("PREFIX", flags.pattern, "A prefix and a *, as in 'chat/*'; or one namespace's name");
  command.AddCustom({"DURATION", "Such as 20s, 24h or 30d", "TIME", "",
                     [&flags](const std::string& text) { return ParseAge(text, flags.age); }});
  AddPoolFlags(command, flags.pool);
  command.Add("--remove", flags.remove, "Take its greatest age away");
  command.Add("--json", flags.json, "For scripts");
  command.Add("--timeout", flags.timeout, "Give up after this long");
  command.Run([&flags] { return MaxAge(flags); });
}

}  // namespace kvtarn::cli
