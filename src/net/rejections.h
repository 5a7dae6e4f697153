// Counts the callers that this process has turned away for their credentials. Thread-safe.
#pragma once

#include <atomic>
#include <cstdint>

namespace kvtarn::net {

struct Rejections {
  std::atomic<uint64_t> connections;  // With no token, a wrong one, or one for another namespace.
  std::atomic<uint64_t> requests;     // Beyond what an admitted caller's token allows.
  std::atomic<uint64_t> http;         // With a wrong bearer token, or none.
};

inline Rejections rejections{};

}  // namespace kvtarn::net
