#include "node/copies/copy_plan.h"

#include <algorithm>

#include "base/probe.h"
#include "wire/convert.h"

namespace kvtarn::node {

std::optional<CopyPlan> PlanOf(const wire::Read& read, Instant now, uint64_t stamp) {
  wire::Plan plan;
  if (!plan.ParseFromString(read.plan().plan())) return std::nullopt;
  const Object object = FromWire(plan.object());
  const auto own = std::ranges::find(plan.relays(), read.replica(), &wire::Plan::Place::replica);
  if (own == plan.relays().end() || !object.HasValidSize() || object.key != FromWire(read.key()))
    return std::nullopt;
  const uint64_t age_us = KVTARN_MUTANT("plan_never_expires") ? 0 : stamp - own->stamp();
  if (age_us >= plan.term_us()) return std::nullopt;

  CopyPlan copy{.object = plan.object(),
                .sources = {},
                .tenant = plan.tenant(),
                .charged = plan.charged(),
                .passes_on = own->passes_on(),
                .own = own->own(),
                .into_full_pool = plan.into_full_pool(),
                .bytes_per_s = plan.bytes_per_s(),
                .made_at = now - FromMicros(age_us),
                .expires = now + FromMicros(plan.term_us() - age_us)};
  const auto add = [&](const wire::Plan::Place& place, bool relay) {
    if (object.PieceOf(ReplicaId{place.replica()}) != object.PieceOf(ReplicaId{read.replica()})) return;
    wire::Location& source = copy.sources.emplace_back();
    source.set_node(place.node());
    source.set_replica(place.replica());
    source.set_relay(relay);
  };
  for (auto above = std::next(own); above != plan.relays().end(); ++above) add(*above, /*relay=*/true);
  copy.relays_above = copy.sources.size();
  for (const wire::Plan::Place& holder : plan.holders()) add(holder, /*relay=*/false);
  return copy;
}

}  // namespace kvtarn::node
