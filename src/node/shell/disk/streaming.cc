#include "node/shell/disk/streaming.h"

#include <cstring>
#include <deque>
#include <future>

#include "base/status.h"
#include "net/clock.h"
#include "node/replicas/erased_members.h"

namespace kvtarn::node {
namespace {

uint64_t Padded(uint64_t bytes) { return (bytes + kSectorBytes - 1) / kSectorBytes * kSectorBytes; }

absl::Status Compare(const Checksum& sum, const CatalogueEntry& entry) {
  if (sum == entry.payload_sum) return absl::OkStatus();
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

absl::Status AwaitFilled(Staging::Slot& buffer) {
  const auto result = std::make_shared<std::promise<absl::Status>>();
  const auto ended = buffer.Result([result](const absl::Status& status) { result->set_value(status); });
  return ended ? *ended : result->get_future().get();
}

}  // namespace

Staging::Buffer FetchStretch(Segments& segments, Staging& own, Staging& shared, const Staging::Label& stretch,
                             const Extents& extents, uint64_t length) {
  const Instant now = Now();
  if (Staging::Buffer found = shared.Find(stretch, now)) return found;
  Staging::Buffer buffer = own.Take();
  own.SetLabel(buffer, stretch, now);
  segments.Move(IoDirection::kRead, extents, stretch.second, {buffer->data(), Padded(length)},
                [buffer](const absl::Status& status) { buffer->Filled(status); });
  return buffer;
}

absl::Status WritePayload(Segments& segments, std::span<std::byte> buffer, const CatalogueEntry& entry,
                          const ConstPieces& payload) {
  const uint64_t size = entry.object.piece_bytes();
  PayloadSummer summer(0, size, entry.object.grid());
  for (uint64_t offset = 0; offset < size; offset += buffer.size()) {
    const std::span<std::byte> staged = Stage(Slice(payload, offset, buffer.size()), buffer.data(), summer);
    KVTARN_TRY(segments.Write(entry.extents, offset, staged));
  }
  return Compare(summer.sum(), entry);
}

absl::StatusOr<StrideSums> ReadPayload(Segments& segments, Staging& buffers, Staging& shared,
                                       const CatalogueEntry& entry, const Pieces& into) {
  const uint64_t size = entry.object.piece_bytes();
  if (into.empty()) {
    shared.Forget(entry.replica);
    buffers.Forget(entry.replica);
  }
  const uint64_t stretch = buffers.buffer_bytes();
  const auto length_at = [&](uint64_t offset) { return std::min(stretch, size - offset); };
  PayloadSummer summer(0, size, entry.object.grid());
  std::deque<Staging::Buffer> flights;
  for (uint64_t offset = 0, asked = 0; offset < size; offset += stretch, flights.pop_front()) {
    for (; asked < size && flights.size() < buffers.kept_buffers(); asked += stretch) {
      flights.push_back(FetchStretch(segments, buffers, into.empty() ? buffers : shared,
                                     {entry.replica, asked}, entry.extents, length_at(asked)));
    }
    KVTARN_TRY(AwaitFilled(*flights.front()));
    const std::byte* from = flights.front()->data();
    summer.Add({from, length_at(offset)});
    for (const auto& piece : Slice(into, offset, length_at(offset))) {
      std::memcpy(piece.data(), from, piece.size());
      from += piece.size();
    }
  }
  ZeroMembers(entry.object, entry.erased, into);
  StrideSums sums = summer.stride_sums();
  KVTARN_TRY(Compare(SumWithout(entry.object, entry.erased, sums), entry));
  return sums;
}

// A sector that a member shares with a live one is written back with the same live bytes.
absl::Status ZeroErasedMembers(Segments& segments, std::span<std::byte> buffer, const CatalogueEntry& entry) {
  for (const Extent& range : RangesOfMembers(entry.object, entry.erased, {0, entry.object.piece_bytes()})) {
    const uint64_t end = range.offset + range.length;
    for (uint64_t at = range.offset / kSectorBytes * kSectorBytes; at < end; at += buffer.size()) {
      const std::span<std::byte> sectors = buffer.first(std::min<uint64_t>(buffer.size(), Padded(end) - at));
      const auto read = std::make_shared<std::promise<absl::Status>>();
      segments.Move(IoDirection::kRead, entry.extents, at, sectors,
                    [read](absl::Status status) { read->set_value(std::move(status)); });
      KVTARN_TRY(read->get_future().get());
      const uint64_t first = std::max(at, range.offset);
      const auto erased = sectors.subspan(first - at, std::min(end, at + sectors.size()) - first);
      if (std::ranges::all_of(erased, [](std::byte byte) { return byte == std::byte{}; })) continue;
      std::ranges::fill(erased, std::byte{});
      KVTARN_TRY(segments.Write(entry.extents, at, sectors));
    }
  }
  return absl::OkStatus();
}

}  // namespace kvtarn::node
