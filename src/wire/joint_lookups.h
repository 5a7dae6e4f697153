// Several lookups in one item, and several answers in one. Lookups of one shard travel together if they
// differ only in their keys. The leader then gives one answer for all that hit the same run, and one for
// those that miss.
#pragma once

#include "wire/convert.h"
#include "wire/message.pb.h"

namespace kvtarn {

// The items of Lookup.others. A leader ignores any beyond so many.
inline constexpr size_t kMostOtherLookups = kMaxRunMembers - 1;
struct OtherLookup {
  uint64_t tag;
  uint64_t high;
  uint64_t low;
};

// The items of LookupAnswer.others.
struct OtherAnswer {
  uint64_t tag;
  uint64_t member;
  Checksum member_checksum;
};

inline size_t KeysIn(const wire::Lookup& lookup) {
  return 1 + std::min(lookup.others().size() / sizeof(OtherLookup), kMostOtherLookups);
}

// Calls `visit` with each tag and key.
void ForEachLookup(const wire::Lookup& lookup, const auto& visit) {
  const Key first = FromWire(lookup.key());
  visit(lookup.tag(), first);
  ForEachPacked<OtherLookup>(
      std::string_view(lookup.others()).substr(0, kMostOtherLookups * sizeof(OtherLookup)),
      [&](const OtherLookup& other) {
        visit(other.tag, Key{first.name_space, other.high, other.low});
      });
}

// Calls `visit` with the answer to each key, as it would be alone.
void ForEachAnswer(const wire::LookupAnswer& joint, const auto& visit) {
  if (joint.others().empty()) return visit(joint);
  wire::LookupAnswer answer = joint;
  answer.clear_others();
  visit(std::as_const(answer));
  ForEachPacked<OtherAnswer>(joint.others(), [&](const OtherAnswer& other) {
    answer.set_tag(other.tag);
    answer.set_member(static_cast<uint32_t>(other.member));
    if (answer.has_member_checksum()) ToWire(other.member_checksum, answer.mutable_member_checksum());
    visit(std::as_const(answer));
  });
}

// Makes the batch's last lookup a part of the one before it, if it can be.
void JoinLastLookup(wire::Message& batch, uint32_t shard_count);

}  // namespace kvtarn
