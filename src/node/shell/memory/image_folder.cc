#include "node/shell/memory/image_folder.h"

#include <sys/stat.h>
#include <unistd.h>

#include <cstdlib>

#include "net/machine.h"
#include "node/shell/disk/folder.h"

namespace kvtarn::node {
namespace {

namespace fs = std::filesystem;

constexpr char kSpareMark[] = ".spare-";

// Absolute, and with no slash at its end.
fs::path Plain(const fs::path& folder) {
  std::error_code ignored;
  const fs::path path = fs::absolute(folder, ignored).lexically_normal();
  return path.has_filename() ? path : path.parent_path();
}

fs::path NearestThatExists(fs::path path) {
  std::error_code ignored;
  while (!fs::exists(path, ignored) && path.has_relative_path()) path = path.parent_path();
  return path;
}

void AddPathsFrom(const fs::path& prefix, std::vector<fs::path>& paths) {
  std::error_code error;
  for (fs::directory_iterator it(prefix.parent_path(), error), end; !error && it != end;
       it.increment(error)) {
    if (it->path().string().starts_with(prefix.string())) paths.push_back(it->path());
  }
}

absl::StatusOr<uint64_t> RoomIn(const fs::path& folder) {
  const fs::path nearest = NearestThatExists(folder);
  std::error_code error;
  if (access((nearest / ".").c_str(), W_OK) != 0) return FileError("write in", nearest);
  const uint64_t available = fs::space(nearest, error).available;
  if (error) return FileError("measure", nearest, error.value());
  return available - available / 10;
}

}  // namespace

bool IsSquatted(const fs::path& folder) {
  for (fs::path path = Plain(folder); path.has_relative_path(); path = path.parent_path()) {
    struct stat own = {};
    struct stat parent = {};
    if (lstat(path.c_str(), &own) == 0 && own.st_uid != geteuid() && own.st_uid != 0 &&
        stat(path.parent_path().c_str(), &parent) == 0 && (parent.st_mode & S_IWOTH) != 0)
      return true;
  }
  return false;
}

absl::StatusOr<fs::path> MakeSpareFolder(const fs::path& folder) {
  const fs::path parent = Plain(folder).parent_path();
  if (IsSquatted(parent)) return absl::UnavailableError(parent.string() + " belongs to another user");
  std::string name = Plain(folder).string() + kSpareMark + "XXXXXX";
  if (mkdtemp(name.data()) == nullptr) return FileError("make a folder in", parent);
  return fs::path(name);
}

void RemoveEmptyImageFolder(const fs::path& folder) {
  rmdir(folder.c_str());
  if (folder.string().starts_with(InnerFolder(folder.parent_path()).string() + kSpareMark))
    rmdir(folder.parent_path().c_str());
}

std::vector<fs::path> ImageFolders(const fs::path& folder) {
  std::vector<fs::path> folders = {folder};
  AddPathsFrom(Plain(folder).string() + kSpareMark, folders);
  AddPathsFrom(InnerFolder(Plain(folder)).string() + kSpareMark, folders);
  std::erase_if(folders, IsSquatted);
  return folders;
}

std::set<fs::path> ImageFoldersFrom(const std::string& prefix) {
  std::vector<fs::path> outer;
  AddPathsFrom(prefix, outer);
  std::vector<fs::path> folders = outer;
  for (const fs::path& each : outer) AddPathsFrom(InnerFolder(each).string() + kSpareMark, folders);
  std::erase_if(folders, IsSquatted);
  return {folders.begin(), folders.end()};
}

uint64_t FileSystemOf(const fs::path& folder) {
  const uint64_t machine = net::MachineId();
  struct stat facts = {};
  return machine != 0 && stat(NearestThatExists(Plain(folder)).c_str(), &facts) == 0 ? machine + facts.st_dev
                                                                                     : 0;
}

absl::StatusOr<uint64_t> RoomForImage(const fs::path& folder) {
  const absl::StatusOr<uint64_t> room = RoomIn(Plain(folder));
  return room.ok() && !IsSquatted(folder) ? room : RoomIn(Plain(folder).parent_path());
}

}  // namespace kvtarn::node
