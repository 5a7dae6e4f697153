// Where an option's value comes from when its flag is absent: a KVTARN_* variable, or a TOML file.
#pragma once

#include <absl/status/statusor.h>

#include <list>
#include <set>
#include <string>

#include "cli/command.h"

namespace kvtarn::cli {

// "--log-level" is KVTARN_LOG_LEVEL.
std::string VariableOf(const Option& option);

// Gives the option a value. An error names `source`.
absl::Status SetOption(Option& option, const std::string& text, const std::string& source);

enum class OtherKeys { kRefuse, kPassOver };

// Gives each option that has no value yet that of its variable, or else that of the file, if one is named.
absl::Status ReadSettings(const std::string& config_file, OtherKeys other_keys, std::list<Option>& options);

// Whether the file can be read, and has this key.
bool HasKey(const std::string& config_file, const std::string& key);

// Fails if a KVTARN_* variable is nearly one of `known`. Any other stranger only gets a warning, because
// other software sets such variables too: Kubernetes does, for every service whose name begins "kvtarn".
absl::Status CheckVariableNames(const std::set<std::string>& known);

}  // namespace kvtarn::cli
