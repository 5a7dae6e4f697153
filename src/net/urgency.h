// How urgent a frame to a metadata server is. It is judged unparsed, by the field that it begins with.
//
// Protobuf writes fields in the order of their numbers, and wire/message.proto numbers a client's so that the
// lowest speaks for the frame. A node's batch has items of every rank, so its frames state theirs.
#pragma once

#include <string>
#include <string_view>

#include "wire/message.pb.h"

namespace kvtarn::net {

enum Urgency {
  kReplication,
  kHeartbeats,
  kNodesWork,  // What a node sends between its heartbeats.
  kWorkUnderWay,
  kLookupsUnderWay,
  kNewLookups,
  kNewPuts,
  kMonitoring,
  kUrgencies
};

Urgency UrgencyOf(std::string_view frame);

// Encodes, and uses up, a batch that names a node. Its first frame begins with that name and its heartbeat,
// and is never dropped. What any caller might ask follows in another, which is shed like a client's.
void AppendNodesFrames(wire::Message& batch, std::string& output);

}  // namespace kvtarn::net
