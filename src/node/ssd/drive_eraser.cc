#include "node/ssd/drive_eraser.h"

#include "base/log.h"
#include "base/probe.h"
#include "node/replicas/erased_members.h"

namespace kvtarn::node {
namespace {

constexpr size_t kMostAtOnce = 2;
constexpr size_t kMostListedAtOnce = 64;  // They share a commit.
constexpr size_t kTriesPerPoll = 16;
constexpr Duration kTryPeriod = 10ms;

}  // namespace

CatalogueEntry EntryOf(const ReplicaTable& table, const Replica& replica) {
  return {replica.id,      replica.object, replica.payload_sum,
          replica.extents, replica.erased, absl::Cord(table.OwnerOf(replica).name),
          replica.dropped};
}

bool DriveEraser::Add(const Replica& replica, MemberSet members) {
  return (members & ~replica.erased) == 0 ||
         tasks_.emplace(replica.id, Task{.erased = replica.erased | members}).second;
}

void DriveEraser::Restored(const Replica& replica) {
  if (replica.erased != 0) tasks_[replica.id] = {.step = Step::kOverwrite, .erased = replica.erased};
}

// A replica has one call to the disk at a time, so that no older entry lands after a newer one.
void DriveEraser::ListDropped(Instant now) {
  auto next = unlisted_.begin();
  for (size_t tries = 0;
       tries < kMostListedAtOnce && next != unlisted_.end() && pinned_.size() < kMostListedAtOnce; ++tries) {
    const auto [id, not_before] = *next;
    if (pinned_.contains(id) || now < not_before) {
      ++next;
      continue;
    }
    next = unlisted_.erase(next);
    Replica* replica = table_.Find(id);
    if (replica == nullptr || replica->state != ReplicaState::kPublished || replica->damaged) continue;
    pinned_.try_emplace(id, table_, *replica);
    disk_.Relist(EntryOf(table_, *replica),
                 [this, listed = replica->id](Instant then, const absl::Status& status) {
                   pinned_.erase(listed);
                   if (!status.ok()) unlisted_[listed] = then + retry_after_;
                 });
  }
}

Instant DriveEraser::Poll(Instant now) {
  ListDropped(now);
  for (size_t tries = std::min(kTriesPerPoll, tasks_.size()); tries > 0 && pinned_.size() < kMostAtOnce;
       --tries) {
    auto next = tasks_.upper_bound(last_);
    if (next == tasks_.end()) next = tasks_.begin();
    last_ = next->first;
    if (pinned_.contains(last_) || now < next->second.not_before) continue;
    Replica* replica = table_.Find(last_);
    // One that is damaged is about to be freed.
    replica == nullptr || replica->damaged ? void(tasks_.erase(next)) : Begin(*replica, next->second);
  }
  return tasks_.size() + unlisted_.size() > pinned_.size() && pinned_.size() < kMostAtOnce ? now + kTryPeriod
                                                                                           : kNever;
}

void DriveEraser::Begin(Replica& replica, Task& task) {
  if (task.step == Step::kTakeSum) {
    if (replica.pins > 0) return;
    replica.erased = task.erased;
    replica.payload_sum = task.sum;
    task.step = KVTARN_MUTANT("members_erased_unlisted") ? Step::kOverwrite : Step::kRelist;
  }
  pinned_.try_emplace(replica.id, table_, replica);
  const auto done = [this, id = replica.id](Instant now, const absl::Status& status) {
    Finish(now, id, status);
  };
  if (task.step == Step::kRelist) return disk_.Relist(EntryOf(table_, replica), done);
  if (task.step == Step::kOverwrite) return disk_.ZeroErased(EntryOf(table_, replica), done);
  disk_.Load(EntryOf(table_, replica), {},
             [this, done, id = replica.id](Instant now, absl::StatusOr<StrideSums> sums) {
               Task& read = tasks_.at(id);
               if (sums.ok()) read.sum = SumWithout(pinned_.at(id).replica().object, read.erased, *sums);
               done(now, sums.status());
             });
}

// A failure does not count toward the drive's health, so that it costs no replica that can still be read.
void DriveEraser::Finish(Instant now, ReplicaId id, const absl::Status& status) {
  pinned_.erase(id);
  Task& task = tasks_.at(id);
  if (!status.ok()) {
    KVTARN_LOG(kWarn, "a removed member of a run could not be erased; trying again",
               {"error", std::string(status.message())});
    if (task.step == Step::kRead) recheck_(id);
    task.not_before = now + retry_after_;
  } else if (task.step == Step::kOverwrite) {
    KVTARN_REACHED("members_erased_on_ssd");
    tasks_.erase(id);
  } else {
    task.step = task.step == Step::kRead ? Step::kTakeSum : Step::kOverwrite;
    last_ = ReplicaId{Raw(id) - 1};  // It goes on next.
  }
}

}  // namespace kvtarn::node
