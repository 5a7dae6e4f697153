// The simulator's Mover. It stands in for peer/socket_mover.h.
#pragma once

#include <absl/container/btree_map.h>

#include "peer/mover.h"
#include "sim/stage.h"

namespace kvtarn::sim {

class Flow;

class SimMover final : public Mover {
 public:
  SimMover(Stage& stage, Process& owner) : stage_(stage), owner_(owner) {}

  TransferId Start(Transfer transfer, Done done) override;
  void Cancel(TransferId transfer) override;
  Reminders RemindersOf(TransferId transfer) const override;
  uint64_t BytesMoved(TransferId transfer) const override;

  // Whether a transfer that has not ended reads or writes any of this memory.
  bool Uses(std::span<const std::byte> memory) const;
  // The owner has died.
  void Abandon();

 private:
  Stage& stage_;
  Process& owner_;
  uint64_t started_ = 0;
  absl::btree_map<TransferId, std::shared_ptr<Flow>> flows_;
};

}  // namespace kvtarn::sim
