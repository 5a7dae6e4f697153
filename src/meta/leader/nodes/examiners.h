// Chooses the node that tries whether another can move payload (node/trials/trials.h).
#pragma once

#include "meta/leader/nodes/fleet.h"
#include "wire/outbox.h"

namespace kvtarn::meta {

// The examiner is on another machine and in another rack if any node is, so that the sample crosses the links
// that a client's bytes do. A node examines itself only if there is no other. While the fleet stays the same,
// so does the examiner of each seat, and the seats go round up to eight nodes.
//
// No trial is ordered while this server has yet to hear the whole fleet.
void OrderTrial(const Fleet& fleet, NodeId subject, const wire::TrialRequest& request, Outbox& outbox);

}  // namespace kvtarn::meta
