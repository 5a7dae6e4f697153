// Who a process says that it is when it opens a connection, and what it demands of those who connect to it.
#pragma once

#include <string>
#include <vector>

namespace kvtarn::net {

struct Identity {
  // One token a line, or none. The first is presented, and a server accepts any: that is how one is replaced.
  std::string token;
  std::string name_space;  // Clients only.
  // If set, it is read afresh whenever the tokens are needed. `token` stands in while it is empty or missing.
  std::string token_file;

  std::vector<std::string> Tokens() const;
};

}  // namespace kvtarn::net
