#include "node/ssd/streaming.h"

#include <condition_variable>
#include <cstring>
#include <deque>
#include <optional>

#include "node/ssd/join.h"
#include "node/ssd/trial.h"

namespace kvtarn::node {
namespace {

// Of one read: the buffers that it may hold, and how many of those may be at the disk. Disks tend to finish
// requests in bursts. With buffers to spare, the next burst is asked for before this one is sent and not
// after.
const size_t kMostFlights = static_cast<size_t>(Trial("flights", 8));
const size_t kMostInTheAir = static_cast<size_t>(Trial("air", 3));

uint64_t Padded(uint64_t bytes) { return (bytes + kSectorBytes - 1) / kSectorBytes * kSectorBytes; }

absl::Status Compare(const PayloadSummer& summer, const CatalogueEntry& entry) {
  if (summer.sum() == entry.payload_sum) return absl::OkStatus();
  return absl::DataLossError("the bytes do not match their checksum");
}

// Zeroes the padding, so that no other object's bytes reach the disk with this one's.
std::span<std::byte> Stage(const ConstPieces& slice, std::byte* buffer, PayloadSummer& summer) {
  uint64_t bytes = 0;
  for (const auto& piece : slice) {
    std::memcpy(buffer + bytes, piece.data(), piece.size());
    bytes += piece.size();
  }
  summer.Add({buffer, bytes});
  std::memset(buffer + bytes, 0, Padded(bytes) - bytes);
  return {buffer, Padded(bytes)};
}

// Lets one thread sleep until another has news for it.
class Bell {
 public:
  void Ring() {
    std::lock_guard lock(mutex_);
    rung_ = true;
    changed_.notify_one();
  }
  void Wait() {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [this] { return std::exchange(rung_, false); });
  }

 private:
  std::mutex mutex_;
  std::condition_variable changed_;
  bool rung_ = false;
};

}  // namespace

// The I/O shares this with the reader, which may therefore leave at any time. A buffer that is let go may be
// handed to another read, and a request may end at once, so neither happens under the mutex.
struct ReadAhead::State : std::enable_shared_from_this<State> {
  struct Flight {
    Staging::Buffer buffer;
    uint64_t bytes;  // Without the padding.
    std::optional<absl::Status> result;
  };

  State(Segments& segments_in, Staging& staging_in, Extents extents_in, IoClass io_class_in)
      : segments(segments_in), staging(staging_in), extents(std::move(extents_in)), io_class(io_class_in) {}

  // Asks for as much as it may, beginning with `buffer` if there is one.
  void Launch(Staging::Buffer buffer) {
    while (true) {
      std::unique_lock lock(mutex);
      if (next == end || flights.size() >= kMostFlights || in_the_air >= kMostInTheAir) return;
      if (!buffer && !(buffer = staging.TakeSpare())) return;
      const uint64_t bytes = std::min(Staging::kBufferBytes, end - next);
      const std::span<std::byte> into(buffer.get(), Padded(bytes));
      const auto flight = flights.emplace_back(std::make_shared<Flight>(Flight{std::move(buffer), bytes}));
      const uint64_t offset = std::exchange(next, next + bytes);
      ++in_the_air;
      lock.unlock();
      const auto landed = [self = shared_from_this(), flight](absl::Status status) {
        self->Landed(*flight, std::move(status));
      };
      segments.Move(IoDirection::kRead, extents, offset, into, landed, io_class);
    }
  }

  // The disk gets its next request from here, without waiting for the reader to wake.
  void Landed(Flight& flight, absl::Status status) {
    std::unique_lock lock(mutex);
    --in_the_air;
    if (!status.ok()) next = end;
    flight.result = std::move(status);
    if (std::exchange(asleep, false) && wake) wake();
    lock.unlock();
    static const bool chain = Trial("chain", 1) != 0;
    if (chain) Launch(nullptr);
  }

