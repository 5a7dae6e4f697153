// Servers in miniature, on one machine: each is a network namespace behind one link that is capped both ways.
//
//   server 0 (10.1.0.2) --+
//   server 1 (10.1.1.2) --+-- the switch (10.0.0.1): this process, and whatever it starts outside a server
//   ...                 --+
//
// A link has a token bucket and a first-in-first-out queue at each end. The switch routes packets, and does
// not bridge them: a bridged packet still belongs to its sender's socket, which would hold the sender back
// before the switch's queue overflowed, as no real switch can. Each server also has a /dev/shm of its own.
//
// No namespace has a name. Only descriptors and processes hold them, so the kernel removes them, with their
// links and files, however the benchmark ends; and any number of fleets can exist side by side.
#pragma once

#include <absl/status/statusor.h>

#include <algorithm>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "net/socket.h"

namespace kvtarn::bench {

// What TCP carries of a link's rate. At the usual MTU, that is 1,448 bytes in each Ethernet frame of 1,514.
inline constexpr double kUsualMtu = 1500;
inline double PayloadShare(double mtu) { return (mtu - 52) / (mtu + 14); }

struct Link {
  double gbit_per_s = 0;     // Zero is no cap.
  uint64_t queue_bytes = 0;  // At each end.
  uint32_t mtu = kUsualMtu;
  double loss = 0;  // The share of packets that the switch drops. One may be many segments.
};

// What a link carries in about 3 ms, but never so little that a few streams' windows overflow it.
inline uint64_t UsualQueueBytes(double gbit_per_s) {
  return static_cast<uint64_t>(std::max(1e6, 4e5 * gbit_per_s));
}

struct LinkBytes {
  uint64_t sent = 0;
  uint64_t received = 0;
};

// What a network device of the caller's namespace has carried. Zeros if there is no such device.
LinkBytes DeviceBytes(const std::string& device);

class Fleet {
 public:
  static constexpr int kMostServers = 250;
  static constexpr char kSwitchHost[] = "10.0.0.1";

  // Moves this process, which must have no other thread, into the switch for good. Needs `ip` and `tc`, and
  // either root or user namespaces.
  static absl::StatusOr<std::unique_ptr<Fleet>> Make(int servers, Link link);
  // Takes servers that exist, each named by a process in its namespaces. This process must be in their
  // switch, where the link of server N must be the device portN.
  static absl::StatusOr<std::unique_ptr<Fleet>> Adopt(const std::vector<std::string>& pids, Link link);

  int size() const { return static_cast<int>(servers_.size()); }
  const Link& link() const { return link_; }
  static std::string Host(int server);
  // The name of the storage node on a server.
  static std::string NodeName(int server);

  // Moves this process, which must have no other thread, into a server.
  void Enter(int server) const;
  // The same, only while `work` runs. The sockets that it opens and the processes that it starts stay there.
  absl::Status Within(int server, const std::function<absl::Status()>& work) const;

  // Gives a server's link this share of its rate, in both directions.
  absl::Status Throttle(int server, double share) const;
  // Has a server's link lose every packet that is longer than this, in both directions, until it is mended.
  absl::Status DropPackets(int server, int longer_than) const;
  absl::Status Mend(int server) const;
  // Runs a shell script in a server's network.
  absl::Status Run(int server, const std::string& script) const { return Shell(servers_[server], script); }
  // By server, and as it sees it.
  std::vector<LinkBytes> Carried() const;

 private:
  struct Namespaces {
    net::Fd network;
    net::Fd mounts;

    static Namespaces Of(const std::string& process);  // As /proc names it.
    void Join() const;
  };

  explicit Fleet(Link link) : link_(link), switch_(Namespaces::Of("self")) {}
  absl::Status AddServer();
  absl::Status Shape(int server, const char* verb, double share) const;
  static absl::Status Shell(const Namespaces& where, const std::string& script);

  const Link link_;
  const Namespaces switch_;
  std::vector<Namespaces> servers_;
};

}  // namespace kvtarn::bench
