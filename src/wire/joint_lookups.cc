#include "wire/joint_lookups.h"

#include <tuple>

namespace kvtarn {
namespace {

// All that a client says in a lookup, and that the others in it share.
auto Terms(const wire::Lookup& lookup, uint32_t shard_count) {
  return std::tuple(ShardOf(FromWire(lookup.key()), shard_count), lookup.key().name_space(), lookup.term_us(),
                    lookup.will_read(), lookup.failed_relay(), lookup.waiting(), lookup.without_relays(),
                    lookup.intent(), lookup.wish(), lookup.machine(), lookup.watch_from(),
                    std::string_view(lookup.local_node()));
}

}  // namespace

void JoinLastLookup(wire::Message& batch, uint32_t shard_count) {
  auto& lookups = *batch.mutable_lookups();
  if (lookups.size() < 2) return;
  const wire::Lookup& last = lookups[lookups.size() - 1];
  wire::Lookup& joint = lookups[lookups.size() - 2];
  if (!last.others().empty() || KeysIn(joint) > kMostOtherLookups ||
      Terms(last, shard_count) != Terms(joint, shard_count))
    return;
  const OtherLookup other{last.tag(), last.key().high(), last.key().low()};
  joint.mutable_others()->append(Packed(std::span(&other, 1)));
  lookups.RemoveLast();
}

}  // namespace kvtarn
