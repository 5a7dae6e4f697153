#include "wire/rights.h"

#include <absl/container/inlined_vector.h>
#include <google/protobuf/wire_format_lite.h>

#include <algorithm>
#include <cstring>

#include "base/key.h"
#include "base/namespaces.h"
#include "wire/convert.h"
#include "wire/payload.pb.h"

namespace kvtarn {
namespace {

using Level = Scope::Level;

std::string ProofOf(const std::string& pool_token, const wire::Object& object, const wire::Target& target) {
  const wire::Key& key = object.key();
  const uint64_t numbers[] = {key.name_space(),
                              key.high(),
                              key.low(),
                              object.generation(),
                              object.epoch(),
                              object.id(),
                              object.size_bytes(),
                              object.wanted_replicas(),
                              object.data_pieces(),
                              object.group(),
                              object.member_count(),
                              object.unpacked_bytes(),
                              target.replica(),
                              target.stamp(),
                              uint64_t{target.into_room()}};
  return RepeatedMac(pool_token, {"ticket", Packed<uint64_t>(numbers), target.node(), object.members()});
}

std::string ProofOf(const std::string& pool_token, const wire::SignedPlan& plan) {
  return RepeatedMac(pool_token, {"plan", plan.plan()});
}

wire::Pass ProofOfPass(const std::string& pool_token, const wire::Key& run, uint64_t object_id,
                       MemberSet members) {
  const uint64_t numbers[] = {run.name_space(), run.high(), run.low(), object_id, members};
  uint64_t proof[2];
  std::memcpy(proof, RepeatedMac(pool_token, {"pass", Packed<uint64_t>(numbers)}).data(), sizeof proof);
  wire::Pass pass;
  pass.set_proof_high(proof[0]);
  pass.set_proof_low(proof[1]);
  return pass;
}

// What is kept takes space from others, as a Put does. An announcement makes others wait for one.
Level LevelFor(const wire::Lookup& lookup) {
  const bool writes = lookup.intent() == wire::Lookup::KEEP || lookup.intent() == wire::Lookup::ANNOUNCE;
  return writes ? Level::kWrite : Level::kRead;
}

// Whether `allowed` accepts the number of every field in the message. Reflection would visit the absent ones
// too, which takes longer than answering a lookup.
bool AllFields(std::string_view encoded, absl::FunctionRef<bool(int)> allowed) {
  using google::protobuf::internal::WireFormatLite;
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(encoded.data()),
                                               static_cast<int>(encoded.size()));
  absl::InlinedVector<int, 16> fields;
  while (!input.ExpectAtEnd()) {
    const uint32_t tag = input.ReadTag();
    if (!WireFormatLite::SkipField(&input, tag)) return false;
    const int field = WireFormatLite::GetTagFieldNumber(tag);
    if (fields.empty() || fields.back() != field) fields.push_back(field);
  }
  std::ranges::sort(fields);
  return std::all_of(fields.begin(), std::ranges::unique(fields).begin(), allowed);
}

}  // namespace

Rights::Rights(Scope scope, std::string name_space, std::string pool_token)
    : scope_(std::move(scope)),
      name_space_(HashNamespace(name_space)),
      name_(IsPrefixPattern(name_space) ? "" : name_space),
      tenant_(scope_.TenantFor(name_space)),
      tenant_digest_(Raw(HashNamespace(tenant_))),
      pool_token_(std::move(pool_token)) {}

std::string Rights::Token() const {
  return pool_token_.empty() ? "" : Credential::Derive(pool_token_, scope_.ToText()).ToToken();
}

bool Rights::RevokedBy(const std::vector<std::string>& pool_tokens) const {
  return !pool_token_.empty() && std::ranges::find(pool_tokens, pool_token_) == pool_tokens.end();
}

bool Rights::MayUse(const wire::Key& key, Level needed) const {
  return scope_.level >= needed && !name_.empty() && NamespaceId{key.name_space()} == name_space_;
}

bool Rights::MayRead(const wire::Read& read,
                     absl::FunctionRef<std::vector<std::string>()> pool_tokens) const {
  const auto signed_with = [&](const std::string& token) {
    return SameSecret(read.plan().proof(), ProofOf(token, read.plan()));
  };
  return MayUse(read.key(), Level::kRead) && read.passes_size() <= int{kMaxRunMembers} &&
         (!read.has_plan() || signed_with(pool_token_) || std::ranges::any_of(pool_tokens(), signed_with));
}

bool Rights::MayClear(const wire::ClearNamespace& clear) const {
  if (scope_.level < Level::kWrite) return false;
  if (clear.pattern().empty()) return !name_.empty() && NamespaceId{clear.name_space()} == name_space_;
  // It is charged to this connection's tenant, so it must lie within that.
  return scope_.Covers(clear.pattern()) && Covers(tenant_, clear.pattern());
}

void Rights::Narrow(wire::NamespacesRequest& request) const {
  const std::string asked = request.patterns().empty() ? "*" : request.patterns(0);
  const bool sees_all = unlimited() || monitors();
  request.Clear();
  if (!sees_all) request.set_tenant(tenant_.empty() ? "*" : tenant_);
  if (sees_all || scope_.Covers(asked)) return request.add_patterns(asked);
  for (const std::string& own : scope_.name_spaces) {
    if (Covers(asked, own)) request.add_patterns(own);
  }
}

