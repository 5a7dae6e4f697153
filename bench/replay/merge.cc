#include "bench/replay/merge.h"

#include <algorithm>

namespace kvtarn::bench {

void Merge(const Record& from, Record& into) {
  Record sums;
  *sums.mutable_cpu_s() = into.cpu_s();
  *sums.mutable_counters() = into.counters();
  *sums.mutable_traffic() = into.traffic();
  for (const auto& [name, count] : from.traffic()) (*sums.mutable_traffic())[name] += count;
  for (const auto& [role, seconds] : from.cpu_s()) (*sums.mutable_cpu_s())[role] += seconds;
  for (const auto& [name, count] : from.counters()) (*sums.mutable_counters())[name] += count;
  sums.set_buffer_bytes(into.buffer_bytes() + from.buffer_bytes());
  for (const auto& [role, bytes] : into.most_resident_bytes()) {
    if (from.most_resident_bytes().contains(role))
      (*sums.mutable_most_resident_bytes())[role] = std::max(bytes, from.most_resident_bytes().at(role));
  }
  sums.set_cores(into.cores() + from.cores());
  into.MergeFrom(from);
  into.MergeFrom(sums);
}

}  // namespace kvtarn::bench
