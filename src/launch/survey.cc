#include "launch/survey.h"

#include <absl/strings/ascii.h>

#include <map>
#include <mutex>
#include <set>
#include <thread>

#include "base/parallel.h"
#include "base/status.h"
#include "launch/find_pool.h"
#include "launch/tally.h"
#include "net/ask.h"
#include "net/clock.h"
#include "net/socket.h"

namespace kvtarn::launch {
namespace {

constexpr size_t kMaxAskers = 256;
// A server that others hear is alive, and its silence more likely means a lossy or a full link.
constexpr int kSecondChance = 3;
// A handover lasts as long as its swap in etcd, which a slow disk can hold up, and which is given up after
// this.
constexpr Duration kLongestHandover = 1s;
constexpr Duration kRetakePause = 10ms;

// Much of a status is some node's word, and all of it may be printed.
void MakePrintable(google::protobuf::Message& message) {
  using Field = google::protobuf::FieldDescriptor;
  const google::protobuf::Reflection& access = *message.GetReflection();
  std::vector<const Field*> fields;
  access.ListFields(message, &fields);
  for (const Field* field : fields) {
    if (field->is_map()) continue;
    const bool nested = field->type() == Field::TYPE_MESSAGE;
    if (!nested && field->type() != Field::TYPE_STRING) continue;
    const bool many = field->is_repeated();
    for (int i = 0; i < (many ? access.FieldSize(message, field) : 1); ++i) {
      if (nested) {
        MakePrintable(many ? *access.MutableRepeatedMessage(&message, field, i)
                           : *access.MutableMessage(&message, field));
        continue;
      }
      std::string text =
          many ? access.GetRepeatedString(message, field, i) : access.GetString(message, field);
      std::ranges::replace_if(text, absl::ascii_iscntrl, '?');
      many ? access.SetRepeatedString(&message, field, i, text) : access.SetString(&message, field, text);
    }
  }
}

absl::Status AskServer(const Address& way, const net::Identity& identity, Duration patience,
                       Survey::Meta& server) {
  wire::Message question;
  question.mutable_status_request();
  absl::StatusOr<wire::Message> answer = net::AskMeta(way, identity, question, patience, &server.pinned);
  server.up = answer.ok() && answer->has_meta_status();
  if (!server.up) return answer.status();
  server.status = std::move(*answer->mutable_meta_status());
  MakePrintable(server.status);
  server.name = server.status.name();
  return absl::OkStatus();
}

// Adds the servers at these addresses. Fails if every one that answered refused the handshake.
absl::Status AskServers(const std::set<std::string>& addresses, const net::Identity& identity,
                        Duration patience, Survey& survey) {
  const size_t first = survey.meta.size();
  for (const std::string& address : addresses) survey.meta.push_back({.address = address});
  std::vector<absl::Status> errors(addresses.size());
  InParallel(addresses.size(), kMaxAskers, [&](size_t i) {
    Survey::Meta& server = survey.meta[first + i];
    errors[i] = AskServer(server.address, identity, patience, server);
  });
  const auto refusal = std::ranges::find_if(errors, net::IsRefusal);
  const bool any_up = std::ranges::any_of(survey.meta, &Survey::Meta::up);
  return any_up || refusal == errors.end() ? absl::OkStatus() : *refusal;
}

// Asks each silent server again if another hears it: directly, and then through that other.
void AskServersAgain(const net::Identity& identity, Duration patience, Survey& survey) {
  const auto witness = std::ranges::find_if(survey.meta, &Survey::Meta::up);
  if (witness == survey.meta.end() || std::ranges::all_of(survey.meta, &Survey::Meta::up)) return;
  const Address relay = witness->address;
  wire::Message ping;
  ping.set_ping(true);
  const absl::StatusOr<wire::Message> answer = net::AskMeta(relay, identity, ping, patience);
  if (!answer.ok()) return;
  InParallel(survey.meta.size(), kMaxAskers, [&](size_t i) {
    Survey::Meta& server = survey.meta[i];
    if (server.up || std::ranges::count(answer->pong().hears(), server.address) == 0) return;
    AskServer(server.address, identity, kSecondChance * patience, server).IgnoreError();
    if (server.up) return;
    AskServer(Via(relay, server.address), identity, kSecondChance * patience, server).IgnoreError();
    server.indirect = server.up;
  });
}

// Asks the servers at these addresses, and at a name's further ones. Returns the likeliest pool, or zero.
absl::StatusOr<uint64_t> AskSeeds(const std::vector<std::string>& seeds, const net::Identity& identity,
                                  Duration patience, Survey& survey) {
  Canvass canvass(seeds);
  absl::Status status;
  const wire::ShardMap* map = TakeCanvass(canvass, patience, [&](const std::vector<std::string>& some) {
    status.Update(AskServers({some.begin(), some.end()}, identity, patience, survey));
    for (const Survey::Meta& server : survey.meta) {
      canvass.Dialled(server.address, server.pinned);
      canvass.answers()[server.address] = server.status.map();
    }
  });
  if (!status.ok()) return status;
  if (map != nullptr && !canvass.Means(map->pool(), /*waited=*/true)) survey.mandate = canvass.Doubt();
  return map != nullptr ? map->pool() : 0;
}

void DisregardOtherPools(uint64_t pool, Survey& survey) {
  for (Survey::Meta& server : survey.meta) {
    if (pool != 0 && server.status.has_map() && server.status.map().pool() != pool)
      server = {.address = server.address, .of_another_pool = true};
  }
}

// The servers of the map that have not been asked, under this address or another.
std::set<std::string> Unasked(const wire::ShardMap& map, const Survey& survey) {
  std::set<std::string> addresses;
  for (const wire::ShardMap::Server& listed : map.servers()) {
    const auto same = [&](const Survey::Meta& m) {
      return m.address == listed.address() || m.name == listed.name();
    };
    if (std::ranges::none_of(survey.meta, same)) addresses.insert(listed.address());
  }
  return addresses;
}

struct NodeAsker {
  // Empty if it gives no answer.
  wire::NodeStatus StatusOf(const Address& node, bool probe) const {
    wire::NodeMessage question;
    question.mutable_status_request()->set_probe(probe);
    const auto ask = [&](Duration timeout) {
      return kept != nullptr ? kept->AskNode(node, identity, question, timeout)
                             : net::AskNode(node, identity, question, timeout);
    };
    absl::StatusOr<wire::NodeMessage> answer = ask(patience);
    if (!answer.ok()) answer = ask(kSecondChance * patience);
    if (answer.ok()) MakePrintable(*answer);
    return answer.ok() ? answer->node_status() : wire::NodeStatus();
  }

