// What a survey means, in the words that `kvtarn status` and the status page share.
#pragma once

#include <string>
#include <vector>

#include "launch/survey.h"

namespace kvtarn::launch {

// What is wrong, the worst first, each with its consequence.
std::vector<std::string> Problems(const Survey& survey);
// What is worth knowing, and no threat to anything that has been saved.
std::vector<std::string> Remarks(const Survey& survey);

// Whether a drain may at any moment leave an object of the pool's default shape dependent on one rack.
bool DrainsIntoSharedRacks(const Survey& survey);

// Whether some machines reach it only through another metadata server.
bool NeedsDetours(const Survey::Meta& server);

// Whether it is heard, but fails its trials (node/trials/trials.h).
bool IsStuck(const wire::NodeStatus& node);

// "up", or the worst of "absent", "stuck", "SSD failed", "draining", "cut off", "slow", "attaching" and
// "checking".
std::string StateOf(const wire::NodeStatus& node);

// "1 shard", "2 shards".
std::string Count(uint64_t count, const std::string& noun);

}  // namespace kvtarn::launch