void Rights::MarkTenant(wire::Message& batch) const {
  for (wire::ClearNamespace& clear : *batch.mutable_clears()) {
    clear.set_tenant(tenant_);
    clear.set_narrow(!unlimited());
  }
  if (unlimited()) return;
  if (batch.has_unreachable_nodes())
    batch.mutable_unreachable_nodes()->set_read_only(scope_.level < Level::kWrite);
  const uint64_t token = batch.claims().empty() ? 0 : token_id();
  for (wire::Claim& claim : *batch.mutable_claims()) claim.set_token(token);
  for (wire::Lookup& lookup : *batch.mutable_lookups()) {
    lookup.set_tenant(tenant_digest_);
    lookup.set_read_only(scope_.level < Level::kWrite);
  }
}

// Kinds of item that are not named here, today's or tomorrow's, need the pool's token.
bool Rights::Screen(wire::Message& batch, std::string_view encoded) const {
  MarkTenant(batch);
  if (batch.has_namespaces_request()) Narrow(*batch.mutable_namespaces_request());
  if (unlimited()) return true;
  const auto all = [&](const auto& items, Level needed) {
    return std::ranges::all_of(items, [&](const auto& item) { return MayUse(item.key(), needed); });
  };
  const auto allowed = [&](int field) {
    switch (field) {
      case wire::Message::kMapRequestFieldNumber:
      case wire::Message::kLookupsUnderWayFieldNumber:
      case wire::Message::kPingFieldNumber:
      case wire::Message::kDetouredFieldNumber:
      case wire::Message::kPoolFieldNumber:
      case wire::Message::kNamespacesRequestFieldNumber:
        return true;
      case wire::Message::kStatusRequestFieldNumber:
        return scope_.level == Level::kMonitor;
      case wire::Message::kLookupsFieldNumber:
        return std::ranges::all_of(batch.lookups(),
                                   [&](auto& each) { return MayUse(each.key(), LevelFor(each)); });
      case wire::Message::kComplaintsFieldNumber:
        return all(batch.complaints(), Level::kRead);
      case wire::Message::kSlowNodesFieldNumber:
      case wire::Message::kUnreachableNodesFieldNumber:
        return scope_.level >= Level::kRead;
      case wire::Message::kExplainFieldNumber:
        return MayUse(batch.explain().key(), Level::kRead);
      case wire::Message::kClaimsFieldNumber:
        return all(batch.claims(), Level::kWrite);
      case wire::Message::kGroupRequestsFieldNumber:
        return all(batch.group_requests(), Level::kWrite);
      case wire::Message::kAbandonsFieldNumber:
        return all(batch.abandons(), Level::kWrite);
      case wire::Message::kRemovesFieldNumber:
        return all(batch.removes(), Level::kWrite);
      case wire::Message::kPublishesFieldNumber:
        return std::ranges::all_of(batch.publishes(),
                                   [&](auto& each) { return MayUse(each.object().key(), Level::kWrite); });
      case wire::Message::kClearsFieldNumber:
        return std::ranges::all_of(batch.clears(), [&](auto& each) { return MayClear(each); });
      default:
        return wire::Message::descriptor()->FindFieldByNumber(field) == nullptr;
    }
  };
  if (scope_.level < Level::kWrite) {
    for (wire::Complaint& complaint : *batch.mutable_complaints()) complaint.clear_binding();
  }
  return AllFields(encoded, allowed);
}

bool Rights::Allows(const wire::NodeMessage& request, std::string_view node,
                    absl::FunctionRef<std::vector<std::string>()> pool_tokens) const {
  if (unlimited()) return true;
  const auto may_read = [&](const wire::Read& read) {
    return read.trial() ? !read.probe().empty() && scope_.level >= Level::kRead : MayRead(read, pool_tokens);
  };
  const auto may_write = [&](const wire::Write& write) {
    const auto signed_with = [&](const std::string& token) {
      return SameSecret(write.target().proof(), ProofOf(token, write.object(), write.target()));
    };
    return write.trial() == 0 && MayUse(write.object().key(), Level::kWrite) &&
           write.target().node() == node &&
           (signed_with(pool_token_) || std::ranges::any_of(pool_tokens(), signed_with));
  };
  if (request.has_release_node() || request.has_node_status()) return false;
  if (request.has_status_request() && scope_.level != Level::kMonitor) return false;
  // The other entries can name only flows that this connection has been allowed to open.
  return std::ranges::all_of(request.reads(), may_read) && std::ranges::all_of(request.writes(), may_write);
}

void Rights::VoidFalsePasses(wire::NodeMessage& request,
                             absl::FunctionRef<std::vector<std::string>()> pool_tokens) const {
  for (wire::Read& read : *request.mutable_reads()) {
    const auto genuine = [&](const wire::Pass& pass) {
      const auto signed_with = [&](const std::string& token) {
        const wire::Pass own = ProofOfPass(token, read.key(), pass.object_id(), pass.members());
        return ((own.proof_high() ^ pass.proof_high()) | (own.proof_low() ^ pass.proof_low())) == 0;
      };
      return signed_with(pool_token_) || std::ranges::any_of(pool_tokens(), signed_with);
    };
    if (!std::ranges::all_of(read.passes(), genuine)) read.clear_passes();
  }
}

void Rights::Sign(wire::Message& batch) const {
  if (unlimited()) return;
  for (wire::LookupAnswer& answer : *batch.mutable_lookup_answers()) {
    if (answer.has_plan()) answer.mutable_plan()->set_proof(ProofOf(pool_token_, answer.plan()));
    if (answer.live_members() != 0)
      *answer.mutable_pass() =
          ProofOfPass(pool_token_, answer.object().key(), answer.object().id(), answer.live_members());
  }
  for (wire::ClaimAnswer& answer : *batch.mutable_claim_answers()) {
    for (wire::Target& target : *answer.mutable_targets())
      target.set_proof(ProofOf(pool_token_, answer.object(), target));
  }
}

}  // namespace kvtarn
