#include "node/shell/disk/committer.h"

#include "base/probe.h"

namespace kvtarn::node {

Committer::Committer(Segments& segments, Catalogue catalogue)
    : segments_(segments),
      catalogue_(std::move(catalogue)),
      thread_([this](const std::stop_token& stop) { Run(stop); }) {}

void Committer::Add(std::optional<CatalogueEntry> entry, uint64_t failed_flushes, Done done) {
  std::lock_guard lock(mutex_);
  next_.additions.push_back({std::move(entry), failed_flushes, std::move(done)});
  changed_.notify_one();
}

void Committer::Erase(ReplicaId replica, Done done) {
  std::lock_guard lock(mutex_);
  next_.erased.push_back(replica);
  next_.erasers.push_back(std::move(done));
  changed_.notify_one();
}

void Committer::Run(const std::stop_token& stop) {
  while (true) {
    std::unique_lock lock(mutex_);
    if (!changed_.wait(lock, stop, [this] { return !next_.additions.empty() || !next_.erased.empty(); }))
      return;
    Group group = std::exchange(next_, {});
    lock.unlock();
    Commit(std::move(group));
  }
}

// A lack of space may pass. After any other error the disk is not trusted again, and every commit fails.
// But a mere probe must not cost the drive.
void Committer::Flush(const Group& group) {
  if (broken_ || KVTARN_MUTANT("payload_not_flushed")) return;
  absl::Status flushed = segments_.Sync();
  if (flushed.ok()) return;
  const auto has_payload = [](const Addition& addition) { return addition.entry.has_value(); };
  broken_ = !absl::IsResourceExhausted(flushed) && std::ranges::any_of(group.additions, has_payload);
  flush_error_ = std::move(flushed);
  ++failed_flushes_;
}

// Payloads are flushed before the entries that name them, so a power cut leaves at worst bytes that nothing
// names. A flush that fails takes with it every payload that had been begun, even one of a later group.
// Otherwise:
//   1. A payload is written, and is to be committed with the next group.
//   2. This group's flush fails. The kernel may drop that payload's pages too, and reports the error only
//      once.
//   3. The next group's flush succeeds, and an entry is committed for bytes that never reached the disk.
void Committer::Commit(Group group) {
  const bool flushes = !group.additions.empty();
  if (flushes && !KVTARN_MUTANT("entry_before_payload")) Flush(group);
  Catalogue::Changes changes{.erased = std::move(group.erased)};
  std::vector<Done> adders;
  for (Addition& addition : group.additions) {
    if (addition.failed_flushes != failed_flushes_) {
      addition.done(flush_error_);
      continue;
    }
    if (addition.entry) changes.added.push_back(*std::move(addition.entry));
    adders.push_back(std::move(addition.done));
  }
  absl::Status status = broken_ ? flush_error_ : catalogue_.Commit(changes);
  if (flushes && KVTARN_MUTANT("entry_before_payload")) Flush(group);
  deleted_ = catalogue_.deleted();
  for (const Done& done : adders) done(status);

  // A Remove waits for its erasure, which may fit where new rows do not.
  if (absl::IsResourceExhausted(status) && !adders.empty() && !changes.erased.empty())
    status = catalogue_.Commit({.erased = std::move(changes.erased)});
  for (const Done& done : group.erasers) done(status);
}

}  // namespace kvtarn::node
