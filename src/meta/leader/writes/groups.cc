#include "meta/leader/writes/groups.h"

#include "base/probe.h"
#include "wire/convert.h"

namespace kvtarn::meta {
namespace {

constexpr uint8_t kMostFollowers = 3;

}  // namespace

void Groups::Answer(const Address& from, const wire::GroupRequest& request) {
  wire::GroupAnswer& answer = *leadership_.shared_state().outbox.To(from).add_group_answers();
  answer.set_tag(request.tag());
  answer.set_group(request.proposal());

  const Key key = FromWire(request.key());
  const std::optional<Object> object = ObjectOf(key);
  if (!object) return;

  const auto proposal = static_cast<uint8_t>(request.proposal() >> 8);
  Branches& branches =
      branches_.Of(key, [this](const Key& other, const Branches&) { return !ObjectOf(other); });
  if (branches.object != object->id) branches = {.object = object->id};
  if (std::exchange(branches.last_proposal, proposal) != proposal || branches.count == 0)
    branches.count += branches.count <= kMostFollowers;
  if (branches.count > kMostFollowers) return KVTARN_REACHED("shared_chunk_not_followed");
  answer.set_group(Raw(object->group));
}

std::optional<Object> Groups::ObjectOf(const Key& key) const {
  const RecordTable& records = leadership_.index().records();
  if (const auto home = records.HomeOf(key)) return records.At(home->position).object;
  const Ticket* ticket = claims_.Writing(key);
  return ticket != nullptr ? std::optional(ticket->object) : std::nullopt;
}

}  // namespace kvtarn::meta
