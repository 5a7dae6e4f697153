// Settings for comparing designs: KVTARN_TRIAL_NAME in the environment. Not to be kept.
#pragma once

#include <cstdlib>
#include <string>

namespace kvtarn {

inline double Trial(const char* name, double otherwise) {
  const char* value = std::getenv((std::string("KVTARN_TRIAL_") + name).c_str());
  return value == nullptr ? otherwise : std::atof(value);
}

}  // namespace kvtarn
