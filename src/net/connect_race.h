// Opens a TCP connection by racing attempts, as Happy Eyeballs does (RFC 8305).
//
// The kernel repeats a lost SYN only after a second or more. So every quarter of a second another attempt
// begins, at the host's next address if it has several, while the earlier ones go on. The first to connect
// wins. A lost packet then costs 250 ms, and so does a cut that heals; yet a slow network is given its time.
#pragma once

#include <optional>

#include "net/resolve.h"

namespace kvtarn::net {

class ConnectRace {
 public:
  explicit ConnectRace(Endpoints endpoints) : endpoints_(std::move(endpoints)) {}
  // It takes as long, but leaves every repeat to the kernel.
  void TryEachAddressOnce() { repeats_ = false; }

  // The winner; or a closed Fd if every address has refused, or two seconds have passed; or else nothing,
  // and then the caller waits for `events` to be readable, and calls again.
  std::optional<Fd> Advance();
  const Fd& events() const { return events_; }
  // From any thread: makes `events` readable.
  void Wake() { SetAlarm(1ns); }

 private:
  void BeginAttempt();
  void SetAlarm(Duration delay);

  const Endpoints endpoints_;
  const Fd events_ = MakeEvents();
  const Fd alarm_ = MakeAlarm(events_);
  std::vector<Fd> attempts_;  // Those that have not failed.
  size_t begun_ = 0;
  bool repeats_ = true;
  Instant next_attempt_{};

  static Fd MakeEvents();
  static Fd MakeAlarm(const Fd& events);
};

}  // namespace kvtarn::net
