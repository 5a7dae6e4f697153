#include "launch/programs.h"

#include <absl/strings/str_split.h>
#include <unistd.h>

#include <filesystem>
#include <vector>

namespace kvtarn::launch {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kBenchSuffix = "-bench";

}  // namespace

std::string MainProgram() {
  std::string self = fs::read_symlink("/proc/self/exe");
  if (self.ends_with(kBenchSuffix)) self.resize(self.size() - kBenchSuffix.size());
  return self;
}

std::string BenchProgram() { return MainProgram().append(kBenchSuffix); }

absl::StatusOr<std::string> EtcdProgram() {
  const char* path = std::getenv("PATH");
  std::vector<std::string> folders =
      absl::StrSplit(path != nullptr ? path : "/usr/bin", ':', absl::SkipEmpty());
  folders.insert(folders.begin(), fs::path(MainProgram()).parent_path());
  for (const std::string& folder : folders) {
    const std::string program = folder + "/etcd";
    if (access(program.c_str(), X_OK) == 0 && !fs::is_directory(program)) return program;
  }
  return absl::UnavailableError(
      "there is no etcd on PATH; install it (on Debian: apt-get install etcd-server)");
}

}  // namespace kvtarn::launch
