// Which machine this process runs on.
#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "base/checksum.h"
#include "base/files.h"

namespace kvtarn::net {

// A digest of the kernel's boot id, which every container on a machine sees alike. Zero if it is hidden.
inline uint64_t MachineId() {
  const std::string id = ReadFile("/proc/sys/kernel/random/boot_id").value_or("");
  return id.empty() ? 0 : PayloadSum({std::as_bytes(std::span(id))}).low | 1;
}

}  // namespace kvtarn::net
