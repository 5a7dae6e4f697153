#include "node/shell/disk/file_disk.h"

#include <future>

#include "base/check.h"
#include "base/log.h"
#include "base/status.h"
#include "net/clock.h"

namespace kvtarn::node {
namespace {

// Half of the least that the segments leave for the catalogue.
constexpr uint64_t kLeastRoomBytes = 8 << 20;

constexpr Duration kZeroingStep = 10ms;

// The notebook is in two entries, far apart so that no bad page takes both.
constexpr ReplicaId kNotebookEntry{(uint64_t{1} << 63) + 1};
constexpr ReplicaId kSpareNotebookEntry{INT64_MAX - 1};

// Takes out the notebook's entries, and returns the later one's.
std::string TakeNotebook(std::vector<CatalogueEntry>& entries) {
  std::string notebook;
  std::erase_if(entries, [&](const CatalogueEntry& entry) {
    if (entry.replica != kNotebookEntry && entry.replica != kSpareNotebookEntry) return false;
    notebook = entry.notebook;
    return true;
  });
  return notebook;
}

bool SaysOpenedWhole(const CatalogueEntry& entry) {
  return entry.replica == kSpareHorizonsEntry && entry.horizons == Horizons::Final();
}

uint64_t EndOf(const std::vector<CatalogueEntry>& entries) {
  uint64_t end = 0;
  for (const CatalogueEntry& entry : entries) {
    for (const Extent& extent : entry.extents) end = std::max(end, extent.offset + extent.length);
  }
  return end;
}

// Takes out the entries whose bytes went with a lost or shortened file.
std::vector<ReplicaId> RemoveLost(const Segments& segments, std::vector<CatalogueEntry>& entries) {
  std::vector<ReplicaId> lost;
  std::erase_if(entries, [&](const CatalogueEntry& entry) {
    if (std::ranges::all_of(entry.extents, [&](const Extent& extent) { return segments.Survived(extent); })) {
      return false;
    }
    lost.push_back(entry.replica);
    return true;
  });
  return lost;
}

}  // namespace

FileDisk::FileDisk(Folder folder, uint64_t wanted_bytes, Logic logic, BufferPlan buffers)
    : folder_(std::move(folder)),
      wanted_bytes_(wanted_bytes),
      logic_(std::move(logic)),
      buffers_(buffers),
      serving_buffers_(std::make_shared<Staging>(buffers.serving, buffers.buffer_bytes)) {
  SetSpareBuffers(0);
  for (size_t i = 0; i < buffers.threads; ++i)
    threads_.emplace_back([this](const std::stop_token& stop) { Work(stop); });
}

FileDisk::~FileDisk() {
  threads_.clear();
  if (!vouched_for_ || !committer_) return;
  committer_.reset();
  absl::Status status = segments_->Sync();
  segments_.reset();
  if (status.ok()) status = folder_.MarkClean();
  if (!status.ok()) {
    KVTARN_LOG(kWarn, "SSD could not be closed cleanly, and will be checked after the next start",
               {"error", std::string(status.message())});
  }
}

void FileDisk::Open(PoolId pool, Opened opened) {
  Enqueue([this, pool, opened = std::move(opened)](const Buffers&) {
    auto contents = std::make_shared<absl::StatusOr<DiskContents>>(OpenFiles(pool));
    logic_.post([opened, contents](Instant now) { opened(now, std::move(*contents)); });
  });
}

absl::StatusOr<DiskContents> FileDisk::OpenFiles(PoolId pool) {
  const std::string path = folder_.path().string();
  const bool is_new = folder_.pool() == PoolId{};
  KVTARN_TRY(folder_.JoinPool(pool));
  if (is_new) KVTARN_LOG(kInfo, "SSD folder is new; starting empty", {"folder", path});

  const absl::StatusOr<bool> clean = folder_.TakeCleanMark();
  if (!clean.ok()) return clean.status();
  DiskContents contents{.closed_cleanly = *clean};
  absl::StatusOr<Catalogue> catalogue = Catalogue::Open(folder_.path(), contents.entries, &progress_);
  if (!catalogue.ok()) return catalogue.status();
  KVTARN_TRY(folder_.Sync());  // The catalogue, before any segment.
  contents.notebook = TakeNotebook(contents.entries);
  const AfterBurst report = [this] { ReportFetched(); };
  std::unique_ptr<IoQueue> ring = MakeRingQueue(report);
  const bool has_ring = ring != nullptr;
  auto segments =
      Segments::Open(folder_.path(), wanted_bytes_, has_ring ? std::move(ring) : MakeThreadQueue(report),
                     Segments::kSegmentBytes, EndOf(contents.entries), &progress_.steps);
  if (!segments.ok()) return segments.status();
  segments_ = *std::move(segments);
  contents.capacity_bytes = segments_->capacity_bytes();

  const std::vector<ReplicaId> lost = RemoveLost(*segments_, contents.entries);
  if (!lost.empty()) {
    KVTARN_LOG(kWarn, "SSD files are shorter than their catalogue says; dropping what is gone",
               {"replicas", lost.size()}, {"folder", path});
    if (absl::Status erased = catalogue->Commit({.erased = lost}); !erased.ok()) return erased;
  }
  whole_mark_ = WholeMark(folder_.label(), contents.entries);
  contents.opened_whole = whole_mark_.IsSet();
  if (std::ranges::any_of(contents.entries, SaysOpenedWhole)) whole_mark_.Clear();
  // Only a safeguard, and no reason to do without what a full disk holds.
  if (const absl::Status recorded = folder_.RecordUse(); !recorded.ok()) {
    KVTARN_LOG(kWarn, "the SSD's folder may not say what its format is, or which node uses it",
               {"error", std::string(recorded.message())});
  }
  if (absl::Status synced = folder_.Sync(); !synced.ok()) return synced;
  committer_ = std::make_unique<Committer>(*segments_, *std::move(catalogue));
  KVTARN_LOG(kInfo, "SSD is open", {"folder", path}, {"bytes", contents.capacity_bytes},
             {"replicas", std::ranges::count(contents.entries, false,
                                             [](const auto& each) { return HoldsHorizons(each.replica); })},
             {"io", has_ring ? "io_uring" : "threads"}, {"direct", segments_->direct() ? "yes" : "no"});
  return contents;
}

// It may have failed as the drive was opened.
absl::Status FileDisk::RecordFormat() {
  const std::lock_guard lock(format_mutex_);
  return folder_.RecordFormat();
}

void FileDisk::Store(CatalogueEntry entry, ConstPieces payload, Done done) {
  Enqueue([this, entry = std::move(entry), payload = std::move(payload),
           done = OnActor(std::move(done))](const Buffers& buffers) {
    const uint64_t failed_flushes = committer_->failed_flushes();
    if (SaysOpenedWhole(entry)) {
      whole_mark_.Set();
      return committer_->Add(entry, failed_flushes,
                             [mark = whole_mark_, done](const absl::Status& committed) {
                               if (committed.ok()) mark.Clear();
                               done(committed);
                             });
    }
    absl::Status written =
        entry.object.is_run() || entry.object.is_packed() ? RecordFormat() : absl::OkStatus();
    if (written.ok() && !HoldsHorizons(entry.replica))
      written = WritePayload(*segments_, buffers.for_writes, entry, payload);
    written.ok() ? committer_->Add(entry, failed_flushes, done) : done(written);
  });
}

void FileDisk::Relist(CatalogueEntry entry, Done done) {
  committer_->Add(std::move(entry), committer_->failed_flushes(), OnActor(std::move(done)));
}

void FileDisk::ZeroErased(CatalogueEntry entry, Done done) {
  Enqueue([this, entry = std::move(entry), done = OnActor(std::move(done))](const Buffers& buffers) {
    done(ZeroErasedMembers(*segments_, buffers.for_writes, entry));
  });
}

void FileDisk::StoreNotebook(std::string notebook, Done done) {
  const uint64_t failed_flushes = committer_->failed_flushes();
  committer_->Add(CatalogueEntry{.replica = kSpareNotebookEntry, .notebook = notebook}, failed_flushes,
                  [](const absl::Status&) {});
  committer_->Add(CatalogueEntry{.replica = kNotebookEntry, .notebook = std::move(notebook)}, failed_flushes,
                  OnActor(std::move(done)));
}

void FileDisk::Load(CatalogueEntry entry, Pieces into, Loaded loaded) {
  Enqueue([this, entry = std::move(entry), into = std::move(into),
           loaded = std::move(loaded)](const Buffers& buffers) {
    absl::StatusOr<StrideSums> sums =
        ReadPayload(*segments_, buffers.for_reads, *serving_buffers_, entry, into);
    logic_.post([loaded, sums = std::move(sums)](Instant now) { loaded(now, sums); });
  });
}

void FileDisk::Erase(ReplicaId replica, Done done) { committer_->Erase(replica, OnActor(std::move(done))); }

void FileDisk::Zero(Extents extents, Zeroed zeroed) {
  Enqueue([this, extents = std::move(extents), zeroed = std::move(zeroed)](const Buffers& buffers) {
    const Zeroing zeroing = segments_->Zero(extents, buffers.for_writes, Now() + kZeroingStep);
    logic_.post([zeroed, zeroing](Instant now) { zeroed(now, zeroing); });
  });
}

void FileDisk::Rewrite(uint64_t offset, bool is_free, Done done) {
  Enqueue([this, offset, is_free, done = OnActor(std::move(done))](const Buffers&) {
    alignas(kSectorBytes) std::byte sector[kSectorBytes]{};
    const auto move = [&](IoDirection direction) {
      const auto result = std::make_shared<std::promise<absl::Status>>();
      segments_->Move(direction, {{offset, kSectorBytes}}, 0, sector,
                      [result](absl::Status moved) { result->set_value(std::move(moved)); });
      return result->get_future().get();
    };
    const uint64_t failed_flushes = committer_->failed_flushes();
    lost_to_next_start_ = segments_->deleted() || folder_.IsLostToNextStart();
    absl::Status status = is_free ? absl::OkStatus() : move(IoDirection::kRead);
    if (status.ok()) status = move(IoDirection::kWrite);
    if (!status.ok()) return done(status);
    std::error_code ignored;
    const bool full = std::filesystem::space(folder_.path(), ignored).available < kLeastRoomBytes;
    committer_->Add(std::nullopt, failed_flushes, [full, done](const absl::Status& committed) {
      done(committed.ok() && full ? absl::ResourceExhaustedError("its file system is full") : committed);
    });
  });
}

void FileDisk::Read(ReplicaId replica, const Extents& extents, uint64_t offset, uint64_t length,
                    Fetched fetched) {
  const Staging::Buffer buffer =
      FetchStretch(*segments_, *serving_buffers_, *serving_buffers_, {replica, offset}, extents, length);
  const auto event_for = [buffer, fetched = std::move(fetched)](const absl::Status& status) -> Event {
    return [=](Instant now) { status.ok() ? fetched(now, buffer) : fetched(now, status); };
  };
  const auto ended = buffer->Result([this, event_for](const absl::Status& status) {
    const std::lock_guard lock(fetched_mutex_);
    fetched_.push_back(event_for(status));
  });
  if (ended) logic_.post(event_for(*ended));
}

void FileDisk::SetSpareBuffers(uint64_t bytes) {
  const size_t spare = bytes / buffers_.buffer_bytes;
  const size_t shared = kSharedBytes / buffers_.buffer_bytes;
  serving_buffers_->SetSpare(std::min(spare, shared - std::min(shared, buffers_.serving)));
  serving_buffers_->SetMost(buffers_.serving + buffers_.reserve + spare);
}

// Not by way of the actor, which would cost every stretch a wake-up and a poll of the whole node.
void FileDisk::ReportFetched() {
  std::unique_lock lock(fetched_mutex_);
  std::vector<Event> events = std::exchange(fetched_, {});
  lock.unlock();
  if (events.empty()) return;
  logic_.run([&events](Instant now) {
    // Each lets go of its buffer at once, since the next may want to use that again.
    for (Event& event : events) std::exchange(event, nullptr)(now);
  });
}

void FileDisk::Enqueue(Job job) {
  std::lock_guard lock(mutex_);
  jobs_.push_back(std::move(job));
  enqueued_.notify_one();
}

void FileDisk::Work(const std::stop_token& stop) {
  const auto for_reads = std::make_shared<Staging>(buffers_.in_flight, buffers_.buffer_bytes);
  const auto for_writes = Arena::Map(buffers_.in_flight * buffers_.buffer_bytes);
  KVTARN_CHECK(for_writes.ok());
  while (!stop.stop_requested()) {
    std::unique_lock lock(mutex_);
    if (!enqueued_.wait(lock, stop, [this] { return !jobs_.empty(); })) return;
    const Job job = std::move(jobs_.front());
    jobs_.pop_front();
    lock.unlock();
    job({*for_reads, (*for_writes)->bytes()});
  }
}

Committer::Done FileDisk::OnActor(Done done) {
  return [this, done = std::move(done)](const absl::Status& status) {
    logic_.post([done, status](Instant now) { done(now, status); });
  };
}

absl::StatusOr<std::string> ReadNotebook(const std::filesystem::path& path) {
  std::error_code error;
  if (std::filesystem::file_size(path / kCatalogueFile, error) == 0 || error)
    return absl::InvalidArgumentError(path.string() + " has no catalogue; is it a node's --dir?");
  const absl::StatusOr<Folder> folder = Folder::Lock(path);
  KVTARN_TRY(folder.status());
  std::vector<CatalogueEntry> entries;
  KVTARN_TRY(Catalogue::Open(path, entries).status());
  return TakeNotebook(entries);
}

}  // namespace kvtarn::node
