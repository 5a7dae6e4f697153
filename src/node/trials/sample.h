// The bytes that a trial moves (trials.h). They are the same in every node, and never change.
#pragma once

#include "node/replicas/sources.h"
#include "peer/sample_size.h"

namespace kvtarn::node {

Checksum SampleSum();

// Never null. Only a request for the whole sample is granted.
std::unique_ptr<Source> ReadSample(const wire::Read& request);

}  // namespace kvtarn::node
