// Keeps the holders of a narrow token from taking all of a server's descriptors, or its memory, by connecting
// again and again. The pool's own token comes before them all.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "net/stream.h"

namespace kvtarn::net {

// What a server buffers for all the connections of one narrow token: parts of frames, frames that wait for
// its actor, and answers that have not been sent. Thread-safe.
class Buffered {
 public:
  void Add(int64_t bytes) { bytes_.fetch_add(bytes, std::memory_order_relaxed); }
  // Whether a connection that accounts for so much of it must go. One with an ordinary request never does.
  bool Excludes(size_t own_bytes) const {
    return own_bytes > kAlwaysAllowedBytes && bytes_.load(std::memory_order_relaxed) > kMostBytes;
  }

 private:
  static constexpr size_t kAlwaysAllowedBytes = 4 << 10;
  static constexpr int64_t kMostBytes = 128 << 20;

  std::atomic<int64_t> bytes_ = 0;
};

// Thread-safe. Make it with make_shared, since connections may outlive its owner.
class Seats : public std::enable_shared_from_this<Seats> {
 public:
  // Four times the ranks of 1,800 servers with eight each, and more.
  static constexpr size_t kMostOfOneToken = 65'536;

  struct Seated {
    std::shared_ptr<Stream> stream;      // Keeps the seat until its last copy goes. Null if there is no room.
    std::shared_ptr<Buffered> buffered;  // Null for the pool's token.
  };
  // `narrow_token` is empty for the pool's. If all the connections would need more descriptors than `room`,
  // the narrow token with the most loses its newest, which may be this one. When only the pool's token is
  // left, it is refused if it is `replaceable`: the server needs a descriptor to find out that it has been
  // replaced.
  Seated Take(std::shared_ptr<Stream> stream, const std::string& narrow_token, size_t descriptors,
              size_t room, bool replaceable = false);
  // The same for a connection that is no Stream, and takes one descriptor. It keeps its seat until the result
  // goes, which is null if there is no room. `hang_up` may be called on any thread until then.
  std::shared_ptr<void> Take(std::function<void()> hang_up, const std::string& narrow_token, size_t room);

 private:
  struct Seat;
  struct Holder {
    std::map<uint64_t, Seat*> seats;  // The oldest first.
    std::shared_ptr<Buffered> buffered = std::make_shared<Buffered>();
  };

  // Under the mutex. These return whether the newcomer may stay.
  bool Place(Seat& seat, size_t descriptors, size_t room, bool replaceable);
  bool MakeRoom(const std::string& narrow_token, size_t descriptors, size_t room, bool replaceable);
  void Vacate(Seat& seat);

  std::mutex mutex_;
  std::map<std::string, Holder> holders_;  // By narrow token. Each has a seat.
  size_t descriptors_ = 0;
  uint64_t last_id_ = 0;
};

}  // namespace kvtarn::net
