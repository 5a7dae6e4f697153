#include "bench/rate/streams.h"

#include <absl/strings/str_cat.h>

#include <thread>

#include "base/checksum.h"
#include "base/status.h"
#include "base/stream_copy.h"
#include "bench/blocking_io.h"
#include "net/clock.h"
#include "net/lender.h"

namespace kvtarn::bench {
namespace {

constexpr int kPort = 9001;
constexpr size_t kSendBytes = 1 << 20;
constexpr size_t kReceiveBytes = 256 << 10;
constexpr size_t kTargetBytes = 128 << 20;

void Send(int socket, const Tape& tape, uint64_t draw) {
  net::Lender lender;
  const size_t places = tape.bytes().size() / kSendBytes;
  while (true) {
    draw = Mix(draw);
    for (auto left = tape.bytes().subspan(draw % places * kSendBytes, kSendBytes); !left.empty();) {
      const ssize_t sent = lender.SendSome(socket, left, /*more=*/true);
      if (sent < 0 && sent != -EAGAIN) return;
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

absl::StatusOr<std::unique_ptr<Streams>> Streams::Start(const Fleet& fleet, const std::vector<Way>& ways,
                                                        const Tape& tape) {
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
  streams->crew_ = std::make_unique<Crew>(1, [&](const Member& member) {
    const Prefaulted targets(ways.size() * kTargetBytes);
    member.AwaitStart();
    std::vector<std::jthread> threads;
    for (size_t i = 0; i < ways.size(); ++i) {
      threads.emplace_back(Send, senders[i].get(), std::cref(tape), i);
      threads.emplace_back(Receive, receivers[i].get(),
                           targets.bytes().subspan(i * kTargetBytes, kTargetBytes),
                           std::ref(*streams->received_bytes_));
    }
    return std::string();
  });
  KVTARN_TRY(streams->crew_->AwaitReady(1min));
  streams->crew_->Start(Now());
  return streams;
}

}  // namespace kvtarn::bench
