// Finds out whether a packed object unpacks, when a reader has said that it does not (R4). No holder can tell
// from its own piece, so this reads the key's stored bytes as a client would.
//
// The leader hears only of a failure. It gets the sums of what was read, by which it knows that those were
// the object's bytes.
#pragma once

#include <optional>
#include <vector>

#include "pack/codec.h"
#include "peer/mover.h"
#include "wire/outbox.h"

namespace kvtarn::node {

// The mover's transfers point into this object: stop them before destroying it.
class UnpackCheck {
 public:
  // The bytes are held beside the node's replicas, so larger keys are not checked.
  static constexpr uint32_t kMostBytes = 64 << 20;

  UnpackCheck(Mover& mover, Outbox& outbox) : mover_(mover), outbox_(outbox) {}

  // It ignores an order while it has one. Readers will complain again.
  void Begin(Instant now, const Address& server, const wire::UnpackOrder& order);
  // Unpacks a few more parts, or ends a read that hangs.
  void Tick(Instant now);

 private:
  struct Check {
    Address server;
    wire::UnpackOrder order;
    wire::Complaint finding;  // It has a sum for each piece that has been read.
    Instant give_up_at;
    std::vector<std::byte> stored;
    std::optional<TransferId> transfer = {};
    std::vector<std::byte> scratch = {};  // All the raw bytes pass through it.
    std::optional<pack::Unpacker> unpacker = {};
    uint32_t parts_done = 0;
  };

  void ReadNextPiece(Instant now);
  void BeginToUnpack();
  void End(bool unpacks);

  Mover& mover_;
  Outbox& outbox_;
  std::optional<Check> check_;
};

}  // namespace kvtarn::node
