// Whether this process keeps earlier secrets in force, since the files that replaced them cannot be used.
#pragma once

#include <atomic>

namespace kvtarn {

struct IgnoredSecrets {
  bool any() const { return token_file || certificates; }

  std::atomic<bool> token_file;
  std::atomic<bool> certificates;
};

inline IgnoredSecrets ignored_secrets{};

}  // namespace kvtarn
