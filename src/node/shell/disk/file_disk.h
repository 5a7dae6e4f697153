// The production Disk: a folder with a label, a catalogue and segment files.
#pragma once

#include <thread>

#include "node/shell/disk/buffer_plan.h"
#include "node/shell/disk/committer.h"
#include "node/shell/disk/folder.h"
#include "node/shell/disk/streaming.h"
#include "node/shell/disk/whole_mark.h"
#include "node/ssd/disk.h"

namespace kvtarn::node {

// Whole payloads are copied and summed on a few threads of its own, so a change of tier never delays a
// client. The destructor waits for the work that has begun, and drops the rest.
class FileDisk final : public Disk {
 public:
  using Event = std::function<void(Instant now)>;
  // The ways to the node's logic.
  struct Logic {
    std::function<void(Event)> post;  // From any thread: has its actor run the event later.
    std::function<void(Event)> run;   // From a thread that is not inside it: runs the event now.
  };

  FileDisk(Folder folder, uint64_t wanted_bytes, Logic logic, BufferPlan buffers = {});
  ~FileDisk() override;

  // The logic has stopped, and had nothing unchecked. The next Open will then say that it was closed cleanly.
  void VouchForContents() { vouched_for_ = true; }

  std::string name() const override { return folder_.path().string(); }
  void Open(PoolId pool, Opened opened) override;
  uint64_t progress() const override { return progress_.steps; }
  uint64_t listed_records() const override { return progress_.records; }
  bool deleted() const override { return lost_to_next_start_ || committer_->deleted(); }
  void Store(CatalogueEntry entry, ConstPieces payload, Done done) override;
  void Relist(CatalogueEntry entry, Done done) override;
  void ZeroErased(CatalogueEntry entry, Done done) override;
  void StoreNotebook(std::string notebook, Done done) override;
  void Load(CatalogueEntry entry, Pieces into, Loaded loaded) override;
  void Erase(ReplicaId replica, Done done) override;
  void Zero(Extents extents, Zeroed zeroed) override;
  void Rewrite(uint64_t offset, bool is_free, Done done) override;
  void Read(ReplicaId replica, const Extents& extents, uint64_t offset, uint64_t length,
            Fetched fetched) override;
  void SetSpareBuffers(uint64_t bytes) override;
  void TrimBuffers() override { serving_buffers_->Trim(); }
  uint64_t stretch_bytes() const override { return buffers_.buffer_bytes; }
  size_t free_buffers() const override { return serving_buffers_->room(); }
  // The other buffers are for what has been handed to the link.
  size_t read_places() const override { return buffers_.serving - buffers_.serving / 5; }

 private:
  // A thread's own.
  struct Buffers {
    Staging& for_reads;
    std::span<std::byte> for_writes;
  };
  using Job = std::function<void(const Buffers& buffers)>;

  absl::StatusOr<DiskContents> OpenFiles(PoolId pool);
  void Enqueue(Job job);
  void Work(const std::stop_token& stop);
  Committer::Done OnActor(Done done);
  absl::Status RecordFormat();
  void ReportFetched();

  Folder folder_;
  std::mutex format_mutex_;
  const uint64_t wanted_bytes_;
  const Logic logic_;
  const BufferPlan buffers_;
  std::mutex fetched_mutex_;
  std::vector<Event> fetched_;  // Until the end of their burst.
  const std::shared_ptr<Staging> serving_buffers_;
  Catalogue::Progress progress_;
  std::atomic<bool> lost_to_next_start_ = false;
  std::unique_ptr<Segments> segments_;
  std::unique_ptr<Committer> committer_;
  bool vouched_for_ = false;
  WholeMark whole_mark_;

  std::mutex mutex_;
  std::condition_variable_any enqueued_;
  std::deque<Job> jobs_;  // Bounded by the logic.
  std::vector<std::jthread> threads_;
};

// The notebook on the drive of a node that is not running. Empty if it has none. Blocks.
absl::StatusOr<std::string> ReadNotebook(const std::filesystem::path& path);

}  // namespace kvtarn::node
