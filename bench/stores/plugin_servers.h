// The servers of a plug-in's store, started where the replay's own would stand.
#pragma once

#include <absl/status/statusor.h>

#include <memory>
#include <string>
#include <vector>

#include "bench/fleet.h"
#include "bench/usage.h"
#include "launch/process.h"

namespace kvtarn::bench {

class PluginServers {
 public:
  // Each of `commands` is ROLE=COMMAND, for the shell. That of the role "node" runs once on each server, or
  // `nodes` times if there is no fleet; any other runs once, in the switch. A command finds its address in
  // $HOST, its number in $INDEX, and the bytes that a node should hold in $CAPACITY. It must end in an
  // `exec`, and print a line "ready" once it serves. The next command waits for that.
  static absl::StatusOr<std::unique_ptr<PluginServers>> Start(const std::vector<std::string>& commands,
                                                              int nodes, uint64_t node_bytes,
                                                              const Fleet* fleet);
  ~PluginServers();

  const std::vector<Server>& servers() const { return servers_; }

 private:
  PluginServers() = default;
  absl::Status Spawn(Server server, const std::string& script);
  absl::Status AwaitReady() const;

  std::vector<Server> servers_;
  std::vector<launch::ProcessId> processes_;
  std::vector<net::Fd> logs_;  // In memory.
};

}  // namespace kvtarn::bench
