#include "monitor/status_page.h"

#include <nlohmann/json.hpp>

#include "base/namespaces.h"
#include "launch/problems.h"
#include "launch/usage.h"
#include "wire/histogram.h"

namespace kvtarn::monitor {
namespace {

using Json = nlohmann::json;
using launch::Survey;

constexpr size_t kMaxShownTenants = 20;

const char* StateOf(const Survey& survey, bool troubled) {
  if (survey.unserved_shards() == survey.shards) return "down";
  if (survey.unserved_shards() + survey.rebuilding_shards > 0) return "partly down";
  return troubled ? "degraded" : "healthy";
}

Json MetaJson(const Survey::Meta& server) {
  Json json = {{"name", server.name}, {"address", server.address}, {"up", server.up}};
  if (!server.up) return json;
  const auto total = [&](std::string_view name_or_prefix) {
    uint64_t sum = 0;
    for (const auto& [name, value] : server.status.counters()) {
      if (name_or_prefix.ends_with('_') ? name.starts_with(name_or_prefix) : name == name_or_prefix)
        sum += value;
    }
    return sum;
  };
  json.update({{"etcd_reachable", server.status.etcd_reachable()},
               {"leads", server.status.leads_size()},
               {"in_sync", server.status.in_sync()},
               {"hits", total("lookup_hits")},
               {"ssd_hits", total("lookup_hits_on_ssd")},
               {"lookups", total("lookup_hits") + total("lookup_misses_")},
               {"leases", total("live_leases")},
               {"failovers", total("failovers")},
               {"lookup_latency", server.status.lookup_latency().counts()}});
  return json;
}

Json NodeJson(const wire::NodeStatus& node) {
  const wire::NodeStats& stats = node.stats();
  return {{"name", node.name()},
          {"rack", node.rack()},
          {"state", launch::StateOf(node)},
          {"replicas", stats.replicas()},
          {"memory", stats.memory_bytes()},
          {"memory_used", stats.memory_used_bytes()},
          {"ssd", stats.ssd_bytes()},
          {"ssd_used", stats.ssd_used_bytes()},
          {"sent", stats.payload_bytes_sent()},
          {"received", stats.payload_bytes_received()}};
}

Json TenantJson(const wire::Usage& tenant) {
  return {{"name", Printable(tenant.name())},
          {"objects", tenant.objects()},
          {"stored_bytes", tenant.stored_bytes()},
          {"hits", tenant.hits()},
          {"misses",
           {tenant.misses_unknown(), tenant.misses_writing(), tenant.misses_absent(),
            tenant.misses_rebuilding(), tenant.misses_held()}},
          {"evictions", tenant.evictions()},
          {"eviction_age_s", tenant.eviction_age_s()}};
}

// An absent node's last report stays in the sum, so that the sum does not fall.
std::vector<uint64_t> ReadLatency(const Survey& survey) {
  std::vector<uint64_t> sum(kBucketBounds.size() + 1);
  for (const wire::NodeStatus& node : survey.nodes) {
    const auto& counts = node.stats().read_latency().counts();
    for (int i = 0; i < std::min<int>(counts.size(), sum.size()); ++i) sum[i] += counts[i];
  }
  return sum;
}

}  // namespace

std::string_view StatusPage() {
  return
#include "monitor/page.inc"
      ;
}

std::string StatusJson(const Survey& survey, const std::string& server, Instant taken) {
  const std::vector<std::string> problems = launch::Problems(survey);
  Json json = {{"server", server},
               {"time_ms", taken.time_since_epoch() / 1ms},
               {"state", StateOf(survey, !problems.empty())},
               {"problems", problems},
               {"shards", survey.shards},
               {"unserved_shards", survey.unserved_shards()},
               {"objects", survey.objects},
               {"under_replicated", survey.under_replicated},
               {"read_latency", ReadLatency(survey)},
               {"meta", Json::array()},
               {"nodes", Json::array()}};
  for (const Duration bound : kBucketBounds) json["bucket_bounds_us"].push_back(ToMicros(bound));
  for (const Survey::Meta& meta : survey.meta) json["meta"].push_back(MetaJson(meta));
  for (const wire::NodeStatus& node : survey.nodes) json["nodes"].push_back(NodeJson(node));
  const std::vector<wire::Usage> tenants = launch::TenantsOf(survey);
  json["tenant_count"] = tenants.size();
  json["tenants"] = Json::array();
  for (size_t i = 0; i < std::min(tenants.size(), kMaxShownTenants); ++i)
    json["tenants"].push_back(TenantJson(tenants[i]));
  return json.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace kvtarn::monitor
