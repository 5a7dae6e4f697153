#include "net/identity.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <filesystem>

#include "base/files.h"

namespace kvtarn::net {
namespace {

std::vector<std::string> Lines(const std::string& text) {
  std::vector<std::string> lines = absl::StrSplit(text, '\n', absl::SkipWhitespace());
  for (std::string& line : lines) absl::StripAsciiWhitespace(&line);
  return lines;
}

}  // namespace

std::vector<std::string> Identity::Tokens() const {
  if (std::error_code ignored; !token_file.empty() && std::filesystem::is_regular_file(token_file, ignored)) {
    if (auto tokens = Lines(ReadFile(token_file).value_or("")); !tokens.empty()) return tokens;
  }
  return Lines(token);
}

}  // namespace kvtarn::net
