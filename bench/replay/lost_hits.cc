#include "bench/replay/lost_hits.h"

#include <absl/container/flat_hash_map.h>

#include <array>

namespace kvtarn::bench {
namespace {

enum Cause { kEvicted, kBeingWritten, kRefused, kNotComputed, kFailed, kBeyondIdeal };
constexpr std::array kNames = {"evicted",      "being_written", "refused",
                               "not_computed", "failed",        "beyond_ideal"};

// What one request shows of why a chunk is missing. Of several, the latest counts.
struct Evidence {
  auto operator<=>(const Evidence&) const = default;

  double as_of_s = -1;
  Cause cause = kNotComputed;
};

Evidence EvidenceAt(double time_s, const Sample& sample, int chunk) {
  const int put = chunk - static_cast<int>(sample.restored());
  if (sample.began_s() >= time_s || put >= sample.puts_size()) return {};
  if (put < 0) return {sample.began_s(), kEvicted};
  if (time_s < sample.ended_s() + ToSeconds(kPublishDelay)) return {sample.began_s(), kNotComputed};
  if (time_s < sample.published_s()) return {time_s, kBeingWritten};
  const auto result = static_cast<PutResult>(sample.puts(put));
  const bool stored = result == PutResult::kStored || result == PutResult::kExists;
  return {sample.published_s(), stored ? kEvicted : kRefused};
}

}  // namespace

Report LostHits(const Samples& all, const Samples& measured) {
  absl::flat_hash_map<uint64_t, std::vector<std::pair<const Sample*, int>>> uses;
  for (const Sample* sample : all) {
    for (int chunk = 0; chunk < sample->ids_size(); ++chunk)
      uses[sample->ids(chunk)].emplace_back(sample, chunk);
  }
  const auto cause_of = [&](const Sample& sample) {
    if (sample.restored() >= sample.ideal()) return kBeyondIdeal;
    if (Failed(sample)) return kFailed;
    Evidence latest;
    for (const auto& [other, chunk] : uses[sample.ids(static_cast<int>(sample.restored()))])
      latest = std::max(latest, EvidenceAt(sample.began_s(), *other, chunk));
    return latest.cause;
  };
  std::array<double, kNames.size()> bytes{};
  for (const Sample* sample : measured)
    bytes[cause_of(*sample)] += IdealBytes(*sample) - RestoredBytes(*sample);

  Report report;
  for (size_t cause = 0; cause < kNames.size(); ++cause)
    report[kNames[cause]] = Figure(Ratio(bytes[cause], Total(measured, PromptBytes)));
  return report;
}

}  // namespace kvtarn::bench
