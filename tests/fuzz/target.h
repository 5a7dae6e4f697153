// What every fuzz target shares. A target defines Fuzz; a crash, a failed check or a sanitizer's report is a
// bug.
#pragma once

#include <google/protobuf/stubs/logging.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <string_view>

#include "base/check.h"
#include "base/log.h"

namespace kvtarn::fuzz {

void Fuzz(std::string_view input);

// Of this process alone, under $TMPDIR, which tests/fuzz/run removes.
inline std::filesystem::path EmptyFolder() {
  const auto folder = std::filesystem::temp_directory_path() / ("fuzz-" + std::to_string(getpid()));
  std::filesystem::remove_all(folder);
  std::filesystem::create_directory(folder);
  return folder;
}

inline void WriteFile(const std::filesystem::path& file, std::string_view bytes) {
  std::ofstream(file, std::ios::binary) << bytes;
}

}  // namespace kvtarn::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  kvtarn::SetLogLevel(kvtarn::LogLevel::kOff);
  const google::protobuf::LogSilencer silence;
  kvtarn::fuzz::Fuzz({reinterpret_cast<const char*>(data), size});
  return 0;
}
