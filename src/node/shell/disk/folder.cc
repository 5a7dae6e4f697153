#include "node/shell/disk/folder.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>
#include <fcntl.h>
#include <linux/fs.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <charconv>
#include <fstream>
#include <optional>
#include <set>
#include <thread>

#include "base/files.h"
#include "base/log.h"
#include "base/probe.h"
#include "base/status.h"
#include "base/time.h"

namespace kvtarn::node {
namespace {

constexpr char kLabelFile[] = "pool";
constexpr char kFormatFile[] = "format";
constexpr char kOwnerFile[] = "node";
constexpr char kCleanFile[] = "clean";
// This must never change: releases up to 0.3.0 erase a drive whose label they do not know.
constexpr std::string_view kLabelPrefix = "kvtarn ssd v1 ";
constexpr char kFormat[] = "4";
constexpr char kThirdFormat[] = "3";   // It lacks only objects with two parities.
constexpr char kSecondFormat[] = "2";  // It lacks packed objects too.
// Also that of a folder which states none. It lacks runs too (docs/formats.md).
constexpr char kFirstFormat[] = "1";

// The id is followed by its complement, so that a damaged label does not pass for another pool's.
std::string LabelText(PoolId pool) {
  return absl::StrFormat("%s%016x %016x\n", std::string(kLabelPrefix), Raw(pool), ~Raw(pool));
}

// The start of a small file, or nothing if there is none. One that cannot be read may be readable tomorrow,
// so that is an error.
absl::StatusOr<std::optional<std::string>> ReadIfPresent(const std::filesystem::path& file) {
  const net::Fd fd(open(file.c_str(), O_RDONLY | O_CLOEXEC));
  if (fd.get() < 0 && errno == ENOENT) return std::nullopt;
  std::string text(4096, '\0');
  const ssize_t size = fd.get() < 0 ? -1 : read(fd.get(), text.data(), text.size());
  if (size < 0) return FileError("read", file);
  return text.substr(0, size);
}

PoolId ParseLabel(std::string_view text) {
  if (!text.starts_with(kLabelPrefix)) return {};
  uint64_t id = 0;
  std::from_chars(text.data() + kLabelPrefix.size(), text.data() + text.size(), id, 16);
  return text.starts_with(LabelText(PoolId{id})) ? PoolId{id} : PoolId{};
}

// A value is stored twice, so that a damaged file does not pass for one with another value.
std::string Twice(const std::string& value) { return value + "\n" + value + "\n"; }

// Empty if the text is damaged.
std::string ParseTwice(const std::string& text) {
  std::string value = text.substr(0, text.find('\n'));
  return text == Twice(value) ? value : "";
}

absl::Status CheckFormat(const std::filesystem::path& folder, const std::string& text) {
  const std::string format = ParseTwice(text);
  if (format == kFormat || format == kThirdFormat || format == kSecondFormat || format == kFirstFormat)
    return absl::OkStatus();
  if (format.empty()) {
    return absl::DataLossError(
        absl::StrFormat("%s is damaged, so the drive's format is unknown; if no later release has used the "
                        "drive, delete that file",
                        (folder / kFormatFile).string()));
  }
  return absl::UnimplementedError(
      absl::StrFormat("the folder %s has format %s, and this release reads format %s; run the release that "
                      "wrote it, or delete the folder to discard what it holds",
                      folder.string(), format, kFormat));
}

// Whether any file whose name begins like this has bytes in it.
absl::StatusOr<bool> HasBytesIn(const std::filesystem::path& folder, std::string_view prefix) {
  std::error_code error;
  for (std::filesystem::directory_iterator it(folder, error), end; !error && it != end; it.increment(error)) {
    if (!it->path().filename().string().starts_with(prefix)) continue;
    struct stat file = {};
    if (stat(it->path().c_str(), &file) != 0) return FileError("examine", it->path());
    if (file.st_size > 0) return true;
  }
  if (error) return FileError("list", folder, error.value());
  return false;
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

// Earlier releases delete the catalogue's log at a clean stop. SQLite reads nothing without one, and a full
// XFS cannot make even an empty file. So `spare` is emptied, and becomes the log if there is none.
bool ReuseAsLog(const std::filesystem::path& spare) {
  const std::string log = (spare.parent_path() / kCatalogueFile).string() + "-wal";
  if (access(log.c_str(), F_OK) == 0 || errno != ENOENT) return false;
  return WriteDurably(spare, "").ok() && rename(spare.c_str(), log.c_str()) == 0;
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

void OverwriteInPlace(const net::Fd& file) {
  int flags = 0;
  struct stat status = {};
  if (fstat(file.get(), &status) != 0 || status.st_size > 0 ||
      ioctl(file.get(), FS_IOC_GETFLAGS, &flags) != 0)
    return;
  flags |= FS_NOCOW_FL;
  ioctl(file.get(), FS_IOC_SETFLAGS, &flags);
}

absl::Status FileError(std::string_view action, const std::filesystem::path& file, int error) {
  return {error == ENOSPC || error == EDQUOT ? absl::StatusCode::kResourceExhausted
                                             : absl::StatusCode::kUnavailable,
          absl::StrFormat("cannot %s %s: %s", std::string(action), file.string(),
                          std::generic_category().message(error))};
}

bool IsDeleted(const net::Fd& file) {
  struct stat facts = {};
  return fstat(file.get(), &facts) == 0 && facts.st_nlink == 0;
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
  const absl::StatusOr<std::optional<std::string>> format = ReadIfPresent(path / kFormatFile);
  KVTARN_TRY(format.status());
  KVTARN_TRY(CheckFormat(path, format->value_or(Twice(kFirstFormat))));
  const absl::StatusOr<std::optional<std::string>> label = ReadIfPresent(path / kLabelFile);
  KVTARN_TRY(label.status());

  Folder folder(path, std::move(lock), ParseLabel(label->value_or("")));
  folder.states_format_ = *format == Twice(kFormat);
  if (folder.pool_ != PoolId{}) folder.owner_ = ParseTwice(ReadFile(path / kOwnerFile, 4096).value_or(""));
  folder.node_ = std::move(node);
  return folder;
}

absl::Status CheckOneOwner(const std::vector<Folder>& folders) {
  for (const Folder& one : folders) {
    for (const Folder& other : folders) {
      if (one.owner().empty() || one.owner() >= other.owner() || one.pool() != other.pool()) continue;
      return absl::FailedPreconditionError(absl::StrFormat(
          "the folder %s was last used by the node %s, and %s by %s; have two mounts changed places? "
          "Give each node its own folders. If it has them, since one was lent by a slip or the node was "
          "renamed, delete the file `node` in each",
          one.path().string(), one.owner(), other.path().string(), other.owner()));
    }
  }
  return absl::OkStatus();
}

absl::Status Folder::RecordFormat() {
  if (states_format_) return absl::OkStatus();
  // Whole or not at all, since half of it would fail the drive.
  KVTARN_TRY(ReplaceFile(path_ / kFormatFile, Twice(kFormat), 0600));
  KVTARN_TRY(Sync());
  states_format_ = true;
  return absl::OkStatus();
}

absl::Status Folder::RecordUse() {
  KVTARN_TRY(RecordFormat());
  if (!owner_.empty() && owner_ != node_) {
    KVTARN_LOG(kWarn, "SSD folder had another node's name, and is now this node's",
               {"folder", path_.string()}, {"earlier", owner_});
  }
  if (owner_ != node_) KVTARN_TRY(WriteDurably(path_ / kOwnerFile, Twice(node_)));
  owner_ = node_;
  return absl::OkStatus();
}

// A folder gets its label, then its catalogue and then its segments, each durably. So no crash leaves a later
// one of them without an earlier.
absl::Status Folder::JoinPool(PoolId pool) {
  if (pool_ != PoolId{} && pool_ != pool) {
    return absl::FailedPreconditionError(
        absl::StrFormat("the folder %s belongs to another pool (%016x; this one is %016x); check --address, "
                        "choose another folder, or delete this one to discard what it holds",
                        path_.string(), Raw(pool_), Raw(pool)));
  }
  const absl::StatusOr<bool> has_catalogue = HasBytesIn(path_, kCatalogueFile);
  KVTARN_TRY(has_catalogue.status());
  const absl::StatusOr<bool> has_segments = HasBytesIn(path_, kSegmentPrefix);
  KVTARN_TRY(has_segments.status());

  if (pool_ == pool) {
    struct stat file = {};
    const bool lost =
        stat((path_ / kCatalogueFile).c_str(), &file) == 0 ? file.st_size == 0 : errno == ENOENT;
    if (!lost || !*has_segments) return absl::OkStatus();
    return absl::DataLossError(
        absl::StrFormat("%s is missing or empty, so nothing says what the drive holds; put it back, or "
                        "delete the folder to start empty",
                        (path_ / kCatalogueFile).string()));
  }
  if ((*has_catalogue || *has_segments) && !KVTARN_MUTANT("unlabelled_drive_taken")) {
    return absl::DataLossError(absl::StrFormat(
        "the label %s is damaged or missing, so nothing says whose data the drive holds; if it belongs to "
        "this pool, put the line `%s` in that file, and otherwise delete the folder",
        (path_ / kLabelFile).string(), absl::StripTrailingAsciiWhitespace(LabelText(pool))));
  }
  KVTARN_TRY(WriteDurably(path_ / kLabelFile, LabelText(pool)));
  pool_ = pool;
  return Sync();
}

absl::Status Folder::CheckStillAtPath() const {
  struct stat locked = {}, named = {};
  if (fstat(lock_.get(), &locked) != 0 || stat(path_.c_str(), &named) != 0)
    return FileError("examine", path_);
  if (locked.st_dev != named.st_dev || locked.st_ino != named.st_ino)
    return absl::FailedPreconditionError(path_.string() + " is no longer the folder that the node opened");
  return absl::OkStatus();
}

bool Folder::IsLostToNextStart() const {
  if (!CheckStillAtPath().ok()) return true;
  const net::Fd file(open(label().c_str(), O_RDWR | O_CLOEXEC));
  if (file.get() < 0) return errno == ENOENT || errno == EROFS || errno == EIO;
  return ParseLabel(ReadRest(file.get(), label(), 4096).value_or("")) != pool_;
}

absl::Status Folder::MarkClean() const {
  // This comes first, so that it cannot match a drive which is mounted after the check.
  const std::string fingerprint = DataFingerprint(path_);
  KVTARN_TRY(CheckStillAtPath());
  KVTARN_TRY(WriteDurably(path_ / kCleanFile, fingerprint));
  return Sync();
}

absl::StatusOr<bool> Folder::TakeCleanMark() const {
  const std::filesystem::path file = path_ / kCleanFile;
  const std::string expected = DataFingerprint(path_);
  std::string mark(expected.size() + 1, '\0');
  mark.resize(std::ifstream(file).read(mark.data(), std::ssize(mark)).gcount());
  if (!ReuseAsLog(file) && unlink(file.c_str()) != 0)
    return errno == ENOENT ? absl::StatusOr<bool>(false) : FileError("remove", file);
  KVTARN_TRY(Sync());
  return mark == expected;
}

std::filesystem::path Folder::label() const { return path_ / kLabelFile; }

absl::Status Folder::Sync() const {
  return fsync(lock_.get()) == 0 ? absl::OkStatus() : FileError("sync", path_);
}

}  // namespace kvtarn::node
