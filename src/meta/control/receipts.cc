#include "meta/control/receipts.h"

#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>

#include <thread>

#include "base/log.h"
#include "meta/control/record.h"
#include "net/clock.h"

namespace kvtarn::meta {
namespace {

constexpr Duration kCallTimeout = 3s;
// A server that has only just paid may be waiting for a silent member.
constexpr Duration kReceiptPatience = kCallTimeout + 1s;

std::string KeyOf(const std::string& name) { return "kvtarn/receipts/" + name; }
std::string HeadingOf(Incarnation payer) { return absl::StrCat(Raw(payer), " "); }

// Empty if none comes in time.
std::string AwaitReceipt(Gateway& gateway, const std::string& name, Incarnation payer) {
  for (const Instant deadline = Now() + kReceiptPatience; Now() < deadline;
       std::this_thread::sleep_for(50ms)) {
    std::string receipt = gateway.Glance(kCallTimeout, KeyOf(name)).value_or("");
    if (receipt.starts_with(HeadingOf(payer))) return receipt;
  }
  return "";
}

}  // namespace

void LeaveReceipt(const EtcdAccess& etcd, const std::string& name, Incarnation self) {
  Gateway gateway(etcd);
  const absl::StatusOr<std::string> earlier = gateway.Glance(kCallTimeout, KeyOf(name));
  if (earlier.ok()) {
    std::string receipt = HeadingOf(self);
    for (const std::string& time : StartTimesOf(etcd, kCallTimeout)) absl::StrAppend(&receipt, time, " ");
    if (gateway.Swap(*earlier, receipt, kCallTimeout, KeyOf(name)).value_or("") == receipt) return;
  }
  KVTARN_LOG(kError, "could not leave a receipt in etcd, so what this server gave back counts as lost");
}

std::optional<uint64_t> DoubtedRestore(const EtcdAccess& etcd, const std::string& record_bytes) {
  const std::optional<PoolRecord> record = ParseRecord(record_bytes);
  const auto has_paid = [](const auto& debtor) { return debtor.second.paid; };
  if (!record || !record->holding || std::ranges::none_of(record->debts.debtors, has_paid))
    return std::nullopt;
  const std::vector<std::string> running = StartTimesOf(etcd, kCallTimeout);
  Gateway gateway(etcd);
  for (const auto& [id, debtor] : record->debts.debtors) {
    if (!debtor.paid) continue;
    const std::string receipt = AwaitReceipt(gateway, debtor.name, id);
    const auto is_named = [&](const std::string& time) {
      return absl::StrContains(receipt, absl::StrCat(" ", time, " "));
    };
    if (std::ranges::any_of(running, is_named)) continue;
    KVTARN_LOG(
        kWarn,
        "etcd may have been restored again since a server gave back its calls; repeat those since the backup",
        {"server", debtor.name}, {"members_with_metrics", running.size()});
    return record->debts.restore;
  }
  return std::nullopt;
}

}  // namespace kvtarn::meta
