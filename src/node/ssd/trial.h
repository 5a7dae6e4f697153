// Switches between the designs that journal/ssd-saturation.md compares: KVTARN_TRIAL=name=1,other=0.
#pragma once

#include <cstdlib>
#include <string>

namespace kvtarn::node {

inline double Trial(const std::string& name, double otherwise) {
  static const std::string all = getenv("KVTARN_TRIAL") != nullptr ? getenv("KVTARN_TRIAL") : "";
  const size_t at = all.find(name + "=");
  return at == std::string::npos ? otherwise : atof(all.c_str() + at + name.size() + 1);
}

}  // namespace kvtarn::node
