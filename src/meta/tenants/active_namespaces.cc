// What each namespace's clients say of their restores, and which namespaces a status lists.
#include "base/probe.h"
#include "meta/tenants/namespaces.h"
#include "wire/histogram.h"

namespace kvtarn::meta {
namespace {

// Each is 18 series in Prometheus.
constexpr size_t kMaxReportedNamespaces = 128;

}  // namespace

// A client may say anything. That spoils only its own namespace's figures, and takes no more memory.
void Namespaces::Hear(const wire::RestoreReport& report) {
  Namespace* name_space = Find(NamespaceId{report.name_space()});
  const bool too_long = report.restores().waits().counts_size() > std::ssize(kBucketBounds) + 1;
  if (name_space != nullptr && !too_long) AddTo(name_space->restores, report.restores());
}

void Namespaces::Describe(const Namespace& name_space, wire::Usage& usage) {
  usage.set_name(name_space.name);
  usage.set_id(Raw(name_space.id));
  usage.set_in_use(name_space.connections > 0);
  if (name_space.restores.has_waits()) *usage.mutable_restores() = name_space.restores;
  AddUsage(name_space, usage);
}

// The order goes by names, and not by counts, so that all the servers tend to list the same ones.
void Namespaces::ReportActive(wire::MetaStatus& status) {
  std::vector<const Namespace*> active;
  for (const auto& [name, name_space] : by_name_) {
    if (name_space->connections > 0 || name_space->restores.has_waits()) active.push_back(name_space);
  }
  std::ranges::stable_partition(active, [](const Namespace* each) { return each->connections > 0; });

  absl::flat_hash_map<const Tenant*, size_t> turns_taken;
  absl::btree_multimap<size_t, const Namespace*> by_turn;
  for (const Namespace* name_space : active) {
    by_turn.emplace(KVTARN_MUTANT("one_tenant_fills_the_status") ? 0 : turns_taken[name_space->tenant]++,
                    name_space);
    if (by_turn.size() > kMaxReportedNamespaces) by_turn.erase(std::prev(by_turn.end()));
  }
  for (const auto& [turn, name_space] : by_turn) Describe(*name_space, *status.add_namespaces());
  status.set_unlisted_namespaces(active.size() - by_turn.size());
}

}  // namespace kvtarn::meta
