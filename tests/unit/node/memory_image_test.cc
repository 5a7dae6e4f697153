#include "node/shell/memory/memory_image.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/mman.h>

#include <future>

#include "base/files.h"
#include "base/random.h"
#include "node/shell/memory/arena.h"
#include "node/shell/memory/memory_image.pb.h"
#include "unit/node/ssd/scratch.h"

namespace kvtarn::node {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint64_t kMiB = 1 << 20;
constexpr uint64_t kGranule = 4096;

// Replicas 1 to 3, of a little under 6 MiB each. Each has two extents, which cross from one part to another.
class MemoryImageTest : public testing::Test {
 protected:
  MemoryImageTest() {
    Random random(1);
    for (std::byte& byte : before_) byte = static_cast<std::byte>(random.Next());
    std::ranges::copy(before_, arena_->bytes().begin());
    for (uint64_t n = 1; n <= 3; ++n) {
      CatalogueEntry entry{ReplicaId{n}, {.size_bytes = 6 * kMiB - 5}};
      entry.extents = {{(12 + 3 * n) * kMiB, 3 * kMiB}, {3 * n * kMiB, 3 * kMiB}};
      entry.payload_sum = PayloadSum(BytesOf(entry, before_));
      kept_.replicas.push_back({.entry = entry, .counterpart = ReplicaId{100 + n}, .idle = n * 1s});
    }
  }

  static ConstPieces BytesOf(const CatalogueEntry& entry, std::span<const std::byte> memory) {
    ConstPieces pieces;
    for (const Extent& extent : entry.extents) pieces.push_back(memory.subspan(extent.offset, extent.length));
    return Slice(pieces, 0, entry.object.size_bytes);
  }

  void Save(Duration keep_for = 1h) {
    MemoryImage::Create(folder_).value().Save({"node", tokens_}, kept_, arena_->bytes(), keep_for);
  }

  // The replicas that come back. Their bytes must be right.
  std::vector<uint64_t> Load(uint64_t memory_bytes = 24 * kMiB, const std::string& node = "node") {
    absl::StatusOr<MemoryImage> image = MemoryImage::Open(folder_);
    if (!image.ok()) return {};
    std::vector<std::byte> memory(memory_bytes);
    std::vector<uint64_t> ids;
    const ImageOwner owner{node, tokens_};
    for (const KeptReplica& replica : std::move(*image).Load(owner, memory, kGranule).replicas) {
      const KeptReplica& saved = kept_.replicas.at(ids.emplace_back(Raw(replica.entry.replica)) - 1);
      EXPECT_EQ(PayloadSum(BytesOf(replica.entry, memory)), PayloadSum(BytesOf(saved.entry, before_)));
      EXPECT_EQ(replica.counterpart, saved.counterpart);
      EXPECT_EQ(replica.idle, saved.idle);
    }
    EXPECT_FALSE(fs::exists(folder_));
    return ids;
  }

