// A store from a shared library, so that other systems can be replayed against without being linked in.
// tools/peers has two.
#pragma once

#include <span>
#include <string>

#include "bench/stores/store.h"

// What the library defines. It is loaded and called once in each client process, and may throw. The store is
// never destroyed before its calls have ended.
extern "C" kvtarn::bench::Store* OpenPluginStore(const std::string& address, std::span<const std::byte> tape,
                                                 std::span<std::byte> buffers);

namespace kvtarn::bench {

StoreOpener PluginOpener(std::string library, std::string address);

}  // namespace kvtarn::bench
