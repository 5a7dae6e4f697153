// Makes a Survey out of the servers' answers. It asks nobody, so the simulator can use it too.
#pragma once

#include "launch/survey.h"

namespace kvtarn::launch {

using ShardReports = std::map<uint32_t, wire::MetaStatus::Shard>;  // By shard.

// The newest that any server in `survey.meta` has.
wire::ShardMap NewestMap(const Survey& survey);

// The steps, in order, once `survey.meta` holds the metadata servers' answers.
void TallyMap(Survey& survey);
void AddLeadersReports(const Survey& survey, ShardReports& reports);
void TallyShardsAndNodes(const ShardReports& reports, Survey& survey);
// For one of `survey.nodes` that is up. `answer` is empty if it gave none.
void TallyNode(wire::NodeStatus answer, wire::NodeStatus& node, Survey& survey);

}  // namespace kvtarn::launch
