#include "bench/replay/lost_hits.h"

#include <absl/container/flat_hash_map.h>

#include <array>

namespace kvtarn::bench {
namespace {

// Of several requests for one chunk, the one that has come furthest counts. That is the first of these.
enum Cause { kEvicted, kBeingWritten, kRefused, kNotComputed, kFailed, kBeyondIdeal };
constexpr std::array kNames = {"evicted",      "being_written", "refused",
                               "not_computed", "failed",        "beyond_ideal"};

// Why a chunk of this request's would be missing at that time.
Cause CauseAt(double time_s, const Sample& sample, int chunk) {
  const int put = chunk - static_cast<int>(sample.restored());
  if (put < 0) return sample.began_s() < time_s ? kEvicted : kNotComputed;
  if (put >= sample.puts_size() || time_s < sample.ended_s() + ToSeconds(kPublishDelay)) return kNotComputed;
  if (time_s < sample.published_s()) return kBeingWritten;
  const auto result = static_cast<PutResult>(sample.puts(put));
  return result == PutResult::kStored || result == PutResult::kExists ? kEvicted : kRefused;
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
    Cause cause = kNotComputed;
    for (const auto& [other, chunk] : uses[sample.ids(static_cast<int>(sample.restored()))])
      cause = std::min(cause, CauseAt(sample.began_s(), *other, chunk));
    return cause;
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
