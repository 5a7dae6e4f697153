#include "node/right_of_way.h"

#include <algorithm>

namespace kvtarn::node {

RightOfWay::Transfer::~Transfer() {
  const std::lock_guard lock(way_.mutex_);
  way_.Move(*this, nullptr);
  way_.LetPutsGo(way_.latest_, nullptr);
}

RightOfWay::Restore::Restore(RightOfWay& way, Instant now) : Transfer(way, nullptr) {
  const std::lock_guard lock(way.mutex_);
  way.latest_ = std::max(way.latest_, now);
  way.Move(*this, &way.restores_, now);
}

void RightOfWay::Put::GiveWay() {
  const std::lock_guard lock(way_.mutex_);
  way_.Move(*this, &way_.waiting_puts_, patient_until_);
}

Duration RightOfWay::Put::Wait(Instant now) {
  const std::lock_guard lock(way_.mutex_);
  way_.latest_ = std::max(way_.latest_, now);
  way_.LetPutsGo(now, this);
  if (list_ == &way_.waiting_puts_ && now < patient_until_)
    return std::min(patient_until_ - now, kLongestClaim);
  way_.Move(*this, &way_.moving_puts_, now);
  return Duration::zero();
}

void RightOfWay::Move(Transfer& transfer, List* list, Instant time) {
  if (transfer.list_ != nullptr) transfer.list_->erase(transfer.place_);
  transfer.list_ = list;
  transfer.time_ = time;
  if (list == nullptr) return;
  const auto earlier =
      std::find_if(list->rbegin(), list->rend(), [&](auto* each) { return each->time_ <= time; });
  transfer.place_ = list->insert(earlier.base(), &transfer);
}

void RightOfWay::LetPutsGo(Instant now, const Transfer* asker) {
  for (List* moving : {&restores_, &moving_puts_}) {
    while (!moving->empty() && now - moving->front()->time_ >= kLongestClaim) Move(*moving->front(), nullptr);
  }
  while (!waiting_puts_.empty() && restores_.empty() && moving_puts_.size() < kPutsAtOnce) {
    Transfer& put = *waiting_puts_.front();
    Move(put, &moving_puts_, now);
    if (&put != asker) put.wake_();
  }
}

}  // namespace kvtarn::node
