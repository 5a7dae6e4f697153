#include "node/shell/disk/folder.h"

#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <charconv>
#include <fstream>
#include <set>
#include <thread>

#include "base/files.h"
#include "base/status.h"
#include "base/time.h"

namespace kvtarn::node {
namespace {

constexpr char kLabelFile[] = "pool";
constexpr char kOwnerFile[] = "node";
constexpr char kCleanFile[] = "clean";
constexpr std::string_view kLabelPrefix = "kvtarn ssd v1 ";

// The id is followed by its complement, so that a damaged label does not pass for another pool's.
std::string LabelText(PoolId pool) {
  return absl::StrFormat("%s%016x %016x\n", std::string(kLabelPrefix), Raw(pool), ~Raw(pool));
}

// A label that cannot be read is not one that is lost: it may be readable tomorrow.
absl::StatusOr<PoolId> ReadLabel(const std::filesystem::path& file) {
  std::string text(LabelText(PoolId{}).size(), '\0');
  const net::Fd label(open(file.c_str(), O_RDONLY | O_CLOEXEC));
  if (label.get() < 0 ? errno != ENOENT : read(label.get(), text.data(), text.size()) < 0) {
    return FileError("read", file);
  }
  uint64_t id = 0;
  std::from_chars(text.data() + kLabelPrefix.size(), text.data() + text.size(), id, 16);
  return text == LabelText(PoolId{id}) ? PoolId{id} : PoolId{};
}

// The name is there twice, so that a damaged file does not pass for another node's.
std::string OwnerText(const std::string& node) { return node + "\n" + node + "\n"; }

std::string ReadOwner(const std::filesystem::path& file) {
  const std::string text = ReadFile(file, 4096).value_or("");
  std::string node = text.substr(0, text.find('\n'));
  return text == OwnerText(node) ? node : "";
}

std::string DataFingerprint(const std::filesystem::path& folder) {
  return Fingerprint(folder, {"segment", "catalogue"});
}

absl::Status WriteDurably(const std::filesystem::path& file, const std::string& text) {
  const net::Fd fd(open(file.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
  const bool written =
      fd.get() >= 0 && write(fd.get(), text.data(), text.size()) == std::ssize(text) && fsync(fd.get()) == 0;
  return written ? absl::OkStatus() : FileError("write", file);
}

// A node that has just been killed holds its lock until the kernel has finished its I/O.
bool TakeLock(const net::Fd& folder) {
  for (int attempt = 0; attempt < 100; ++attempt) {
    if (flock(folder.get(), LOCK_EX | LOCK_NB) == 0) return true;
    if (errno != EWOULDBLOCK) return false;
    std::this_thread::sleep_for(10ms);
  }
  errno = EWOULDBLOCK;
  return false;
}

}  // namespace

absl::Status FileError(std::string_view action, const std::filesystem::path& file, int error) {
  return {error == ENOSPC || error == EDQUOT ? absl::StatusCode::kResourceExhausted
                                             : absl::StatusCode::kUnavailable,
          absl::StrFormat("cannot %s %s: %s", std::string(action), file.string(),
                          std::generic_category().message(error))};
}

std::string Fingerprint(const std::filesystem::path& folder,
                        std::initializer_list<std::string_view> prefixes) {
  std::set<std::string> lines;
  std::error_code error;
  for (std::filesystem::directory_iterator it(folder, error), end; !error && it != end; it.increment(error)) {
    const std::string name = it->path().filename();
    const bool wanted = std::ranges::any_of(prefixes, [&](auto prefix) { return name.starts_with(prefix); });
    if (struct stat file; wanted && stat(it->path().c_str(), &file) == 0) {
      lines.insert(absl::StrFormat("%s inode=%d bytes=%d changed=%d.%09d\n", name, file.st_ino, file.st_size,
                                   file.st_ctim.tv_sec, file.st_ctim.tv_nsec));
    }
  }
  return absl::StrJoin(lines, "");
}

absl::StatusOr<Folder> Folder::Lock(const std::filesystem::path& path, std::string node) {
  std::error_code ignored;  // Opening it tells the story.
  if (std::filesystem::create_directories(path, ignored)) chmod(path.c_str(), 0700);
  // The lock is on the folder itself, so taking it writes nothing.
  net::Fd lock(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (lock.get() < 0) return FileError("open the folder", path);
  if (!TakeLock(lock)) {
    if (errno != EWOULDBLOCK) return FileError("lock", path);
    return absl::FailedPreconditionError(absl::StrFormat(
        "the folder %s is in use by another node; stop that node, or give this one a folder of its own",
        path.string()));
  }
  const absl::StatusOr<PoolId> pool = ReadLabel(path / kLabelFile);
  if (!pool.ok()) return pool.status();
  Folder folder(path, std::move(lock), *pool);
  if (*pool != PoolId{}) folder.owner_ = ReadOwner(path / kOwnerFile);
  folder.node_ = std::move(node);
  return folder;
}

absl::Status CheckOneOwner(const std::vector<Folder>& folders) {
  for (const Folder& one : folders) {
    for (const Folder& other : folders) {
      if (one.owner().empty() || one.owner() >= other.owner() || one.pool() != other.pool()) continue;
      return absl::FailedPreconditionError(absl::StrFormat(
          "the folder %s was last used by the node %s, and %s by %s; have two mounts changed places? "
          "Give each node its own folders. If that is one node under two names, delete the file `node` in "
          "each",
          one.path().string(), one.owner(), other.path().string(), other.owner()));
    }
  }
  return absl::OkStatus();
}

absl::Status Folder::RecordOwner() {
  if (owner_ == node_) return absl::OkStatus();
  KVTARN_TRY(WriteDurably(path_ / kOwnerFile, OwnerText(node_)));
  owner_ = node_;
  return absl::OkStatus();
}

absl::Status Folder::Admit(PoolId pool) const {
  if (pool_ == PoolId{} || pool_ == pool) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrFormat(
      "the folder %s belongs to another pool (%016x; this one is %016x); choose another folder, or delete "
      "this one to discard what it holds",
      path_.string(), Raw(pool_), Raw(pool)));
}

absl::Status Folder::Label(PoolId pool) {
  // A crash in here leaves no valid label, and nothing has been stored yet.
  KVTARN_TRY(WriteDurably(path_ / kLabelFile, LabelText(pool)));
  pool_ = pool;
  return Sync();
}

absl::Status Folder::MarkClean() const {
  KVTARN_TRY(WriteDurably(path_ / kCleanFile, DataFingerprint(path_)));
  return Sync();
}

absl::StatusOr<bool> Folder::TakeCleanMark() const {
  const std::filesystem::path file = path_ / kCleanFile;
  const std::string expected = DataFingerprint(path_);
  std::string mark(expected.size() + 1, '\0');
  mark.resize(std::ifstream(file).read(mark.data(), std::ssize(mark)).gcount());
  if (unlink(file.c_str()) != 0)
    return errno == ENOENT ? absl::StatusOr<bool>(false) : FileError("remove", file);
  KVTARN_TRY(Sync());
  return mark == expected;
}

absl::Status Folder::Sync() const {
  return fsync(lock_.get()) == 0 ? absl::OkStatus() : FileError("sync", path_);
}

}  // namespace kvtarn::node
