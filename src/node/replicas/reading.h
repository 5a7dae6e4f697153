// The one read path. Whatever holds the bytes, they come as slices that become ready.
#pragma once

#include <functional>
#include <memory>

#include "node/replicas/replica_table.h"
#include "wire/payload.pb.h"

namespace kvtarn::node {

// Says that a Reading may have more. It is called from inside the logic, so it must not call back into it.
using Wake = std::function<void()>;

// Who asks for a read. Both are zero for one who is trusted.
struct Reader {
  auto operator<=>(const Reader&) const = default;

  uint64_t tenant = 0;
  uint64_t token = 0;
};

// One range of one replica. It pins whatever it has handed out, until the next call or its destruction.
class Reading {
 public:
  struct Slice {
    // Anything else ends the read: as its answer if no byte has been sent, and otherwise by hanging up.
    wire::TransferStatus status = wire::OK;
    // None yet: call again once woken, which happens within a bounded time and may happen for nothing.
    ConstPieces bytes;
    Checksum payload_sum;        // Of the whole object. Set with the first bytes.
    bool lendable = false;       // The bytes are the whole range, in memory that Expose can make safe.
    bool awaits_source = false;  // There are none yet because this node is itself waiting for them.
    bool in_line = false;  // Or because other reads are ahead, and are getting on. That happens only before
                           // the first byte.
    bool unreadable = false;  // With DAMAGED: the drive gave an error, and no checksum has failed.
  };

  virtual ~Reading() = default;

  // Call until the slices add up to the range.
  virtual Slice Next(Instant now) = 0;
  // The caller has not touched the last slice, and is going to wait for others. True if the slice has been
  // taken back, because they may need what it holds; the next call of Next then hands those bytes out again.
  virtual bool SetAside() { return false; }
  // The last slice was empty, and the caller is going to wait for its reader, who may never take anything.
  virtual void AwaitReader() {}
  // Lendable bytes were lent to the kernel, and nobody can say any more when it will be done with them.
  virtual void Expose() {}
};

std::unique_ptr<Reading> RefuseRead(wire::TransferStatus status, bool unreadable = false);
// The range must lie within a sealed replica.
std::unique_ptr<Reading> ReadMemory(Pin pin, uint64_t offset, uint64_t length);

}  // namespace kvtarn::node