  std::vector<std::string> tokens_ = {"token"};
  Scratch scratch_;
  fs::path folder_ = scratch_.path() / "memory";
  std::vector<std::byte> before_{24 * kMiB};
  std::unique_ptr<Arena> arena_ = Arena::Map(before_.size()).value();
  KeptMemory kept_{.pool = PoolId{7}};
};

TEST_F(MemoryImageTest, MovesTheReplicasAcrossOnce) {
  Save();
  EXPECT_EQ(std::ranges::count(arena_->bytes(), std::byte{}), 24 * kMiB) << "the memory was held twice";
  EXPECT_THAT(Load(), ElementsAre(1, 2, 3));
  EXPECT_THAT(Load(), IsEmpty());
}

TEST_F(MemoryImageTest, ASmallerMemoryTakesTheHottest) {
  Save();
  EXPECT_THAT(Load(13 * kMiB), ElementsAre(1, 2));
}

// With a token, the signature might catch what these are meant to try.
class SignedOrNot : public MemoryImageTest, public testing::WithParamInterface<bool> {
 protected:
  SignedOrNot() { tokens_.resize(GetParam()); }
};
INSTANTIATE_TEST_SUITE_P(MemoryImage, SignedOrNot, testing::Bool());

TEST_P(SignedOrNot, AReplicaThatRottedInMemoryGoesAlone) {
  arena_->bytes()[7 * kMiB] ^= std::byte{1};
  Save();
  EXPECT_THAT(Load(), ElementsAre(1, 3));
}

TEST_P(SignedOrNot, AnyDamageToTheTableDiscardsIt) {
  for (uint64_t offset = 0;; offset += 37) {
    Save();
    if (offset >= fs::file_size(folder_ / "table")) break;
    offset % 2 == 0 ? FlipBit(folder_ / "table", offset) : fs::resize_file(folder_ / "table", offset);
    std::ranges::copy(before_, arena_->bytes().begin());
    EXPECT_THAT(Load(), IsEmpty()) << offset;
  }
}

TEST_P(SignedOrNot, ACopyOfTheFolderIsWorthNothing) {
  Save();
  fs::copy(folder_, scratch_.path() / "copy");
  EXPECT_THAT(Load(), ElementsAre(1, 2, 3));
  fs::rename(scratch_.path() / "copy", folder_);
  EXPECT_THAT(Load(), IsEmpty());
}

TEST_P(SignedOrNot, NorIsAnotherNodesImage) {
  Save();
  EXPECT_THAT(Load(24 * kMiB, "other"), IsEmpty());
}

TEST_P(SignedOrNot, NorOneThatHasExpired) {
  Save(/*keep_for=*/0s);
  std::this_thread::sleep_for(1ms);
  EXPECT_THAT(Load(), IsEmpty());
}

TEST_F(MemoryImageTest, NeedsTheSignatureOfOneOfTheNodesTokens) {
  const struct {
    std::string_view claim;
    std::vector<std::string> before;
    std::vector<std::string> after;
    bool loads;
  } cases[] = {
      {"a token is added", {"old"}, {"old", "new"}, true},
      {"the new one comes first", {"old"}, {"new", "old"}, true},
      {"the old one is dropped", {"old", "new"}, {"new"}, true},
      {"a pool with no token", {}, {}, true},
      {"a pool gives up its token", {"old"}, {}, true},
      {"no signature, from a release that signs", {}, {"token"}, false},
      {"somebody else's token", {"forger's"}, {"token"}, false},
  };
  for (const auto& each : cases) {
    std::ranges::copy(before_, arena_->bytes().begin());
    tokens_ = each.before;
    Save();
    tokens_ = each.after;
    EXPECT_EQ(Load().size(), each.loads ? 3u : 0u) << each.claim;
  }
}

// A forger can make other bytes with the same checksum, and a write through a mapping leaves a file's times
// alone on a tmpfs. Here the checksum is that of the forged bytes from the start.
TEST_F(MemoryImageTest, BytesThatWereChangedToMatchTheirChecksumAreRefused) {
  constexpr uint64_t kOffset = 7 * kMiB;
  folder_ = "/dev/shm" / scratch_.path().filename();
  arena_->bytes()[kOffset] ^= std::byte{1};
  Save();
  const fs::path part = folder_ / "part-01";
  const net::Fd file(open(part.c_str(), O_RDWR | O_CLOEXEC));
  const size_t size = fs::file_size(part);
  auto* bytes =
      static_cast<std::byte*>(mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0));
  ASSERT_EQ(bytes[kOffset - 4 * kMiB], before_[kOffset] ^ std::byte{1});
  bytes[kOffset - 4 * kMiB] = before_[kOffset];
  munmap(bytes, size);
  EXPECT_THAT(Load(), ElementsAre(1, 3));
}

// Whoever has a key can make other bytes with the same tag.
TEST_F(MemoryImageTest, NoSignerLearnsTheKeyOfAnother) {
  tokens_ = {"leaked", "new"};
  Save();
  std::string text = ReadFile(folder_ / "table").value();
  text.resize(text.size() - sizeof(uint64_t));
  ImageTable table, ending;
  ASSERT_TRUE(table.ParseFromString(text));
  *ending.mutable_signatures() = table.signatures();
  text.resize(text.size() - ending.ByteSizeLong());
  const std::optional<ImageKey> leaked = ImageKey::Verify("leaked", text, table.signatures(0));
  const std::optional<ImageKey> sound = ImageKey::Verify("new", text, table.signatures(1));
  ASSERT_TRUE(leaked && sound);
  EXPECT_NE(leaked.value().Tag(0, {before_}), sound.value().Tag(0, {before_}));
  EXPECT_FALSE(ImageKey::Verify("leaked", text, table.signatures(1)));
  tokens_ = {"new"};
  EXPECT_THAT(Load(), ElementsAre(1, 2, 3));
}

TEST_F(MemoryImageTest, ANarrowTokenVouchesForNothing) {
  tokens_ = {Credential::Derive("token", Scope{.level = Scope::Level::kMonitor}.ToText()).ToToken()};
  Save();
  EXPECT_THAT(Load(), IsEmpty());
}

