// The status page: one file that holds no data, and the JSON that its script asks for.
#pragma once

#include <string>
#include <string_view>

#include "launch/survey.h"

namespace kvtarn::monitor {

std::string_view StatusPage();

// For that script alone, so it may change; `kvtarn status --json` is for others. `server` took the survey.
std::string StatusJson(const launch::Survey& survey, const std::string& server, Instant taken);

}  // namespace kvtarn::monitor
