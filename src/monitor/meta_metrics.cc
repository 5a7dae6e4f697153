#include <map>

#include "base/namespaces.h"
#include "monitor/exposition.h"
#include "monitor/metrics.h"

namespace kvtarn::monitor {
namespace {

// Hands out each of a server's counters once, so that none is left out or reported twice.
class Counters {
 public:
  explicit Counters(const wire::MetaStatus& status)
      : left_(status.counters().begin(), status.counters().end()) {}

  // Zero for one that the server does not have yet, because it has not joined the pool.
  double Take(const std::string& name) {
    const auto taken = left_.extract(name);
    return taken ? taken.mapped() : 0;
  }

  // Those whose names begin so, each labelled with the rest of its name.
  std::vector<Exposition::Case> TakeAll(const std::string& prefix) {
    std::vector<Exposition::Case> cases;
    for (auto it = left_.lower_bound(prefix); it != left_.end() && it->first.starts_with(prefix);) {
      cases.push_back({it->first.substr(prefix.size()), it->second});
      it = left_.erase(it);
    }
    return cases;
  }

 private:
  std::map<std::string, double> left_;
};

void AddShards(const wire::MetaStatus& status, Counters& counters, Exposition& out) {
  double stalled = 0, rebuilding = 0, short_of_copies = 0, objects = 0, held = 0, under_replicated = 0;
  for (const wire::MetaStatus::Shard& shard : status.leads()) {
    stalled += shard.stalled();
    rebuilding += shard.rebuilding();
    short_of_copies += static_cast<uint32_t>(shard.in_sync_size()) < shard.wanted_copies();
    objects += shard.objects();
    held += shard.held_objects();
    under_replicated += shard.under_replicated();
  }
  out.Gauge("pool_shards", "Shards in the pool.", status.map().shards_size());
  out.Gauge("led_shards", "Shards that this server leads.", status.leads_size());
  out.Gauge("in_sync_shards", "Shards of which it has an in-sync copy, led or not.", status.in_sync());
  out.Gauge("stalled_shards", "Led shards that answer nothing, for want of a backup or of etcd.", stalled);
  out.Gauge("rebuilding_shards", "Led shards that refuse Puts while they are rebuilt.", rebuilding);
  out.Gauge("short_shards", "Led shards that are short of an in-sync copy.", short_of_copies);
  out.Gauge("objects", "Objects in the shards that it leads.", objects);
  out.Gauge("under_replicated_objects", "Those of them that are short of a replica.", under_replicated);
  out.Gauge("held_objects", "Those of them that miss until `kvtarn release`.", held);
  out.Gauge("hold", "1 from a loss of etcd's history until `kvtarn release`.", status.hold() != 0);
  out.Gauge("unfenced_servers", "Those for which Removes and Clears wait after such a loss.",
            status.unfenced_size());
  out.Gauge("records", "Keys in all its copies of the index, led or not.", counters.Take("records_held"));
  out.Counter("failovers", "Shards taken over from a leader that failed.", counters.Take("failovers"));
  out.Gauge("etcd_reachable", "1 if etcd answers.", status.etcd_reachable());
  out.Counter("etcd_failed_calls", "Calls to etcd that failed.", counters.Take("etcd_failed_calls"));
  out.Counter("deferred_requests", "Requests turned away: shed under overload, or sent to the wrong server.",
              "reason", counters.TakeAll("requests_"));
  out.Counter("received_frames", "Frames from clients and nodes.", counters.Take("received_frames"));
  out.Counter("received_items", "What those frames held.", "kind", counters.TakeAll("received_"));
}

void AddLookups(const wire::MetaStatus& status, Counters& counters, Exposition& out) {
  const double on_ssd = counters.Take("lookup_hits_on_ssd");
  out.Counter("lookup_hits", "Lookups that granted a lease, by the tier of the best replica.", "tier",
              {{"memory", counters.Take("lookup_hits") - on_ssd}, {"ssd", on_ssd}});
  out.Counter("lookup_misses", "Lookups that found nothing to read.", "reason",
              counters.TakeAll("lookup_misses_"));
  out.Histogram("lookup_seconds",
                "From deciding a lookup until the backups have confirmed it, and it is answered.",
                status.lookup_latency(), 25us, 10s);
  out.Counter("hints", "Requests about keys that take no lease.", "kind", counters.TakeAll("hints_"));
  out.Gauge("kept_bytes", "The space of the objects that clients wish kept.", counters.Take("kept_bytes"));
  out.Gauge("bars", "Removed keys that are remembered.", counters.Take("bars"));
  out.Counter("refused_removes", "Removes that found no room for a bar.", counters.Take("removes_refused"));
  out.Gauge("leases", "Objects under a read lease.", counters.Take("live_leases"));
  out.Counter("complaints", "Readers' reports of a missing or damaged replica.", counters.Take("complaints"));
  out.Counter("complaints_under_lease", "Those about a replica that was listed and leased: a guard fired.",
              counters.Take("complaints_under_lease"));
  out.Counter("fan_out_reads", "Readers sent to an extra copy of a hot object.",
              counters.Take("fan_out_reads"));
}

void AddPuts(Counters& counters, Exposition& out) {
  out.Gauge("claims", "Puts in progress.", counters.Take("live_claims"));
  out.Counter("refused_claims", "Puts refused.", "reason", counters.TakeAll("claims_refused_"));
  out.Counter("claim_events", "What became of writers' other claims on keys.", "event",
              counters.TakeAll("claims_"));
  out.Counter("publishes", "Objects published.", counters.Take("publishes"));
  out.Counter("failed_publishes", "Publishes that were not confirmed to their writers.", "reason",
              counters.TakeAll("publishes_"));
}

void AddReplicas(const wire::MetaStatus& status, Counters& counters, Exposition& out) {
  out.Counter("evictions", "Objects evicted.", counters.Take("evictions"));
  out.Histogram("eviction_age_seconds", "How long evicted objects had been idle.", status.eviction_age(),
                100ms, 48h);
  out.Counter("declined_evictions", "Nodes' proposals to evict that were declined.", "reason",
              counters.TakeAll("evictions_declined_"));
  out.Counter(
      "offered_replicas", "Replicas that nodes held and the index did not list.", "outcome",
      {{"adopted", counters.Take("replicas_adopted")}, {"freed", counters.Take("replicas_not_adopted")}});
  out.Counter("dropped_replicas", "Replicas taken out of the index.", "reason",
              counters.TakeAll("replicas_"));
  out.Gauge("copies", "Copies of replicas in progress.", counters.Take("live_copies"));
  out.Counter("made_copies", "Copies of replicas, by what they were for.", "purpose",
              {{"repair", counters.Take("repairs")},
               {"tier_change", counters.Take("tier_changes")},
               {"fan_out", counters.Take("fan_out_copies")}});
  out.Counter("failed_copies", "Copies that failed or lapsed.", counters.Take("copies_failed"));
}

void AddNodes(const wire::MetaStatus& status, Counters& counters, Exposition& out) {
  const double up = std::ranges::count_if(status.nodes(), &wire::NodeStatus::up);
  const double drained =
      std::ranges::count_if(status.nodes(), [](const auto& node) { return !node.up() && node.draining(); });
  out.Gauge("nodes", "Nodes as this server hears them. One that has left is counted for an hour.", "state",
            {{"up", up}, {"absent", status.nodes_size() - up - drained}, {"drained", drained}});
  out.Gauge("detoured_callers", "Clients and nodes that reach this server only through another.",
            counters.Take("detoured_callers"));
  out.Gauge("slow_nodes", "Nodes that it steers clients away from.",
            static_cast<double>(std::ranges::count_if(status.nodes(), &wire::NodeStatus::slow)));
  out.Gauge("unreachable_nodes", "Nodes that it hears, and that some client cannot reach.",
            static_cast<double>(std::ranges::count_if(status.nodes(), &wire::NodeStatus::unreachable_by)));
  out.Counter("slow_transfers", "Transfers that clients found far slower than usual.",
              counters.Take("slow_transfers"));
  out.Counter("session_events", "Sessions of a node to a shard.", "event", counters.TakeAll("sessions_"));
}

void AddQuotas(const wire::MetaStatus& status, Exposition& out) {
  const auto each = [&](auto count) {
    std::vector<Exposition::Case> cases;
    for (const wire::QuotaUsage& quota : status.quotas())
      cases.push_back({Printable(quota.pattern()), static_cast<double>((quota.*count)())});
    return cases;
  };
  using wire::QuotaUsage;
  out.Gauge("quota_limit_bytes", "A quota's limit, for the whole pool.", "quota",
            each(&QuotaUsage::limit_bytes));
  out.Gauge("quota_used_bytes", "What counts toward it in the shards that this server leads.", "quota",
            each(&QuotaUsage::used_bytes));
  out.Counter("quota_evictions", "Objects that were evicted to keep within it.", "quota",
              each(&QuotaUsage::evictions));
}

void AddMaxAges(const wire::MetaStatus& status, Exposition& out) {
  std::vector<Exposition::Case> cases;
  for (const wire::MaxAge& max_age : status.max_ages())
    cases.push_back({Printable(max_age.pattern()), ToSeconds(FromMicros(max_age.age_us()))});
  out.Gauge("max_age_seconds", "The greatest age of the objects under a prefix.", "prefix", cases);
}

void AddTenants(const wire::MetaStatus& status, Exposition& out) {
  const auto each = [&](auto count) {
    std::vector<Exposition::Case> cases;
    for (const wire::Usage& tenant : status.tenants())
      cases.push_back({Printable(tenant.name()), static_cast<double>((tenant.*count)())});
    return cases;
  };
  using wire::Usage;
  out.Gauge("tenant_objects", "A tenant's objects in the shards that it leads.", "tenant",
            each(&Usage::objects));
  out.Gauge("tenant_stored_bytes", "The space that they take, with all their replicas.", "tenant",
            each(&Usage::stored_bytes));
  out.Counter("tenant_hits", "A tenant's lookups that granted a lease.", "tenant", each(&Usage::hits));
  std::vector<Exposition::Case> misses;
  for (const auto& [reason, count] : {std::pair("unknown", &Usage::misses_unknown),
                                      {"writing", &Usage::misses_writing},
                                      {"absent", &Usage::misses_absent},
                                      {"rebuilding", &Usage::misses_rebuilding},
                                      {"held", &Usage::misses_held}}) {
    for (const Exposition::Case& tenant : each(count))
      misses.push_back({tenant.label_value, tenant.value, reason});
  }
  out.Counter("tenant_misses", "A tenant's lookups that found nothing to read.", "tenant", misses);
  out.Counter("tenant_evictions", "A tenant's objects that were evicted.", "tenant", each(&Usage::evictions));
  out.Counter("tenant_eviction_age_seconds", "How long they had been idle, summed.", "tenant",
              each(&Usage::eviction_age_s));
  out.Gauge("unlisted_tenants", "Tenants beyond the 1,024 largest, which have no series.",
            status.unlisted_tenants());
}

}  // namespace

std::string Metrics(const wire::MetaStatus& status) {
  Exposition out("kvtarn_meta_");
  Counters counters(status);
  AddShards(status, counters, out);
  AddLookups(status, counters, out);
  AddPuts(counters, out);
  AddReplicas(status, counters, out);
  AddNodes(status, counters, out);
  AddTenants(status, out);
  AddQuotas(status, out);
  AddMaxAges(status, out);
  out.Counter("other_events", "Counters that have no metric of their own.", "event", counters.TakeAll(""));
  return out.ToText();
}

}  // namespace kvtarn::monitor
