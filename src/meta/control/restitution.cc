#include "meta/control/restitution.h"

#include "base/log.h"
#include "base/probe.h"
#include "meta/control/give_back.h"

namespace kvtarn::meta {
namespace {

constexpr Duration kPatience = 10s;
constexpr Duration kPause = 20ms;
// `kvtarn recover` waits 3 s for a sign of life.
constexpr Duration kReadInterval = 500ms;

// A version of the lost history that the restored one still lists, if there is one. The two then agree on all
// that came before it.
uint64_t SharedVersion(const PoolRecord& lost, const PoolRecord& restored) {
  for (const Eras::Era& era : lost.eras.by_rank()) {
    if (era.kept > 0 && restored.SurelyContains(era.base + 1)) return era.base + 1;
  }
  return restored.Distinct(lost.version, lost.stamp);
}

}  // namespace

Restitution::Restitution(Instant now, Incarnation self, const PoolRecord& remembered, Etcd& etcd,
                         RecentWrites& writes, Random& random)
    : self_(self),
      remembered_(remembered),
      etcd_(etcd),
      writes_(writes),
      random_(random),
      give_up_at_(now + kPatience) {}

Instant Restitution::Poll(Instant now) {
  if (over()) return kNever;
  if (step_ == Step::kWriteBack) {
    writes_.Poll(now);
    if (std::exchange(unwritten_, writes_.unwritten()) != writes_.unwritten()) give_up_at_ = now + kPatience;
    if (unwritten_ == 0 && !calling_) {
      step_ = Step::kAnnounce;
      next_call_ = now;
    }
  }
  if (!calling_ && now >= next_call_) {
    next_call_ = now + (step_ == Step::kWriteBack ? kReadInterval : kPause);
    Call();
  }
  if (now >= give_up_at_) {
    KVTARN_LOG(kError, "could not give back to etcd what this server remembered; repeat the recent Removes");
    step_ = Step::kOver;
  }
  return now + kPause;
}

bool Restitution::IsChallenged() const {
  const ServerRecord* self = restored_ ? restored_->Server(self_) : nullptr;
  // A server that joined after the backup is not listed, and answers in the others' place.
  return self != nullptr ? self->challenged_in != 0
                         : restored_ && std::ranges::count(restored_->servers, restored_->version,
                                                           &ServerRecord::challenged_in) > 0;
}

void Restitution::Call() {
  calling_ = true;
  Etcd::Done done = [this](Instant, const std::optional<std::string>& bytes) {
    calling_ = false;
    if (bytes) Learn(*bytes);
  };
  if (!restored_ || (step_ == Step::kWriteBack && !IsChallenged())) return etcd_.Read(std::move(done));
  PoolRecord next = *restored_;
  next.BeginEra(random_.Next(), remembered_.version);
  GiveBack(Renumbered(remembered_, *restored_), next);
  if (ServerRecord* self = next.Server(self_)) self->challenged_in = 0;
  // It answers nobody any more. The backup may list it as an earlier process on its address.
  if (const ServerRecord* self = remembered_.Server(self_)) {
    for (const ServerRecord& server : next.servers) {
      if (server.address == self->address) next.unfenced.erase(server.id);
    }
  }
  if (step_ == Step::kAnnounce && !KVTARN_MUTANT("late_write_back_unread"))
    next.written_back_in = next.version + 1;
  next.Succeed(*restored_);
  proposed_bytes_ = Serialize(next);
  etcd_.Swap(restored_bytes_, proposed_bytes_, std::move(done));
}

void Restitution::Learn(const std::string& bytes) {
  if (over()) return;
  restored_bytes_ = bytes;
  restored_ = ParseRecord(bytes);
  if (!restored_ || restored_->id != remembered_.id) {
    step_ = Step::kOver;
  } else if (step_ == Step::kGiveBack) {
    if (HasFactsOf(*restored_, restored_->Distinct(remembered_.facts_changed_in, remembered_.facts_stamp)) &&
        AccountsFor(*restored_, restored_->Distinct(remembered_.version, remembered_.stamp)))
      BeginWriteBack(*restored_);
  } else if (!restored_->Contains(began_in_)) {
    step_ = Step::kGiveBack;
  } else if (etcd_.restarts() != restarts_) {
    BeginWriteBack(*restored_);
  } else if (step_ == Step::kWriteBack) {
    proposed_bytes_.clear();
  } else if (step_ == Step::kAnnounce) {
    if (bytes != proposed_bytes_) return;
    KVTARN_LOG(kWarn, "gave back to etcd the Clears, quotas and Removes that this server remembered");
    step_ = Step::kOver;
  }
}

void Restitution::BeginWriteBack(const PoolRecord& restored) {
  step_ = Step::kWriteBack;
  began_in_ = restored.version;
  restarts_ = etcd_.restarts();
  proposed_bytes_.clear();
  writes_.WriteBack(restored, SharedVersion(remembered_, restored));
  KVTARN_LOG(kWarn, "etcd has lost writes; this server exits once it has put its own back",
             {"writes", writes_.unwritten()});
}

}  // namespace kvtarn::meta
