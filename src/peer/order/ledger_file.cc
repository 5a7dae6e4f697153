#include "peer/order/ledger_file.h"

#include <absl/strings/str_cat.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <condition_variable>
#include <mutex>

#include "base/log.h"
#include "net/socket.h"
#include "net/thread.h"

namespace kvtarn {
namespace {

constexpr const char* kOwnFolder = "/run/kvtarn-links";
constexpr size_t kSlots = 256;
static_assert(std::is_trivially_copyable_v<LedgerEntry> && sizeof(LedgerEntry) == 56,
              "other versions read these bytes: a new layout needs a new name for the file");

net::Fd OpenOrCreate(const std::string& path) {
  constexpr int kFlags = O_RDWR | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK;
  net::Fd file(open(path.c_str(), kFlags | O_CREAT | O_EXCL, 0666));
  if (file.get() < 0) return net::Fd(open(path.c_str(), kFlags));
  fchmod(file.get(), 0666);  // Whatever the umask.
  return file;
}

// This process's slot in one file. It allows a Write beside a Read.
class Slot {
 public:
  explicit Slot(std::string path) : path_(std::move(path)) {}
  Slot(const Slot&) = delete;
  Slot& operator=(const Slot&) = delete;
  ~Slot() {
    if (index_ < kSlots) Write({});
  }

  void Write(const LedgerEntry& entry) {
    if (!Open()) return;
    [[maybe_unused]] const ssize_t written =
        pwrite(file_.get(), &entry, sizeof entry, static_cast<off_t>(index_ * sizeof entry));
  }

  void ReadOthers(std::vector<LedgerEntry>& entries) {
    if (!Open()) return;
    // One more than last time shows whether the file has grown.
    for (size_t room = std::min(entries.size() + 1, kSlots);; room = kSlots) {
      entries.resize(room);
      const ssize_t got = pread(file_.get(), entries.data(), room * sizeof(LedgerEntry), 0);
      entries.resize(std::max<ssize_t>(got, 0) / sizeof(LedgerEntry));
      if (entries.size() < room || room == kSlots) break;
    }
    if (index_ < entries.size()) entries[index_] = {};
  }

 private:
  bool Open() {
    std::call_once(tried_, &Slot::Take, this);
    return index_ < kSlots;
  }

  void Take() {
    file_ = OpenOrCreate(path_);
    // A second name could be somebody's trick to have us write to another file.
    struct stat status {};
    const bool plain = fstat(file_.get(), &status) == 0 && S_ISREG(status.st_mode) && status.st_nlink == 1;
    for (size_t slot = 0; plain && slot < index_; ++slot) {
      flock lock{.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = static_cast<off_t>(slot), .l_len = 1};
      if (fcntl(file_.get(), F_OFD_SETLK, &lock) == 0) index_ = slot;
    }
    if (index_ == kSlots) {
      KVTARN_LOG(kWarn, "cannot use this file, so transfers will not keep one order with other processes'",
                 {"path", path_});
    }
  }

  const std::string path_;
  std::once_flag tried_;
  net::Fd file_;
  size_t index_ = kSlots;
};

class Files final : public LinkLedger {
 public:
  explicit Files(const std::string& path) : inbound_(path + "-inbound"), outbound_(path + "-outbound") {}

  void Write(Direction direction, const LedgerEntry& entry) override { SlotFor(direction).Write(entry); }
  void Read(Direction direction, std::vector<LedgerEntry>& entries) override {
    SlotFor(direction).ReadOthers(entries);
  }

 private:
  Slot& SlotFor(Direction direction) { return direction == Direction::kInbound ? inbound_ : outbound_; }

  Slot inbound_;
  Slot outbound_;
};

class WritingThread final : public LinkLedger {
 public:
  explicit WritingThread(std::unique_ptr<LinkLedger> ledger) { shared_->ledger = std::move(ledger); }
  WritingThread(const WritingThread&) = delete;
  WritingThread& operator=(const WritingThread&) = delete;

  // It does not wait for the thread, which closes the files when it can.
  ~WritingThread() override {
    const std::lock_guard lock(shared_->mutex);
    shared_->closed = true;
    shared_->changed.notify_one();
  }

  // An entry that has not been written by the time of the next one never is.
  void Write(Direction direction, const LedgerEntry& entry) override {
    {
      const std::lock_guard lock(shared_->mutex);
      shared_->unwritten[static_cast<size_t>(direction)] = entry;
    }
    started_ = started_ || net::StartDetached([shared = shared_] { KeepWriting(*shared); });
    shared_->changed.notify_one();
  }

  void Read(Direction direction, std::vector<LedgerEntry>& entries) override {
    shared_->ledger->Read(direction, entries);
  }

 private:
  struct Shared {
    std::unique_ptr<LinkLedger> ledger;
    std::mutex mutex;
    std::condition_variable changed;
    std::array<std::optional<LedgerEntry>, 2> unwritten;
    bool closed = false;
  };

  static void KeepWriting(Shared& shared) {
    net::PreferShortWaits();
    while (true) {
      std::unique_lock lock(shared.mutex);
      shared.changed.wait(lock, [&] { return shared.unwritten[0] || shared.unwritten[1] || shared.closed; });
      if (shared.closed) return;
      const auto entries = std::exchange(shared.unwritten, {});
      lock.unlock();
      for (size_t i = 0; i < entries.size(); ++i) {
        if (const std::optional<LedgerEntry>& entry = entries[i])
          shared.ledger->Write(static_cast<Direction>(i), *entry);
      }
    }
  }

  const std::shared_ptr<Shared> shared_ = std::make_shared<Shared>();
  bool started_ = false;
};

}  // namespace

std::string LinkLedgerPath() {
  struct stat name_space {};
  stat("/proc/thread-self/ns/net", &name_space);
  const char* folder = access(kOwnFolder, F_OK) == 0 ? kOwnFolder : "/dev/shm";
  return absl::StrCat(folder, "/kvtarn-link-", name_space.st_ino);
}

std::unique_ptr<LinkLedger> OpenLinkLedger(const std::string& path) {
  return WithWritingThread(std::make_unique<Files>(path));
}

std::unique_ptr<LinkLedger> WithWritingThread(std::unique_ptr<LinkLedger> ledger) {
  return std::make_unique<WritingThread>(std::move(ledger));
}

}  // namespace kvtarn
