// Structured log lines on standard error: a time, a level, a fixed message, and name=value fields.
// Logging never waits for the log's reader (standard_error.h). Never log a secret, a caller's key or payload.
#pragma once

#include <absl/strings/str_cat.h>

#include <initializer_list>
#include <string>
#include <string_view>
#include <type_traits>

namespace kvtarn {

enum class LogLevel { kDebug, kInfo, kWarn, kError, kOff };

struct LogField {
  template <typename Value>
  LogField(std::string_view field_name, const Value& field_value) : name(field_name) {
    if constexpr (std::is_enum_v<Value>) {
      value = absl::StrCat(static_cast<std::underlying_type_t<Value>>(field_value));
    } else if constexpr (std::is_convertible_v<Value, std::string_view>) {
      value = std::string_view(field_value);
    } else {
      value = absl::StrCat(field_value);
    }
  }

  std::string_view name;
  std::string value;
};

// The level starts at kWarn, which suits a library.
void SetLogLevel(LogLevel level);
bool ShouldLog(LogLevel level);

// Above the debug level, each message is limited to ten lines a second; the next says how many were dropped.
void WriteLog(LogLevel level, std::string_view message, std::initializer_list<LogField> fields);

}  // namespace kvtarn

// KVTARN_LOG(kWarn, "node is absent", {"node", name}, {"silent_ms", 1500});
#define KVTARN_LOG(level, message, ...)                                        \
  (::kvtarn::ShouldLog(::kvtarn::LogLevel::level)                              \
       ? ::kvtarn::WriteLog(::kvtarn::LogLevel::level, message, {__VA_ARGS__}) \
       : void())
