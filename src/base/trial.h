// Switches between designs that are being compared: KVTARN_TRIAL=name=value,name=value.
#pragma once

#include <cstdlib>
#include <cstring>
#include <string>

namespace kvtarn {

inline long Trial(const std::string& name, long otherwise) {
  const char* all = std::getenv("KVTARN_TRIAL");
  const std::string text = std::string(",") + (all == nullptr ? "" : all);
  const size_t at = text.find("," + name + "=");
  return at == std::string::npos ? otherwise : std::atol(text.c_str() + at + name.size() + 2);
}

}  // namespace kvtarn

#define KVTARN_TRIAL(name, otherwise)                            \
  ([] {                                                          \
    static const long kValue = ::kvtarn::Trial(name, otherwise); \
    return kValue;                                               \
  }())
