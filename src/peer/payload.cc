#include "peer/payload.h"

#include <bit>

#include "base/stream_copy.h"
#include "net/clock.h"

namespace kvtarn {
namespace {

// Summed bytes should still be in the cache when they are sent.
constexpr uint64_t kSliceBytes = 2 * kBlockBytes;

// Behind a link, bytes come a packet at a time, and waking a thread for each costs more than copying it. So a
// receiver sleeps for as much as has been coming in a few milliseconds. It cannot simply sleep for a fixed
// amount: whoever watches a slow transfer would take that for a stall.
uint64_t WorthWakingFor(uint64_t arrived_bytes, Duration elapsed) {
  constexpr Duration kNap = 8ms;
  return std::bit_floor(
      std::min(kSliceBytes, arrived_bytes * ToMicros(kNap) / ToMicros(std::max(elapsed, kNap))));
}

// The first `bytes` of the pieces.
template <typename Byte>
std::vector<std::span<Byte>> Front(std::span<std::span<Byte>> pieces, uint64_t bytes) {
  std::vector<std::span<Byte>> front;
  for (size_t i = 0; i < pieces.size() && bytes > 0; ++i) {
    if (pieces[i].empty()) continue;
    front.push_back(pieces[i].first(std::min<uint64_t>(bytes, pieces[i].size())));
    bytes -= front.back().size();
  }
  return front;
}

}  // namespace

net::Task<bool> SendPayload(net::Stream& stream, ConstPieces from, PayloadSummer* summer, Progress progress,
                            Pace& pace, net::Lender* lender) {
  uint64_t turn_bytes = 0;
  for (auto rest = Advance(std::span(from), 0); !rest.empty();) {
    ConstPieces slice =
        Front(rest, std::min(summer != nullptr ? kSliceBytes : 2 * kSliceBytes, pace.slice_bytes()));
    const uint64_t bytes = SizeOf(slice);
    if (bytes >= kBlockBytes) stream.Unwatch();
    if (const Duration wait = pace.Book(bytes); wait > 0s) co_await net::Sleep(wait);
    if (summer != nullptr) {
      for (const auto piece : slice) summer->Add(piece);
    }
    auto sending =
        lender != nullptr ? stream.Lend(*lender, std::move(slice)) : stream.Write(std::move(slice));
    const bool sent = co_await std::move(sending);
    if (!sent) co_return false;
    if (progress) progress(bytes);
    rest = Advance(rest, bytes);
    if ((turn_bytes += bytes) >= pace.slice_bytes() && !rest.empty()) {
      turn_bytes = 0;
      co_await net::Yield();
    }
  }
  co_return true;
}

net::Task<bool> SendXored(net::Stream& stream, ConstPieces from, XorFilter& filter, Progress progress,
                          Pace& pace) {
  for (auto rest = Advance(std::span(from), 0); !rest.empty();) {
    const std::span<const std::byte> block = filter.Apply(Front(rest, kBlockBytes));
    rest = Advance(rest, block.size());
    const bool sent = co_await SendPayload(stream, ConstPieces(1, block), nullptr, progress, pace);
    if (!sent) co_return false;
    if (!rest.empty()) co_await net::Yield();
  }
  co_return true;
}

// The bytes pass through a small buffer, where they are summed, and go on from there past the cache. That is
// cheaper than having the kernel copy them straight into cold memory.
net::Task<bool> ReceivePayload(net::Stream& stream, Pieces into, PayloadSummer& summer, Progress progress,
                               Pace& pace, XorFilter* filter) {
  std::span rest(into);
  uint64_t turn_bytes = 0;
  const uint64_t size = SizeOf(into);
  const Instant began = Now();
  for (uint64_t left = size; left > 0;) {
    stream.WakeAt(std::min(left, WorthWakingFor(size - left, Now() - began)));
    std::span<const std::byte> arrived = co_await stream.ReadSome(std::min(left, pace.slice_bytes()));
    const uint64_t bytes = arrived.size();
    if (bytes == 0) co_return false;
    if ((left -= bytes) > kSliceBytes) stream.Unwatch();
    summer.Add(arrived);
    if (filter != nullptr) arrived = filter->Apply({arrived});
    for (const auto piece : Front(rest, bytes)) {
      StreamCopy(arrived.first(piece.size()), piece.data());
      arrived = arrived.subspan(piece.size());
    }
    rest = Advance(rest, bytes);
    if (progress) progress(bytes);
    if (const Duration wait = pace.Book(bytes); wait > 0s) co_await net::Sleep(wait);
    if ((turn_bytes += bytes) >= pace.slice_bytes() && left > 0) {
      turn_bytes = 0;
      co_await net::Yield();
    }
  }
  co_return true;
}

}  // namespace kvtarn
