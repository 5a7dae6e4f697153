// A fixed set of aligned buffers, through which every byte to or from the SSD passes. It bounds the memory
// that the tier uses, and the depth of the disk's queue.
//
// It is also how many readers of one chunk share one disk read. A buffer that is read into gets a label,
// which says what part of which replica it holds. Whoever wants the same part finds that buffer, whether the
// disk is still filling it, another reader is sending it, or it has just been given back: free buffers keep
// their bytes and are reused oldest first. A replica never changes and its id is never reused, so a label
// cannot go stale. The disk may have returned bad bytes, though, so a label lasts only a second, and no
// longer than Forget.
#pragma once

#include <absl/status/status.h>

#include <deque>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "base/time.h"

namespace kvtarn::node {

// Thread-safe.
class Staging : public std::enable_shared_from_this<Staging> {
 public:
  static constexpr uint64_t kBufferBytes = 512 * 1024;
  // A replica, and an offset in it that is a multiple of kBufferBytes.
  using Label = std::pair<ReplicaId, uint64_t>;

  class Slot;
  // Goes back when its last owner lets go.
  using Buffer = std::shared_ptr<Slot>;
  using Receiver = std::function<void(Buffer)>;

  class Slot {
   public:
    std::byte* data() const { return data_; }
    // The read into this buffer has ended.
    void Filled(absl::Status result);
    // How it ended; or nothing yet, and then `wake`, if there is one, is called when it has.
    std::optional<absl::Status> Result(std::function<void()> wake = nullptr);

   private:
    friend class Staging;

    std::byte* data_ = nullptr;
    std::mutex mutex_;  // Guards the next two.
    std::optional<absl::Status> result_;
    std::vector<std::function<void()>> waiters_;

    // Guarded by the Staging's mutex.
    std::weak_ptr<Slot> lent_;
    std::optional<std::list<Slot*>::iterator> free_at_;
    std::optional<Label> label_;
    Instant labelled_at_;
  };

  Staging(size_t buffers, size_t reserve);

  // For one who holds no buffer: hands one over in turn, at once or on any thread, unless the receiver has
  // gone by then. False if too many are waiting already.
  bool Request(const std::shared_ptr<Receiver>& receiver);
  // For working ahead. Null if only the reserve is left, so that a few slow readers cannot hold everything.
  Buffer TakeSpare();
  bool HasSpare();

  // The caller is about to read this into its buffer, and will call Filled.
  void SetLabel(const Buffer& buffer, const Label& label, Instant now);
  // The buffer that holds this, or is being filled with it. Null if there is none.
  Buffer Find(const Label& label, Instant now);
  // The next reads of this replica go to the disk.
  void Forget(ReplicaId replica);

 private:
  Buffer Lend(Slot& slot);
  Buffer LendBlank();
  void GiveBack(Slot& slot);
  void Unlabel(Slot& slot);
  void RecycleExpired(Instant now);

  const size_t reserve_;
  const std::unique_ptr<std::byte, void (*)(void*)> memory_;
  std::vector<Slot> slots_;
  std::mutex mutex_;
  std::list<Slot*> free_;  // Those without a label, and then the others, the longest free first.
  std::map<Label, Slot*> labelled_;
  std::deque<std::weak_ptr<Receiver>> waiting_;
};

}  // namespace kvtarn::node
