#include "base/log.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/escaping.h>
#include <spdlog/details/null_mutex.h>
#include <spdlog/logger.h>
#include <spdlog/sinks/base_sink.h>

#include <array>
#include <atomic>
#include <ctime>
#include <memory>
#include <mutex>

#include "base/per_process.h"
#include "base/standard_error.h"
#include "base/time.h"

namespace kvtarn {
namespace {

constexpr int kLinesPerSecond = 10;

std::atomic<LogLevel> threshold = LogLevel::kWarn;

struct Allowance {
  Instant window_end;
  int written = 0;
  uint64_t dropped = 0;
};

// Counts the lines for which there was no room, and says so at the end of the next.
class QueuedSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
  void sink_it_(const spdlog::details::log_msg& message) override {
    spdlog::memory_buf_t formatted;
    formatter_->format(message, formatted);
    std::string line(formatted.data(), formatted.size());
    if (unread_ > 0) line.insert(line.size() - 1, absl::StrCat(" lost_lines=", unread_));
    // A debug log accounts for every object, so no effect may come before its line.
    const auto write = ShouldLog(LogLevel::kDebug) ? RecordOnStandardError : WriteToStandardError;
    unread_ = write(line) ? 0 : unread_ + 1;
  }
  void flush_() override {}

  uint64_t unread_ = 0;
};

struct Log {
  Log() {
    logger.set_level(spdlog::level::debug);
    logger.set_pattern("time=%Y-%m-%dT%H:%M:%S.%fZ level=%l %v", spdlog::pattern_time_type::utc);
  }

  std::mutex mutex;
  spdlog::logger logger{"kvtarn", std::make_shared<QueuedSink>()};
  absl::flat_hash_map<std::string, Allowance> allowances;
};

[[gnu::constructor]] void Prepare() {
  // The first conversion of a time reads files under a lock of the C library's, which a forked child could
  // inherit closed.
  const std::time_t epoch = 0;
  std::tm converted{};
  gmtime_r(&epoch, &converted);
}

std::string Quoted(const std::string& value) {
  const std::string escaped = absl::CHexEscape(value);
  const bool plain = !value.empty() && escaped == value && value.find_first_of(" =") == std::string::npos;
  return plain ? value : absl::StrCat("\"", escaped, "\"");
}

}  // namespace

void SetLogLevel(LogLevel level) { threshold = level; }

bool ShouldLog(LogLevel level) { return level >= threshold.load(std::memory_order_relaxed); }

void WriteLog(LogLevel level, std::string_view message, std::initializer_list<LogField> fields) {
  Log& log = PerProcess<Log>::Get();
  std::string line = "msg=" + Quoted(std::string(message));
  for (const LogField& field : fields) line.append(" ").append(field.name).append("=" + Quoted(field.value));

  const std::lock_guard lock(log.mutex);
  if (level > LogLevel::kDebug) {
    Allowance& allowance = log.allowances[std::string(message)];
    if (const Instant now = std::chrono::steady_clock::now(); now >= allowance.window_end) {
      allowance.window_end = now + 1s;
      allowance.written = 0;
    }
    if (++allowance.written > kLinesPerSecond) {
      ++allowance.dropped;
      return;
    }
    if (allowance.dropped > 0) absl::StrAppend(&line, " dropped=", std::exchange(allowance.dropped, 0));
  }
  constexpr std::array kLevels = {spdlog::level::debug, spdlog::level::info, spdlog::level::warn,
                                  spdlog::level::err, spdlog::level::off};
  log.logger.log(kLevels[static_cast<size_t>(level)], line);
}

}  // namespace kvtarn
