// Packed state. Any values that fit must come back as they were, on every instruction set. Then any damage to
// the stored bytes must give those values or a failure, and a header of any numbers must be safe to follow.
#include <fuzzer/FuzzedDataProvider.h>

#include <cstring>

#include "fuzz/target.h"
#include "pack/codec.h"
#include "pack/kernels.h"

namespace kvtarn::fuzz {
namespace {

using Bytes = std::vector<std::byte>;

// Pieces of their own, so that the sanitizer sees any access past one.
std::optional<Bytes> Unpacked(const Bytes& stored, size_t size, size_t cut) {
  Bytes head(std::min(cut, size));
  Bytes tail(size - head.size());
  if (!pack::Unpack(stored, {head, tail})) return std::nullopt;
  head.insert(head.end(), tail.begin(), tail.end());
  return head;
}

}  // namespace

void Fuzz(std::string_view input) {
  FuzzedDataProvider choices(reinterpret_cast<const uint8_t*>(input.data()), input.size());
  const auto up_to = [&](size_t most) { return choices.ConsumeIntegralInRange<uint32_t>(0, most); };
  const auto any_kernels = [&] { pack::simulated_kernels = up_to(3) % pack::SupportedKernels().size(); };
  const Layout layout{.planes = 1 + up_to(2), .block_tokens = 1 + up_to(7), .row = 1 + up_to(99)};
  const size_t block_bytes = pack::kValueBytes * layout.planes * layout.block_tokens * layout.row;
  Bytes raw(block_bytes * (1 + up_to(4 * pack::kTileBytes / block_bytes)));
  const std::optional<uint64_t> stored_bytes = pack::PackedBytes(layout, raw.size());
  if (!stored_bytes) return;

  std::memset(raw.data(), static_cast<int>(up_to(255)), raw.size());
  for (size_t n = up_to(200); n > 0; --n) raw[up_to(raw.size() - 1)] = static_cast<std::byte>(up_to(255));
  Bytes stored(*stored_bytes);
  any_kernels();
  pack::LooksLikeState(layout, {raw});
  const bool fits = pack::Pack(layout, {raw}, stored).has_value();
  any_kernels();
  const size_t cut = up_to(raw.size());
  if (!fits) return;
  KVTARN_CHECK(Unpacked(stored, raw.size(), cut) == raw);

  for (size_t n = 1 + up_to(7); n > 0; --n) {
    const size_t last = choices.ConsumeBool() ? pack::kHeaderBytes + 16 : stored.size() - 1;
    stored[up_to(last)] = static_cast<std::byte>(up_to(255));
  }
  KVTARN_CHECK(Unpacked(stored, raw.size(), cut).value_or(raw) == raw);
}

}  // namespace kvtarn::fuzz
