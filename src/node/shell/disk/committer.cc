#include "node/shell/disk/committer.h"

#include "base/probe.h"

namespace kvtarn::node {

Committer::Committer(Segments& segments, Catalogue catalogue)
    : segments_(segments),
      catalogue_(std::move(catalogue)),
      thread_([this](const std::stop_token& stop) { Run(stop); }) {}

void Committer::Add(CatalogueEntry entry, Done done) {
  std::lock_guard lock(mutex_);
  changes_.added.push_back(std::move(entry));
  waiters_.push_back(std::move(done));
  changed_.notify_one();
}

void Committer::Erase(ReplicaId replica, Done done) {
  std::lock_guard lock(mutex_);
  changes_.erased.push_back(replica);
  waiters_.push_back(std::move(done));
  changed_.notify_one();
}

void Committer::Run(const std::stop_token& stop) {
  // Payloads are flushed before the entries that name them, so a power cut leaves at worst bytes that nothing
  // names. The first failure of a flush is kept for good, and fails every later commit. Otherwise:
  //   1. A payload is written, and is to be committed with the next group.
  //   2. This group's flush fails. The kernel may drop that payload's pages too, and reports the error only
  //      once.
  //   3. The next group's flush succeeds, and an entry is committed for bytes that never reached the disk.
  absl::Status flushed;
  while (true) {
    std::unique_lock lock(mutex_);
    if (!changed_.wait(lock, stop, [this] { return !waiters_.empty(); })) return;
    const Catalogue::Changes changes = std::exchange(changes_, {});
    const std::vector<Done> waiters = std::exchange(waiters_, {});
    lock.unlock();

    if (KVTARN_MUTANT("entry_before_payload")) flushed.Update(catalogue_.Commit(changes));
    if (!changes.added.empty() && !KVTARN_MUTANT("payload_not_flushed")) flushed.Update(segments_.Sync());
    const absl::Status status = flushed.ok() ? catalogue_.Commit(changes) : flushed;
    for (const Done& done : waiters) done(status);
  }
}

}  // namespace kvtarn::node
