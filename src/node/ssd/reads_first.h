// Puts clients' reads ahead of changes of tier. A drive serves what it is given about evenly, so the only way
// to favour one kind of request is to give it less of the other.
#pragma once

#include "node/ssd/io_queue.h"

namespace kvtarn::node {

// While other requests are at the disk, those in the background get a fifth of its queue, so they are slowed
// but never starved. Otherwise they are passed straight on.
std::unique_ptr<IoQueue> PutReadsFirst(std::unique_ptr<IoQueue> queue);

}  // namespace kvtarn::node
