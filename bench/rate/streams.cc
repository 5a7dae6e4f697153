#include "bench/rate/streams.h"

#include <absl/strings/str_cat.h>
#include <poll.h>

#include "base/checksum.h"
#include "base/status.h"
#include "base/stream_copy.h"
#include "bench/blocking_io.h"
#include "bench/memory.h"
#include "net/clock.h"
#include "net/lender.h"

namespace kvtarn::bench {
namespace {

constexpr int kPort = 9001;
constexpr size_t kSendBytes = 1 << 20;
constexpr size_t kReceiveBytes = 256 << 10;
constexpr size_t kMemoryBytes = 128 << 20;

void Send(int socket, std::span<const std::byte> source) {
  net::Lender lender;
  for (size_t at = 0;; at = (at + kSendBytes) % source.size()) {
    for (auto left = source.subspan(at, kSendBytes); !left.empty();) {
      const ssize_t sent = lender.SendSome(socket, left, /*more=*/true);
      if (sent < 0 && sent != -EAGAIN) return;
      if (pollfd writable{.fd = socket, .events = POLLOUT}; sent < 0) poll(&writable, 1, -1);
      left = left.subspan(std::max<ssize_t>(sent, 0));
    }
  }
}

void Receive(int socket, std::span<std::byte> target, std::atomic<uint64_t>& received_bytes) {
  std::vector<std::byte> in_cache(kReceiveBytes);
  for (size_t at = 0; ReceiveAll(socket, in_cache); at = (at + kReceiveBytes) % target.size()) {
    PayloadSummer(0, kReceiveBytes).Add(in_cache);
    StreamCopy(in_cache, &target[at]);
    received_bytes += kReceiveBytes;
  }
}

}  // namespace

absl::StatusOr<std::unique_ptr<Streams>> Streams::Start(const Fleet& fleet, const std::vector<Way>& ways) {
  std::vector<net::Fd> senders;
  std::vector<net::Fd> receivers;
  for (const Way& way : ways) {
    const std::string address = absl::StrCat(Fleet::Host(way.from), ":", kPort);
    absl::StatusOr<net::Fd> listener;
    absl::StatusOr<net::Fd> receiver;
    KVTARN_TRY(fleet.Within(way.from, [&] { return (listener = net::Listen(address)).status(); }));
    KVTARN_TRY(fleet.Within(way.to, [&] { return (receiver = Connect(address)).status(); }));
    senders.push_back(Accept(*listener));
    receivers.push_back(*std::move(receiver));
  }

  std::unique_ptr<Streams> streams(new Streams);
  const size_t count = ways.size();
  streams->crew_ = std::make_unique<Crew>(2 * count, [&](const Member& member) {
    const size_t end = member.index();
    const Prefaulted memory(kMemoryBytes);
    member.AwaitStart();
    if (end < count) {
      Send(senders[end].get(), memory.bytes());
    } else {
      Receive(receivers[end - count].get(), memory.bytes(), *streams->received_bytes_);
    }
    return std::string();
  });
  KVTARN_TRY(streams->crew_->AwaitReady(1min));
  streams->crew_->Start(Now());
  return streams;
}

double Streams::cpu_seconds() const {
  double seconds = 0;
  for (int end = 0; end < crew_->size(); ++end) seconds += CpuSeconds(crew_->pid(end)).value_or(0);
  return seconds;
}

}  // namespace kvtarn::bench
