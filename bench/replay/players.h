// The client processes of a replay that are on this machine, each with its buffers and its script.
#pragma once

#include "bench/crew.h"
#include "bench/replay/player.h"
#include "bench/replay/replay.h"

namespace kvtarn::bench {

class Players {
 public:
  // Makes a crew, so this process must have no other thread.
  Players(const Plan& plan, const Tape& tape, const StoreOpener& open, const ReplayOptions& options);

  absl::Status AwaitReady();
  void Start(Instant start) { crew_.Start(start); }
  // No request that arrives from now on is made. Those that have arrived are played to their end.
  void EndEarly();
  bool AwaitEnd(Instant deadline) { return crew_.AwaitEnd(deadline); }
  absl::Status Collect(Record& into) const { return CollectRecords(crew_, into); }
  std::vector<Server> processes() const;
  const Tally& tally() const { return *tally_; }

  // Merges what each process of a crew has returned.
  static absl::Status CollectRecords(const Crew& crew, Record& into);

 private:
  Shared<Tally> tally_;
  Crew crew_;
};

}  // namespace kvtarn::bench
