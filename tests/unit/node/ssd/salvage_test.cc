// Flips each bit of a catalogue's structure in turn, and opens it.
#include <gtest/gtest.h>

#include <set>

#include "base/files.h"
#include "base/log.h"
#include "base/random.h"
#include "node/shell/disk/catalogue.h"
#include "unit/node/ssd/scratch.h"

namespace kvtarn::node {
namespace {

// The file has a branch, leaves with erased rows in them, a row longer than a page, and freed leaves.
class CatalogueBitTest : public testing::Test {
 protected:
  static constexpr uint64_t kPage = 4096;

  CatalogueBitTest() {
    SetLogLevel(LogLevel::kOff);
    Random random(1);
    Catalogue::Changes added, erased;
    for (int i = 0; i < 100; ++i) {
      CatalogueEntry& entry = added.added.emplace_back();
      entry.replica = random.NewId<ReplicaId>();
      entry.extents.resize(i < 2 ? 2000 : 50 + random.Below(50), {4096, 4096});
      if (i % 4 == 0) live_.insert(entry.replica);
      if (i % 4 != 0) erased.erased.push_back(entry.replica);
    }
    for (const Catalogue::Changes& changes : {added, erased}) {
      std::vector<CatalogueEntry> entries;
      EXPECT_TRUE(Catalogue::Open(folder_.path(), entries)->Commit(changes).ok());
    }
    sound_ = ReadFile(file_).value();
  }

  uint64_t Number(uint64_t at, uint64_t bytes) const {
    uint64_t value = 0;
    for (const char byte : sound_.substr(at, bytes)) value = value << 8 | static_cast<uint8_t>(byte);
    return value;
  }
  uint64_t PageNamedAt(uint64_t at) const { return (Number(at, 4) - 1) * kPage; }
  uint64_t CellsIn(uint64_t page) const { return Number(page + 3, 2); }
  uint64_t CellOfRoot(uint64_t index) const { return kPage + Number(kPage + 12 + 2 * index, 2); }

  // Where the root names a leaf.
  uint64_t LinkOfRoot(uint64_t index) const { return index < CellsIn(kPage) ? CellOfRoot(index) : kPage + 8; }

  // A link to a leaf may become one to a freed page, or the other way round. The two files can look alike.
  uint64_t RowsInDoubt(uint64_t bit) const {
    const uint64_t list = PageNamedAt(32);
    for (uint64_t i = 0; i <= CellsIn(kPage); ++i) {
      for (uint64_t j = 0; j < Number(list + 4, 4); ++j) {
        const uint64_t used = LinkOfRoot(i), freed = list + 8 + 4 * j;
        if ((bit / 8 == used + 3 || bit / 8 == freed + 3) &&
            (Number(used, 4) ^ Number(freed, 4)) == 1u << bit % 8)
          return CellsIn(PageNamedAt(used));
      }
    }
    return 0;
  }

  void FlipEach(uint64_t from, uint64_t bytes, size_t most_lost) {
    for (uint64_t bit = 8 * from; bit < 8 * (from + bytes); ++bit) {
      SCOPED_TRACE(testing::Message()
                   << "page " << bit / 8 / kPage + 1 << ", byte " << bit / 8 % kPage << ", bit " << bit % 8);
      std::ofstream(file_, std::ios::binary) << sound_;
      FlipBit(file_, bit / 8, static_cast<int>(bit % 8));
      std::vector<CatalogueEntry> entries;
      EXPECT_EQ(Catalogue::Open(folder_.path(), entries).status(), absl::OkStatus());
      std::set<ReplicaId> lost = live_;
      const auto revived =
          std::ranges::count_if(entries, [&](const auto& each) { return lost.erase(each.replica) == 0; });
      EXPECT_EQ(revived, 0);
      EXPECT_LE(lost.size(), most_lost + RowsInDoubt(bit));
    }
  }

  Scratch folder_;
  std::filesystem::path file_ = folder_.path() / "catalogue.db";
  std::set<ReplicaId> live_;
  std::string sound_;
};

TEST_F(CatalogueBitTest, OneInTheHeaderOrTheSchemaCostsNothing) {
  FlipEach(0, 110, 0);
  FlipEach(Number(108, 2), kPage - Number(108, 2), 0);
}

TEST_F(CatalogueBitTest, OneInABranchCostsOnlyRowsThatMayHaveBeenErased) {
  ASSERT_GE(CellsIn(kPage), 2);
  FlipEach(kPage, 12 + 2 * CellsIn(kPage), 0);
  for (uint64_t i = 0; i < CellsIn(kPage); ++i) FlipEach(CellOfRoot(i), 13, 0);
}

TEST_F(CatalogueBitTest, OneInTheListOfFreePagesCostsOnlyRowsThatMayHaveBeenErased) {
  const uint64_t list = PageNamedAt(32);
  ASSERT_GE(Number(list + 4, 4), 4);
  FlipEach(list, 8 + 4 * Number(list + 4, 4), 0);
}

TEST_F(CatalogueBitTest, OneInALeafCostsARowAtMost) {
  for (uint64_t i = 0; i <= CellsIn(kPage); ++i) {
    const uint64_t leaf = PageNamedAt(LinkOfRoot(i));
    FlipEach(leaf, 8 + 2 * CellsIn(leaf), 1);
    for (uint64_t gap = Number(leaf + 1, 2); gap != 0; gap = Number(leaf + gap, 2))
      FlipEach(leaf + gap, 4, 1);
    FlipEach(leaf + Number(leaf + 8, 2), 16, 1);  // A row's size, id and types.
  }
}

}  // namespace
}  // namespace kvtarn::node
