// What comes in on one connection for payload: frames, each followed by its bytes.
#pragma once

#include <string>

#include "base/checksum.h"
#include "net/stream.h"
#include "peer/carrier.h"
#include "wire/payload.pb.h"

namespace kvtarn {

// One thread at a time uses it.
class FrameReader {
 public:
  // Each returns whether to read on.
  class Listener {
   public:
    virtual ~Listener() = default;

    // The frame's header took so many bytes. It sets `intake` if the frame has payload.
    virtual bool Receive(wire::NodeMessage& frame, size_t bytes, std::unique_ptr<Intake>& intake) = 0;
    virtual bool Landed(std::unique_ptr<Intake> intake) = 0;
  };

  static constexpr uint64_t kLineBytes = 64;
  // A read goes this far beyond the payload that is expected. That bounds the requests which one read brings.
  static constexpr uint64_t kReadAheadBytes = 16 << 10;

  // A thread's own. Payload is summed here and goes on past the cache, which costs less than having the
  // kernel copy it into cold memory.
  struct Scratch {
    alignas(kLineBytes)
        std::array<std::byte, kBlockBytes + kReadAheadBytes> bytes;  // Well within any level-two cache.
    alignas(kLineBytes) std::array<char, 32 << 10> parsing;
  };

  enum class Outcome { kDrained, kMore, kEnded };

  // Reads once, without blocking.
  Outcome ReadSome(net::Stream& stream, Scratch& scratch, Listener& listener);
  // The same for bytes that have been read already. Returns whether to read on.
  bool Take(std::string_view input, Scratch& scratch, Listener& listener);
  // Makes the socket readable only when the rest of the payload has come, or `most_bytes` of it.
  void WakeForAtMost(const net::Stream& stream, uint64_t most_bytes);

  // Since when the rest of a frame has been awaited in vain, or kNever.
  Instant stalled_since() const { return intake_ || !partial_.empty() ? read_at_ : kNever; }
  // The memory that an unfinished header takes.
  size_t header_bytes() const { return partial_.empty() ? 0 : partial_.capacity(); }
  // The bytes read since the last call.
  uint64_t TakeCount() { return std::exchange(read_bytes_, 0); }
  void DropIntake() { intake_.reset(); }

 private:
  // These take what they use off `input`, and return whether to read on.
  bool TakePayload(std::string_view& input, Listener& listener);
  bool TakeHeader(std::string_view& input, Scratch& scratch, Listener& listener);
  void ExtendPartial(std::string_view& input);

  std::string partial_;  // Of a header that did not come in one read.
  std::unique_ptr<Intake> intake_;
  uint64_t taken_bytes_ = 0;  // By that.
  Instant read_at_{};
  uint64_t read_bytes_ = 0;
  int low_water_bytes_ = 1;  // As the kernel was last told.
};

}  // namespace kvtarn
