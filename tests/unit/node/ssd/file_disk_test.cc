#include "node/shell/disk/file_disk.h"

#include <fcntl.h>
#include <gmock/gmock.h>

#include <fstream>
#include <future>
#include <map>

#include "base/log.h"
#include "base/random.h"
#include "base/standard_error.h"
#include "net/clock.h"
#include "unit/node/ssd/write_cache.h"

namespace kvtarn::node {
namespace {

namespace fs = std::filesystem;

constexpr PoolId kPool{7};
constexpr uint64_t kMiB = 1 << 20;

struct Stored {
  CatalogueEntry entry;
  std::vector<std::byte> payload;
};

// In two extents, the second before the first.
Stored MakeStored(uint64_t id, uint64_t offset, uint32_t size) {
  Stored stored{{ReplicaId{id}}, std::vector<std::byte>(size)};
  Random random(id);
  for (std::byte& byte : stored.payload) byte = static_cast<std::byte>(random.Next());
  stored.entry.object.size_bytes = size;
  stored.entry.payload_sum = PayloadSum({stored.payload});
  const uint64_t half = (size / 2 / kSectorBytes + 1) * kSectorBytes;
  stored.entry.extents = {{offset + half, half}, {offset, half}};
  return stored;
}

// One life of a disk, with calls that block.
class Life {
 public:
  explicit Life(const fs::path& path, uint64_t bytes = 64 * kMiB)
      : disk_(Folder::Lock(path).value(), bytes, {RunNow, RunNow}) {}

  absl::StatusOr<DiskContents> Open(PoolId pool = kPool) {
    return Await<absl::StatusOr<DiskContents>>([&](auto done) { disk_.Open(pool, done); });
  }
  absl::Status Store(const Stored& stored) {
    return Await([&](auto done) { disk_.Store(stored.entry, {stored.payload}, done); });
  }
  absl::Status StoreNotebook(const std::string& notebook) {
    return Await([&](auto done) { disk_.StoreNotebook(notebook, done); });
  }
  absl::Status Load(const CatalogueEntry& entry, const Pieces& into) {
    return Await<absl::StatusOr<StrideSums>>([&](auto done) { disk_.Load(entry, into, done); }).status();
  }
  absl::Status Erase(ReplicaId replica) {
    return Await([&](auto done) { disk_.Erase(replica, done); });
  }
  // Streams from `offset` to the end, or gives up after the first piece.
  DiskBuffer::Shared Fetch(const CatalogueEntry& entry, uint64_t offset) {
    const uint64_t length = std::min(StretchBytes(), entry.object.size_bytes - offset);
    return Await<absl::StatusOr<DiskBuffer::Shared>>(
               [&](auto done) { disk_.Read(entry.replica, entry.extents, offset, length, done); })
        .value();
  }

  std::vector<std::byte> Stream(const Stored& stored, uint64_t offset, bool give_up) {
    std::vector<std::byte> all;
    while (offset < stored.entry.object.size_bytes && (all.empty() || !give_up)) {
      const uint64_t skipped = offset % StretchBytes();
      const DiskBuffer::Shared buffer = Fetch(stored.entry, offset - skipped);
      const auto bytes = buffer->bytes().subspan(
          skipped, std::min(StretchBytes() - skipped, stored.entry.object.size_bytes - offset));
      all.insert(all.end(), bytes.begin(), bytes.end());
      offset += bytes.size();
    }
    return all;
  }

 private:
  static void RunNow(const FileDisk::Event& event) { event(Now()); }

  template <typename Result = absl::Status>
  Result Await(const auto& start) {
    const auto result = std::make_shared<std::promise<Result>>();
    start([result](Instant, Result value) { result->set_value(std::move(value)); });
    return result->get_future().get();
  }

