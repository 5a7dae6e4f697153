// An archive for a leader under test.
#pragma once

#include <map>

#include "meta/control/archive.h"

namespace kvtarn::meta {

// It answers within the call.
class PlayedArchive final : public Archive {
 public:
  void Write(Edit edit, Written done) override {
    if (!down) {
      values.erase(values.lower_bound(edit.erase_from), values.lower_bound(edit.erase_to));
      if (!edit.key.empty()) values[edit.key] = edit.value;
      bytes_written += edit.key.size() + edit.value.size();
    }
    done(!down);
  }
  void List(std::string prefix, Listed done) override {
    readings_of_bars += prefix.find("/bars/") != std::string::npos;
    std::vector<std::string> listed;
    for (const auto& [key, value] : values) {
      if (key.starts_with(prefix)) listed.push_back(value);
    }
    done(down ? std::nullopt : std::optional(listed));
  }

  size_t bytes_held() const {
    size_t bytes = 0;
    for (const auto& [key, value] : values) bytes += key.size() + value.size();
    return bytes;
  }

  bool down = false;
  int readings_of_bars = 0;
  size_t bytes_written = 0;
  std::map<std::string, std::string> values;
};

struct WithArchive {
  PlayedArchive etcd_;
};

}  // namespace kvtarn::meta
