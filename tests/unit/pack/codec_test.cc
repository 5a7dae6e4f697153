#include "pack/codec.h"

#include <gtest/gtest.h>
#include <malloc.h>
#include <sys/mman.h>

#include <cstring>
#include <thread>

#include "pack/copy.h"
#include "pack/kernels.h"
#include "unit/pack/state.h"

namespace kvtarn::pack {
namespace {

constexpr Layout kLayout{.planes = 4, .block_tokens = 16, .row = 128};
constexpr size_t kBlocksInAMiB = 64;

struct Shape {
  Layout layout;
  size_t blocks;
};

// Rows shorter than a line and longer than a tile, planes that end within a unit, tails, and several parts.
constexpr Shape kShapes[] = {
    {{.planes = 1, .block_tokens = 2, .row = 2}, 60},    {{.planes = 5, .block_tokens = 1, .row = 1}, 2000},
    {{.planes = 3, .block_tokens = 7, .row = 31}, 21},   {{.planes = 3, .block_tokens = 5, .row = 33}, 19},
    {{.planes = 6, .block_tokens = 16, .row = 80}, 4},   {{.planes = 2, .block_tokens = 64, .row = 576}, 1},
    {{.planes = 2, .block_tokens = 16, .row = 5000}, 1}, {kLayout, 2 * kBlocksInAMiB + 1}};

// Cuts anywhere, even within a value, and makes empty pieces too.
Pieces Scatter(Bytes& bytes, size_t longest, uint64_t seed) {
  std::mt19937_64 random(seed);
  Pieces pieces;
  for (std::span<std::byte> rest = bytes; !rest.empty(); rest = rest.subspan(pieces.back().size()))
    pieces.push_back(rest.first(std::min(rest.size(), random() % longest)));
  return pieces;
}

// Memory that ends at a page which may not be touched.
class Fenced {
 public:
  explicit Fenced(size_t size) : length_((size / kPage + 2) * kPage) {
    begin_ = static_cast<std::byte*>(
        mmap(nullptr, length_, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    mprotect(begin_ + length_ - kPage, kPage, PROT_NONE);
    bytes_ = {begin_ + length_ - kPage - size, size};
  }
  Fenced(const Fenced&) = delete;
  ~Fenced() { munmap(begin_, length_); }

  std::span<std::byte> bytes() const { return bytes_; }

 private:
  static constexpr size_t kPage = 64 << 10;

  size_t length_;
  std::byte* begin_;
  std::span<std::byte> bytes_;
};

class EachInstructionSet : public testing::TestWithParam<size_t> {
 public:
  EachInstructionSet() { simulated_kernels = GetParam(); }
  ~EachInstructionSet() override { simulated_kernels = 0; }
};

INSTANTIATE_TEST_SUITE_P(Codec, EachInstructionSet, testing::Range<size_t>(0, SupportedKernels().size()),
                         [](const auto& test) { return std::string(SupportedKernels()[test.param].name); });

TEST_P(EachInstructionSet, PacksAsTheScalarOneDoesAndUnpacksThat) {
  ASSERT_STRCASEEQ(std::string(SupportedKernels().back().name).c_str(), "scalar");
  for (const auto& [layout, blocks] : kShapes) {
    SCOPED_TRACE(layout.row);
    const Bytes raw = State(layout, blocks);
    simulated_kernels = SupportedKernels().size() - 1;
    const Bytes stored = Packed(layout, {raw});
    simulated_kernels = GetParam();
    ASSERT_FALSE(stored.empty());
    EXPECT_TRUE(LooksLikeState(layout, {raw}));
    EXPECT_TRUE(Packed(layout, {raw}) == stored);
    EXPECT_TRUE(Unpacked(stored, raw.size()) == raw);
    EXPECT_EQ(ReadHeader(stored)->layout(), layout);
    EXPECT_EQ(ReadHeader(stored)->raw_sum, PayloadSum({raw}));
  }
}

TEST_P(EachInstructionSet, KeepsEveryPatternOfBits) {
  Bytes raw = State(kLayout, 16 * kBlocksInAMiB);
  for (uint32_t bits = 0; bits <= UINT16_MAX; ++bits)
    std::memcpy(&raw[size_t{bits} * 254], &bits, kValueBytes);
  EXPECT_TRUE(Unpacked(Packed(kLayout, {raw}), raw.size()) == raw);
}

TEST_P(EachInstructionSet, TakesScatteredPieces) {
  for (const auto& [layout, blocks] : kShapes) {
    for (const size_t longest : {100, 20'000}) {
      Bytes raw = State(layout, blocks);
      const Bytes stored = Packed(layout, AsConst(Scatter(raw, longest, 1)));
      EXPECT_TRUE(stored == Packed(layout, {raw}));

      // The pieces lie apart, and what is between them must stay as it is.
      Bytes spaced(3 * raw.size());
      Bytes expected = spaced;
      Pieces pieces;
      size_t at = 0;
      for (const std::span<std::byte> piece : Scatter(raw, longest, 2)) {
        pieces.push_back(std::span(spaced).subspan(at, piece.size()));
        std::ranges::copy(piece, &expected[at]);
        at += piece.size() + std::min<size_t>(piece.size(), 3);
      }
      EXPECT_TRUE(Unpack(stored, pieces));
      EXPECT_TRUE(spaced == expected);
    }
  }
}

TEST_P(EachInstructionSet, StaysWithinItsBuffers) {
  for (const auto& [layout, blocks] : kShapes) {
    const Bytes state = State(layout, blocks);
    const Fenced raw(state.size());
    const Fenced stored(PackedBytes(layout, state.size()).value());
    std::ranges::copy(state, raw.bytes().begin());
    EXPECT_TRUE(LooksLikeState(layout, {raw.bytes()}));
    EXPECT_TRUE(Pack(layout, {raw.bytes()}, stored.bytes()));
    EXPECT_TRUE(Unpack(stored.bytes(), {raw.bytes()}));

    std::ranges::copy(RandomBytes(state.size(), 1), raw.bytes().begin());
    EXPECT_FALSE(Pack(layout, {raw.bytes()}, stored.bytes()));
  }
}

TEST_P(EachInstructionSet, CopiesAndSumsRawBytes) {
  for (const size_t size : {1, 63, 2049, 4096, 4097, 300'001}) {
    for (const size_t longest : {100, 1'000'000}) {
      const Bytes bytes = RandomBytes(size, size);
      const Fenced from(size);
      std::ranges::copy(bytes, from.bytes().begin());
      Bytes to(size);
      PayloadSummer summer(0, size);
      CopyAndSum(from.bytes(), Scatter(to, longest, size), summer);
      EXPECT_TRUE(to == bytes) << size;
      EXPECT_EQ(summer.sum(), PayloadSum({bytes})) << size;
    }
  }
}

TEST(Codec, DoesPartsInAnyOrderOnManyThreads) {
  const Bytes raw = State(kLayout, 5 * kBlocksInAMiB + 3);
  const auto backwards = [](uint32_t parts, auto work) {
    std::vector<std::jthread> threads;
    while (parts-- > 0) threads.emplace_back(work, parts);
  };
  Bytes stored(PackedBytes(kLayout, raw.size()).value());
  Packer packer(kLayout, {raw}, stored);
  EXPECT_EQ(packer.part_count(), 6);
  backwards(packer.part_count(), [&](uint32_t part) { packer.PackPart(part); });
  const Header header = packer.Finish().value();
  EXPECT_TRUE(stored == Packed(kLayout, {raw}));

  Bytes back(raw.size());
  Unpacker unpacker = Unpacker::Open(header, stored, {back}).value();
  backwards(unpacker.part_count() - 1, [&](uint32_t part) { unpacker.UnpackPart(part); });
  EXPECT_FALSE(unpacker.Finish()) << "a part is missing";
  unpacker.UnpackPart(unpacker.part_count() - 1);
  EXPECT_TRUE(unpacker.Finish());
  EXPECT_TRUE(back == raw);
}

TEST(Codec, WorksWithTheSimulatorsBlocks) {
  for (const uint64_t block_bytes : {1, 48, 100, 1024}) {
    simulated_block_bytes = block_bytes;
    const Bytes raw = State(kLayout, 8);
    EXPECT_TRUE(Unpacked(Packed(kLayout, {raw}), raw.size()) == raw) << block_bytes;
  }
  simulated_block_bytes = kBlockBytes;
}

TEST(Codec, LeavesNothingOfWhatItsBufferHeld) {
  for (const auto& [layout, blocks] : kShapes) {
    const Bytes raw = State(layout, blocks);
    EXPECT_TRUE(Packed(layout, {raw}, std::byte{0}) == Packed(layout, {raw}, std::byte{0xff}));
  }
}

TEST(Codec, FillsItsRoomForPatchesAndNoMore) {
  Bytes raw(4 << 20);
  const Bytes zeros = Packed(kLayout, {raw});
  ASSERT_FALSE(zeros.empty());
  // They are all in the first part, and in only one of the tokens from which bases are chosen.
  std::ranges::fill_n(raw.begin(), Geometry::Of(kLayout, raw.size())->patch_room() * kValueBytes,
                      std::byte{0x40});
  const Bytes full = Packed(kLayout, {raw});
  EXPECT_EQ(full.size(), zeros.size());
  EXPECT_TRUE(Unpacked(full, raw.size()) == raw);
  raw.back() = std::byte{0x40};
  EXPECT_TRUE(Packed(kLayout, {raw}).empty());
}

TEST(Codec, IsNotMisledByAnyOneToken) {
  const Layout layout{.block_tokens = 512, .row = 33};
  for (const std::byte fill : {std::byte{0}, std::byte{0x7f}}) {
    for (size_t token = 0; token < layout.block_tokens; ++token) {
      Bytes raw = State(layout, 1);
      std::ranges::fill(std::span(raw).subspan(token * layout.row * kValueBytes, layout.row * kValueBytes),
                        fill);
      EXPECT_FALSE(Packed(layout, {raw}).empty()) << token;
    }
  }
}

TEST(Codec, TellsRandomBytesFromState) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    EXPECT_FALSE(LooksLikeState(kLayout, {RandomBytes(32 << 10, seed)}));
    EXPECT_TRUE(LooksLikeState(kLayout, {State(kLayout, 2, seed)}));
  }
  Bytes ragged = State(kLayout, 2);
  ragged.resize(ragged.size() - 2);
  EXPECT_FALSE(LooksLikeState(kLayout, {ragged}));
}

TEST(Codec, LeavesRawWhatHasTooManyChannelsToChooseBasesAtOnce) {
  Layout layout{.planes = 1 << 18, .block_tokens = 4, .row = 1};
  const auto is_packed = [&] { return LooksLikeState(layout, {Bytes(size_t{layout.planes} * 8)}); };
  EXPECT_TRUE(is_packed());
  ++layout.planes;
  EXPECT_FALSE(is_packed());
}

TEST(Codec, MakesNoTableForAHugeLayout) {
  const auto allocated = [] { return static_cast<int64_t>(mallinfo2().uordblks + mallinfo2().hblkhd); };
  const Layout layout{.planes = 31'000, .block_tokens = 2, .row = 33};
  Bytes raw(size_t{layout.planes} * layout.row * 4 * kValueBytes);
  for (size_t value = 0; value < raw.size() / kValueBytes; ++value) {
    const size_t plane = value / layout.row / layout.block_tokens % layout.planes;
    raw[2 * value] = static_cast<std::byte>(value % 127);
    raw[2 * value + 1] = static_cast<std::byte>(8 + (plane + 7 * (value % layout.row)) % 100);
  }
  const Bytes stored = Packed(layout, {raw});
  ASSERT_FALSE(stored.empty());  // So each value has met its own channel's base.

  Bytes back(raw.size());
  const int64_t before = allocated();
  Unpacker unpacker = Unpacker::Open(ReadHeader(stored).value(), stored, {back}).value();
  for (uint32_t part = 0; part < unpacker.part_count(); ++part) unpacker.UnpackPart(part);
  EXPECT_LT(allocated() - before, 1 << 20);
  EXPECT_TRUE(unpacker.Finish() && back == raw);
}

TEST(Codec, GivesTheRightBytesOrFailsWhicheverByteIsDamaged) {
  const Layout layout{.planes = 2, .block_tokens = 9, .row = 35};
  const Bytes raw = State(layout, 5);
  const Bytes sound = Packed(layout, {raw});
  const Geometry geometry = Geometry::Of(layout, raw.size()).value();
  const Fenced stored(sound.size());
  for (size_t at = 0; at < sound.size(); ++at) {
    std::ranges::copy(sound, stored.bytes().begin());
    stored.bytes()[at] ^= std::byte{1} << at % 8;
    const Bytes back = Unpacked(stored.bytes(), raw.size());
    const bool is_padding = (at >= geometry.bases_at + geometry.channels && at < geometry.words_at) ||
                            at + kValueBytes >= geometry.patches_at;
    ASSERT_TRUE(back.empty() || (back == raw && (is_padding || at < geometry.bases_at))) << at;
  }
}

TEST(Codec, RefusesOtherSizesAndVersions) {
  const Bytes raw = State(kLayout, 2);
  Bytes stored = Packed(kLayout, {raw});
  EXPECT_TRUE(Unpacked(stored, raw.size() / 2).empty());
  EXPECT_TRUE(Unpacked(stored, raw.size() * 2).empty());
  EXPECT_TRUE(Unpacked(std::span(stored).first(stored.size() - 2), raw.size()).empty());
  EXPECT_TRUE(Unpacked(std::span(stored).first(kHeaderBytes - 1), raw.size()).empty());
  stored[0] = std::byte{kVersion + 1};
  EXPECT_TRUE(Unpacked(stored, raw.size()).empty());
}

TEST(Codec, FailsIfAnotherObjectTakesThePlaceOfTheOneOpened) {
  const Bytes raw = State(kLayout, 2 * kBlocksInAMiB);
  Bytes stored = Packed(kLayout, {raw});
  Bytes back(raw.size());
  Unpacker unpacker = Unpacker::Open(ReadHeader(stored).value(), stored, {back}).value();
  std::ranges::copy(Packed(kLayout, {State(kLayout, 2 * kBlocksInAMiB, 2)}), stored.begin());
  unpacker.UnpackPart(0);
  unpacker.UnpackPart(1);
  EXPECT_FALSE(unpacker.Finish());
}

// Another process would do this, where ThreadSanitizer cannot see it.
[[gnu::no_sanitize_thread]] void Scribble(volatile std::byte* bytes, size_t size,
                                          const std::stop_token& stop) {
  for (size_t at = 0; !stop.stop_requested(); at = (at + 41) % size) {
    const std::byte was = bytes[at];
    bytes[at] = ~was;
    bytes[at] = was;
  }
}

TEST(Codec, GivesTheRightBytesOrFailsWhileItsInputChanges) {
  const Bytes raw = State(kLayout, 4);
  const Bytes sound = Packed(kLayout, {raw});
  const Header header = ReadHeader(sound).value();
  const Fenced stored(sound.size());
  const Fenced back(raw.size());
  std::ranges::copy(sound, stored.bytes().begin());
  for (const size_t scribbled : {size_t{200}, sound.size()}) {
    const std::jthread scribbler(
        [&](const std::stop_token& stop) { Scribble(stored.bytes().data(), scribbled, stop); });
    for (int round = 0; round < 1000; ++round) {
      Unpacker unpacker = Unpacker::Open(header, stored.bytes(), {back.bytes()}).value();
      unpacker.UnpackPart(0);
      ASSERT_TRUE(!unpacker.Finish() || std::ranges::equal(back.bytes(), raw));
    }
  }
}

TEST(Codec, SumsWhatItPackedWhileItsInputChanges) {
  Bytes raw = State(kLayout, 4);
  const std::jthread scribbler([&](const std::stop_token& stop) { Scribble(raw.data(), raw.size(), stop); });
  for (int round = 0; round < 1000; ++round)
    ASSERT_FALSE(Unpacked(Packed(kLayout, {raw}), raw.size()).empty());
}

}  // namespace
}  // namespace kvtarn::pack
