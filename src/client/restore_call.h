// Restore: look up a prompt's chunks, keep them leased, and ask for the cached prefix a range at a time, as
// the server's link has turns for it (peer/link_queue.h).
#pragma once

#include <list>

#include "client/chunk_read.h"

namespace kvtarn::client {

struct RestoreRequest {
  std::vector<HashedKey> keys;
  std::vector<ChunkRead::BufferFor> buffers;
  uint64_t buffer_bytes = 0;  // In all, if known.
  bool past_gaps = false;
  bool optional = false;  // The caller can compute the chunks, so it would rather stop short than wait long.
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
  };
  using ChunkRange = std::pair<size_t, ChunkRead::Range>;

  // One transfer: a range, or several small ones that one node holds.
  struct Request {
    Watched transfer;
    LinkQueue& queue;
    std::optional<LinkQueue::Turn> turn = {};
    std::vector<ChunkRange> ranges = {};
    uint64_t bytes = 0;
    bool from_ssd = false;
    bool relayed = false;
    bool relay_stalled = false;
    bool late = false;
  };

  // Its place in one of the two queues: for bytes that cross the link, or for those from this host.
  struct Line {
    LinkQueue::Place place;
    bool waiting = false;  // It has a range to ask for, and no turn.
    uint64_t arrived_bytes = 0;
  };

  // What is left to ask for.
  struct Remainder {
    size_t end = 0;  // Of the chunks that may be read now.
    uint64_t bytes = 0;
  };

  void Expire(StopReason why) override;
  Instant Advance(Instant now) override;

  void Settle();
  Instant KeepLeased(Instant now);
  void LookUp(Instant now, Chunk& chunk, Duration term);

  Instant AskForRanges(Instant now);
  Remainder Measure() const;
  std::optional<ChunkRange> Choose(Instant now, size_t end);
  // Holds for its wait here and at the nodes together.
  Instant BeginBy() const;
  size_t RequestsAt(const KnownNode& node) const;
  Line& LineFor(const KnownNode& node) { return lines_[node.same_host]; }
  uint64_t Ask(Instant now, ChunkRange first, const Remainder& remainder,
               std::optional<LinkQueue::Turn> turn);
  void Watch(Instant now, Request& request);
  void Finish(Instant now, std::list<Request>::iterator request, const std::vector<PartResult>& results);
  void Report(Instant now);

  const Instant started_at_;
  const uint64_t buffer_bytes_;
  const bool past_gaps_;
  const bool optional_;
  std::function<void(ReadResult)> done_;
  std::function<void(size_t count)> on_ready_;
  std::vector<Chunk> chunks_;
  size_t ready_ = 0;    // The chunks before this one are verified.
  size_t settled_ = 0;  // The chunks before this one have their outcome.
  Instant renew_at_ = Instant::min();

  Instant due_;  // Its place in every queue, here and at the nodes.
  std::array<Line, 2> lines_;
  std::list<Request> requests_;
  size_t sized_chunks_ = 0;  // On how many `due_` is based.
  uint64_t asked_bytes_ = 0;
  uint64_t finished_bytes_ = 0;  // Of those, in transfers that have ended, well or not.
  uint64_t arrived_bytes_ = 0;
  uint64_t lacking_bytes_ = 0;
  size_t relays_given_up_ = 0;
  bool out_of_time_ = false;  // The next chunk could not arrive before the deadline.
};

}  // namespace kvtarn::client
