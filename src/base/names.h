// What a server may be called. Names reach operators' commands, paths and terminals, and any node can make
// one up.
#pragma once

#include <absl/strings/ascii.h>

#include <algorithm>
#include <string_view>

namespace kvtarn {

inline constexpr char kServerNameRule[] =
    "up to 128 letters, digits, '-', '_' and '.', not beginning with '-' or '.'";

// Such a name is neither an option nor a path to any program.
inline bool IsServerName(std::string_view name) {
  constexpr size_t kMostBytes = 128;
  const auto plain = [](char c) { return absl::ascii_isalnum(c) || c == '-' || c == '_' || c == '.'; };
  return !name.empty() && name.size() <= kMostBytes && name.front() != '-' && name.front() != '.' &&
         std::ranges::all_of(name, plain);
}

// Whether a terminal would show it, and not obey it.
inline bool IsPrintable(std::string_view text) { return std::ranges::none_of(text, absl::ascii_iscntrl); }

}  // namespace kvtarn