  FileDisk disk_;
};

std::map<fs::path, std::pair<uint64_t, fs::file_time_type>> Snapshot(const fs::path& folder) {
  std::map<fs::path, std::pair<uint64_t, fs::file_time_type>> files = {
      {folder, {0, fs::last_write_time(folder)}}};
  for (const auto& file : fs::directory_iterator(folder))
    files[file] = {file.file_size(), file.last_write_time()};
  return files;
}

TEST(FileDisk, ItsLogLineCountsOnlyReplicas) {
  const Scratch folder;
  std::optional<Life> life(std::in_place, folder.path(), 4 * kMiB);
  ASSERT_TRUE(life->Open().ok());
  ASSERT_TRUE(life->Store(MakeStored(1, 0, 10'000)).ok());
  ASSERT_TRUE(life->Store({{kHorizonsEntry}}).ok());
  life.emplace(folder.path(), 4 * kMiB);
  SetLogLevel(LogLevel::kInfo);
  testing::internal::CaptureStderr();
  const absl::StatusOr<DiskContents> contents = life->Open();
  FlushStandardError();
  const std::string log = testing::internal::GetCapturedStderr();
  SetLogLevel(LogLevel::kWarn);
  EXPECT_EQ(contents.value().entries.size(), 2);
  EXPECT_NE(log.find(" replicas=1 "), std::string::npos) << log;
}

TEST(FileDisk, APowerCutFindsThePayloadOfEveryEntryFlushed) {
  const Scratch folder;
  std::optional<Life> life(std::in_place, folder.path(), 4 * kMiB);
  ASSERT_TRUE(life->Open().ok());
  WriteCache cache(folder.path());
  std::map<fs::path, size_t> promised;
  for (uint64_t n = 1; n <= 2; ++n) {
    ASSERT_EQ(life->Store(MakeStored(n, (n - 1) * 2 * kMiB, kMiB + 1)), absl::OkStatus());
    promised[cache.CutPower().path()] = n;
  }
  life.reset();

  for (const Scratch& cut : cache.cuts()) {
    Life next(cut.path(), 4 * kMiB);
    const std::vector<CatalogueEntry> entries = next.Open().value().entries;
    EXPECT_GE(entries.size(), promised[cut.path()]);
    for (const CatalogueEntry& entry : entries) EXPECT_EQ(next.Load(entry, {}), absl::OkStatus());
  }
}

TEST(FileDisk, GoesOnAfterAFlushThatFoundNoSpaceAndAfterNoOther) {
  for (const int error : {ENOSPC, EIO}) {
    const Scratch folder;
    Life life(folder.path(), 4 * kMiB);
    ASSERT_TRUE(life.Open().ok());
    WriteCache cache(folder.path());
    cache.FailNextFlush(error);
    EXPECT_FALSE(life.Store(MakeStored(1, 0, 1)).ok());
    EXPECT_EQ(life.Store(MakeStored(2, kMiB, 1)).ok(), error == ENOSPC);
    EXPECT_EQ(life.Erase(ReplicaId{2}).ok(), error == ENOSPC);
  }
}

TEST(Committer, AFailedFlushTakesEveryPayloadThatHadBeenBegun) {
  const Scratch folder;
  const auto segments = Segments::Open(folder.path(), kMiB, MakeThreadQueue()).value();
  std::vector<CatalogueEntry> none;
  WriteCache cache(folder.path());
  Committer committer(*segments, Catalogue::Open(folder.path(), none).value());
  const auto buffers = std::make_shared<Staging>(1);
  const auto commit = [&](uint64_t id, uint64_t failed_flushes) {
    const Stored stored = MakeStored(id, 0, 1);
    EXPECT_TRUE(WritePayload(*segments, {buffers->Take()->data(), Staging::kBufferBytes}, stored.entry,
                             {stored.payload})
                    .ok());
    const auto result = std::make_shared<std::promise<bool>>();
    committer.Add(stored.entry, failed_flushes,
                  [result](const absl::Status& s) { result->set_value(s.ok()); });
    return result->get_future().get();
  };
  cache.FailNextFlush(ENOSPC);
  EXPECT_FALSE(commit(1, 0));
  EXPECT_FALSE(commit(2, 0));
  EXPECT_TRUE(commit(3, committer.failed_flushes()));
}

TEST(FileDisk, KeepsTheLastNotebookApartFromTheEntries) {
  const Scratch folder;
  const std::string longer_than_a_page(100'000, 'n');
  {
    Life life(folder.path());
    EXPECT_EQ(life.Open().value().notebook, "");
    ASSERT_TRUE(life.StoreNotebook("first").ok());
    ASSERT_TRUE(life.StoreNotebook(longer_than_a_page).ok());
  }
  const DiskContents contents = Life(folder.path()).Open().value();
  EXPECT_EQ(contents.notebook, longer_than_a_page);
  EXPECT_TRUE(contents.entries.empty());
}

TEST(FileDisk, KeepsWhatWasStoredAndNotWhatWasErased) {
  const Scratch folder;
  const Stored all[] = {MakeStored(9, 0, 1), MakeStored(5, kMiB, 9 * kMiB + 1),
                        MakeStored(7, 20 * kMiB, kMiB)};
  {
    Life life(folder.path());
    ASSERT_EQ(life.Open().value().capacity_bytes, 64 * kMiB);
    for (const Stored& stored : all) ASSERT_EQ(life.Store(stored), absl::OkStatus());
    ASSERT_EQ(life.Erase(ReplicaId{7}), absl::OkStatus());
  }
  Life life(folder.path());
  const std::vector<CatalogueEntry> entries = life.Open().value().entries;
  ASSERT_EQ(entries.size(), 2);
  for (size_t i = 0; i < entries.size(); ++i) {
    std::vector<std::byte> read(all[i].payload.size());
    const Pieces halves = {std::span(read).first(read.size() / 2), std::span(read).subspan(read.size() / 2)};
    ASSERT_EQ(life.Load(entries[i], halves), absl::OkStatus());
    EXPECT_TRUE(read == all[i].payload);
  }
}

TEST(FileDisk, MoreReadersThanBuffersAllFinishThoughSomeWalkAway) {
  const Scratch folder;
  Life life(folder.path());
  ASSERT_TRUE(life.Open().ok());
  const Stored stored = MakeStored(1, 0, 3 * kMiB + 17);
  ASSERT_TRUE(life.Store(stored).ok());
  // The first half share one replica's buffers. The rest pass for replicas of their own, and so can share
  // none.
  std::vector<Stored> wanted(240, {stored.entry});
  for (uint64_t i = 120; i < wanted.size(); ++i) wanted[i].entry.replica = ReplicaId{i};
  std::vector<std::future<std::vector<std::byte>>> reads;
  for (uint64_t i = 0; i < wanted.size(); ++i) {
    reads.push_back(std::async(std::launch::async,
                               [&, i] { return life.Stream(wanted[i], i % 13 * kBlockBytes, i % 2 == 1); }));
  }
  for (uint64_t i = 0; i < reads.size(); ++i) {
    const std::vector<std::byte> read = reads[i].get();
    if (i % 2 == 1) continue;
    EXPECT_TRUE(std::ranges::equal(read, std::span(stored.payload).subspan(i % 13 * kBlockBytes))) << i;
  }
}

TEST(Staging, ANodeThatSeldomReadsUsesFewBuffers) {
  const auto staging = std::make_shared<Staging>(128);
  std::set<const std::byte*> used;
  Instant now = Now();
  for (uint64_t replica = 1; replica <= 200; ++replica, now += 400ms) {
    const Staging::Buffer buffer = staging->Take();
    staging->SetLabel(buffer, {ReplicaId{replica}, 0}, now);
    buffer->Filled(absl::OkStatus());
    used.insert(buffer->data());
  }
  EXPECT_LE(used.size(), 5);
  EXPECT_TRUE(staging->Find({ReplicaId{199}, 0}, now));
}

TEST(Staging, ABufferThatWasExposedGetsNewPages) {
  const auto staging = std::make_shared<Staging>(1);
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe(ends.data()), 0);
  const net::Fd out(ends[0]);
  const net::Fd in(ends[1]);
  Staging::Buffer buffer = staging->Take();
  const iovec page{buffer->data(), kSectorBytes};
  *buffer->data() = std::byte{1};
  ASSERT_EQ(vmsplice(in.get(), &page, 1, 0), kSectorBytes);
  std::exchange(buffer, nullptr)->Expose();

  buffer = staging->Take();
  ASSERT_EQ(buffer->data(), page.iov_base);
  *buffer->data() = std::byte{2};
  std::byte seen{};
  ASSERT_EQ(read(out.get(), &seen, 1), 1);
  EXPECT_EQ(seen, std::byte{1});
}

TEST(Staging, MakesAsManyBuffersAsAreHeldAndKeepsTheMemoryOfOnlyItsOwnNumber) {
  const auto staging = std::make_shared<Staging>(4);
  std::vector<Staging::Buffer> held;
  std::set<const std::byte*> used;
  for (int i = 0; i < 10; ++i) {
    used.insert(held.emplace_back(staging->Take())->data());
    *held.back()->data() = std::byte{1};
  }
  held.clear();
  EXPECT_EQ(used.size(), 10);
  // Twice its number stay at first, and the first Trim finds that they were needed.
  for (const int kept : {8, 4}) {
    staging->Trim();
    EXPECT_EQ(std::ranges::count(used, std::byte{1}, [](const std::byte* first) { return *first; }), kept);
  }
}

TEST(Staging, HasOnlySoMuchRoomAndGivesUpMemoryWhenThatShrinks) {
  const auto staging = std::make_shared<Staging>(4, 64 << 10);
  staging->SetMost(8);
  std::vector<Staging::Buffer> held;
  std::vector<const std::byte*> used;
  while (staging->room() > 0) {
    used.push_back(held.emplace_back(staging->Take())->data());
    *held.back()->data() = std::byte{1};
  }
  EXPECT_EQ(used.size(), 8);
  staging->SetMost(5);
  EXPECT_EQ(staging->room(), 0);
  while (!held.empty()) held.pop_back();
  EXPECT_EQ(staging->room(), 5);
  EXPECT_EQ(std::ranges::count(used, std::byte{1}, [](const std::byte* first) { return *first; }), 5);
}

TEST(BufferPlan, AnyNumberOfDrivesFitsInTheAllowance) {
  for (const uint64_t memory : {16 * kMiB, 1024 * kMiB, 1024 * 1024 * kMiB}) {
    for (size_t drives = 1; drives <= kMaxDrives; ++drives) {
      const BufferPlan plan = BuffersFor(memory, drives);
      EXPECT_GE(plan.total(), kFewestBuffers);
      EXPECT_EQ(plan.buffer_bytes % kSectorBytes, 0);
      EXPECT_LE(drives * ((plan.total() + plan.reserve) * plan.buffer_bytes + 384 * 1024),
                memory / 250 + 44 * kMiB);
    }
  }
}

TEST(Staging, ABufferIsFoundByItsLabelUntilItIsReusedOldFailedOrForgotten) {
  const auto staging = std::make_shared<Staging>(2);
  const Instant now = Now();
  const auto label = [](uint64_t replica) { return Staging::Label{ReplicaId{replica}, 0}; };
  const auto read = [&](uint64_t replica, absl::Status result = absl::OkStatus()) {
    const Staging::Buffer buffer = staging->Take();
    staging->SetLabel(buffer, label(replica), now);
    EXPECT_EQ(staging->Find(label(replica), now), buffer);  // While the disk is still at it.
    buffer->Filled(result);
    return buffer->data();
  };
  const std::byte* first = read(1);
  read(2);
  EXPECT_EQ(staging->Find(label(1), now)->data(), first);
  read(3);  // Takes the buffer that has been free for longest.
  EXPECT_FALSE(staging->Find(label(2), now));
  EXPECT_TRUE(staging->Find(label(1), now + 1s));
  EXPECT_FALSE(staging->Find(label(1), now + 1s + 1ns));
  staging->Forget(ReplicaId{1});
  EXPECT_FALSE(staging->Find(label(1), now));
  EXPECT_TRUE(staging->Find(label(3), now));
  read(4, absl::InternalError("an I/O error"));
  EXPECT_FALSE(staging->Find(label(4), now));
}

TEST(FileDisk, AReaderSharesAnothersBuffersButACheckSeesTheDiskAndEndsThat) {
  const Scratch folder;
  Life life(folder.path());
  ASSERT_TRUE(life.Open().ok());
  const Stored stored = MakeStored(1, 0, kMiB);
  ASSERT_TRUE(life.Store(stored).ok());
  const Instant began = Now();
  ASSERT_TRUE(life.Stream(stored, 0, false) == stored.payload);

  FlipBit(folder.path() / "segment-0000", 100);
  const bool shared = life.Stream(stored, 0, false) == stored.payload;
  EXPECT_TRUE(shared || Now() - began > 1s);  // A busy machine may outlast the labels.
  EXPECT_TRUE(absl::IsDataLoss(life.Load(stored.entry, {})));
  EXPECT_FALSE(life.Stream(stored, 0, false) == stored.payload);
}

TEST(FileDisk, BadBytesAreNeitherStoredNorLoaded) {
  const Scratch folder;
  Stored good = MakeStored(1, 0, kMiB);
  Stored bad = MakeStored(2, 8 * kMiB, kMiB);
  bad.payload[5] ^= std::byte{1};
  {
    Life life(folder.path());
    ASSERT_TRUE(life.Open().ok());
    EXPECT_TRUE(life.Store(good).ok());
    EXPECT_TRUE(absl::IsDataLoss(life.Store(bad)));
  }
  FlipBit(folder.path() / "segment-0000", 100);
  Life life(folder.path());
  EXPECT_EQ(life.Open().value().entries.size(), 1);
  EXPECT_TRUE(absl::IsDataLoss(life.Load(good.entry, {})));
}

TEST(FileDisk, AFolderInUseOrOfAnotherPoolIsRefusedUntouched) {
  const Scratch folder;
  {
    Life life(folder.path());
    ASSERT_TRUE(life.Open().ok());
    ASSERT_TRUE(life.Store(MakeStored(1, 0, 100)).ok());
    const auto before = Snapshot(folder.path());
    EXPECT_TRUE(absl::IsFailedPrecondition(Folder::Lock(folder.path()).status()));
    EXPECT_TRUE(Snapshot(folder.path()) == before);
  }
  const auto before = Snapshot(folder.path());
  EXPECT_TRUE(absl::IsFailedPrecondition(Life(folder.path()).Open(PoolId{8}).status()));
  EXPECT_TRUE(Snapshot(folder.path()) == before);
}

TEST(FileDisk, ALabelThatCannotBeReadTodayCostsNothingTomorrow) {
  const Scratch folder;
  {
    Life life(folder.path());
    ASSERT_TRUE(life.Open().ok());
    ASSERT_TRUE(life.Store(MakeStored(1, 0, 100)).ok());
  }
  // Permissions would not stop root, but a link to itself stops anybody.
  const fs::path label = folder.path() / "pool";
  fs::rename(label, folder.path() / "aside");
  fs::create_symlink(label, label);
  const bool locked = Folder::Lock(folder.path()).ok();
  EXPECT_FALSE(locked && Life(folder.path()).Open().ok());
  fs::rename(folder.path() / "aside", label);
  EXPECT_EQ(Life(folder.path()).Open().value().entries.size(), 1);
}

TEST(FileDisk, AFolderThatCannotBeUnderstoodFailsUntouchedAndOpensWholeOnceMended) {
  using Damage = std::function<void(const fs::path&)>;
  const Damage remove = [](const fs::path& file) { fs::remove(file); };
  const Damage empty = [](const fs::path& file) { fs::resize_file(file, 0); };
  const auto write = [](const std::string& text) -> Damage {
    return [text](const fs::path& file) { std::ofstream(file) << text; };
  };
  const struct {
    const char* file;
    Damage damage;
    const char* cause;
  } cases[] = {
      {"pool", [](const fs::path& file) { FlipBit(file, 0); }, "is damaged or missing"},
      {"pool", [](const fs::path& file) { FlipBit(file, 29); }, "is damaged or missing"},
      {"pool", remove, "is damaged or missing"},
      {"pool", empty, "is damaged or missing"},
      {"format", write("5\n5\n"), "has format 5"},
      {"format", write("1\n3\n"), "format is unknown"},
      {"format", empty, "format is unknown"},
      {"catalogue.db", remove, "is missing or empty"},
      {"catalogue.db", empty, "is missing or empty"},
      {"catalogue.db", write(std::string(8192, 'x')), "too damaged"},
  };
  for (const auto& each : cases) {
    SCOPED_TRACE(absl::StrCat(each.file, " ", each.cause));
    const Scratch folder, aside;
    {
      Life life(folder.path());
      ASSERT_TRUE(life.Open().ok());
      ASSERT_TRUE(life.Store(MakeStored(1, 0, 100)).ok());
    }
    fs::copy(folder.path() / each.file, aside.path());
    each.damage(folder.path() / each.file);
    const auto before = Snapshot(folder.path());
    absl::Status status = Folder::Lock(folder.path()).status();
    if (status.ok()) status = Life(folder.path()).Open().status();
    EXPECT_THAT(std::string(status.message()), testing::HasSubstr(each.cause));
    EXPECT_TRUE(Snapshot(folder.path()) == before);

    fs::rename(aside.path() / each.file, folder.path() / each.file);
    EXPECT_EQ(Life(folder.path()).Open().value().entries.size(), 1);
  }
}

TEST(FileDisk, AFirstStartThatWasCutShortInItsLabelIsBegunAgain) {
  const Scratch folder;
  std::ofstream(folder.path() / "pool") << "kvtarn s";
  EXPECT_TRUE(Life(folder.path()).Open().ok());
}

TEST(FileDisk, ASmallerDonationGivesBackOnlyWhatHoldsNothing) {
  const Scratch folder;
  const Stored stored = MakeStored(1, 32 * kMiB, 100);
  {
    Life life(folder.path());
    ASSERT_TRUE(life.Open().ok());
    ASSERT_TRUE(life.Store(stored).ok());
  }
  {
    Life life(folder.path(), kMiB);
    const DiskContents contents = life.Open().value();
    ASSERT_EQ(contents.entries.size(), 1);
    EXPECT_LT(contents.capacity_bytes, 33 * kMiB);
    EXPECT_TRUE(life.Load(stored.entry, {}).ok());
    ASSERT_TRUE(life.Erase(stored.entry.replica).ok());
  }
  EXPECT_EQ(Life(folder.path(), kMiB).Open().value().capacity_bytes, kMiB);
}

TEST(FileDisk, ALostSegmentTakesItsEntriesWithIt) {
  const Scratch folder;
  {
    Life life(folder.path());
    ASSERT_TRUE(life.Open().ok());
    ASSERT_TRUE(life.Store(MakeStored(1, 0, 100)).ok());
  }
  fs::remove(folder.path() / "segment-0000");
  for (int restart = 0; restart < 2; ++restart)
    EXPECT_TRUE(Life(folder.path()).Open().value().entries.empty());
}

}  // namespace
}  // namespace kvtarn::node
