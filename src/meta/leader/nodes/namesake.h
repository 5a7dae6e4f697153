// Tells two running nodes with one name from one node that has moved, whose old heartbeats soon end.
#pragma once

#include <string>

#include "base/time.h"

namespace kvtarn::meta {

class Namesake {
 public:
  // A heartbeat came from another address than the node's. The times are how long this server has listened.
  void Hear(Duration now, const std::string& believed, const std::string& other) {
    if (now >= latest_ + kLongestGap) first_ = now;
    latest_ = now;
    addresses_ = {believed, other};
  }
  // Empty unless that has gone on for a while.
  std::string AddressBeside(Duration now, const std::string& believed) const {
    if (now >= latest_ + kLongestGap || latest_ < first_ + kLongestGap) return "";
    return addresses_.first == believed ? addresses_.second : addresses_.first;
  }

 private:
  static constexpr Duration kLongestGap = 2s;

  Duration first_{};
  Duration latest_ = -kLongestGap;
  std::pair<std::string, std::string> addresses_;
};

}  // namespace kvtarn::meta
