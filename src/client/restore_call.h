// Restore: look up a prompt's chunks, keep them leased, and read the cached prefix over several streams.
#pragma once

#include <list>

#include "client/chunk_read.h"
#include "client/watched_transfer.h"

namespace kvtarn::client {

struct RestoreRequest {
  std::vector<HashedKey> keys;
  std::vector<ChunkRead::BufferFor> buffers;
  bool past_gaps = false;
  bool optional = false;  // The caller can compute the chunks, so a saturated SSD may turn it away.
  std::function<void(size_t count)> on_ready;  // May be null.
};

class RestoreCall final : public Call {
 public:
  RestoreCall(Context& context, Instant now, Instant deadline, RestoreRequest request,
              std::function<void(ReadResult)> done);

 private:
  struct Chunk {
    ChunkRead read;
    Tag lookup{};
    Instant renew_at = Instant::min();
  };
  struct Stream {
    WatchedTransfer transfer;
    std::vector<std::pair<size_t, ChunkRead::Stripe>> stripes;  // By chunk.
    Backlog::Mark mark;
    bool from_ssd = false;
    bool relayed = false;
    bool relay_stalled = false;
  };

  void Expire(StopReason why) override;
  Instant Advance(Instant now) override;

  void Settle();
  Instant KeepLeased(Instant now);
  void LookUp(Instant now, Chunk& chunk);
  void Watch(Instant now, Stream& stream);
  bool StillSends(Instant now, const Address& node) const;
  void StartStreams(Instant now);
  bool NodesHaveRoom(Instant now, size_t end, uint64_t wanted_bytes);
  uint64_t StripeBytes(uint64_t wanted_bytes) const;
  bool Admit(Instant now, uint64_t wanted_bytes);
  void SetBacklog(uint64_t bytes);
  void StartStream(Instant now, size_t first, size_t end, uint64_t stripe_bytes);
  void Finish(Instant now, std::list<Stream>::iterator stream, const std::vector<PartResult>& results);
  void Report(Instant now);

  const Instant started_at_;
  const bool past_gaps_;
  const bool optional_;
  std::function<void(ReadResult)> done_;
  std::function<void(size_t count)> on_ready_;
  std::vector<Chunk> chunks_;
  size_t ready_ = 0;    // The chunks before this one are verified.
  size_t settled_ = 0;  // The chunks before this one have their outcome.
  std::list<Stream> streams_;
  enum class Admission { kUnasked, kHeldBack, kAdmitted } admission_ = Admission::kUnasked;
  uint64_t backlog_bytes_ = 0;  // This call's part of the client's.
};

}  // namespace kvtarn::client
