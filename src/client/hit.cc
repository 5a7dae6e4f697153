#include "client/hit.h"

#include "base/parity.h"
#include "base/stream_copy.h"
#include "client/lookup_call.h"
#include "wire/convert.h"

namespace kvtarn::client {
namespace {

// Far more than any answer, which has a few locations.
constexpr size_t kMaxHitBytes = 1 << 20;

}  // namespace

std::optional<wire::LookupAnswer> ParseHit(const Key& key, std::string_view hit) {
  wire::LookupAnswer answer;
  if (hit.size() > kMaxHitBytes || !answer.ParseFromArray(hit.data(), static_cast<int>(hit.size())) ||
      OutcomeOf(key, &answer) != StopReason::kNone || !FromWire(answer.object()).HasValidSize())
    return std::nullopt;
  return answer;
}

bool CopyVerified(const HashedKey& key, const wire::LookupAnswer& hit, std::span<const std::byte> from,
                  Pieces to) {
  const Object object = FromWire(hit.object());
  if (from.size() != object.size_bytes || SizeOf(to) != object.size_bytes) return false;

  const auto scratch = std::make_unique_for_overwrite<std::byte[]>(kBlockBytes);
  std::span<std::span<std::byte>> unwritten = to;
  std::vector<Checksum> sums;
  for (uint32_t piece = 0; piece < object.data_pieces; ++piece) {
    PayloadSummer summer(0, object.piece_bytes());
    for (uint64_t offset = 0; offset < object.piece_bytes(); offset += kBlockBytes) {
      const std::span block(scratch.get(), std::min(kBlockBytes, object.piece_bytes() - offset));
      std::span<std::byte> bytes = block.first(std::min(block.size(), from.size()));
      std::ranges::copy(from.first(bytes.size()), bytes.begin());
      from = from.subspan(bytes.size());
      std::ranges::fill(block.subspan(bytes.size()), std::byte{0});  // The padding after the object.
      summer.Add(block);
      while (!bytes.empty()) {
        const size_t count = std::min(bytes.size(), unwritten.front().size());
        if (count > 0) StreamCopy(bytes.first(count), unwritten.front().data());
        unwritten = Advance(unwritten, count);
        bytes = bytes.subspan(count);
      }
    }
    sums.push_back(summer.sum());
  }
  return ChecksumOf(sums, key.binding) == object.checksum;
}

}  // namespace kvtarn::client
