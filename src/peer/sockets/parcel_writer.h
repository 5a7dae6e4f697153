// What goes out on one connection for payload: a queue of parcels.
#pragma once

#include <atomic>
#include <list>
#include <mutex>

#include "net/lender.h"
#include "net/stream.h"
#include "peer/carrier.h"

namespace kvtarn {

class ParcelWriter {
 public:
  using Parcels = std::list<std::unique_ptr<Parcel>>;

  // These may be called from any thread.
  void Add(std::unique_ptr<Parcel> parcel);
  size_t parcels() const;
  // What the socket has yet to take.
  uint64_t unwritten_bytes() const { return unwritten_bytes_; }

  // The rest are for one thread at a time.

  // Writes until the queue is empty, the socket is full, or about `most_bytes` have gone. Without a lender it
  // copies. Returns how many bytes went, or minus an error.
  ssize_t WriteSome(net::Stream& stream, net::Lender* lender, uint64_t most_bytes);
  // Since when the socket has been full, or kNever.
  Instant stalled_since() const { return full_since_; }
  Parcels TakeSent() { return std::exchange(sent_, {}); }
  void DropParcels();

 private:
  Parcel* Front() const;
  void RetireFront();
  void Cork(const net::Stream& stream, bool corked);
  int FlushRecords(net::TlsSession& tls);

  mutable std::mutex mutex_;  // For the queue.
  Parcels queue_;
  Parcels sent_;
  std::atomic<uint64_t> unwritten_bytes_ = 0;
  uint64_t record_bytes_ = 0;  // Of those, what TLS holds.
  Instant full_since_ = kNever;
  bool corked_ = false;
};

}  // namespace kvtarn
