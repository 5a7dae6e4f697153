#include "bench/disk_cap.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

#include "base/files.h"
#include "bench/sweeper.h"

namespace kvtarn::bench {
namespace {

// MAJOR:MINOR of the whole disk, since a partition cannot be throttled.
std::string DiskOf(const std::string& folder) {
  struct stat file {};
  stat(folder.c_str(), &file);
  const std::string device = absl::StrCat(major(file.st_dev), ":", minor(file.st_dev));
  const std::string entry = "/sys/dev/block/" + device;
  if (!std::filesystem::exists(entry + "/partition")) return device;
  return std::string(absl::StripAsciiWhitespace(ReadFile(entry + "/../dev").value_or(device)));
}

}  // namespace

absl::StatusOr<net::Fd> CapDisk(pid_t process, const std::string& folder, uint64_t bytes_per_s) {
  const bool version_1 = std::filesystem::exists("/sys/fs/cgroup/blkio/tasks");
  const std::string group =
      absl::StrCat("/sys/fs/cgroup/", version_1 ? "blkio/" : "", "kvtarn-bench-", process);
  net::Fd sweeper = SweepLater([&] { return rmdir(group.c_str()) == 0 || errno == ENOENT; });
  mkdir(group.c_str(), 0755);

  const auto set = [&](const char* file, const auto&... words) {
    return (std::ofstream(absl::StrCat(group, "/", file)) << absl::StrCat(words...) << std::flush).good();
  };
  const std::string disk = DiskOf(folder);
  const bool capped = version_1 ? set("blkio.throttle.read_bps_device", disk, " ", bytes_per_s) &&
                                      set("blkio.throttle.write_bps_device", disk, " ", bytes_per_s)
                                : set("io.max", disk, " rbps=", bytes_per_s, " wbps=", bytes_per_s);
  if (capped && set("cgroup.procs", process)) return sweeper;
  return absl::FailedPreconditionError(absl::StrCat("cannot cap the disk through ", group,
                                                    "; that needs root, the I/O controller, and ", folder,
                                                    " on a block device (set TMPDIR)"));
}

}  // namespace kvtarn::bench
