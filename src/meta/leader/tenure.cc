#include "meta/leader/tenure.h"

#include "base/check.h"
#include "base/probe.h"

namespace kvtarn::meta {

Tenure::Tenure(Commons& commons, Index& index, ShardId shard, Epoch epoch, Succession succession)
    : commons_(commons), index_(index), shard_(shard), epoch_(epoch) {
  ++commons.shards_led;
  index_.records().spaces().ForEach([&](const Spaces::Name& name, const Holdings& holdings) {
    namespaces().Add(name.name_space, name.generation, holdings);
  });
  // A copy with no SetGrace entry was inherited from a leader that died before its first round. That leader
  // may have been rebuilding, so this one must.
  if (succession == Succession::kInherited && index.grace_until()) return;
  const bool needs_grace = succession != Succession::kFirst && !KVTARN_MUTANT("no_rebuild_grace");
  Commit(SetGrace{needs_grace ? now() + timing().grace : kLongAgo});
  Commit(SetHorizon{{.epoch = epoch}});  // What earlier leaders removed is forgotten.
}

Tenure::~Tenure() {
  --commons_.shards_led;
  index_.records().spaces().ForEach([&](const Spaces::Name& name, const Holdings& holdings) {
    namespaces().Subtract(name.name_space, name.generation, holdings);
  });
}

void Tenure::Commit(const Entry& entry) {
  encoded_.clear();
  Encode(now(), entry, encoded_);
  // A key's record is erased before it is given another object, so the counts change only with the number of
  // records.
  if (const auto* erase = std::get_if<EraseRecord>(&entry)) {
    const Object object = index_.Find(erase->key).value().object;
    namespaces().Subtract(object.key.name_space, object.generation, Holdings::Of(object));
  }
  const uint64_t records = index_.records().size();
  index_.Apply(now(), entry);
  if (index_.records().size() > records) {
    const Object& object = std::get<SetRecord>(entry).record.object;
    namespaces().Add(object.key.name_space, object.generation, Holdings::Of(object));
  }
  commons_.log.Append(shard_, encoded_);
}

bool Tenure::Admits(Priority priority) const {
  switch (priority) {
    case Priority::kBackground:
      return answers_.size() < 4'096 && !commons_.log.Congested(shard_);
    case Priority::kNewPut:
      return answers_.size() < 16'384 && !commons_.log.Congested(shard_);
    case Priority::kLookup:
      return answers_.size() < 32'768 && !commons_.log.Congested(shard_);
    case Priority::kWorkUnderWay:
      return answers_.size() < 65'536;
  }
  KVTARN_UNREACHABLE();
}

// A leader that has been cut off is stuck, and may hear clients again before it hears that it was replaced.
// So they are first sent to look for an heir, and told to give up only once they have had time to find one.
wire::Deferral::Reason Tenure::TurnAway() {
  if (!commons_.log.Stuck(shard_)) return wire::Deferral::OVERLOADED;
  const Duration failover = timing().Failover();
  if (now() > last_turned_away_ + failover) first_turned_away_ = now();
  last_turned_away_ = now();
  return now() < first_turned_away_ + failover ? wire::Deferral::NOT_LEADER : wire::Deferral::STALLED;
}

}  // namespace kvtarn::meta
