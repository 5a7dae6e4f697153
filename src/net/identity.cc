#include "net/identity.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <array>
#include <filesystem>
#include <mutex>

#include "base/files.h"
#include "base/log.h"

namespace kvtarn::net {
namespace {

std::vector<std::string> Lines(const std::string& text) {
  std::vector<std::string> lines = absl::StrSplit(text, '\n', absl::SkipWhitespace());
  for (std::string& line : lines) absl::StripAsciiWhitespace(&line);
  return lines;
}

using TlsTimes = std::array<std::filesystem::file_time_type, 3>;

TlsTimes TimesOf(const std::string& tls_dir) {
  std::error_code ignored;
  const auto time = [&](const char* file) {
    return std::filesystem::last_write_time(tls_dir + file, ignored);
  };
  return {time(kAuthorityFile), time(kCertificateFile), time(kKeyFile)};
}

}  // namespace

struct Identity::LastRead {
  struct Tls {
    TlsTimes times;
    TlsContext context;
  };

  std::mutex mutex;
  std::vector<std::string> tokens;
  std::array<Tls, 2> tls;  // By side.
};

std::shared_ptr<Identity::LastRead> Identity::NothingRead() { return std::make_shared<LastRead>(); }

std::vector<std::string> Identity::Tokens() const {
  if (token_file.empty()) return Lines(token);
  const std::lock_guard lock(last_read->mutex);
  // A pipe can be read only once, and has been.
  if (std::error_code ignored; std::filesystem::is_regular_file(token_file, ignored)) {
    if (auto tokens = Lines(ReadFile(token_file).value_or("")); !tokens.empty()) last_read->tokens = tokens;
  }
  return last_read->tokens.empty() ? Lines(token) : last_read->tokens;
}

absl::StatusOr<TlsContext> Identity::Tls(TlsSide side) const {
  if (tls_dir.empty()) return TlsContext();
  const std::lock_guard lock(last_read->mutex);
  LastRead::Tls& last = last_read->tls[static_cast<size_t>(side)];
  const TlsTimes times = TimesOf(tls_dir);
  if (last.context && times == last.times) return last.context;

  const absl::StatusOr<TlsContext> loaded = LoadTls(tls_dir, side);
  if (loaded.ok()) {
    last = {times, *loaded};
  } else if (last.context) {
    KVTARN_LOG(kWarn, "keeping the earlier certificates", {"error", std::string(loaded.status().message())});
  } else {
    return loaded;
  }
  return last.context;
}

}  // namespace kvtarn::net
