// Leaves near copies of what one publish has stored. They are copied from the caller's buffers or the
// staging, so the publish must not end before this is idle.
#pragma once

#include "client/near/near_slots.h"
#include "client/put.h"

namespace kvtarn::client {

class NearOffers {
 public:
  NearOffers(Context& context, Instant deadline, std::function<void()> wake)
      : context_(context), deadline_(deadline), wake_(std::move(wake)) {}

  // Only after `stored`. After `exists` or `unknown` the pool may hold other bytes.
  void Add(StoredChunk chunk) { new_.push_back(std::move(chunk)); }
  // Returns when it next wants to be polled.
  Instant Poll(Instant now);
  // Makes it idle promptly, and for good.
  void Stop();
  bool idle() const { return new_.empty() && offers_.empty(); }

 private:
  struct Offer {
    StoredChunk chunk;
    std::span<std::byte> slot = {};
    std::optional<WorkId> copy = {};
  };

  void OnSlot(size_t index, NearSlots::Answer answer, std::span<std::byte> slot);
  void Copy(Instant now, size_t index, Offer& offer);
  void End(size_t index);

  Context& context_;
  const Instant deadline_;
  const std::function<void()> wake_;

  std::vector<StoredChunk> new_;
  std::map<size_t, Offer> offers_;  // By the key's depth in its prompt.
  std::vector<size_t> to_copy_;
  std::optional<NearSlots> slots_;
  bool stopped_ = false;
};

}  // namespace kvtarn::client
