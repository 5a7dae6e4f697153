// Sizes and durations as people write them.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/time.h"

namespace kvtarn {

// Bytes, or a number with a unit: "4096", "1.5GiB", "40MB". A bare K, M, G or T is a power of 1,024.
std::optional<uint64_t> ParseSize(std::string_view text);
// "512 B", "1.5 GiB".
std::string FormatSize(uint64_t bytes);

// Seconds, or a number with a unit: "2", "250ms", "1.5m".
std::optional<Duration> ParseDuration(std::string_view text);
// "250ms", "1.5s".
std::string FormatDuration(Duration duration);

}  // namespace kvtarn
