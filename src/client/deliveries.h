// A delivery takes one key's stored bytes out of memory that is not the caller's, and copies or unpacks them
// into the caller's buffer, on the mover's threads. It verifies them as delivered (R4). So its source may
// change under it, as shared memory can: that gives kBad, and never a wrong byte.
#pragma once

#include <map>

#include "base/object.h"
#include "client/proved_sums.h"
#include "client/staging.h"
#include "peer/mover.h"

namespace kvtarn::client {

// What a lookup, or a Put that was stored, says of one key's stored bytes.
struct StoredForm {
  bool operator==(const StoredForm&) const = default;
  bool is_packed() const { return unpacked_bytes > 0; }

  ObjectId object{};
  uint32_t size_bytes = 0;
  uint32_t data_pieces = 1;
  uint32_t member = 0;          // Its place in its run, on which its sums depend.
  uint32_t unpacked_bytes = 0;  // As in Object.
  Checksum checksum;
  Checksum binding;  // HashedKey::BindingFor those.
};

struct Delivery {
  StoredForm form;
  // As long as the form says. Empty if the bytes are packed, and lie at the beginning of `into` itself.
  std::span<const std::byte> from;
  Pieces into;  // As long as the raw bytes.
  // The bytes are packed, were verified as they landed, and no other process can write to them. Only the
  // checksum of the raw bytes is then left to check.
  bool landed_privately = false;
  Instant due = {};  // As in Work.
};

enum class DeliveryId : uint64_t {};
enum class Delivered { kGood, kBad, kCancelled, kNoMemory };

class Deliveries {
 public:
  // Called exactly once, as an event of the actor and never from within Start or Cancel. From then on neither
  // `from` nor `into` is touched.
  using Done = std::function<void(Instant now, Delivered result)>;

  Deliveries(Mover& mover, Staging& staging);
  ~Deliveries();

  DeliveryId Start(Delivery delivery, Done done);
  // Makes `done` come promptly. It may still be kGood. Ignores a delivery that has ended.
  void Cancel(DeliveryId id);

 private:
  struct Open;

  void MoveOutMore();
  void MoveOut(DeliveryId id, Open& open);
  void Run(DeliveryId id, Open& open);
  void EndSoon(DeliveryId id, Delivered result);
  void End(Instant now, DeliveryId id, Delivered result);

  Mover& mover_;
  Staging& staging_;
  ProvedSums proved_;
  std::map<DeliveryId, std::unique_ptr<Open>> open_;
  std::map<DeliveryId, Open*> waiting_;  // To be moved out of the caller's buffer, since the staging is full.
  uint64_t moved_out_bytes_ = 0;
  uint64_t last_id_ = 0;
};

}  // namespace kvtarn::client
