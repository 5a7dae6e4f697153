#include "bench/part.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>

#include <set>

#include "base/files.h"
#include "base/status.h"
#include "bench/fanout/summary.h"
#include "bench/replay/merge.h"
#include "bench/replay/requests.h"
#include "bench/replay/summary.h"
#include "bench/storm/storm.h"

namespace kvtarn::bench {
namespace {

std::string Identity(const Part& part) {
  return absl::StrCat(part.run(), "/", part.count(), part.replay().setup().SerializeAsString(), "/",
                      part.storm().setup().SerializeAsString(), "/",
                      part.fanout().setup().SerializeAsString());
}

bool Sound(const Sample& sample) {
  return uint64_t{sample.restored()} + sample.puts_size() == static_cast<uint64_t>(sample.ids_size()) &&
         sample.stopped_by() <= static_cast<uint32_t>(StopReason::kSize);
}

}  // namespace

absl::StatusOr<Part> MergeParts(std::span<const Part> parts) {
  Part whole;
  std::set<uint32_t> indexes;
  for (const Part& part : parts) {
    if (Identity(part) != Identity(parts.front())) {
      return absl::InvalidArgumentError("these records are from different runs, or their flags differed");
    }
    if (!std::ranges::all_of(part.replay().samples(), Sound))
      return absl::InvalidArgumentError("a record is damaged");
    indexes.insert(part.index());
    if (part.has_replay()) Merge(part.replay(), *whole.mutable_replay());
    if (part.has_storm()) whole.mutable_storm()->MergeFrom(part.storm());
    if (part.has_fanout()) whole.mutable_fanout()->MergeFrom(part.fanout());
  }
  // A report says how many parts it lacks. But only the first part of a storm knows what the nodes received,
  // and only that of a crowd has timed a lone reader.
  if (indexes.size() != parts.size() || (!whole.has_replay() && !indexes.contains(0))) {
    return absl::InvalidArgumentError(
        absl::StrCat("the run had ", parts.front().count(), " parts; give the record of each, once"));
  }
  return whole;
}

absl::Status Conclude(const Part& part, const Output& output) {
  const Report report = part.has_storm()    ? Summarize(part.storm())
                        : part.has_fanout() ? Summarize(part.fanout())
                                            : Summarize(part.replay());
  const bool brief = output.brief && part.has_replay();
  if (brief) absl::FPrintF(output.json ? stderr : stdout, "%s", Brief(report));
  if (output.json || !brief) PrintReport(report, output.json);
  if (!output.requests.empty()) KVTARN_TRY(ReplaceFile(output.requests, RequestTable(part.replay())));
  if (report.value("wrong_chunks", 0) > 0) return absl::DataLossError("wrong bytes were restored");
  if (!report.value("promises_kept", true))
    return absl::DataLossError("a chunk had two winners, or wrong bytes");
  return absl::OkStatus();
}

}  // namespace kvtarn::bench
