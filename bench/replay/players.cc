#include "bench/replay/players.h"

#include <absl/strings/str_format.h>

#include <thread>

#include "bench/replay/merge.h"
#include "bench/stats.h"
#include "net/clock.h"

namespace kvtarn::bench {
namespace {

int ClientsHere(const Setup& setup) { return static_cast<int>(setup.clients() / setup.parts()); }
uint32_t ClientOf(int member, const ReplayOptions& options) {
  return member * options.setup.parts() + options.part;
}

// The share of their ample buffers that this machine can give its clients.
double Affordable(const Plan& plan, const ReplayOptions& options) {
  double ample_bytes = 0;
  for (int i = 0; i < ClientsHere(options.setup); ++i)
    ample_bytes += static_cast<double>(plan.ample_buffer_bytes[ClientOf(i, options)]);
  return std::min(1.0, Ratio(0.7 * static_cast<double>(AvailableMemoryBytes()), ample_bytes));
}

}  // namespace

Players::Players(const Plan& plan, const Tape& tape, const StoreOpener& open, const ReplayOptions& options)
    : crew_(ClientsHere(options.setup), [&, affordable = Affordable(plan, options)](const Member& member) {
        const Setup& setup = options.setup;
        const uint32_t client = ClientOf(member.index(), options);
        const uint32_t server = setup.servers() > 0 ? client % setup.servers() : 0;
        if (options.fleet != nullptr) options.fleet->Enter(static_cast<int>(server / setup.parts()));
        const auto fitted =
            static_cast<uint64_t>(static_cast<double>(plan.ample_buffer_bytes[client]) * affordable);
        const Prefaulted buffers(std::max(plan.least_buffer_bytes[client],
                                          options.buffer_bytes > 0 ? options.buffer_bytes : fitted));
        const auto store = open(tape, buffers.bytes(), server);
        const Instant start = member.AwaitStart();
        const Record record =
            Play(plan.scripts[client], {*store, tape, buffers.bytes(), *tally_, start, WarmedUp(setup, start),
                                        FromSeconds(setup.timeout_s()), FromSeconds(setup.wait_s())});
        // Giving memory back is work, which would disturb the clients that are still playing.
        const Instant last_arrival = std::min(start + FromSeconds(setup.seconds()), tally_->end.load());
        std::this_thread::sleep_until(last_arrival + 500ms);
        return record.SerializeAsString();
      }) {}

absl::Status Players::AwaitReady() { return crew_.AwaitReady(5min); }

void Players::EndEarly() { tally_->end = Now(); }

std::vector<Server> Players::processes() const {
  std::vector<Server> processes;
  for (int i = 0; i < crew_.size(); ++i) processes.push_back({.role = "client", .pid = crew_.pid(i)});
  return processes;
}

absl::Status Players::CollectRecords(const Crew& crew, Record& into) {
  for (int i = 0; i < crew.size(); ++i) {
    const std::optional<std::string> result = crew.Result(i);
    Record record;
    if (!result || !record.ParseFromString(*result)) {
      return absl::AbortedError(absl::StrFormat("client process %d died or hung, so there is no result", i));
    }
    Merge(record, into);
  }
  return absl::OkStatus();
}

}  // namespace kvtarn::bench
