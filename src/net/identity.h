// Who a process says that it is when it opens a connection, and what it demands of those who connect to it.
#pragma once

#include <string>

namespace kvtarn::net {

struct Identity {
  std::string token;
  std::string name_space;  // Clients only.
};

}  // namespace kvtarn::net
