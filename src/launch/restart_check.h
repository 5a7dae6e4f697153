// Whether some servers may restart now, without a saved object becoming unreadable (docs/restarts.md).
#pragma once

#include <set>
#include <string>

#include "launch/survey.h"

namespace kvtarn::launch {

// What the gate has found out beyond a survey (restart_gate.h). All are names.
struct Findings {
  std::set<std::string> on_leave;  // Servers that another asker may be about to restart.
  // Nodes that some metadata server hears, each with the servers that have had no heartbeat of it since the
  // question.
  std::map<std::string, std::set<std::string>> unheard;
  std::set<std::string> unproven;  // Metadata servers that have not gone through etcd's log since then.
  // What the last probe found of a drive's files may have been mended since, so it is left to the next.
  bool probe_follows = false;
  // The asker has waited out the clients whose word no node bears out (RestartGate::kTermOfClaims).
  bool claims_expired = false;
};

// Why not, as a sentence; or empty if they may. Each name is a node's, a metadata server's or a rack's, and
// one that is none of these is InvalidArgument. A no from a SurveyMeta is final. A yes is not, since the
// metadata servers notice only a moment later that something has failed: ask RestartGate. With `nodes_only`,
// no name is a metadata server's.
absl::StatusOr<std::string> ObjectionToRestart(const Survey& survey, const std::set<std::string>& names,
                                               const Findings& findings = {}, bool nodes_only = false);

}  // namespace kvtarn::launch
