#include "bench/stores/plugin.h"

#include <dlfcn.h>

#include <stdexcept>

namespace kvtarn::bench {

StoreOpener PluginOpener(std::string library, std::string address) {
  return [=](const Tape& tape, std::span<std::byte> buffers, uint32_t) {
    void* handle = dlopen(library.c_str(), RTLD_NOW | RTLD_GLOBAL);
    void* open = handle == nullptr ? nullptr : dlsym(handle, "OpenPluginStore");
    if (open == nullptr) throw std::runtime_error(dlerror());
    return std::unique_ptr<Store>(
        reinterpret_cast<decltype(&OpenPluginStore)>(open)(address, tape.bytes(), buffers));
  };
}

}  // namespace kvtarn::bench
