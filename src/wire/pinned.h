// IP@HOST:PORT is one address of a name that has several. The server there must still prove to be HOST.
#pragma once

#include <map>
#include <set>
#include <string>

namespace kvtarn {

// For each of some addresses, every IP:PORT that it stands for.
using Aliases = std::map<std::string, std::set<std::string>>;

inline std::string Pinned(const std::string& ip, const std::string& address) { return ip + '@' + address; }

// HOST:PORT. This and the next leave any other address as it is.
inline std::string Unpinned(const std::string& address) { return address.substr(address.find('@') + 1); }

// IP:PORT.
inline std::string PinnedEnd(const std::string& address) {
  const size_t mark = address.find('@');
  const size_t colon = address.rfind(':');
  if (mark == std::string::npos || colon == std::string::npos) return address;
  const std::string ip = address.substr(0, mark);
  return (ip.find(':') == std::string::npos ? ip : '[' + ip + ']') + address.substr(colon);
}

}  // namespace kvtarn
