#include "node/shell/disk/catalogue.h"

#include <gtest/gtest.h>
#include <sqlite3.h>

#include <fstream>
#include <set>

#include "base/files.h"
#include "base/log.h"
#include "base/random.h"
#include "unit/node/ssd/scratch.h"

namespace kvtarn::node {
namespace {

namespace fs = std::filesystem;

// Everything in an entry follows from its id, so any entry that comes back can be checked.
CatalogueEntry EntryFor(ReplicaId replica) {
  CatalogueEntry entry{
      replica, {}, {Raw(replica), ~Raw(replica)}, {{Raw(replica) % 1000 * 4096, 8192}, {0, 4096}}};
  entry.object = {.key = {.high = Raw(replica)}, .id = ObjectId{Raw(replica) + 1}, .size_bytes = 10'000};
  return entry;
}

std::vector<ReplicaId> CheckedIds(const std::vector<CatalogueEntry>& entries) {
  std::vector<ReplicaId> ids;
  for (const CatalogueEntry& entry : entries) {
    const CatalogueEntry expected = EntryFor(entry.replica);
    EXPECT_TRUE(entry.object == expected.object);
    EXPECT_EQ(entry.payload_sum, expected.payload_sum);
    EXPECT_TRUE(entry.extents == expected.extents);
    ids.push_back(entry.replica);
  }
  return ids;
}

TEST(Catalogue, ItsEntriesShareTheMemoryOfTheirName) {
  const Scratch folder;
  std::vector<CatalogueEntry> entries = {EntryFor(ReplicaId{1}), EntryFor(ReplicaId{2})};
  for (CatalogueEntry& entry : entries) entry.name_space = std::string(500, 'n');
  std::vector<CatalogueEntry> read;
  ASSERT_EQ(Catalogue::Open(folder.path(), read).value().Commit({.added = entries}), absl::OkStatus());
  ASSERT_TRUE(Catalogue::Open(folder.path(), read).ok());
  ASSERT_EQ(read.size(), 2);
  EXPECT_EQ(read[1].name_space, entries[1].name_space);
  EXPECT_EQ(static_cast<const void*>(read[0].name_space.Flatten().data()),
            read[1].name_space.Flatten().data());
}

TEST(Catalogue, ARunsRowDoesNotGrowAsItsMembersAreErased) {
  const Scratch folder;
  Random random(3);
  std::vector<CatalogueEntry> runs;
  for (int i = 0; i < 200; ++i) {
    Object& run = runs.emplace_back(EntryFor(random.NewId<ReplicaId>())).object;
    run.member_count = 16;
    run.members = RunMembers(std::vector<RunMember>(run.member_count));
  }
  const auto store = [&] {
    std::vector<CatalogueEntry> read;
    Catalogue catalogue = Catalogue::Open(folder.path(), read).value();
    EXPECT_EQ(catalogue.Commit({.added = runs}), absl::OkStatus());
  };
  const auto bytes_of_rows = [&] {
    sqlite3* database = nullptr;
    sqlite3_open((folder.path() / "catalogue.db").c_str(), &database);
    std::string sum;
    const auto take = [](void* to, int, char** values, char**) {
      *static_cast<std::string*>(to) = values[0];
      return 0;
    };
    EXPECT_EQ(sqlite3_exec(database, "SELECT sum(length(row)) FROM replicas", take, &sum, nullptr),
              SQLITE_OK);
    sqlite3_close(database);
    return sum;
  };
  store();
  const std::string before = bytes_of_rows();
  for (CatalogueEntry& run : runs) run.erased = run.dropped = 1 << 15;
  store();
  EXPECT_EQ(bytes_of_rows(), before);
}

TEST(Catalogue, MatchesAListThroughChangesAndCrashes) {
  Random random(1);
  auto folder = std::make_unique<Scratch>();
  std::vector<ReplicaId> model;
  for (int life = 0; life < 10; ++life) {
    std::vector<CatalogueEntry> entries;
    absl::StatusOr<Catalogue> catalogue = Catalogue::Open(folder->path(), entries);
    ASSERT_TRUE(catalogue.ok()) << catalogue.status();
    ASSERT_EQ(CheckedIds(entries), model);
    for (int commit = 0; commit < 5; ++commit) {
      Catalogue::Changes changes;
      for (uint64_t left = random.Below(model.size() / 2); left > 0; --left) {
        changes.erased.push_back(model[random.Below(model.size())]);
        std::erase(model, changes.erased.back());
      }
      for (uint64_t left = random.Below(100); left > 0; --left) {
        changes.added.push_back(EntryFor(model.emplace_back(random.NewId<ReplicaId>())));
      }
      ASSERT_TRUE(catalogue->Commit(changes).ok());
    }
    // The next life sees the files as a killed process leaves them.
    auto copy = std::make_unique<Scratch>();
    fs::copy(folder->path(), copy->path());
    folder = std::move(copy);
  }
}

TEST(Catalogue, AnyDamageYieldsOnlyTrueEntriesAndAUsableCatalogue) {
  SetLogLevel(LogLevel::kOff);
  Random random(2);
  const Scratch pristine;
  Catalogue::Changes changes;
  for (int i = 0; i < 200; ++i) changes.added.push_back(EntryFor(random.NewId<ReplicaId>()));
  std::vector<CatalogueEntry> none;
  ASSERT_TRUE(Catalogue::Open(pristine.path(), none)->Commit(changes).ok());
  const uint64_t size = fs::file_size(pristine.path() / "catalogue.db");

  size_t saved = 0;
  constexpr uint64_t kTrials = 200;
  for (uint64_t trial = 0; trial < kTrials; ++trial) {
    SCOPED_TRACE(trial);
    const Scratch folder;
    fs::copy(pristine.path(), folder.path());
    const fs::path file = folder.path() / "catalogue.db";
    if (trial < 100) {
      FlipBit(file, trial, static_cast<int>(random.Below(8)));  // Each byte of SQLite's header.
    } else if (trial % 5 == 0) {
      fs::resize_file(file, random.Below(size));
    } else {
      for (int flips = 0; flips < 3; ++flips)
        FlipBit(file, random.Below(size), static_cast<int>(random.Below(8)));
    }
    const std::string damaged = ReadFile(file).value();
    std::vector<CatalogueEntry> entries;
    absl::StatusOr<Catalogue> catalogue = Catalogue::Open(folder.path(), entries);
    if (absl::IsDataLoss(catalogue.status())) {
      EXPECT_LT(damaged.size(), 3 * 4096) << "its first page of rows is whole";
      EXPECT_EQ(ReadFile(file).value(), damaged);
      continue;
    }
    ASSERT_TRUE(catalogue.ok()) << catalogue.status();
    saved += CheckedIds(entries).size();
    ASSERT_EQ(catalogue->Commit(changes), absl::OkStatus());
  }
  EXPECT_GT(saved, kTrials * changes.added.size() / 2);
}

TEST(Catalogue, ABadPageCostsOnlyItsOwnRowsAndRevivesNone) {
  SetLogLevel(LogLevel::kOff);
  constexpr uint64_t kPage = 4096;
  Random random(3);
  const Scratch pristine;
  Catalogue::Changes added, erased;
  std::set<ReplicaId> live;
  for (int i = 0; i < 2000; ++i) {
    const ReplicaId id = added.added.emplace_back(EntryFor(random.NewId<ReplicaId>())).replica;
    if (i % 500 == 0) added.added.back().extents.resize(2000, {4096, 4096});  // Longer than a page.
    if (i % 2 == 0) live.insert(id);
    if (i % 2 == 1) erased.erased.push_back(id);
  }
  for (const Catalogue::Changes& changes : {added, erased}) {
    std::vector<CatalogueEntry> entries;
    ASSERT_TRUE(Catalogue::Open(pristine.path(), entries)->Commit(changes).ok());
  }

  for (uint64_t page = 0; page < fs::file_size(pristine.path() / "catalogue.db") / kPage; ++page) {
    SCOPED_TRACE(page);
    const Scratch folder;
    fs::copy(pristine.path(), folder.path());
    std::fstream(folder.path() / "catalogue.db", std::ios::in | std::ios::out).seekp(page * kPage)
        << std::string(kPage, '\0');
    std::vector<CatalogueEntry> entries;
    ASSERT_TRUE(Catalogue::Open(folder.path(), entries).ok());
    EXPECT_GE(entries.size(),
              page <= 1 ? live.size() : live.size() - 60);  // The header and the root hold none.
    for (const CatalogueEntry& entry : entries) ASSERT_TRUE(live.contains(entry.replica));
  }
}

TEST(Catalogue, IsPrivateEvenIfItWasNotBefore) {
  const Scratch folder, older;
  std::vector<CatalogueEntry> entries;
  absl::StatusOr<Catalogue> running = Catalogue::Open(folder.path(), entries);
  ASSERT_TRUE(running->Commit({.added = {EntryFor(ReplicaId{1})}}).ok());
  fs::copy(folder.path(), older.path());
  for (const auto& file : fs::directory_iterator(older.path())) fs::permissions(file, fs::perms{0644});
  const absl::StatusOr<Catalogue> reopened = Catalogue::Open(older.path(), entries);
  for (const Scratch* each : {&folder, &older}) {
    for (const char* name : {"catalogue.db", "catalogue.db-wal"})
      EXPECT_EQ(fs::status(each->path() / name).permissions(), fs::perms{0600}) << name;
  }
}

}  // namespace
}  // namespace kvtarn::node
