#include "net/urgency.h"

#include <google/protobuf/io/coded_stream.h>

#include "base/check.h"
#include "base/probe.h"
#include "wire/frame.h"

namespace kvtarn::net {
namespace {

bool HeartbeatFollowsName(std::string_view frame) {
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(frame.data()),
                                               static_cast<int>(frame.size()));
  int length = 0;
  return input.ReadTag() != 0 && input.ReadVarintSizeAsInt(&length) && input.Skip(length) &&
         input.ReadTag() >> 3 == wire::Message::kHeartbeatFieldNumber;
}

}  // namespace

Urgency UrgencyOf(std::string_view frame) {
  switch (frame.empty() ? 0 : static_cast<uint8_t>(frame.front()) >> 3) {
    case wire::Message::kReplicationFieldNumber:
      return kReplication;
    case wire::Message::kLookupsUnderWayFieldNumber:
      return kLookupsUnderWay;
    case wire::Message::kLookupsFieldNumber:
    case wire::Message::kMapRequestFieldNumber:
      return kNewLookups;
    case wire::Message::kClaimsFieldNumber:
      return kNewPuts;
    case wire::Message::kNodeFieldNumber:
      return HeartbeatFollowsName(frame) ? kHeartbeats : kNodesWork;
    default:
      return kWorkUnderWay;
  }
}

void AppendNodesFrames(wire::Message& batch, std::string& output) {
  if (KVTARN_MUTANT("heartbeats_ranked_as_lookups")) return wire::AppendFrame(batch, output);
  wire::Message head, requests;
  head.set_node(batch.node());
  if (batch.has_heartbeat()) *head.mutable_heartbeat() = batch.heartbeat();
  *requests.mutable_lookups() = batch.lookups();
  if (batch.has_map_request()) *requests.mutable_map_request() = batch.map_request();
  batch.clear_node();
  batch.clear_heartbeat();
  batch.clear_lookups();
  batch.clear_map_request();

  const std::string first = head.SerializeAsString(), rest = batch.SerializeAsString();
  KVTARN_CHECK(UrgencyOf(first) == (head.has_heartbeat() ? kHeartbeats : kNodesWork));
  wire::AppendFrame(std::array<std::string_view, 2>{first, rest}, output);
  if (requests.ByteSizeLong() == 0) return;
  requests.set_detoured(batch.detoured());
  wire::AppendFrame(requests, output);
}

}  // namespace kvtarn::net
