#include "pack/format.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include <cstring>

#include "kvtarn/limits.h"
#include "unit/pack/state.h"

namespace kvtarn::pack {
namespace {

constexpr Layout kUsual{.planes = 32, .block_tokens = 16, .row = 256};
constexpr uint64_t kUsualBlockBytes = 32 * 16 * 256 * 2;

std::string Hex(std::span<const std::byte> bytes) {
  return absl::BytesToHexString({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
}

template <typename Word>
Word WordAt(const Bytes& bytes, size_t offset, size_t index = 0) {
  Word word;
  std::memcpy(&word, &bytes.at(offset + index * sizeof word), sizeof word);
  return word;
}

// One value, found as docs/packing.md says and with none of the codec's code, as a GPU's thread would.
uint16_t ValueAsDocumented(const Bytes& stored, size_t index) {
  const size_t values = WordAt<uint32_t>(stored, 4) / 2;
  const size_t planes = WordAt<uint32_t>(stored, 8);
  const size_t tokens = WordAt<uint32_t>(stored, 12);
  const size_t row = WordAt<uint32_t>(stored, 16);
  const size_t tiles = (values + 2047) / 2048;
  const size_t bases_at = 40 + 4 * tiles;
  const size_t alignment = tiles > 1 ? 64 : 2;
  const size_t words_at = (bases_at + planes * row + alignment - 1) / alignment * alignment;
  const size_t patches_at = words_at + 2 * ((11 * values + 15) / 16);

  const auto word = [&](size_t n) -> uint32_t {
    return WordAt<uint16_t>(stored, words_at, index / 512 * 352 + n);
  };
  const auto host = [&](size_t line) { return word(32 * line + index % 32); };
  uint32_t value = 0;
  if (const size_t line = index % 512 / 32; index / 512 == values / 512) {
    const size_t bit = 11 * (index % 512);
    const uint32_t eleven = (word(bit / 16) | word(bit / 16 + 1) << 16) >> bit % 16 & 0x7ff;
    value = eleven >> 1 | (eleven & 1) << 15;
  } else if (line < 11) {
    value = host(line) & 0x83ff;
  } else {
    const size_t guest = line - 11;
    value = (host(2 * guest) >> 10 & 31) | (host(2 * guest + 1) >> 10 & 31) << 5 |
            (host(10) >> (10 + guest) & 1) << 15;
  }
  const size_t tile = index / 2048;
  const size_t end = WordAt<uint32_t>(stored, 40, tile);
  for (size_t n = tile == 0 ? 0 : WordAt<uint32_t>(stored, 40, tile - 1); n < end; ++n) {
    const auto patch = WordAt<uint16_t>(stored, patches_at, n);
    if (patch % 2048 == index % 2048) value += patch >> 11 << 10;
  }
  return value + (WordAt<uint8_t>(stored, bases_at, index / row / tokens % planes * row + index % row) << 7);
}

TEST(Format, IsAsDocumented) {
  const Layout layout{.planes = 3, .block_tokens = 5, .row = 37};
  const Bytes raw = State(layout, 15);
  const Bytes stored = Packed(layout, {raw});
  ASSERT_FALSE(stored.empty());
  for (size_t i = 0; i < raw.size() / 2; ++i)
    ASSERT_EQ(ValueAsDocumented(stored, i), WordAt<uint16_t>(raw, 0, i)) << i;
}

// Pools hold such bytes, so they must always be read.
TEST(Format, HasTheseVeryBytes) {
  const Layout tiny{.planes = 2, .block_tokens = 4, .row = 2};
  const std::string golden = absl::HexStringToBytes(
      "01000000400100000200000004000000020000000000000008252d837a17dce3662f8f800a80154602000000914f933f"
      "71935c9a250ad09005d4a6ca331eae652c483a1e3bda9e7e2e626f6b3c9a5a4e6c30adf413d738e094761b8f2435d902"
      "f30d42b08257bff7a4f677bfd73fd2de1b79c8156e231f7bb597b25a7ab7fd216e01fbc9756ff373c4ae1864f3d8bfd3"
      "bad593b355f469c55bdb296f4f887dcc7466ab6dbc0c1bfa9475669b8fc187beb242f367415c21f132fb68de51b39bf3"
      "c3e06e4f76595fe2fad4c23c28b865765b858edbb278732679ad1cbf9d59cd7f1ee52ee78dc85831fb3695f81daaa5fb"
      "ea66e77d2e9cf1fcedbd630c3558b2d463e9dc29372bace6484616b200f0827800000000");
  EXPECT_TRUE(Unpacked(std::as_bytes(std::span(golden)), 320) == State(tiny, 10));
  EXPECT_EQ(Hex(Packed(tiny, {State(tiny, 10)})), absl::BytesToHexString(golden));

  // Another choice of bases changes this sum, and needs no new version.
  const Bytes large = Packed(kUsual, {State(kUsual, 9)});
  const Checksum sum = PayloadSum({large});
  EXPECT_EQ(Hex(std::span(large).first(kHeaderBytes)),
            "01000000000024002000000010000000000100000000000010f625a63117bee0b65e16bed77b034a");
  EXPECT_EQ(Hex(std::as_bytes(std::span(&sum, 1))), "9b2fcecc830dd63ea3fe65382ce305d2");
}

TEST(Format, TakesTwentyThreeThirtySecondsOfAUsualChunk) {
  EXPECT_EQ(PackedBytes(kUsual, 16 * kUsualBlockBytes), 16 * kUsualBlockBytes / 32 * 23);
  EXPECT_EQ(PackedBytes(kUsual, 8 * kUsualBlockBytes), 8 * kUsualBlockBytes / 32 * 23);
  EXPECT_EQ(PackedBytes(kUsual, kMaxObjectBytes), kMaxObjectBytes / 32 * 23);
}

TEST(Format, GivesFewTokensRoomForTheirBases) {
  EXPECT_NEAR(PackedBytes(kUsual, 4 * kUsualBlockBytes).value() / 4.0 / kUsualBlockBytes, 0.721, 0.001);
  EXPECT_NEAR(PackedBytes(kUsual, kUsualBlockBytes).value() / 1.0 / kUsualBlockBytes, 0.745, 0.001);
}

TEST(Format, HasNoSizeForWhatCannotBePacked) {
  EXPECT_EQ(PackedBytes(kUsual, 0), std::nullopt);
  EXPECT_EQ(PackedBytes(kUsual, kUsualBlockBytes + 1), std::nullopt);
  EXPECT_EQ(PackedBytes(kUsual, kUsualBlockBytes + 2), std::nullopt);
  EXPECT_EQ(PackedBytes(kUsual, kMaxObjectBytes + kUsualBlockBytes), std::nullopt);
  EXPECT_EQ(PackedBytes({.row = 4096}, 2 * 2 * 4096), std::nullopt) << "two tokens";
  EXPECT_EQ(PackedBytes({}, 100), std::nullopt) << "the header takes what is saved";
}

TEST(Format, RefusesLayoutsThatNoObjectCanHave) {
  EXPECT_TRUE(IsValid({.planes = 1 << 9, .block_tokens = 1 << 9, .row = 1 << 9}));
  for (const Layout layout : {Layout{.planes = 0}, Layout{.block_tokens = 0}, Layout{.row = 0},
                              Layout{.type = static_cast<Layout::Type>(1)},
                              Layout{.planes = 1 << 9, .block_tokens = 1 << 9, .row = (1 << 9) + 1},
                              Layout{.planes = 1U << 31, .block_tokens = 4, .row = 1U << 31}}) {
    EXPECT_FALSE(IsValid(layout));
    EXPECT_EQ(PackedBytes(layout, 1 << 20), std::nullopt);
  }
}

}  // namespace
}  // namespace kvtarn::pack
