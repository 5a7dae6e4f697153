#include "node/shell/disk/streaming.h"

#include <condition_variable>
#include <cstring>
#include <future>
#include <optional>

#include "net/clock.h"

namespace kvtarn::node {
namespace {

// Of one read: the buffers that it may hold, and how many of those may be at the disk. Disks tend to finish
// requests in bursts. With buffers to spare, the next burst is asked for before this one is sent and not
// after.
constexpr size_t kMostFlights = 8;
constexpr ptrdiff_t kMostInTheAir = 3;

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

// The I/O shares this with the reader, which may therefore leave at any time.
struct ReadAhead::Mailbox {
  std::mutex mutex;
  std::function<void()> wake;
  bool asleep = false;  // The last call had nothing to hand out.
  Staging::Buffer granted;

  void WakeLocked() {
    if (std::exchange(asleep, false) && wake) wake();
  }
};

ReadAhead::ReadAhead(Segments& segments, Staging& own, Staging& shared, ReplicaId replica, Extents extents,
                     uint64_t offset, uint64_t length, std::function<void()> wake)
    : segments_(segments),
      own_(own),
      shared_(shared),
      replica_(replica),
      extents_(std::move(extents)),
      next_(offset),
      end_(offset + length),
      mailbox_(std::make_shared<Mailbox>()) {
  mailbox_->wake = std::move(wake);
}

ReadAhead::~ReadAhead() {
  std::lock_guard lock(mailbox_->mutex);
  mailbox_->wake = nullptr;
}

absl::StatusOr<std::span<const std::byte>> ReadAhead::Next() {
  current_ = {};
  if (flights_.empty() && !LaunchFirst()) return absl::ResourceExhaustedError("too many are reading the SSD");
  if (flights_.empty()) return std::span<const std::byte>();
  LaunchAhead();

  // Under this lock, a read that ends either shows in its result or finds the reader asleep.
  std::lock_guard lock(mailbox_->mutex);
  const std::optional<absl::Status> result = flights_.front().buffer->Result();
  mailbox_->asleep = !result;
  if (!result) return std::span<const std::byte>();
  if (!result->ok()) return *result;
  current_ = std::move(flights_.front());
  flights_.pop_front();
  return current_.bytes;
}

// The buffers keep their labels, so the bytes may well be found again without the disk.
bool ReadAhead::SetAside() {
  next_ -= std::exchange(current_, {}).bytes.size();
  for (const Flight& flight : std::exchange(flights_, {})) next_ -= flight.bytes.size();
  return true;
}

bool ReadAhead::LaunchFirst() {
  if (!place_in_queue_) {
    if (Join()) return true;
    place_in_queue_ = std::make_shared<Staging::Receiver>([mailbox = mailbox_](Staging::Buffer buffer) {
      std::lock_guard lock(mailbox->mutex);
      mailbox->granted = std::move(buffer);
      mailbox->WakeLocked();
    });
    if (!own_.Request(place_in_queue_)) return false;
  }
  std::unique_lock lock(mailbox_->mutex);
  Staging::Buffer granted = std::move(mailbox_->granted);
  mailbox_->asleep = !granted;
  lock.unlock();
  if (!granted) return true;
  place_in_queue_ = nullptr;
  if (!Join()) Launch(std::move(granted));  // Another reader in the queue may have wanted the same.
  return true;
}

void ReadAhead::LaunchAhead() {
  const auto in_the_air = [](const Flight& flight) { return !flight.buffer->Result(); };
  while (next_ < end_ && flights_.size() < kMostFlights && own_.HasSpare() &&
         std::ranges::count_if(flights_, in_the_air) < kMostInTheAir) {
    if (Join()) continue;
    Staging::Buffer buffer = own_.TakeSpare();
    if (!buffer) return;
    Launch(std::move(buffer));
  }
}

Staging::Label ReadAhead::NextLabel() const { return {replica_, next_ - next_ % Staging::kBufferBytes}; }

bool ReadAhead::Join() {
  Staging::Buffer buffer = shared_.Find(NextLabel(), Now());
  if (buffer) Follow(buffer);
  return buffer != nullptr;
}

// It fills the whole buffer, even for a range that wants only part. The rest is for the next range.
void ReadAhead::Launch(Staging::Buffer buffer) {
  const uint64_t offset = NextLabel().second;
  uint64_t allocated = 0;
  for (const Extent& extent : extents_) allocated += extent.length;
  own_.SetLabel(buffer, NextLabel(), Now());
  segments_.Move(IoDirection::kRead, extents_, offset,
                 {buffer->data(), std::min(Staging::kBufferBytes, allocated - offset)},
                 [buffer](absl::Status status) { buffer->Filled(std::move(status)); });
  Follow(std::move(buffer));
}

void ReadAhead::Follow(Staging::Buffer buffer) {
  buffer->Result([mailbox = mailbox_] {
    std::lock_guard lock(mailbox->mutex);
    mailbox->WakeLocked();
  });
  const uint64_t skipped = next_ % Staging::kBufferBytes;
  const std::span<const std::byte> bytes(buffer->data() + skipped,
                                         std::min(Staging::kBufferBytes - skipped, end_ - next_));
  flights_.push_back({std::move(buffer), bytes});
  next_ += bytes.size();
}

absl::Status WritePayload(Segments& segments, Staging& buffers, const CatalogueEntry& entry,
                          const ConstPieces& payload) {
  const uint64_t size = entry.object.piece_bytes();
  PayloadSummer summer(0, size);
  std::deque<std::pair<Staging::Buffer, std::future<absl::Status>>> flights;
  absl::Status status;
  const auto land = [&] {
    status.Update(flights.front().second.get());
    flights.pop_front();
  };

  for (uint64_t offset = 0; offset < size && status.ok();) {
    Staging::Buffer buffer = buffers.TakeSpare();
    if (!buffer) {
      // With nothing in flight, a read that failed before this has yet to give the buffers back.
      flights.empty() ? std::this_thread::sleep_for(1ms) : land();
      continue;
    }
    const auto result = std::make_shared<std::promise<absl::Status>>();
    const std::span<std::byte> staged =
        Stage(Slice(payload, offset, Staging::kBufferBytes), buffer->data(), summer);
    flights.emplace_back(std::move(buffer), result->get_future());
    segments.Move(IoDirection::kWrite, entry.extents, offset, staged,
                  [result](absl::Status written) { result->set_value(std::move(written)); });
    offset += Staging::kBufferBytes;
  }
  while (!flights.empty()) land();
  return status.ok() ? Compare(summer, entry) : status;
}

absl::Status ReadPayload(Segments& segments, Staging& buffers, Staging& shared, const CatalogueEntry& entry,
                         const Pieces& into) {
  const uint64_t size = entry.object.piece_bytes();
  Bell bell;
  if (into.empty()) {
    shared.Forget(entry.replica);
    buffers.Forget(entry.replica);
  }
  ReadAhead read(segments, buffers, into.empty() ? buffers : shared, entry.replica, entry.extents, 0, size,
                 [&bell] { bell.Ring(); });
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