TEST_F(MemoryImageTest, WhatOthersCouldHaveWrittenIsLoadedOnlyWithTheNodesSignature) {
  using Tokens = std::vector<std::string>;
  for (const char* file : {"table", "part-01"}) {
    for (const fs::perms writers : {fs::perms::group_write, fs::perms::others_write}) {
      for (const Tokens& before : {Tokens{}, Tokens{"token"}}) {
        for (const Tokens& after : {Tokens{}, Tokens{"token"}}) {
          std::ranges::copy(before_, arena_->bytes().begin());
          tokens_ = before;
          Save();
          fs::permissions(folder_ / file, writers, fs::perm_options::add);
          tokens_ = after;
          EXPECT_EQ(Load().size(), before.empty() || after.empty() ? 0u : 3u) << file;
        }
      }
    }
  }
}

TEST_F(MemoryImageTest, ALegacyOrUnprovenImageIsRefusedIfOthersCouldHaveWrittenIt) {
  fs::create_directories(folder_);
  for (const bool legacy : {true, false}) {
    SCOPED_TRACE(legacy ? "legacy" : "unproven");
    ImageTable table;
    table.set_origin(ImageOrigin("node", folder_));
    table.set_expires_us(UINT64_MAX);
    table.set_format(legacy ? 0 : 1);
    table.set_unproven(!legacy);
    const auto judge = [&](bool is_private) {
      return JudgeImage(table, table.SerializeAsString(), folder_, is_private, {"node", tokens_});
    };
    EXPECT_EQ(judge(true).kind, ImageVerdict::kUsable);
    EXPECT_TRUE(judge(true).unproven);
    EXPECT_EQ(judge(false).kind, ImageVerdict::kRefused);
  }
}

TEST_F(MemoryImageTest, ASuccessorWaitsForAnImageThatIsBeingWritten) {
  std::optional<MemoryImage> image = MemoryImage::Create(folder_).value();
  auto loaded = std::async(std::launch::async, [&] { return Load(); });
  EXPECT_EQ(loaded.wait_for(50ms), std::future_status::timeout);
  std::move(*image).Save({"node", tokens_}, kept_, arena_->bytes(), 1h);
  image.reset();
  EXPECT_THAT(loaded.get(), ElementsAre(1, 2, 3));
}

TEST_F(MemoryImageTest, APinnedImageOutlivesItsExpiryButNotALoadOrARelease) {
  const ImageOwner owner{"node", tokens_};
  const auto save_and_pin = [&] {
    std::ranges::copy(before_, arena_->bytes().begin());
    Save();
    return MemoryImage::Pin(folder_, owner).value();
  };
  MemoryImage loaded = save_and_pin();
  EXPECT_THAT(Load(), ElementsAre(1, 2, 3));
  EXPECT_TRUE(absl::IsNotFound(loaded.Lock()));

  MemoryImage released = save_and_pin();
  ASSERT_TRUE(MemoryImage::Release(folder_, 0s).ok());
  EXPECT_EQ(released.size_bytes(), 0);
  EXPECT_TRUE(absl::IsNotFound(released.Lock()));

  MemoryImage expired = save_and_pin();
  ASSERT_TRUE(MemoryImage::Release(folder_, 1ms).ok());
  ASSERT_FALSE(fs::exists(folder_));
  save_and_pin();
  ASSERT_TRUE(expired.Lock().ok());
  std::vector<std::byte> memory(before_.size());
  EXPECT_EQ(std::move(expired).Load(owner, memory, kGranule).replicas.size(), 3);
  EXPECT_THAT(Load(), ElementsAre(1, 2, 3)) << "the later image is left alone";
}

TEST_F(MemoryImageTest, AnUnfinishedImageIsReleasedAtOnceAndAFinishedOneIsLeftForTheSuccessor) {
  MemoryImage::Create(folder_).IgnoreError();
  EXPECT_TRUE(MemoryImage::Release(folder_, 1h).ok());
  EXPECT_FALSE(fs::exists(folder_));

  Save();
  auto released = std::async(std::launch::async, [&] { return MemoryImage::Release(folder_, 1h); });
  EXPECT_EQ(released.wait_for(50ms), std::future_status::timeout);
  EXPECT_THAT(Load(), ElementsAre(1, 2, 3));
  EXPECT_TRUE(released.get().ok());
}

}  // namespace
}  // namespace kvtarn::node