  Segments& segments;
  Staging& staging;
  const Extents extents;
  const IoClass io_class;

  std::mutex mutex;  // Guards the rest.
  uint64_t next = 0;
  uint64_t end = 0;
  std::function<void()> wake;
  bool asleep = false;  // The last call had nothing to hand out.
  std::deque<std::shared_ptr<Flight>> flights;
  size_t in_the_air = 0;
};

ReadAhead::ReadAhead(Segments& segments, Staging& staging, Extents extents, uint64_t offset, uint64_t length,
                     std::function<void()> wake, IoClass io_class)
    : state_(std::make_shared<State>(segments, staging, std::move(extents), io_class)) {
  state_->next = offset;
  state_->end = offset + length;
  state_->wake = std::move(wake);
}

ReadAhead::~ReadAhead() {
  std::lock_guard lock(state_->mutex);
  state_->wake = nullptr;
  state_->next = state_->end;
}

absl::StatusOr<std::span<const std::byte>> ReadAhead::Next() {
  current_ = nullptr;
  state_->Launch(nullptr);
  std::unique_lock lock(state_->mutex);
  state_->asleep = state_->flights.empty() || !state_->flights.front()->result;
  if (state_->flights.empty()) {
    lock.unlock();
    if (!QueueForBuffer()) return absl::ResourceExhaustedError("too many are reading the SSD");
    return std::span<const std::byte>();
  }
  place_in_queue_ = nullptr;
  State::Flight& flight = *state_->flights.front();
  if (!flight.result) return std::span<const std::byte>();
  if (!flight.result->ok()) return *flight.result;
  current_ = std::move(flight.buffer);
  const std::span<const std::byte> bytes(current_.get(), flight.bytes);
  state_->flights.pop_front();
  return bytes;
}

bool ReadAhead::QueueForBuffer() {
  if (place_in_queue_) return true;
  place_in_queue_ = std::make_shared<Staging::Receiver>(
      [state = state_](Staging::Buffer buffer) { state->Launch(std::move(buffer)); });
  return state_->staging.Request(place_in_queue_);
}

void WritePayload(Segments& segments, Staging& buffers, const CatalogueEntry& entry, const ConstPieces& payload,
                  std::function<void(absl::Status)> written) {
  const uint64_t size = entry.object.size_bytes;
  PayloadSummer summer(0, size);
  const auto join = std::make_shared<Join>(std::move(written));
  for (uint64_t offset = 0; offset < size && !join->failed(); offset += Staging::kBufferBytes) {
    const Staging::Buffer buffer = buffers.Take();
    const std::span<std::byte> staged =
        Stage(Slice(payload, offset, Staging::kBufferBytes), buffer.get(), summer);
    segments.Move(IoDirection::kWrite, entry.extents, offset, staged,
                  [join, buffer](absl::Status status) { join->Note(std::move(status)); });
  }
  join->Note(Compare(summer, entry));
}

absl::Status ReadPayload(Segments& segments, Staging& buffers, const CatalogueEntry& entry,
                         const Pieces& into) {
  const uint64_t size = entry.object.size_bytes;
  Bell bell;
  ReadAhead read(segments, buffers, entry.extents, 0, size, [&bell] { bell.Ring(); }, IoClass::kBackground);
  PayloadSummer summer(0, size);
  for (uint64_t offset = 0; offset < size;) {
    const absl::StatusOr<std::span<const std::byte>> bytes = read.Next();
    if (!bytes.ok()) return bytes.status();
    if (bytes->empty()) {
      bell.Wait();
      continue;
    }
    summer.Add(*bytes);
    const std::byte* from = bytes->data();
    for (const auto& piece : Slice(into, offset, bytes->size())) {
      std::memcpy(piece.data(), from, piece.size());
      from += piece.size();
    }
    offset += bytes->size();
  }
  return Compare(summer, entry);
}

}  // namespace kvtarn::node
