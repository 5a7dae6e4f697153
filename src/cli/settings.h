// Where an option's value comes from when its flag is absent: a KVTARN_* variable, or a TOML file.
#pragma once

#include <absl/status/statusor.h>

#include <list>
#include <map>
#include <set>
#include <string>

#include "cli/command.h"

namespace kvtarn::cli {

// "--log-level" is KVTARN_LOG_LEVEL.
std::string VariableOf(const Option& option);

// Gives the option a value. An error names `source`.
absl::Status SetOption(Option& option, const std::string& text, const std::string& source);

// Both leave alone the options that already have a value.
absl::Status ReadVariables(std::list<Option>& options);
absl::Status ReadConfigFile(const std::string& path, std::list<Option>& options);

// Each key of such a file, with its value as it would follow the flag.
absl::StatusOr<std::map<std::string, std::string>> ReadConfigValues(const std::string& path);

// Fails if a KVTARN_* variable is nearly one of `known`. Any other stranger only gets a warning, because
// other software sets such variables too: Kubernetes does, for every service whose name begins "kvtarn".
absl::Status CheckVariableNames(const std::set<std::string>& known);

}  // namespace kvtarn::cli
