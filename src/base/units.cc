#include "base/units.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_format.h>

#include <cmath>
#include <span>

namespace kvtarn {
namespace {

struct Unit {
  const char* name;
  double scale;
};

constexpr Unit kSizeUnits[] = {
    {"", 1},        {"B", 1},       {"KB", 1e3},     {"MB", 1e6},     {"GB", 1e9},     {"TB", 1e12},
    {"K", 0x1p10},  {"M", 0x1p20},  {"G", 0x1p30},   {"T", 0x1p40},   {"Ki", 0x1p10},  {"Mi", 0x1p20},
    {"Gi", 0x1p30}, {"Ti", 0x1p40}, {"KiB", 0x1p10}, {"MiB", 0x1p20}, {"GiB", 0x1p30}, {"TiB", 0x1p40}};
constexpr Unit kDurationUnits[] = {{"", 1e9},   {"us", 1e3},   {"ms", 1e6},   {"s", 1e9},
                                   {"m", 60e9}, {"h", 3600e9}, {"d", 86400e9}};

std::optional<int64_t> ParseScaled(std::string_view text, std::span<const Unit> units) {
  const size_t digits = std::min(text.find_first_not_of("0123456789."), text.size());
  double number = 0;
  if (!absl::SimpleAtod(std::string(text.substr(0, digits)), &number)) return std::nullopt;
  const std::string name(absl::StripLeadingAsciiWhitespace(std::string(text.substr(digits))));
  for (const Unit& unit : units) {
    if (absl::EqualsIgnoreCase(name, unit.name) && number * unit.scale < 0x1p62) {
      return std::llround(number * unit.scale);
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<uint64_t> ParseSize(std::string_view text) { return ParseScaled(text, kSizeUnits); }

std::string FormatSize(uint64_t bytes) {
  if (bytes < 1024) return absl::StrFormat("%d B", bytes);
  constexpr const char* kNames[] = {"KiB", "MiB", "GiB", "TiB", "PiB", "EiB"};
  double number = static_cast<double>(bytes) / 1024;
  size_t unit = 0;
  for (; number >= 1024; number /= 1024) ++unit;
  return absl::StrFormat("%.*f %s", number < 100 && number != std::floor(number) ? 1 : 0, number,
                         kNames[unit]);
}

std::optional<Duration> ParseDuration(std::string_view text) {
  const std::optional<int64_t> nanoseconds = ParseScaled(text, kDurationUnits);
  return nanoseconds ? std::optional(Duration(*nanoseconds)) : std::nullopt;
}

std::string FormatDuration(Duration duration) {
  const double seconds = ToSeconds(duration);
  if (seconds > 0 && seconds < 0.9995) return absl::StrFormat("%.3gms", seconds * 1e3);
  if (seconds < 600) return absl::StrFormat("%.3gs", seconds);
  return seconds < 3600 ? absl::StrFormat("%.3gm", seconds / 60) : absl::StrFormat("%.4gh", seconds / 3600);
}

}  // namespace kvtarn