  const net::Identity& identity;
  Duration patience;
  net::KeptConnections* kept;
};

void AwaitProbe(const NodeAsker& asker, const Address& address, wire::NodeStatus& answer) {
  const Instant began = Now();
  const uint64_t trials_before = answer.trials_begun();
  const auto is_on_trial = [&] { return answer.up() && answer.last_trial_passed() <= trials_before; };
  while ((answer.drives_probing() > 0 || is_on_trial()) && Now() < began + kSecondChance * asker.patience) {
    std::this_thread::sleep_for(kRetakePause + (Now() - began) / 2);
    answer = asker.StatusOf(address, /*probe=*/false);
  }
  if (answer.drives_probing() > 0) answer.mutable_stats()->set_ssd_drives_in_doubt(answer.drives_probing());
  // A start must write to a drive, so it could not open such a one.
  answer.mutable_stats()->set_ssd_drives_deleted(
      std::max(answer.stats().ssd_drives_deleted(), answer.drives_unwritable()));
  if (is_on_trial()) answer.mutable_stats()->set_payload_stuck(1);
}

}  // namespace

absl::StatusOr<Survey> SurveyMeta(const std::string& addresses, const net::Identity& identity,
                                  Duration patience) {
  const absl::StatusOr<std::vector<std::string>> seeds = net::ParseAddressList(addresses);
  if (!seeds.ok()) return absl::InvalidArgumentError(seeds.status().message());

  // The servers answer at slightly different moments, so a shard that is being handed over may seem to have
  // no leader. That is soon over, but by then the next may be on its way. So reports are kept from one asking
  // to the next, and a shard is leaderless only if it is so in all of them.
  ShardReports reports;
  for (const Instant give_up_at = Now() + kLongestHandover;;) {
    Survey survey;
    const absl::StatusOr<uint64_t> pool = AskSeeds(*seeds, identity, patience, survey);
    KVTARN_TRY(pool.status());
    DisregardOtherPools(*pool, survey);
    KVTARN_TRY(AskServers(Unasked(NewestMap(survey), survey), identity, patience, survey));
    AskServersAgain(identity, patience, survey);
    DisregardOtherPools(*pool, survey);
    TallyMap(survey);

    const bool all_up = std::ranges::all_of(survey.meta, &Survey::Meta::up);
    if (!all_up || survey.shards == 0) reports.clear();
    AddLeadersReports(survey, reports);
    const bool can_hand_over =
        all_up && std::ranges::any_of(survey.meta, [](const auto& m) { return m.status.etcd_reachable(); });
    if (reports.size() == survey.shards || !can_hand_over || Now() >= give_up_at) {
      TallyShardsAndNodes(reports, survey);
      return survey;
    }
    std::this_thread::sleep_for(kRetakePause);
  }
}

absl::StatusOr<Survey> ToChange(absl::StatusOr<Survey> survey) {
  if (!survey.ok()) return survey;
  if (survey->shards == 0) return absl::UnavailableError("the pool is down; see `kvtarn status`");
  if (!survey->mandate.ok()) return survey->mandate;
  return survey;
}

void AskNodes(const net::Identity& identity, Duration patience, Survey& survey, bool probe,
              net::KeptConnections* kept) {
  const NodeAsker asker{identity, patience, kept};
  std::mutex mutex;
  InParallel(survey.nodes.size(), kMaxAskers, [&](size_t i) {
    wire::NodeStatus& node = survey.nodes[i];
    if (!node.up()) return;
    wire::NodeStatus answer = asker.StatusOf(node.address(), probe);
    if (probe) AwaitProbe(asker, node.address(), answer);
    const std::lock_guard lock(mutex);
    TallyNode(std::move(answer), node, survey);
  });
}

absl::StatusOr<Survey> TakeSurvey(const std::string& addresses, const net::Identity& identity,
                                  Duration patience, net::KeptConnections* kept) {
  absl::StatusOr<Survey> survey = SurveyMeta(addresses, identity, patience);
  if (survey.ok()) AskNodes(identity, patience, *survey, /*probe=*/false, kept);
  return survey;
}

}  // namespace kvtarn::launch
