#include "launch/restart_gate.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>

#include <thread>

#include "base/parallel.h"
#include "base/random.h"
#include "base/status.h"
#include "base/timing.h"
#include "launch/tally.h"
#include "net/ask.h"
#include "net/clock.h"

namespace kvtarn::launch {
namespace {

using Names = RestartGate::Names;

constexpr Duration kSurveyPause = 100ms;
// Waiting for one silent node makes the answers of all the others old. Beyond this they are asked again.
constexpr Duration kOldestAnswer = 1s;
constexpr size_t kMostTellers = 64;

// A node may have the same name. No name has a space in it.
std::string NameInLeave(const Survey::Meta& server) { return "meta " + server.name; }

template <typename Leaves>
void AddOnLeave(const Survey& survey, const Leaves& leaves, Names& names) {
  std::set<std::pair<std::string, uint64_t>> lives;
  for (const wire::Leave& leave : leaves) lives.insert(leave.servers().begin(), leave.servers().end());
  for (const Survey::Meta& server : survey.meta) {
    if (lives.contains({NameInLeave(server), server.status.incarnation()})) names.insert(server.name);
  }
  for (const wire::NodeStatus& node : survey.nodes) {
    if (lives.contains({node.name(), node.incarnation()})) names.insert(node.name());
  }
}

// A server keeps leaves only in its memory, so these would be forgotten if it restarted.
Names OnLeaveOnlyAt(const Survey::Meta& keeper, const Survey& survey) {
  Names names, elsewhere;
  for (const Survey::Meta& server : survey.meta)
    AddOnLeave(survey, server.status.leaves(), &server == &keeper ? names : elsewhere);
  for (const std::string& name : elsewhere) names.erase(name);
  return names;
}

bool IsGrantedToRoll(const wire::Leave& wanted, const std::vector<wire::Leave>& leaves) {
  return std::ranges::any_of(leaves, [&](const wire::Leave& leave) {
    return leave.granted() && std::ranges::all_of(wanted.servers(), [&](const auto& server) {
             const auto found = leave.servers().find(server.first);
             return found != leave.servers().end() && found->second == server.second;
           });
  });
}

bool MayCountOn(const Survey& survey, Names names, bool nodes_only) {
  for (const wire::NodeStatus& node : survey.nodes) {
    const bool is_meta_too =
        !nodes_only && std::ranges::count(survey.meta, node.name(), &Survey::Meta::name) > 0;
    if (!node.up() && !is_meta_too) names.erase(node.name());
  }
  return !names.empty() && std::ranges::any_of(survey.meta, &Survey::Meta::up);
}

// What has not moved on between two surveys.
Findings FindStale(const Survey& before, const Survey& after, bool needs_etcd) {
  Findings findings;
  for (const Survey::Meta& server : after.meta) {
    const auto was = std::ranges::find(before.meta, server.name, &Survey::Meta::name);
    if (!server.up || was == before.meta.end()) continue;
    if (needs_etcd && server.status.etcd_proofs() == was->status.etcd_proofs())
      findings.unproven.insert(server.name);

    std::map<std::string, uint64_t> stamps;
    for (const wire::NodeStatus& node : was->status.nodes()) stamps[node.name()] = node.heartbeat_stamp();
    Names heard;
    for (const wire::NodeStatus& node : server.status.nodes()) {
      if (node.up() && node.heartbeat_stamp() != stamps[node.name()]) heard.insert(node.name());
    }
    for (const wire::NodeStatus& node : after.nodes) {
      if (node.up() && !heard.contains(node.name())) findings.unheard[node.name()].insert(server.name);
    }
  }
  return findings;
}

}  // namespace

Address WayTo(const Survey::Meta& server, const Survey& survey) {
  const auto relay = std::ranges::find_if(survey.meta, [](const auto& m) { return m.up && !m.indirect; });
  return server.indirect && relay != survey.meta.end() ? Via(relay->address, server.address) : server.address;
}

Names OnLeave(const Survey& survey) {
  Names names;
  for (const Survey::Meta& server : survey.meta) AddOnLeave(survey, server.status.leaves(), names);
  return names;
}

Findings RestartGate::FirstFindings(const Survey& survey) const {
  return {.on_leave = OnLeave(survey), .probe_follows = true, .claims_expired = Now() >= claims_expire_at_};
}

absl::StatusOr<Survey> RestartGate::Look() {
  absl::StatusOr<Survey> survey = SurveyMeta(addresses_, identity_, patience_);
  if (survey.ok() && !pool_.servers().empty() && survey->map.pool() != pool_.pool()) {
    const auto address = [](std::string* text, const auto& server) { text->append(server.address()); };
    survey = SurveyMeta(absl::StrJoin(pool_.servers(), ",", address), identity_, patience_);
  }
  if (survey.ok() && survey->shards > 0 && survey->mandate.ok()) pool_ = survey->map;
  return survey;
}

absl::StatusOr<std::string> RestartGate::Ask(const Names& names, bool nodes_only) {
  absl::StatusOr<Survey> survey = Look();
  KVTARN_TRY(survey.status());
  // Without a mandate a closed pool gets no yes, as it may be another's. But it ends the long wait.
  at_stake_ = MayCountOn(*survey, names, nodes_only) && !survey->closed();
  if (!survey->mandate.ok())
    return absl::StrCat("The question is refused, since ", survey->mandate.message(), ".");
  if (survey->closed() && asker_ != Asker::kRoll) return "";
  absl::StatusOr<std::string> objection =
      ObjectionToRestart(*survey, names, FirstFindings(*survey), nodes_only);
  if (!objection.ok() || !objection->empty()) return objection;

  Question question{names, nodes_only};
  told_.clear();
  told_nodes_.clear();
  leave_.Clear();
  leave_.set_id(FreshSeed());
  leave_.set_of_roll(asker_ == Asker::kRoll);
  for (const Survey::Meta& server : survey->meta) {
    if (nodes_only || !names.contains(server.name)) continue;
    if (survey->meta.size() == 1) return kOnlyMetaServer;
    if (const Names forgotten = OnLeaveOnlyAt(server, *survey); !std::ranges::includes(names, forgotten))
      return absl::StrCat(server.name, " alone knows of a restart that has just been allowed.");
    question.of_meta = true;
    (*leave_.mutable_servers())[NameInLeave(server)] = server.status.incarnation();
  }
  for (const wire::NodeStatus& node : survey->nodes) {
    if (!names.contains(node.name()) && !names.contains(node.rack())) continue;
    question.of_nodes = true;
    (*leave_.mutable_servers())[node.name()] = node.incarnation();
  }

  const Instant began = Now();
  objection = Confirm(question, *survey);
  if (objection.ok() && objection->empty() && Now() - began > kOldestAnswer)
    objection = Confirm(question, *survey);
  if (!objection.ok() || !objection->empty()) {
    Release();
    return objection;
  }
  for (const wire::NodeStatus& node : survey->nodes) {
    if (asker_ != Asker::kOnlooker && node.up() && leave_.servers().contains(node.name()) &&
        !question.silent.contains(node.name()))
      told_nodes_.push_back(node.address());
  }
  TellNodes();
  if (asker_ == Asker::kRoll) {
    leave_.set_granted(true);
    TellAll(leave_);
  }
  return objection;
}

absl::StatusOr<std::string> RestartGate::Confirm(Question& question, Survey& survey) {
  std::vector<wire::Leave> earlier;
  if (auto objection = Announce(question, survey, earlier); !objection.ok() || !objection->empty())
    return objection;

  const Survey before = survey;
  Findings findings;
  for (const Instant give_up_at = Now() + Timing().node_absent;;) {
    std::this_thread::sleep_for(kSurveyPause);
    absl::StatusOr<Survey> latest = Look();
    KVTARN_TRY(latest.status());
    survey = *std::move(latest);
    findings = FindStale(before, survey, question.of_meta);
    const auto is_awaited = [&](const std::string& name) {
      return !question.names.contains(name) && !question.silent.contains(name);
    };
    const bool waits =
        std::ranges::any_of(findings.unproven, is_awaited) ||
        std::ranges::any_of(findings.unheard, [&](const auto& n) { return is_awaited(n.first); });
    if (!waits || Now() >= give_up_at) break;
  }
  AddOnLeave(survey, earlier, findings.on_leave);
  findings.claims_expired = Now() >= claims_expire_at_;
  findings.probe_follows = asker_ != Asker::kRestarter || !IsGrantedToRoll(leave_, earlier);
  absl::StatusOr<std::string> objection =
      ObjectionToRestart(survey, question.names, findings, question.nodes_only);
  if (!objection.ok() || !objection->empty() || !question.of_nodes) return objection;
  if (!std::exchange(findings.probe_follows, false)) return "";

  Survey asked = survey;
  for (wire::NodeStatus& node : asked.nodes) {
    if (node.up() && question.silent.contains(node.name())) TallyNode({}, node, asked);
  }
  AskNodes(identity_, patience_, asked, /*probe=*/true, kept_);
  question.silent = asked.unanswering;
  for (const wire::NodeStatus& node : asked.nodes) {
    if (node.drives_probing() > 0 || node.stats().payload_stuck() > 0) question.silent.insert(node.name());
    if (node.on_leave()) findings.on_leave.insert(node.name());
  }
  return ObjectionToRestart(asked, question.names, findings, question.nodes_only);
}

absl::StatusOr<std::string> RestartGate::Announce(Question& question, const Survey& survey,
                                                  std::vector<wire::Leave>& earlier) {
  const bool reserves = asker_ != Asker::kOnlooker;
  wire::StatusRequest request;
  request.set_probe(true);
  if (reserves) *request.mutable_leave() = leave_;
  for (const Survey::Meta& server : survey.meta) {
    if (!server.up) continue;
    const Address way = WayTo(server, survey);
    if (reserves) told_.insert(way);
    const absl::StatusOr<wire::Message> answer = Tell(way, request);
    if (!answer.ok() || !answer->has_meta_status())
      return absl::StrCat(server.name, " has stopped answering.");

    const wire::MetaStatus& status = answer->meta_status();
    const auto own = std::ranges::find(status.leaves(), leave_.id(), &wire::Leave::id);
    if (reserves && own == status.leaves().end()) return "Too many are asking at once.";
    earlier.insert(earlier.end(), status.leaves().begin(), own);

    // The loser of a race must stop here. At the next server it might be ahead, and make the winner give way
    // too.
    Findings findings{.probe_follows = true, .claims_expired = Now() >= claims_expire_at_};
    AddOnLeave(survey, earlier, findings.on_leave);
    absl::StatusOr<std::string> objection =
        ObjectionToRestart(survey, question.names, findings, question.nodes_only);
    if (!objection.ok() || !objection->empty()) return objection;
  }
  return "";
}

void RestartGate::Release() {
  leave_.clear_servers();
  TellAll(leave_);
  TellNodes();
  told_.clear();
  told_nodes_.clear();
}

void RestartGate::TellNodes() const {
  wire::NodeMessage message;
  *message.mutable_status_request()->mutable_leave() = leave_;
  InParallel(told_nodes_.size(), kMostTellers,
             [&](size_t i) { net::AskNode(told_nodes_[i], identity_, message, patience_).IgnoreError(); });
}

void RestartGate::TellAll(const wire::Leave& leave) const {
  wire::StatusRequest request;
  *request.mutable_leave() = leave;
  for (const Address& way : told_) Tell(way, request).IgnoreError();
}

absl::StatusOr<wire::Message> RestartGate::Tell(const Address& way,
                                                const wire::StatusRequest& request) const {
  wire::Message message;
  *message.mutable_status_request() = request;
  return net::AskMeta(way, identity_, message, 3 * patience_);
}

}  // namespace kvtarn::launch
