// No pool: each server keeps what it has computed, as an engine's own offloading does. It is an ideal LRU,
// all in memory. Like the reference it stores nothing, and copies from the tape.
#pragma once

#include "bench/stores/store.h"

namespace kvtarn::bench {

// The capacity is that of each client process.
StoreOpener LocalOpener(uint64_t capacity_bytes);

}  // namespace kvtarn::bench
