#include "net/identity.h"

#include <sys/stat.h>

#include <array>
#include <condition_variable>
#include <filesystem>
#include <mutex>
#include <optional>
#include <tuple>

#include "base/files.h"
#include "base/ignored_secrets.h"
#include "base/log.h"
#include "base/token.h"
#include "net/clock.h"
#include "net/thread.h"

namespace kvtarn::net {
namespace {

// A file's mtime can be set, and some tools give every file the same. Its inode and ctime cannot be.
using TlsTimes = std::array<std::tuple<ino_t, time_t, long>, 3>;

TlsTimes TimesOf(const std::string& tls_dir) {
  const auto time = [&](const char* file) {
    struct stat found {};
    stat((tls_dir + file).c_str(), &found);
    return std::tuple(found.st_ino, found.st_ctim.tv_sec, found.st_ctim.tv_nsec);
  };
  return {time(kAuthorityFile), time(kCertificateFile), time(kKeyFile)};
}

// How long a reading on another thread is waited for, and how often RecentTokens begins one.
constexpr Duration kMoment = 100ms;

// What some files last held.
template <typename Contents>
struct Followed {
  std::mutex reading_mutex;  // So that an older reading never replaces a newer. Taken first.
  std::mutex mutex;
  std::condition_variable read;
  std::optional<Contents> contents;
  bool reading = false;  // On another thread.
  Instant began{};
};

enum class Manner { kInline, kBriefWait, kNoWait };

// `read` is given what the files last held, and returns what to believe now.
template <typename Contents, typename Read>
std::optional<Contents> Follow(const std::shared_ptr<Followed<Contents>>& files, Manner manner, Read read) {
  const auto refresh = [files, read] {
    const std::lock_guard in_order(files->reading_mutex);
    std::optional<Contents> contents = read(files->contents);
    const std::lock_guard lock(files->mutex);
    files->contents = std::move(contents);
    files->reading = false;
    files->read.notify_all();
  };
  std::unique_lock lock(files->mutex);
  if (manner == Manner::kInline || !files->contents) {
    lock.unlock();
    refresh();
    lock.lock();
  } else if (!files->reading && (manner == Manner::kBriefWait || Now() >= files->began + kMoment)) {
    files->began = Now();
    files->reading = StartDetached(refresh);
  }
  if (manner == Manner::kBriefWait)
    files->read.wait_until(lock, files->began + kMoment, [&] { return !files->reading; });
  return files->contents;
}

using TokenList = std::vector<std::string>;

TokenList FollowTokens(const std::shared_ptr<Followed<TokenList>>& last, const Identity& identity,
                       Manner manner) {
  TokenList given = ParseTokens(identity.token).value_or(TokenList());
  // Commands and clients refuse such a text. It must not leave a server open if one ever gets past them.
  if (given.empty() && !identity.token.empty()) given = {identity.token};
  if (identity.token_file.empty()) return given;
  const auto read = [path = identity.token_file, given](const std::optional<TokenList>& before) {
    // A pipe can be read only once, and has been.
    std::error_code ignored;
    if (std::filesystem::is_other(path, ignored)) return before;
    const absl::StatusOr<std::string> text = ReadFile(path);
    const absl::StatusOr<TokenList> now =
        text.ok() ? ParseTokens(*text, before.value_or(given)) : text.status();
    if (const absl::Status afresh = now.ok() ? ParseTokens(*text).status() : absl::OkStatus(); !afresh.ok())
      KVTARN_LOG(kError, "no process would start on the token file", {"file", path},
                 {"error", std::string(afresh.message())});
    if (now.ok() && !now->empty()) {
      ignored_secrets.token_file = false;
      return std::optional(*now);
    }
    if (!before && given.empty() && (now.ok() || !text.ok())) return before;  // No token stays in force.
    ignored_secrets.token_file = true;
    KVTARN_LOG(kError, "ignoring the token file", {"file", path},
               {"error", now.ok() ? "it has no token" : std::string(now.status().message())});
    return before;
  };
  return Follow(last, identity.files_may_hang ? manner : Manner::kInline, read).value_or(given);
}

struct LoadedTls {
  TlsTimes times;
  absl::StatusOr<TlsContext> context;
};

}  // namespace

struct Identity::LastRead {
  Followed<TokenList> tokens;
  std::array<Followed<LoadedTls>, 2> tls;  // By side.
};

std::shared_ptr<Identity::LastRead> Identity::NothingRead() { return std::make_shared<LastRead>(); }

void Identity::Inherit(const Identity& parent) const {
  // A mutex that was held at the fork is held for good, and what it guards may be half written.
  const auto copy = [](auto& from, auto& to) {
    if (const std::unique_lock lock(from.mutex, std::try_to_lock); lock) to.contents = from.contents;
  };
  copy(parent.last_read->tokens, last_read->tokens);
  for (size_t side = 0; side < last_read->tls.size(); ++side)
    copy(parent.last_read->tls[side], last_read->tls[side]);
}

std::vector<std::string> Identity::Tokens() const {
  return FollowTokens({last_read, &last_read->tokens}, *this, Manner::kBriefWait);
}

std::vector<std::string> Identity::RecentTokens() const {
  return FollowTokens({last_read, &last_read->tokens}, *this, Manner::kNoWait);
}

absl::StatusOr<TlsContext> Identity::Tls(TlsSide side) const {
  if (tls_dir.empty()) return TlsContext();
  const auto read = [dir = tls_dir, side](const std::optional<LoadedTls>& before) {
    const TlsTimes times = TimesOf(dir);
    const bool had_one = before && before->context.ok();
    LoadedTls loaded = had_one && times == before->times ? *before : LoadedTls{times, LoadTls(dir, side)};
    if (side == TlsSide::kServer) ignored_secrets.certificates = !loaded.context.ok();
    if (loaded.context.ok() || !had_one) return loaded;
    KVTARN_LOG(kWarn, "keeping the earlier certificates",
               {"error", std::string(loaded.context.status().message())});
    return *before;
  };
  const std::shared_ptr<Followed<LoadedTls>> last(last_read, &last_read->tls[static_cast<size_t>(side)]);
  return Follow(last, files_may_hang ? Manner::kBriefWait : Manner::kInline, read)
      .value_or(LoadedTls{{}, TlsContext()})
      .context;
}

}  // namespace kvtarn::net
