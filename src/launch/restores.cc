#include "launch/restores.h"

#include <absl/strings/str_cat.h>

#include <map>
#include <nlohmann/json.hpp>

#include "base/namespaces.h"
#include "base/units.h"
#include "wire/histogram.h"

namespace kvtarn::launch {
namespace {

constexpr size_t kDigestDigits = 32;

// Clients supply the sum, so it may be too large for a Duration.
Duration MeanOf(const wire::Histogram& waits) {
  return FromMicros(std::min<uint64_t>(waits.sum_us() / CountOf(waits), ToMicros(kBucketBounds.back())));
}

// All but the digest. Empty if the name does not end in one.
std::string_view ModelOf(std::string_view name) {
  const std::string_view model = name.substr(0, name.find_last_not_of("0123456789abcdef") + 1);
  return model.ends_with('/') && name.size() - model.size() == kDigestDigits ? model : "";
}

}  // namespace

void AddRestoreHeadings(std::vector<std::string>& row) {
  row.insert(row.end(), {"RESTORED", "RESTORES", "MEAN WAIT", "99% WITHIN"});
}

void AddRestoreCells(const wire::Restores& restores, std::vector<std::string>& row) {
  const uint64_t count = CountOf(restores.waits());
  row.insert(row.end(), {FormatSize(restores.bytes()), absl::StrCat(count),
                         count == 0 ? "-" : FormatDuration(MeanOf(restores.waits())),
                         count == 0 ? "-" : FormatDuration(BoundOf(restores.waits(), 0.99))});
}

nlohmann::ordered_json RestoresJson(const wire::Restores& restores) {
  using Json = nlohmann::ordered_json;
  const uint64_t count = CountOf(restores.waits());
  return {{"count", count},
          {"bytes", restores.bytes()},
          {"mean_wait_s", count == 0 ? Json() : Json(ToSeconds(MeanOf(restores.waits())))},
          {"p99_within_s", count == 0 ? Json() : Json(ToSeconds(BoundOf(restores.waits(), 0.99)))}};
}

std::vector<std::string> UnsharedModels(const std::vector<wire::Usage>& namespaces) {
  std::map<std::string_view, size_t> in_use;
  for (const wire::Usage& usage : namespaces) in_use[ModelOf(usage.name())] += usage.in_use();
  std::vector<std::string> remarks;
  for (const auto& [model, count] : in_use) {
    if (model.empty() || count < 2) continue;
    remarks.push_back(absl::StrCat(Printable(model), "*: ", count,
                                   " namespaces of this model are in use, and share nothing. ",
                                   "`python -m kvtarn.engines diff` says how two engines differ."));
  }
  return remarks;
}

}  // namespace kvtarn::launch
