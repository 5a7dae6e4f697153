// Each process's link to the switch. Its messages and its payload share one queue each way, and what finds
// that full, or is unlucky, is lost. Whoever sends then does what TCP would. Some processes may share an
// uplink, which has such queues too.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/timing.h"
#include "sim/process.h"

namespace kvtarn::sim {

struct Port {
  uint64_t bytes_per_s = 0;            // Zero for no limit.
  Duration queue = 20ms;               // The longest that a packet waits.
  double loss = 0;                     // Each way.
  uint64_t packet_bytes = UINT64_MAX;  // Of payload. A connection has one packet on its way at a time.
};

class Ports {
 public:
  Ports(Scheduler& scheduler, const Timing& timing, const Port& usual)
      : scheduler_(scheduler), stall_(timing.write_stall), usual_(usual) {}

  void Shape(const Process& process, const Port& port);
  void Mend(const Process& process) { Shape(process, usual_); }
  void MendAll() { ends_.clear(); }
  // What passes between these and any other process then crosses `uplink`, until MendAll.
  void Share(const std::vector<Process*>& processes, const Port& uplink);

  bool Limits(const Process& from, const Process& to);
  uint64_t PacketBytes(const Process& from, const Process& to);
  // How long a packet that is sent now spends in the two queues. Nothing if it is lost.
  std::optional<Duration> Cross(const Process& from, const Process& to, uint64_t bytes);
  // How long TCP waits after so many losses of one packet. Nothing if it gives up on the connection.
  std::optional<Duration> PauseAfter(int losses) const;

 private:
  struct End {
    Port port;
    Time sent_until{};
    Time received_until{};
    std::shared_ptr<End> uplink = {};
  };

  End& EndOf(const Process& process);
  // Returns when the packet has passed.
  std::optional<Time> Pass(const Port& port, Time& busy_until, Time at, uint64_t bytes);

  Scheduler& scheduler_;
  const Duration stall_;
  const Port usual_;
  std::vector<End> ends_;  // By the process's index.
};

}  // namespace kvtarn::sim
