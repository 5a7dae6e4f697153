// max-age: setting, removing and showing how old the objects of a tenant may grow.
#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>

#include "base/namespaces.h"
#include "base/status.h"
#include "base/units.h"
#include "cli/limit_command.h"
#include "cli/patterns.h"
#include "launch/set_quota.h"

namespace kvtarn::cli {
namespace {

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

class MaxAgeCommand : public LimitCommand {
 public:
  MaxAgeCommand() : LimitCommand({"max-age", "greatest age", "DURATION", "24h"}) {}

  void AddTo(Command& command) {
    AddPattern(command);
    command.AddCustom({"DURATION", "Such as 20s, 24h or 30d", "TIME", "",
                       [this](const std::string& text) { return ParseAge(text, age_); }});
    AddFlagsAndRun(command);
  }

 private:
  bool HasValue() const override { return age_ > 0s; }
  bool IsSet(const launch::Listing& listing) const override { return listing.max_ages.contains(pattern()); }

  absl::Status Set(const wire::ShardMap& map, const net::Identity& identity,
                   const launch::Listing& before) const override {
    KVTARN_TRY(launch::SetMaxAge(map, identity, pattern(), age_, timeout()));
    if (HasValue()) {
      absl::PrintF("nothing in '%s' is read once it is %s old\n", Printable(pattern()), FormatDuration(age_));
    } else {
      absl::PrintF("'%s' now has no greatest age of its own\n", Printable(pattern()));
    }
    for (const auto& [other, age] : before.max_ages) {
      if (other != pattern() && (!HasValue() || age < age_))
        absl::PrintF("'%s' is still held to %s.\n", Printable(other), FormatDuration(age));
    }
    if (HasValue() && before.namespaces.empty()) WarnIfOneNamespace();
    if (HasValue() && before.has_nameless) WarnOfNameless(pattern());
    return absl::OkStatus();
  }

  Shown Describe(const launch::Listing& listing) const override {
    Shown shown{.rows = {{"PREFIX", "MAX AGE"}}};
    for (const auto& [prefix, age] : listing.max_ages) {
      shown.json.push_back({{"prefix", prefix}, {"max_age_seconds", ToSeconds(age)}});
      shown.rows.push_back({Printable(prefix), FormatDuration(age)});
    }
    return shown;
  }

  Duration age_{};
};

}  // namespace

void AddMaxAgeCommand(Command& kvtarn) {
  Command& command =
      kvtarn.Subcommand("max-age", "Set, show or remove the greatest age of a tenant's objects");
  command.Footer(
      "An object's age counts from its Put. Once it is that old it misses, and its space is freed. This\n"
      "holds at once for what is stored already. What release 0.5.0 or an earlier one stored counts as\n"
      "too old. Where prefixes overlap, the least age holds. Without DURATION or --remove, this shows the\n"
      "ages that bear on PREFIX, or all of them. A tenant's token can see its own, and change none.");
  command.Keep<MaxAgeCommand>().AddTo(command);
}

}  // namespace kvtarn::cli
