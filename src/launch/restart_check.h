// Whether some servers may restart now, without a saved object becoming unreadable (docs/restarts.md).
#pragma once

#include <set>
#include <string>

#include "launch/survey.h"

namespace kvtarn::launch {

// Why not, as a sentence; or empty if they may. Each name is a node's, a metadata server's or a rack's, and
// one that is none of these is InvalidArgument. A no from a SurveyMeta is final. A yes for nodes should be
// confirmed by asking them too, since the metadata servers notice only a moment later that one has died or
// been paused.
absl::StatusOr<std::string> ObjectionToRestart(const Survey& survey, const std::set<std::string>& names);

}  // namespace kvtarn::launch
