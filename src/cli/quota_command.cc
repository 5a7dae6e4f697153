// quota: setting, removing and showing the limits on what tenants may hold.
#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>

#include "base/namespaces.h"
#include "base/status.h"
#include "base/units.h"
#include "cli/limit_command.h"
#include "launch/set_quota.h"

namespace kvtarn::cli {
namespace {

class QuotaCommand : public LimitCommand {
 public:
  QuotaCommand() : LimitCommand({"quota", "quota", "SIZE", "256GiB"}) {}

  void AddTo(Command& command) {
    AddPattern(command);
    // A size whose unit was forgotten would evict all that the tenant has.
    command.AddSize("SIZE", limit_bytes_, "Its new limit", 4 << 10).default_text.clear();
    AddFlagsAndRun(command);
  }

 private:
  bool HasValue() const override { return limit_bytes_ > 0; }
  bool IsSet(const launch::Listing& listing) const override {
    return std::ranges::count(listing.quotas, pattern(), &wire::QuotaUsage::pattern) > 0;
  }

  absl::Status Set(const wire::ShardMap& map, const net::Identity& identity,
                   const launch::Listing& before) const override {
    KVTARN_TRY(launch::SetQuota(map, identity, pattern(), limit_bytes_, timeout()));
    if (!HasValue()) {
      absl::PrintF("'%s' now has no limit\n", Printable(pattern()));
      return absl::OkStatus();
    }
    uint64_t held = 0;
    for (const wire::Usage& usage : before.namespaces) held += usage.stored_bytes();
    absl::PrintF("'%s' may take %s, and takes %s%s\n", Printable(pattern()), FormatSize(limit_bytes_),
                 FormatSize(held), held > limit_bytes_ ? ", so its coldest objects are being evicted" : "");
    if (held == 0) WarnIfOneNamespace();
    return absl::OkStatus();
  }

  Shown Describe(const launch::Listing& listing) const override {
    Shown shown{.rows = {{"PREFIX", "LIMIT", "USED", "", "EVICTED"}}};
    for (const wire::QuotaUsage& quota : listing.quotas) {
      shown.json.push_back({{"prefix", quota.pattern()},
                            {"limit_bytes", quota.limit_bytes()},
                            {"used_bytes", quota.used_bytes()},
                            {"evictions", quota.evictions()}});
      const double share = static_cast<double>(quota.used_bytes()) / static_cast<double>(quota.limit_bytes());
      shown.rows.push_back({Printable(quota.pattern()), FormatSize(quota.limit_bytes()),
                            FormatSize(quota.used_bytes()), absl::StrFormat("%.0f%%", 100 * share),
                            absl::StrCat(quota.evictions())});
    }
    return shown;
  }

  uint64_t limit_bytes_ = 0;
};

}  // namespace

void AddQuotaCommand(Command& kvtarn) {
  Command& quota = kvtarn.Subcommand("quota", "Set, show or remove a limit on what a tenant may hold");
  quota.Footer(
      "A tenant at its limit evicts its own coldest objects. SIZE is the space that its objects take, in "
      "memory\n"
      "and on SSD, with their parity, replicas and fan-out copies. Without SIZE or --remove, this shows the\n"
      "quotas within PREFIX, or all of them. A tenant's token can see its own, and change none.");
  quota.Keep<QuotaCommand>().AddTo(quota);
}

}  // namespace kvtarn::cli
