#include "meta/control/restitution.h"

#include "base/log.h"
#include "meta/control/give_back.h"

namespace kvtarn::meta {
namespace {

constexpr Duration kPatience = 10s;
constexpr Duration kPause = 20ms;

}  // namespace

Restitution::Restitution(Instant now, const PoolRecord& remembered, Etcd& etcd, RecentWrites& writes,
                         Random& random)
    : remembered_(remembered), etcd_(etcd), writes_(writes), random_(random), give_up_at_(now + kPatience) {}

Instant Restitution::Poll(Instant now) {
  if (over()) return kNever;
  if (step_ == Step::kWriteBack) {
    writes_.Poll(now);
    if (std::exchange(unwritten_, writes_.unwritten()) != writes_.unwritten()) give_up_at_ = now + kPatience;
    if (unwritten_ == 0) step_ = Step::kAnnounce;
  } else if (!calling_ && now >= next_call_) {
    next_call_ = now + kPause;
    Call();
  }
  if (now >= give_up_at_) {
    KVTARN_LOG(kError, "could not give back to etcd all that it has lost; repeat the recent Removes");
    step_ = Step::kOver;
  }
  return now + kPause;
}

void Restitution::Call() {
  calling_ = true;
  Etcd::Done done = [this](Instant, const std::optional<std::string>& bytes) {
    calling_ = false;
    if (bytes) Learn(*bytes);
  };
  if (!restored_) return etcd_.Read(std::move(done));
  PoolRecord next = *restored_;
  next.BeginEra(random_.Next(), remembered_.version);
  GiveBack(Renumbered(remembered_, *restored_), next);
  next.Succeed(*restored_);
  proposed_bytes_ = Serialize(next);
  etcd_.Swap(restored_bytes_, proposed_bytes_, std::move(done));
}

void Restitution::Learn(const std::string& bytes) {
  restored_bytes_ = bytes;
  restored_ = ParseRecord(bytes);
  if (!restored_ || restored_->id != remembered_.id) {
    step_ = Step::kOver;
  } else if (step_ == Step::kAnnounce) {
    if (bytes != proposed_bytes_) return;
    KVTARN_LOG(kWarn, "gave back to etcd the Clears, quotas and Removes that this server remembered");
    step_ = Step::kOver;
  } else if (HasFactsOf(*restored_,
                        restored_->Distinct(remembered_.facts_changed_in, remembered_.facts_stamp)) &&
             AccountsFor(*restored_, restored_->Distinct(remembered_.version, remembered_.stamp))) {
    step_ = Step::kWriteBack;
    writes_.WriteBack(*restored_);
  }
}

}  // namespace kvtarn::meta
