#include "launch/halt_watch.h"

#include <absl/strings/str_cat.h>

#include "base/parallel.h"
#include "net/clock.h"
#include "net/socket.h"

namespace kvtarn::launch {
namespace {

constexpr size_t kMaxAskers = 256;
// By then, every shard that cannot do without a lost server has said so.
constexpr Duration kStallsShowWithin = 5s;

std::set<std::string> Refusing(const std::set<std::string>& addresses, Duration patience) {
  const std::vector<std::string> all(addresses.begin(), addresses.end());
  std::vector<char> refuses(all.size());
  InParallel(all.size(), kMaxAskers, [&](size_t i) { refuses[i] = net::Refuses(all[i], patience) ? 1 : 0; });
  std::set<std::string> refusing;
  for (size_t i = 0; i < all.size(); ++i) {
    if (refuses[i] != 0) refusing.insert(all[i]);
  }
  return refusing;
}

}  // namespace

bool HaltWatch::StopWouldHalt() {
  // A service manager gives only the server's own address, and that one may fall silent.
  std::string addresses = addresses_;
  for (const auto& server : map_.servers()) absl::StrAppend(&addresses, ",", server.address());
  absl::StatusOr<Survey> survey = SurveyMeta(addresses, identity_, patience_);
  if (!survey.ok()) return false;
  const bool is_first = map_.shards().empty();
  if (survey->shards > 0) map_ = survey->map;
  NoteLosses(*survey, is_first);
  needed_ = IsNeededForWantOfEtcd(*survey);
  const bool may_serve = MayServe(*survey);
  return needed_ && may_serve && HasNodes(*std::move(survey));
}

void HaltWatch::NoteLosses(const Survey& survey, bool is_first) {
  std::set<std::string> silent;
  for (const auto& listed : map_.servers()) silent.insert(listed.address());
  for (const Survey::Meta& server : survey.meta) {
    if (server.up) silent.erase(server.address);
  }
  const std::set<std::string> refusing = Refusing(silent, patience_);
  for (const auto& listed : map_.servers()) {
    const auto server = std::ranges::find(survey.meta, listed.name(), &Survey::Meta::name);
    const bool up = server != survey.meta.end() && server->up;
    if (up && server->status.in_sync() > 0) {
      lost_since_.erase(listed.name());
    } else if (up || refusing.contains(listed.address())) {
      // At the first look, only the map can say that the pool has got over a loss.
      const bool replaced = is_first && std::ranges::count(map_.shards(), listed.address(),
                                                           &wire::ShardMap::Shard::leader) == 0;
      lost_since_.try_emplace(listed.name(), replaced ? Instant::min() : Now());
    }
  }
}

// While the server itself is silent, the last answer stands.
bool HaltWatch::IsNeededForWantOfEtcd(const Survey& survey) const {
  bool needed = false, own_etcd = false, has_heir = false, another_up = false;
  for (const auto& listed : map_.servers()) {
    if (lost_since_.contains(listed.name())) continue;
    needed |= needed_ && names_.contains(listed.name());
    has_heir |= !names_.contains(listed.name());
  }
  for (const Survey::Meta& server : survey.meta) {
    if (!server.up) continue;
    if (names_.contains(server.name)) {
      needed |= server.status.in_sync() > 0;
      own_etcd |= server.status.etcd_reachable();
    } else {
      if (server.status.etcd_reachable()) return false;
      another_up = true;
    }
  }
  return needed && has_heir && (another_up || !own_etcd);
}

// A stall ends by itself, unless it began with the loss of a server.
bool HaltWatch::MayServe(const Survey& survey) {
  if (survey.unserved_shards() < survey.shards) {
    served_at_ = Now();
    return true;
  }
  return std::ranges::all_of(map_.servers(), [&](const wire::ShardMap::Server& listed) {
    const auto lost = lost_since_.find(listed.name());
    return lost == lost_since_.end() || lost->second + kStallsShowWithin <= served_at_;
  });
}

// Only a node that has answered this command is waited for in silence: a firewall may hide the others' end.
bool HaltWatch::HasNodes(Survey survey) {
  if (std::ranges::none_of(survey.nodes, &wire::NodeStatus::up)) {
    for (const std::string& address : Refusing(nodes_, patience_)) nodes_.erase(address);
    return !nodes_.empty();
  }
  const bool asks = nodes_.empty();
  if (asks) AskNodes(identity_, patience_, survey);
  for (const wire::NodeStatus& node : survey.nodes) {
    if (asks && node.up()) nodes_.insert(node.address());
    if (node.back_within_us() > 0) nodes_.erase(node.address());  // Its machine may be switched off next.
  }
  return true;
}

}  // namespace kvtarn::launch
