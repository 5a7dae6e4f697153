#include "peer/link_file.h"

#include <absl/strings/str_cat.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstring>

#include "base/log.h"

namespace kvtarn {
namespace {

constexpr char kOwnFolder[] = "/run/kvtarn-links";
constexpr size_t kSlots = 256;
static_assert(std::is_trivially_copyable_v<LinkNotice> && sizeof(LinkNotice) == 72,
              "other versions read these bytes: a new layout needs a new name for the file");

net::Fd OpenOrCreate(const std::string& path) {
  constexpr int kFlags = O_RDWR | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK;
  net::Fd file(open(path.c_str(), kFlags | O_CREAT | O_EXCL, 0666));
  if (file.get() < 0) return net::Fd(open(path.c_str(), kFlags));
  fchmod(file.get(), 0666);  // Whatever the umask.
  return file;
}

}  // namespace

std::string LinkFile::PathFor(std::string_view direction) {
  struct stat name_space {};
  stat("/proc/thread-self/ns/net", &name_space);
  const char* folder = access(kOwnFolder, F_OK) == 0 ? kOwnFolder : "/dev/shm";
  return absl::StrCat(folder, "/kvtarn-link-", name_space.st_ino, "-", std::string(direction));
}

LinkFile::~LinkFile() {
  if (slot_) Post({});
}

bool LinkFile::Open() {
  std::call_once(tried_, &LinkFile::TakeSlot, this);
  return slot_.has_value();
}

void LinkFile::TakeSlot() {
  file_ = OpenOrCreate(path_);
  // A second name could be somebody's trick to have us write to another file.
  struct stat status {};
  const bool plain = fstat(file_.get(), &status) == 0 && S_ISREG(status.st_mode) && status.st_nlink == 1;
  for (size_t slot = 0; plain && slot < kSlots && !slot_; ++slot) {
    flock lock{.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = static_cast<off_t>(slot), .l_len = 1};
    if (fcntl(file_.get(), F_OFD_SETLK, &lock) == 0) slot_ = slot;
  }
  if (!slot_) {
    KVTARN_LOG(kWarn, "cannot use this file, so transfers will not take turns with other processes'",
               {"path", path_});
  }
}

void LinkFile::Post(const LinkNotice& notice) {
  if (!Open()) return;
  [[maybe_unused]] const ssize_t written =
      pwrite(file_.get(), &notice, sizeof notice, static_cast<off_t>(*slot_ * sizeof notice));
}

std::vector<LinkNotice> LinkFile::Read() {
  if (!Open()) return {};
  std::array<std::byte, kSlots * sizeof(LinkNotice)> bytes;
  const ssize_t got = pread(file_.get(), bytes.data(), bytes.size(), 0);
  std::vector<LinkNotice> notices(std::max<ssize_t>(got, 0) / sizeof(LinkNotice));
  for (size_t slot = 0; slot < notices.size(); ++slot) {
    if (slot != *slot_) std::memcpy(&notices[slot], &bytes[slot * sizeof(LinkNotice)], sizeof(LinkNotice));
  }
  return notices;
}

}  // namespace kvtarn
