#include "meta/control/record_pages.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>

#include "meta/control/record.h"
#include "meta/control/record.pb.h"

namespace kvtarn::meta {
namespace {

// These two are part of the stored format. etcd takes 128 operations in a transaction.
constexpr size_t kLargestWholeBytes = 8 << 10;
constexpr uint64_t kPages = 100;

}  // namespace

std::map<std::string, std::string> SplitRecord(std::string_view bytes) {
  stored::Pool head;
  if (bytes.size() <= kLargestWholeBytes || !head.ParseFromString(std::string(bytes)) || head.format() == 0)
    return {{"", std::string(bytes)}};

  std::map<uint64_t, stored::Pool> pages;
  const auto page_of = [&](const std::string& name) { return &pages[Raw(HashNamespace(name)) % kPages]; };
  for (const auto& entry : head.namespaces()) *pages[entry.id() % kPages].add_namespaces() = entry;
  for (const auto& entry : head.prefixes()) *page_of(entry.pattern())->add_prefixes() = entry;
  for (const auto& entry : head.quotas()) *page_of(entry.pattern())->add_quotas() = entry;
  for (const auto& entry : head.orders()) *page_of(entry.node())->add_orders() = entry;
  for (const auto& entry : head.max_ages()) *page_of(entry.pattern())->add_max_ages() = entry;
  for (const auto& entry : head.expiries()) *page_of(entry.pattern())->add_expiries() = entry;
  head.clear_expiries();
  head.clear_max_ages();
  head.clear_orders();
  head.clear_namespaces();
  head.clear_prefixes();
  head.clear_quotas();
  stored::Pool eras;
  eras.mutable_eras()->Swap(head.mutable_eras());

  std::map<std::string, std::string> parts{{"", head.SerializeAsString()},
                                           {"/eras", eras.SerializeAsString()}};
  for (const auto& [number, page] : pages) parts[absl::StrCat("/", number)] = page.SerializeAsString();
  return parts;
}

// Messages that follow each other are read as one. Encoding that again puts its entries back in order.
std::string JoinRecord(const std::vector<std::string>& parts) {
  std::string joined = absl::StrJoin(parts, "");
  const std::optional<PoolRecord> record = parts.size() > 1 ? ParseRecord(joined) : std::nullopt;
  return record ? Serialize(*record) : joined;
}

}  // namespace kvtarn::meta
