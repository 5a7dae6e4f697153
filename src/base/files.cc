#include "base/files.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_cat.h>
#include <fcntl.h>
#include <unistd.h>

#include <cstdio>
#include <cstring>
#include <filesystem>

#include "base/units.h"

namespace kvtarn {
namespace {

absl::Status CannotRead(const std::string& name) {
  return absl::InvalidArgumentError(absl::StrCat("cannot read ", name, ": ", std::strerror(errno)));
}

}  // namespace

absl::StatusOr<std::string> ReadFile(const std::string& path, size_t max_bytes) {
  const int fd = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (fd < 0) return CannotRead(path);
  const absl::Cleanup closer = [fd] { close(fd); };
  return ReadRest(fd, path, max_bytes);
}

absl::StatusOr<std::string> ReadRest(int fd, const std::string& name, size_t max_bytes) {
  std::string contents;
  char block[1 << 16];
  while (const ssize_t count = read(fd, block, sizeof(block))) {
    if (count < 0) return CannotRead(name);
    contents.append(block, count);
    if (contents.size() > max_bytes) {
      return absl::InvalidArgumentError(absl::StrCat(name, " is over the limit of ", FormatSize(max_bytes)));
    }
  }
  return contents;
}

absl::Status ReplaceFile(const std::string& path, std::string_view contents, unsigned mode) {
  const std::string draft = path + ".new";
  const int fd = open(draft.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, mode);
  const absl::Cleanup closer = [fd] { close(fd); };
  if (fd < 0 || write(fd, contents.data(), contents.size()) != std::ssize(contents) || fsync(fd) != 0 ||
      std::rename(draft.c_str(), path.c_str()) != 0) {
    return absl::UnavailableError(absl::StrCat("cannot write ", path, ": ", std::strerror(errno)));
  }
  return SyncFolderOf(path);
}

absl::Status SyncFolderOf(const std::string& path) {
  const std::string folder = std::filesystem::path(path).parent_path() / ".";
  const int fd = open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  const absl::Cleanup closer = [fd] { close(fd); };
  if (fd >= 0 && fsync(fd) == 0) return absl::OkStatus();
  return absl::UnavailableError(absl::StrCat("cannot sync the folder of ", path, ": ", std::strerror(errno)));
}

}  // namespace kvtarn
