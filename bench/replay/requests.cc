#include "bench/replay/requests.h"

#include <absl/strings/str_format.h>

#include "bench/replay/link_limit.h"
#include "bench/stores/store.h"

namespace kvtarn::bench {
namespace {

void AppendPhases(const google::protobuf::RepeatedField<float>& seconds, int count, std::string& table) {
  for (int i = 0; i < count; ++i)
    absl::StrAppendFormat(&table, ",%.2f", i < seconds.size() ? seconds[i] * 1e3 : 0);
}

}  // namespace

std::string RequestTable(const Record& record) {
  Samples samples;
  for (const Sample& sample : record.samples()) samples.push_back(&sample);
  std::ranges::stable_sort(samples, {}, &Sample::arrival_s);
  const LinkLimit limit(record.setup(), samples);
  std::string table =
      "arrival_s,server,client,chunk_bytes,chunks,ideal,restored,restored_bytes,wait_ms,link_limit_ms,late_"
      "ms,"
      "stopped_by,stored,refused,publish_ms,first_id,slowest_node,slowest_node_ms";
  for (const char* phase : Store::kRestorePhases) absl::StrAppendFormat(&table, ",%s_ms", phase);
  for (const char* phase : Store::kPublishPhases) absl::StrAppendFormat(&table, ",%s_ms", phase);
  table += '\n';
  for (const Sample* s : samples) {
    absl::StrAppendFormat(&table, "%.4f,%d,%d,%d,%d,%d,%d,%.0f,%.2f,%.2f,%.2f,%s,%.0f,%.0f,%.1f",
                          s->arrival_s(), s->server(), s->client(), s->chunk_bytes(), s->ids_size(),
                          s->ideal(), s->restored(), RestoredBytes(*s), AnswerMs(*s), limit.Ms(*s),
                          LateMs(*s), std::string(ToString(StoppedBy(*s))), Puts(*s, PutResult::kStored),
                          Puts(*s, PutResult::kRefused), PublishMs(*s));
    absl::StrAppendFormat(&table, ",%x,%s,%.2f", s->ids().empty() ? 0 : s->ids(0), s->slowest_node(),
                          s->slowest_node_s() * 1e3);
    AppendPhases(s->restore_phases_s(), Store::kRestorePhases.size(), table);
    AppendPhases(s->publish_phases_s(), Store::kPublishPhases.size(), table);
    table += '\n';
  }
  return table;
}

}  // namespace kvtarn::bench
