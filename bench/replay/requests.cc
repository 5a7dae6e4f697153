#include "bench/replay/requests.h"

#include <absl/strings/str_format.h>

#include "bench/replay/link_limit.h"

namespace kvtarn::bench {

std::string RequestTable(const Record& record) {
  Samples samples;
  for (const Sample& sample : record.samples()) samples.push_back(&sample);
  std::ranges::stable_sort(samples, {}, &Sample::arrival_s);
  const LinkLimit limit(record.setup(), samples);
  std::string table =
      "arrival_s,server,client,chunk_bytes,chunks,ideal,restored,restored_bytes,wait_ms,link_limit_ms,late_"
      "ms,"
      "stopped_by,stored,refused,publish_ms\n";
  for (const Sample* s : samples) {
    absl::StrAppendFormat(&table, "%.4f,%d,%d,%d,%d,%d,%d,%.0f,%.2f,%.2f,%.2f,%s,%.0f,%.0f,%.1f\n",
                          s->arrival_s(), s->server(), s->client(), s->chunk_bytes(), s->ids_size(),
                          s->ideal(), s->restored(), RestoredBytes(*s), AnswerMs(*s), limit.Ms(*s),
                          LateMs(*s), std::string(ToString(StoppedBy(*s))), Puts(*s, PutResult::kStored),
                          Puts(*s, PutResult::kRefused), PublishMs(*s));
  }
  return table;
}

}  // namespace kvtarn::bench
