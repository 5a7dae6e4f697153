// What `kvtarn meta` and `kvtarn node` share: their common settings, start-up, and being told to stop.
#pragma once

#include <absl/status/statusor.h>

#include <string>

#include "cli/command.h"
#include "monitor/http_server.h"
#include "net/identity.h"
#include "net/socket.h"

namespace kvtarn::cli {

inline constexpr char kDefaultMetaAddress[] = "127.0.0.1:7001";

struct ServerFlags {
  std::string name;
  std::string listen;  // Set the role's default before AddServerFlags.
  std::string advertise;
  std::string http;  // Empty for none.
  std::string log_level = "info";
  bool insecure = false;
  net::Identity identity;
};

// A server's name, unless it is given one.
std::string HostName();

// Also makes every option of the command a setting: see Command::ReadsSettings.
void AddServerFlags(Command& command, ServerFlags& flags);

// Call this first, before any thread is started. It sets the log level, holds back the stop signals for
// WaitForStopSignal, fills in `name` and `advertise`, and returns the listening socket.
absl::StatusOr<net::Fd> PrepareServer(ServerFlags& flags);

// Serves the routes at --http for as long as the result lives. It is null if there is no such address.
absl::StatusOr<std::unique_ptr<monitor::HttpServer>> ServeHttp(const ServerFlags& flags,
                                                               std::vector<monitor::Route> routes);

// Keeps SIGTERM and SIGINT from ending the process. Threads started afterwards inherit that.
void HoldStopSignals();
// Returns the one that came, on whichever thread calls it; or zero.
int WaitForStopSignal(Duration timeout = Duration::max());

}  // namespace kvtarn::cli
