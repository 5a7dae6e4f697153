// Measures one direction of a node's link: how fast it is, and how thinly it is shared.
//
// Transfers share a link evenly, so when too many clients ask at once each gets a little way and misses its
// deadline. None of them can see that coming, but the node can. What it measures goes to the leaders in its
// heartbeats, and on to clients in their answers, before they have moved a byte (wire::Crowding).
#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>
#include <functional>
#include <mutex>

#include "base/time.h"
#include "net/socket.h"
#include "wire/common.pb.h"

namespace kvtarn::node {

// Thread-safe.
class LinkMeter {
 public:
  // One connection's part. It asks the kernel, since a socket's buffers can hide a whole transfer.
  class Gauge {
   public:
    Gauge(LinkMeter& meter, std::function<net::Traffic()> read) : meter_(meter), read_(std::move(read)) {}
    Gauge(const Gauge&) = delete;
    ~Gauge();

    // Around each transfer of payload.
    void Begin(Instant now);
    void End(Instant now);

   private:
    friend class LinkMeter;

    LinkMeter& meter_;
    std::function<net::Traffic()> read_;
    bool used_ = false;
    bool open_ = false;
    Instant advanced_at_;
    uint64_t counted_bytes_ = 0;
  };

  struct Reading {
    bool active = false;       // There is something to measure, so sample again soon.
    uint64_t bytes_per_s = 0;  // The best of late, while it was in use. Zero until known.
    wire::Crowding crowding;
  };

  // A link that carries far less than `link_bytes_per_s` is not crowded, however many slow peers it has.
  Reading Sample(Instant now, uint64_t link_bytes_per_s);

 private:
  uint64_t Count(Gauge& gauge, const net::Traffic& traffic);
  void NoteSpeed(uint64_t bytes, Duration busy);

  // Never held over a system call, since every transfer takes it.
  std::mutex mutex_;
  absl::flat_hash_set<Gauge*> active_;
  int open_ = 0;
  Instant opened_at_;
  Duration busy_{};  // For how long some transfer has been open, since the last sample.

  // Taken first. Guards the rest, and keeps gauges alive while they are read.
  std::mutex sampling_mutex_;
  Instant sampled_at_;
  uint64_t bytes_ = 0;  // Since then.
  double recent_bytes_per_s_ = 0;
  Instant crowded_since_ = kNever;
  uint64_t stretch_bytes_ = 0;
  Duration stretch_busy_{};
  std::array<uint64_t, 16> speeds_{};  // Of the last stretches.
  size_t stretches_ = 0;
};

}  // namespace kvtarn::node
