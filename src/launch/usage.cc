#include "launch/usage.h"

#include <absl/strings/str_cat.h>

#include <future>
#include <map>
#include <thread>

#include "launch/problems.h"
#include "net/ask.h"
#include "net/clock.h"

namespace kvtarn::launch {
namespace {

// Long enough for a handover, and for a new leader to read the names of its namespaces from etcd.
constexpr Duration kSettling = 1500ms;
constexpr Duration kRetakePause = 50ms;

std::vector<absl::StatusOr<wire::Message>> AskAll(const std::vector<std::string>& addresses,
                                                  const net::Identity& identity,
                                                  const wire::Message& question, Duration patience) {
  std::vector<std::future<absl::StatusOr<wire::Message>>> asking;
  for (const std::string& address : addresses) {
    asking.push_back(
        std::async(std::launch::async, [&] { return net::AskMeta(address, identity, question, patience); }));
  }
  std::vector<absl::StatusOr<wire::Message>> answers;
  for (auto& each : asking) answers.push_back(each.get());
  return answers;
}

// The limits are those of the server that has heard of the latest change.
std::vector<wire::QuotaUsage> AddUpQuotas(const std::vector<absl::StatusOr<wire::Message>>& answers) {
  std::vector<const wire::NamespacesAnswer*> newest_first;
  for (const absl::StatusOr<wire::Message>& message : answers) {
    if (message.ok()) newest_first.push_back(&message->namespaces_answer());
  }
  std::ranges::sort(newest_first, std::greater(), &wire::NamespacesAnswer::quotas_version);
  std::map<std::string, wire::QuotaUsage> by_pattern;
  for (const wire::NamespacesAnswer* answer : newest_first) {
    std::set<std::string> seen;  // A token's patterns may overlap.
    for (const wire::QuotaUsage& usage : answer->quotas()) {
      if (!seen.insert(usage.pattern()).second) continue;
      if (answer == newest_first.front()) {
        by_pattern[usage.pattern()] = usage;
      } else if (const auto total = by_pattern.find(usage.pattern()); total != by_pattern.end()) {
        total->second.set_used_bytes(total->second.used_bytes() + usage.used_bytes());
        total->second.set_evictions(total->second.evictions() + usage.evictions());
      }
    }
  }
  std::vector<wire::QuotaUsage> quotas;
  for (auto& [pattern, usage] : by_pattern) quotas.push_back(std::move(usage));
  return quotas;
}

std::map<std::string, Duration> NewestMaxAges(const std::vector<absl::StatusOr<wire::Message>>& answers) {
  const wire::NamespacesAnswer* newest = &wire::NamespacesAnswer::default_instance();
  for (const absl::StatusOr<wire::Message>& message : answers) {
    if (message.ok() && message->namespaces_answer().quotas_version() > newest->quotas_version())
      newest = &message->namespaces_answer();
  }
  std::map<std::string, Duration> max_ages;
  for (const wire::MaxAge& each : newest->max_ages()) max_ages[each.pattern()] = FromMicros(each.age_us());
  return max_ages;
}

// Whether every server that answered knows the same limits. One that has yet to read etcd knows none.
bool AgreeOnQuotas(const std::vector<absl::StatusOr<wire::Message>>& answers) {
  std::set<uint64_t> versions;
  for (const absl::StatusOr<wire::Message>& message : answers) {
    if (message.ok()) versions.insert(message->namespaces_answer().quotas_version());
  }
  versions.erase(0);
  return versions.size() <= 1;
}

Listing AddUp(const std::vector<absl::StatusOr<wire::Message>>& answers, uint32_t shards) {
  Listing listing{.quotas = AddUpQuotas(answers), .max_ages = NewestMaxAges(answers)};
  std::map<uint64_t, wire::Usage> by_id;
  uint32_t led_shards = 0;
  for (const absl::StatusOr<wire::Message>& message : answers) {
    if (!message.ok() || message->namespaces_answer().busy()) continue;
    const wire::NamespacesAnswer& answer = message->namespaces_answer();
    led_shards += answer.led_shards();
    listing.has_nameless |= answer.has_nameless();
    if (answer.truncated())
      listing.omission = "there are too many namespaces to list; give a narrower pattern";
    // A token's patterns may overlap, and then a server lists a namespace twice.
    std::set<uint64_t> seen;
    for (const wire::Usage& usage : answer.namespaces()) {
      if (!seen.insert(usage.id()).second) continue;
      wire::Usage& total = by_id[usage.id()];
      total += usage;
      total.set_id(usage.id());
      if (!usage.name().empty()) total.set_name(usage.name());
    }
  }
  if (led_shards != shards) {
    listing.omission = absl::StrCat("leaders answered for ", led_shards, " of ", Count(shards, "shard"),
                                    ", so the counts are not exact; see `kvtarn status`");
  }
  for (auto& [id, usage] : by_id) {
    if (usage.objects() + usage.hits() + MissesOf(usage) + usage.evictions() > 0)
      listing.namespaces.push_back(std::move(usage));
  }
  std::ranges::stable_sort(listing.namespaces, {}, &wire::Usage::name);
  return listing;
}

}  // namespace

absl::StatusOr<Listing> ListNamespaces(const std::string& addresses, const net::Identity& identity,
                                       const std::string& pattern, Duration patience) {
  const absl::StatusOr<wire::ShardMap> map = AskForMap(addresses, identity, patience);
  if (!map.ok()) return map.status();
  std::vector<std::string> servers;
  for (const wire::ShardMap::Server& server : map->servers()) servers.push_back(server.address());
  wire::Message question;
  question.set_pool(map->pool());
  question.mutable_namespaces_request()->add_patterns(pattern);

  for (const Instant settled = Now() + kSettling;; std::this_thread::sleep_for(kRetakePause)) {
    const auto answers = AskAll(servers, identity, question, patience);
    // Under a narrower pattern, such a server leaves out what it cannot name.
    const auto lacks_names = [](const auto& answer) {
      return answer.ok() && answer->namespaces_answer().finding_names();
    };
    Listing listing = AddUp(answers, map->shards_size());
    const bool exact =
        listing.omission.empty() && std::ranges::none_of(answers, lacks_names) && AgreeOnQuotas(answers);
    if (exact || Now() >= settled) return listing;
  }
}

std::vector<wire::Usage> TenantsOf(const Survey& survey) {
  std::map<std::string, wire::Usage> by_name;
  for (const Survey::Meta& server : survey.meta) {
    for (const wire::Usage& usage : server.status.tenants()) by_name[usage.name()] += usage;
  }
  std::vector<wire::Usage> tenants;
  for (auto& [name, usage] : by_name) tenants.emplace_back(std::move(usage)).set_name(name);
  std::ranges::stable_sort(tenants, std::greater(), &wire::Usage::stored_bytes);
  return tenants;
}

void operator+=(wire::Usage& total, const wire::Usage& more) {
  total.set_objects(total.objects() + more.objects());
  total.set_bytes(total.bytes() + more.bytes());
  total.set_stored_bytes(total.stored_bytes() + more.stored_bytes());
  total.set_hits(total.hits() + more.hits());
  total.set_misses_unknown(total.misses_unknown() + more.misses_unknown());
  total.set_misses_writing(total.misses_writing() + more.misses_writing());
  total.set_misses_absent(total.misses_absent() + more.misses_absent());
  total.set_misses_rebuilding(total.misses_rebuilding() + more.misses_rebuilding());
  total.set_misses_held(total.misses_held() + more.misses_held());
  total.set_evictions(total.evictions() + more.evictions());
  total.set_eviction_age_s(total.eviction_age_s() + more.eviction_age_s());
}

uint64_t MissesOf(const wire::Usage& usage) {
  return usage.misses_unknown() + usage.misses_writing() + usage.misses_absent() + usage.misses_rebuilding() +
         usage.misses_held();
}

}  // namespace kvtarn::launch
