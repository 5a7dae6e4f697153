#include "client/prompt_group.h"

#include "wire/convert.h"

namespace kvtarn::client {
namespace {

constexpr size_t kMissesRemembered = 4096;
constexpr uint32_t kLonePutsPerGroup = 64;

}  // namespace

void PromptMemory::NoteRead(std::span<const Key> keys, size_t cached) {
  if (cached == 0 || cached >= keys.size()) return;
  if (!misses_.insert_or_assign(keys[cached], PromptPosition{static_cast<uint32_t>(cached), keys[cached - 1]})
           .second)
    return;
  miss_order_.push_back(keys[cached]);
  if (miss_order_.size() <= kMissesRemembered) return;
  misses_.erase(miss_order_.front());
  miss_order_.pop_front();
}

void PromptMemory::Recall(std::span<const HashedKey> keys, PromptPosition& position) {
  // The caller may publish the whole prompt, and the head of that may have been missing for an earlier read.
  for (size_t i = keys.size(); i-- > 0;) {
    const auto miss = misses_.find(keys[i].key);
    if (miss == misses_.end()) continue;
    position.depth = miss->second.depth - std::min(miss->second.depth, static_cast<uint32_t>(i));
    position.parent = miss->second.parent;
    return;
  }
  if (keys.size() != 1) return;
  if (lone_puts_++ % kLonePutsPerGroup == 0) run_group_ = position.proposal;
  position.proposal = run_group_;
}

GroupSearch::GroupSearch(PendingRequests& pending_requests, PromptMemory& memory, PromptPosition position,
                         const Key& last_key, Instant now, Instant give_up_at, std::function<void()> wake)
    : pending_requests_(pending_requests),
      memory_(memory),
      position_(position),
      last_key_(last_key),
      give_up_at_(give_up_at) {
  if (!position_.parent) {
    group_ = position_.proposal;
    return;
  }
  // No leader knows a parent whose own publish is still asking. The same request will get the same answer.
  if (const auto earlier = memory_.searches_.find(*position_.parent); earlier != memory_.searches_.end())
    position_ = earlier->second;
  memory_.searches_[last_key_] = position_;

  const auto write = [this](uint64_t tag, wire::Message& batch) {
    wire::GroupRequest& request = *batch.add_group_requests();
    request.set_tag(tag);
    ToWire(*position_.parent, request.mutable_key());
    request.set_proposal(Raw(position_.proposal));
  };
  pending_request_ = pending_requests_.Ask(
      now, *position_.parent, write, [this, wake = std::move(wake)](Instant, Answer answer) {
        const auto* found = std::get_if<const wire::GroupAnswer*>(&answer);
        End(found != nullptr && (*found)->group() != 0 ? GroupId{(*found)->group()} : position_.proposal);
        wake();
      });
}

Instant GroupSearch::Poll(Instant now) {
  if (now >= give_up_at_) End(position_.proposal);
  return group_ ? kNever : give_up_at_;
}

void GroupSearch::End(GroupId group) {
  if (group_) return;
  group_ = group;
  pending_requests_.Withdraw(pending_request_);
  memory_.searches_.erase(last_key_);
}

}  // namespace kvtarn::client
