#include "bench/floor.h"

#include <absl/strings/str_cat.h>
#include <sys/socket.h>

#include <thread>

#include "bench/blocking_io.h"
#include "bench/memory.h"
#include "bench/stats.h"
#include "net/clock.h"

namespace kvtarn::bench {
namespace {

constexpr size_t kLeastCopies = 9;
constexpr size_t kMostCopies = 201;
constexpr Duration kEnoughTime = 1s;
// Larger copies go round this much memory again. It is well beyond any processor's cache.
constexpr uint64_t kMostMemoryBytes = uint64_t{2} << 30;

// Moves `size_bytes` through `memory` with SendAll or ReceiveAll.
template <typename Move>
bool MoveThrough(Move move, int socket, const Prefaulted& memory, uint64_t size_bytes) {
  while (size_bytes > 0) {
    const auto part = memory.bytes().first(std::min(size_bytes, memory.bytes().size()));
    if (!move(socket, part)) return false;
    size_bytes -= part.size();
  }
  return true;
}

// The reader asks for each copy by its size, which is the same every time.
void SendCopies(const net::Fd& connection) {
  uint64_t size_bytes = 0;
  if (!ReceiveValue(connection.get(), size_bytes)) return;
  const Prefaulted memory(std::min(size_bytes, kMostMemoryBytes));
  while (MoveThrough(SendAll, connection.get(), memory, size_bytes) &&
         ReceiveValue(connection.get(), size_bytes)) {
  }
}

absl::StatusOr<Floor> TimeCopies(uint64_t size_bytes, const std::string& source) {
  const auto connection = Connect(source);
  if (!connection.ok()) return connection.status();
  const Prefaulted memory(std::min(size_bytes, kMostMemoryBytes));
  const auto copy = [&] {
    return SendValue(connection->get(), size_bytes) &&
           MoveThrough(ReceiveAll, connection->get(), memory, size_bytes);
  };

  Floor floor{.congestion_control = CongestionControl(*connection)};
  bool copied = copy();  // Untimed: the sender sets up its memory, and the window opens.
  const Instant enough = Now() + kEnoughTime;
  auto& times = floor.copies_ms;
  while (copied && (times.size() < kLeastCopies || (times.size() < kMostCopies && Now() < enough))) {
    const Instant began = Now();
    copied = copy();
    times.push_back(ToMillis(Now() - began));
  }
  if (!copied) return absl::UnavailableError(absl::StrCat("the floor's copy from ", source, " broke off"));
  return floor;
}

}  // namespace

absl::StatusOr<Floor> MeasureFloor(uint64_t size_bytes, const std::string& source) {
  if (!source.empty()) return TimeCopies(size_bytes, source);
  const auto listener = net::Listen("127.0.0.1:0");
  if (!listener.ok()) return listener.status();
  const std::jthread sender([&] { SendCopies(Accept(*listener)); });
  auto floor = TimeCopies(size_bytes, absl::StrCat("127.0.0.1:", net::LocalPort(*listener)));
  shutdown(listener->get(), SHUT_RDWR);
  return floor;
}

absl::Status ServeFloor(const std::string& address) {
  const auto listener = net::Listen(address);
  if (!listener.ok()) return listener.status();
  while (true) SendCopies(Accept(*listener));
}

}  // namespace kvtarn::bench
