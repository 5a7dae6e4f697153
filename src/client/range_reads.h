// The transfers of one restore. It hands the mover its chunks' ranges in order and well ahead, and takes back
// those that are late. When their bytes move, and whether they are turned away, is for the mover to say.
#pragma once

#include <list>

#include "client/agenda.h"
#include "client/backlog.h"
#include "client/chunk_read.h"
#include "client/stopwatch.h"

namespace kvtarn::client {

// Its transfers point into it and into the chunks, so both must be kept until it is idle.
class RangeReads {
 public:
  // It calls `changed` for each chunk that it has changed other than by asking for it.
  RangeReads(Context& context, std::vector<ChunkRead>& chunks, const Job& job, Stopwatch& stopwatch,
             std::function<void(size_t chunk)> changed)
      : context_(context), chunks_(chunks), job_(job), stopwatch_(stopwatch), changed_(std::move(changed)) {}

  // Call this for each chunk that has changed or has rested, before the next Ask.
  void Review(size_t chunk);
  // Stops the transfers that nobody needs any more, and starts those that are due of the chunks before `end`.
  // So many chunks have landed, and are being delivered.
  void Ask(Instant now, size_t end, size_t delivering);
  // Does nothing before `watch_at`.
  void Watch(Instant now);

  // The job has begun elsewhere.
  void NoteBegun() { job_.optional = false; }
  // So many of the bytes that it lacks are part of other jobs.
  void NoteReadByOthers(uint64_t bytes) { read_by_others_ = bytes; }

  // Whether a node's link has turned the job away, while the others have long kept it without a byte.
  bool IsTurnedAway(Instant now) const;
  Instant watch_at() const { return idle() ? kNever : watch_at_; }
  bool idle() const { return requests_.empty(); }
  // Of the chunks that have been found.
  uint64_t lacking_bytes() const { return wanted_bytes_ + backlog_.bytes(); }

 private:
  struct Part {
    size_t chunk;
    ChunkRead::Range range;
    uint64_t bytes;
  };

  // One transfer: a range, or several small ones from one node. All are from relays, or none is.
  struct Request {
    KnownNode& node() const { return *parts.front().range.node; }
    bool relayed() const { return parts.front().range.relay; }

    WatchedTransfer transfer;
    std::vector<Part> parts;
    std::vector<ReadPart> unstarted;
    bool from_ssd = false;
    bool late = false;
    bool left_with_another = false;  // All of one node's relays count as one that was given up.
  };
  using Requests = std::list<Request>;

  // The requests that one Ask is putting together.
  struct Draft;

  void Recount(size_t chunk);
  void CancelUnneeded();
  bool WaitsForStaging(const ChunkRead& next, uint64_t window, size_t delivering) const;
  void TakeOffers(Instant now, size_t chunk, Draft& draft);
  void Start(Requests::iterator request);
  Duration WatchPeriod(const InboundLink& link) const;
  void Watch(Instant now, Request& request, const InboundLink& link);
  bool JoinsCrowd(Instant now, Request& request);
  void FailLostChunks(const Request& request);
  void NoteLate(Instant now, Request& request, Lateness lateness);
  void Finish(Instant now, Requests::iterator position, const std::vector<PartResult>& results);
  void NoteTurnedAway(const Request& request);
  bool HasBytes(const Request& request) const;
  void LeaveRelaysAt(const KnownNode& node);
  const Timing& timing() const { return context_.settings.timing; }

  Context& context_;
  std::vector<ChunkRead>& chunks_;
  Job job_;
  Stopwatch& stopwatch_;
  const std::function<void(size_t chunk)> changed_;

  absl::btree_set<size_t> offering_;       // The chunks that may have a range to ask for.
  size_t begun_ = 0;                       // No chunk from this one on has been asked for.
  std::vector<uint64_t> wanted_by_chunk_;  // As last counted.
  uint64_t wanted_bytes_ = 0;              // Their sum.
  uint64_t read_by_others_ = 0;            // Of those.
  bool some_failed_ = false;               // Since the last Ask.

  Requests requests_;
  Backlog backlog_;
  Instant watch_at_ = kNever;
  size_t relays_given_up_ = 0;
  Instant first_asked_at_ = kNever;
  bool had_bytes_ = false;    // From a transfer that has ended.
  bool turned_away_ = false;  // By a node's link.
};

}  // namespace kvtarn::client
