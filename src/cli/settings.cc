#include "cli/settings.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <toml++/toml.h>
#include <unistd.h>

#include <algorithm>
#include <numeric>

#include "base/log.h"
#include "base/status.h"

namespace kvtarn::cli {
namespace {

constexpr std::string_view kPrefix = "KVTARN_";

size_t EditDistance(const std::string& a, const std::string& b) {
  std::vector<size_t> row(b.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const char letter : a) {
    size_t diagonal = row[0]++;
    for (size_t j = 1; j <= b.size(); ++j) {
      const size_t best = std::min({row[j] + 1, row[j - 1] + 1, diagonal + (letter != b[j - 1])});
      diagonal = std::exchange(row[j], best);
    }
  }
  return row.back();
}

// The name that `wrong` was probably meant to be, or nothing.
std::string NearMiss(const std::string& wrong, const std::set<std::string>& names) {
  for (const size_t distance : {1, 2}) {
    for (const std::string& name : names) {
      if (EditDistance(wrong, name) == distance) return name;
    }
  }
  return "";
}

// A TOML value as it would be written after a flag. An array becomes a list with commas.
std::string AsText(const toml::node& value) {
  if (const auto* text = value.as_string()) return text->get();
  if (const auto* whole = value.as_integer()) return absl::StrCat(whole->get());
  if (const auto* number = value.as_floating_point()) return absl::StrFormat("%.15g", number->get());
  if (const auto* yes = value.as_boolean()) return yes->get() ? "true" : "false";
  std::vector<std::string> items;
  if (const auto* array = value.as_array()) {
    for (const toml::node& item : *array) items.push_back(AsText(item));
  }
  return absl::StrJoin(items, ",");
}

// Of anything else, such as a date, AsText would say nothing.
bool HasText(const toml::node& value) {
  if (const auto* array = value.as_array()) return std::all_of(array->begin(), array->end(), HasText);
  return value.is_string() || value.is_number() || value.is_boolean();
}

absl::Status ReadKey(const std::string& key, const toml::node& value, const std::string& place,
                     OtherKeys other_keys, std::list<Option>& options) {
  const std::string flag = "--" + absl::StrReplaceAll(key, {{"_", "-"}});
  std::set<std::string> keys;
  for (Option& option : options) {
    if (option.name == "--config") continue;
    keys.insert(option.name.substr(2));
    if (option.name != flag || value.is_table()) continue;
    if (!HasText(value))
      return absl::InvalidArgumentError(absl::StrCat(place, ": ", key, ": put this value in quotes"));
    return option.given ? absl::OkStatus() : SetOption(option, AsText(value), place + ": " + key);
  }
  if (other_keys == OtherKeys::kPassOver) return absl::OkStatus();
  const std::string meant = NearMiss(key, keys);
  return absl::InvalidArgumentError(
      absl::StrFormat("%s: there is no setting '%s'; %s", place, key,
                      meant.empty() ? "see --help" : "did you mean '" + meant + "'?"));
}

absl::StatusOr<toml::table> ParseFile(const std::string& path) {
  try {
    return toml::parse_file(path);
  } catch (const toml::parse_error& error) {
    return absl::InvalidArgumentError(
        absl::StrFormat("%s:%d: %s", path, error.source().begin.line, std::string(error.description())));
  }
}

}  // namespace

std::string VariableOf(const Option& option) {
  return std::string(kPrefix) +
         absl::AsciiStrToUpper(absl::StrReplaceAll(option.name.substr(2), {{"-", "_"}}));
}

absl::Status SetOption(Option& option, const std::string& text, const std::string& source) {
  option.given = true;
  const absl::Status status = option.set(text);
  return status.ok() ? status : absl::InvalidArgumentError(absl::StrCat(source, ": ", status.message()));
}

absl::Status ReadSettings(const std::string& config_file, OtherKeys other_keys, std::list<Option>& options) {
  for (Option& option : options) {
    if (option.given || !option.from_variable) continue;
    const std::string variable = VariableOf(option);
    const char* text = std::getenv(variable.c_str());
    if (text == nullptr || *text == '\0') continue;
    KVTARN_TRY(SetOption(option, text, variable));
  }
  if (config_file.empty()) return absl::OkStatus();
  const absl::StatusOr<toml::table> table = ParseFile(config_file);
  KVTARN_TRY(table.status());
  std::set<std::string> seen;
  for (const auto& [key, value] : *table) {
    const std::string place = absl::StrCat(config_file, ":", key.source().begin.line);
    if (!seen.insert(absl::StrReplaceAll(std::string(key.str()), {{"_", "-"}})).second) {
      return absl::InvalidArgumentError(
          absl::StrCat(place, ": ", std::string(key.str()), " is given twice, in two spellings"));
    }
    KVTARN_TRY(ReadKey(std::string(key.str()), value, place, other_keys, options));
  }
  return absl::OkStatus();
}

bool HasKey(const std::string& config_file, const std::string& key) {
  const absl::StatusOr<toml::table> table = ParseFile(config_file);
  return table.ok() && table->contains(key);
}

absl::Status CheckVariableNames(const std::set<std::string>& known) {
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string name(*entry, std::strcspn(*entry, "="));
    if (!name.starts_with(kPrefix) || known.contains(name) || name == "KVTARN_MUTANT") continue;
    if (const std::string meant = NearMiss(name, known); !meant.empty()) {
      return absl::InvalidArgumentError(
          absl::StrFormat("there is no setting %s; did you mean %s?", name, meant));
    }
    KVTARN_LOG(kWarn, "ignoring a variable that is not a setting", {"variable", name});
  }
  return absl::OkStatus();
}

}  // namespace kvtarn::cli
