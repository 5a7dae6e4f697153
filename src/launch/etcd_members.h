// A local pool's etcd members: starting one, asking it things, and replacing it.
#pragma once

#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "launch/launcher.h"
#include "meta/control/gateway.h"

namespace kvtarn::launch::etcd {

using Json = nlohmann::json;

// How long members that are running get to show that they are a quorum: many election timeouts.
inline constexpr Duration kQuorumPatience = 10s;
inline constexpr Duration kStepPatience = 60s;

meta::EtcdAccess Access(const PoolFile& pool);
std::string DataOf(const Process& member);
void Wipe(const Process& member);

absl::Status Start(Launcher& launcher, Process& member, const std::vector<std::string>& more = {});
// Starts it as a cluster of its own on a copy of its database, and so without what only its log has. Its disk
// stays as it is. Delete CopyOf(member) afterwards.
absl::Status StartOnDatabase(Launcher& launcher, Process& member);
std::string CopyOf(const Process& member);
// The flag that tells a new member who its fellows are.
std::string InitialCluster(const std::vector<Process*>& members);

// One request to its JSON gateway. Nothing if that fails.
std::optional<Json> Call(const Process& member, const std::string& path,
                         const Json& request = Json::object());
// Makes a linearizable read, which succeeds only on a voter that is part of a quorum, and brings it up to
// date.
bool IsInQuorum(const Process& member);
// Whether the others list it without a vote, as they do if its Rejoin was cut short.
bool IsLearner(Launcher& launcher, const Process& member);
// The first member that `find` returns, or null. It is patient only if enough members run to be a quorum.
absl::StatusOr<const Process*> AwaitQuorum(Launcher& launcher, const std::function<const Process*()>& find);

// Makes the member a new one, whatever is on its disk (R12): stop, remove, wipe, add as a learner, promote.
// Fails, having changed nothing, unless the others are a quorum.
absl::Status Rejoin(Launcher& launcher, Process& member);

}  // namespace kvtarn::launch::etcd
