#include "node/shell/disk/whole_mark.h"

#include "base/key.h"
#include "base/log.h"

namespace kvtarn::node {

WholeMark::WholeMark(std::filesystem::path label, const std::vector<CatalogueEntry>& entries)
    : label_(std::move(label)) {
  uint64_t digest = 0;
  for (const CatalogueEntry& entry : entries)
    digest += Raw(HashNamespace(std::to_string(Raw(entry.replica))));
  // 58 bits of nanoseconds make a time before 1980, which no write gives the label.
  time_ = std::chrono::file_clock::from_sys(
      std::chrono::system_clock::time_point(std::chrono::nanoseconds(digest >> 6)));
}

bool WholeMark::IsSet() const {
  std::error_code unreadable;
  return std::filesystem::last_write_time(label_, unreadable) == time_;
}

void WholeMark::Clear() const {
  std::error_code ignored;  // The mark is still true.
  std::filesystem::last_write_time(label_, std::chrono::file_clock::now(), ignored);
}

void WholeMark::Set() const {
  std::error_code error;
  std::filesystem::last_write_time(label_, time_, error);
  if (!error) return;
  KVTARN_LOG(kWarn, "a drive cannot be marked as having opened whole", {"file", label_.string()},
             {"error", error.message()});
}

}  // namespace kvtarn::node
