// The kinds of value that an option can take, and what each says about a bad one.
#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>

#include <cmath>

#include "base/units.h"
#include "cli/command.h"

namespace kvtarn::cli {
namespace {

// Above this, a double no longer holds every whole number.
constexpr double kLargestNumber = 0x1p53;

absl::Status Expected(const std::string& what, const std::string& text) {
  return absl::InvalidArgumentError(absl::StrFormat("expected %s, not '%s'", what, text));
}

}  // namespace

Option& Command::Add(std::string name, std::string& value, std::string help) {
  return AddCustom({name, help, "TEXT", value, [&value](const std::string& text) {
                      value = text;
                      return absl::OkStatus();
                    }});
}

Option& Command::Add(std::string name, bool& value, std::string help) {
  const auto set = [&value](const std::string& text) {
    return absl::SimpleAtob(text, &value) ? absl::OkStatus() : Expected("true or false", text);
  };
  return AddCustom({name, help, "", "", set, Option::Kind::kSwitch});
}

Option& Command::Add(std::string name, std::vector<std::string>& values, std::string help) {
  const auto set = [&values](const std::string& text) {
    values.push_back(text);
    return absl::OkStatus();
  };
  return AddCustom({name, help, "TEXT", "", set, Option::Kind::kList});
}

Option& Command::Add(std::string name, Duration& value, std::string help, Duration min, Duration max) {
  const auto set = [&value, min, max](const std::string& text) {
    const std::optional<Duration> parsed = ParseDuration(text);
    if (!parsed || *parsed < min || *parsed > max) {
      return Expected(absl::StrFormat("a time from %s to %s", FormatDuration(min), FormatDuration(max)),
                      text);
    }
    value = *parsed;
    return absl::OkStatus();
  };
  return AddCustom({name, help, "TIME", FormatDuration(value), set});
}

Option& Command::AddNumber(std::string name, std::string help, bool whole, double initial, double min,
                           double max, std::function<void(double)> store) {
  const auto set = [=](const std::string& text) {
    double number = 0;
    if (absl::SimpleAtod(text, &number) && number >= min && number <= std::min(max, kLargestNumber) &&
        (!whole || number == std::floor(number))) {
      store(number);
      return absl::OkStatus();
    }
    const std::string upper = max < kLargestNumber ? absl::StrFormat("to %.15g", max) : "up";
    return Expected(absl::StrFormat("a %s from %.15g %s", whole ? "whole number" : "number", min, upper),
                    text);
  };
  return AddCustom({name, help, whole ? "N" : "X", absl::StrFormat("%.15g", initial), set});
}

Option& Command::AddSize(std::string name, uint64_t& bytes, std::string help, uint64_t min, uint64_t max) {
  const auto set = [&bytes, min, max](const std::string& text) {
    const std::optional<uint64_t> parsed = ParseSize(text);
    if (!parsed) return Expected("a size such as 512MiB or 96GB", text);
    if (*parsed < min || *parsed > max) {
      return Expected(absl::StrFormat("a size from %s to %s", FormatSize(min), FormatSize(max)), text);
    }
    bytes = *parsed;
    return absl::OkStatus();
  };
  std::string initial = bytes == 0 ? "0" : FormatSize(bytes);
  std::erase(initial, ' ');
  return AddCustom({name, help, "SIZE", initial, set});
}

Option& Command::AddChoice(std::string name, std::string& value, std::string help,
                           std::vector<std::string> choices) {
  const auto set = [&value, choices](const std::string& text) {
    const std::string choice = absl::AsciiStrToLower(text);
    if (std::ranges::find(choices, choice) == choices.end()) {
      return Expected("one of " + absl::StrJoin(choices, ", "), text);
    }
    value = choice;
    return absl::OkStatus();
  };
  return AddCustom({name, help, absl::StrJoin(choices, "|"), value, set});
}

}  // namespace kvtarn::cli
