// Who a process says that it is when it opens a connection, and what it demands of those who connect to it.
#pragma once

#include <absl/status/statusor.h>

#include <memory>
#include <string>
#include <vector>

#include "net/tls.h"

namespace kvtarn::net {

// Thread-safe. Its files may be replaced at any time. While one cannot be read, what it last held stands.
struct Identity {
  // Text that ParseTokens takes. The first is presented, and a server accepts any: that is how one is
  // replaced.
  std::string token;
  std::string name_space;  // Clients only.
  std::string token_file;  // Overrides `token`.
  std::string tls_dir;     // If set, every connection uses TLS.
  std::string advertised;  // Servers only: the address under which the pool knows this one.
  bool metadata_server = false;
  // A client's may be on a network file system, and its calls have deadlines. After the first time they are
  // then read by other threads, for which nobody waits more than a moment.
  bool files_may_hang = false;

  std::vector<std::string> Tokens() const;
  // For frequent use: with `files_may_hang` it never waits, and its answer may be from an earlier call's
  // reading.
  std::vector<std::string> RecentTokens() const;
  // Null without TLS.
  absl::StatusOr<TlsContext> Tls(TlsSide side) const;

  // In a forked child: takes what the parent's files last held, so that the first reading need not be waited
  // for.
  void Inherit(const Identity& parent) const;

  struct LastRead;
  static std::shared_ptr<LastRead> NothingRead();
  std::shared_ptr<LastRead> last_read = NothingRead();  // Copies share it.
};

}  // namespace kvtarn::net
