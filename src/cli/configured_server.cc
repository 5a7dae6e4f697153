#include "cli/configured_server.h"

#include "base/status.h"
#include "cli/server_flags.h"
#include "cli/settings.h"

namespace kvtarn::cli {

absl::StatusOr<ConfiguredServer> FindServer(const std::string& config, PoolFlags& pool) {
  ServerFlags server{.listen = kDefaultMetaAddress, .identity = pool.identity()};
  std::string meta_servers;
  std::string etcd;
  Command settings("", "");
  AddServerFlags(settings, server);
  AddAddressList(settings, "--address", meta_servers, "");
  settings.Add("--etcd", etcd, "");
  KVTARN_TRY(settings.ReadSettingsOfServer(config));

  const std::string name = server.name.empty() ? HostName() : server.name;
  // A machine's variables may be meant for both kinds of server. A file is for one.
  const bool is_node = HasKey(config, "address") || (!meta_servers.empty() && etcd.empty());
  // A metadata server is asked itself.
  const std::string& own_address = server.advertise.empty() ? server.listen : server.advertise;
  if (pool.address.empty()) pool.address = is_node ? meta_servers : own_address;
  if (pool.tls_dir.empty()) pool.tls_dir = server.identity.tls_dir;
  pool.token = server.identity.token;
  pool.token_file = server.identity.token_file;
  return ConfiguredServer{name, is_node};
}

}  // namespace kvtarn::cli
