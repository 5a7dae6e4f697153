#include "bench/fault.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>

#include <csignal>
#include <map>
#include <thread>

#include "bench/meta/cut_off.h"
#include "bench/stats.h"
#include "net/clock.h"

namespace kvtarn::bench {
namespace {

constexpr int kLongestSmallPacket = 1400;

bool StrikesLink(Fault::Kind kind) {
  return kind == Fault::kSlowLink || kind == Fault::kCut || kind == Fault::kJumbo;
}

}  // namespace

absl::StatusOr<Fault> Fault::Parse(const std::string& text, std::span<const Server> servers,
                                   const Fleet* fleet) {
  const std::map<std::string, Kind> kinds = {{"kill", kKill},     {"pause", kPause}, {"slow", kSlow},
                                             {"link", kSlowLink}, {"cut", kCut},     {"jumbo", kJumbo},
                                             {"none", kNone}};
  const std::vector<std::string> words = absl::StrSplit(text, absl::ByAnyChar(":@"));
  double seconds = 0;
  if (words.size() != 3 || !kinds.contains(words[0]) || !absl::SimpleAtod(words[2], &seconds) ||
      !(seconds >= 0 && seconds < 1e6)) {
    return absl::InvalidArgumentError(
        "--fault must be like kill:node@20, pause:store-b@20, slow:meta@20 or link:node@20");
  }
  const auto victim = std::ranges::find_if(
      servers, [&](const Server& server) { return server.name == words[1] || server.role == words[1]; });
  if (victim == servers.end()) {
    return absl::InvalidArgumentError(
        absl::StrCat("--fault: no server known on this machine has the name or role '", words[1], "'"));
  }
  const Kind kind = kinds.at(words[0]);
  if (StrikesLink(kind) && (fleet == nullptr || (!victim->place && kind != kCut))) {
    return absl::InvalidArgumentError(absl::StrCat("--fault: ", victim->name, " has no link of its own"));
  }
  return Fault{text, kind, *victim, FromSeconds(seconds), fleet};
}

bool Fault::Inflict(Instant start, const std::stop_token& stop) const {
  const auto wait_until = [&](Instant time) {
    while (Now() < time && !stop.stop_requested())
      std::this_thread::sleep_until(std::min(time, Now() + 50ms));
    return !stop.stop_requested();
  };
  if (!wait_until(start + at)) return false;
  if (kind == kNone) return true;
  if (kind == kKill) return kill(victim.pid, SIGKILL) == 0;
  const Instant end = start + at + kFaultWindow;
  if (kind == kSlowLink) {
    const bool slowed = fleet->Throttle(*victim.place, 0.1).ok();
    wait_until(end);
    return fleet->Throttle(*victim.place, 1).ok() && slowed;
  }
  if (kind == kCut && !victim.place) {
    const bool struck = CutOff(victim.pid).ok();
    wait_until(end);
    return Reconnect().ok() && struck;
  }
  if (StrikesLink(kind)) {
    const bool struck = fleet->DropPackets(*victim.place, kind == kCut ? 0 : kLongestSmallPacket).ok();
    wait_until(end);
    return fleet->Mend(*victim.place).ok() && struck;
  }
  do {
    kill(victim.pid, SIGSTOP);
    wait_until(kind == kPause ? end : Now() + 9ms);
    kill(victim.pid, SIGCONT);
  } while (wait_until(Now() + 1ms) && Now() < end);
  return true;
}

}  // namespace kvtarn::bench
