#include "sim/ports.h"

namespace kvtarn::sim {
namespace {

constexpr uint64_t kHeaderBytes = 66;
// Linux pauses for 200 ms at first, and doubles that. Production gives up after 5 s. Both shrink here with
// the pool's own durations.
constexpr int kFirstPausesInAStall = 10;
constexpr int kMostRepeats = 4;

}  // namespace

Ports::End& Ports::EndOf(const Process& process) {
  if (process.index() >= ends_.size()) ends_.resize(process.index() + 1, {usual_});
  return ends_[process.index()];
}

void Ports::Shape(const Process& process, const Port& port) {
  scheduler_.Trace(process.name(), " has a link of ", port.bytes_per_s, " bytes a second that loses ",
                   port.loss);
  EndOf(process).port = port;
}

void Ports::Share(const std::vector<Process*>& processes, const Port& uplink) {
  const auto shared = std::make_shared<End>(End{uplink});
  for (const Process* process : processes) EndOf(*process).uplink = shared;
}

bool Ports::Limits(const Process& from, const Process& to) {
  const auto limits = [](const End& end) {
    return end.port.bytes_per_s > 0 || end.port.loss > 0 || end.uplink;
  };
  return limits(EndOf(from)) || limits(EndOf(to));
}

uint64_t Ports::PacketBytes(const Process& from, const Process& to) {
  const uint64_t senders = EndOf(from).port.packet_bytes;
  return std::min(senders, EndOf(to).port.packet_bytes);
}

std::optional<Time> Ports::Pass(const Port& port, Time& busy_until, Time at, uint64_t bytes) {
  if (port.bytes_per_s > 0) {
    if (busy_until - at > port.queue) return std::nullopt;
    at = busy_until =
        std::max(at, busy_until) + FromMicros((bytes + kHeaderBytes) * 1'000'000 / port.bytes_per_s);
  }
  return scheduler_.Chance(port.loss) ? std::nullopt : std::optional(at);
}

std::optional<Duration> Ports::Cross(const Process& from, const Process& to, uint64_t bytes) {
  std::optional<Time> at = Pass(EndOf(from).port, EndOf(from).sent_until, scheduler_.now(), bytes);
  End* const out = EndOf(from).uplink.get();
  End* const in = EndOf(to).uplink.get();
  if (at && out != nullptr && out != in) at = Pass(out->port, out->sent_until, *at, bytes);
  if (at && in != nullptr && in != out) at = Pass(in->port, in->received_until, *at, bytes);
  if (at) at = Pass(EndOf(to).port, EndOf(to).received_until, *at, bytes);
  if (at) return *at - scheduler_.now();
  scheduler_.Trace("a packet from ", from.name(), " to ", to.name(), " is lost");
  return std::nullopt;
}

std::optional<Duration> Ports::PauseAfter(int losses) const {
  if (losses > kMostRepeats) return std::nullopt;
  return stall_ / kFirstPausesInAStall * (1 << (losses - 1));
}

}  // namespace kvtarn::sim
