// The aligned buffers through which every byte to or from the SSD passes. Their users take one only while
// there is room (ssd/ssd_reads.h). Of those not in use, only a fixed number keep their memory for long.
//
// It is also how many readers of one chunk share one disk read. A buffer that is read into gets a label,
// which says what part of which replica it holds. Whoever wants the same part finds that buffer, whether the
// disk is still filling it, another reader is sending it, or it has just been given back: free buffers keep
// their bytes and are reused oldest first. A replica never changes and its id is never reused, so a label
// cannot go stale. The disk may have returned bad bytes, though, so a label lasts only a second, and no
// longer than Forget.
#pragma once

#include <absl/status/status.h>

#include <atomic>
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
#include "node/shell/memory/arena.h"
#include "node/ssd/disk.h"

namespace kvtarn::node {

// Thread-safe.
class Staging : public std::enable_shared_from_this<Staging> {
 public:
  static constexpr uint64_t kBufferBytes = 2 * kBlockBytes;  // Of the longest stretch.
  // A replica, and an offset in it that is a multiple of a buffer's size.
  using Label = std::pair<ReplicaId, uint64_t>;

  class Slot;
  // Goes back when its last owner lets go.
  using Buffer = std::shared_ptr<Slot>;

  class Slot final : public DiskBuffer {
   public:
    std::byte* data() const { return bytes_.data(); }
    std::span<const std::byte> bytes() const override { return bytes_; }
    void Expose() override { exposed_ = true; }
    // The read into this buffer has ended.
    void Filled(const absl::Status& result);
    // How it ended; or nothing yet, and then `then`, if there is one, is called by the thread that ends it.
    std::optional<absl::Status> Result(std::function<void(const absl::Status&)> then = nullptr);

   private:
    friend class Staging;

    std::span<std::byte> bytes_;
    bool in_first_arena_ = false;
    std::atomic<bool> exposed_ = false;
    std::mutex mutex_;  // Guards the next two.
    std::optional<absl::Status> result_;
    std::vector<std::function<void(const absl::Status&)>> waiters_;

    // Guarded by the Staging's mutex.
    std::weak_ptr<Slot> lent_;
    std::optional<std::list<Slot*>::iterator> free_at_;
    std::optional<Label> label_;
    Instant labelled_at_;
  };

  explicit Staging(size_t kept_buffers, uint64_t buffer_bytes = kBufferBytes)
      : kept_buffers_(kept_buffers), buffer_bytes_(buffer_bytes) {}

  size_t kept_buffers() const { return kept_buffers_; }
  uint64_t buffer_bytes() const { return buffer_bytes_; }
  // How many more may be in use at once.
  size_t room() const { return most_buffers_ - std::min<size_t>(most_buffers_, in_use_); }
  Buffer Take();

  // Frees the memory of all but the kept buffers, unless they have been too few since the last call.
  void Trim();
  // So many more count as kept. If that is fewer than before, those that are free go at once.
  void SetSpare(size_t buffers);
  // No more than so many are to have memory, in use or not.
  void SetMost(size_t buffers);

  // The caller is about to read this into its buffer, and will call Filled.
  void SetLabel(const Buffer& buffer, const Label& label, Instant now);
  // The buffer that holds this, or is being filled with it. Null if there is none.
  Buffer Find(const Label& label, Instant now);
  // The next reads of this replica go to the disk.
  void Forget(ReplicaId replica);

 private:
  Buffer Lend(Slot& slot);
  void Grow();
  void GiveBack(Slot& slot);
  void StripSurplus();
  void Strip(Slot& slot);
  void Unlabel(Slot& slot);
  void RecycleExpired(Instant now);

  const size_t kept_buffers_;
  const uint64_t buffer_bytes_;
  std::atomic<size_t> most_buffers_ = SIZE_MAX;
  std::atomic<size_t> in_use_ = 0;
  std::mutex mutex_;
  size_t spare_buffers_ = 0;
  std::vector<std::unique_ptr<Arena>> arenas_;
  std::deque<Slot> slots_;
  std::vector<Slot*> bare_;  // They have no pages, and are neither free nor lent.
  std::list<Slot*> free_;    // Those without a label, and then the others, the longest free first.
  std::map<Label, Slot*> labelled_;
  bool crowded_ = false;  // More than the kept buffers have been lent since the last Trim.
};

}  // namespace kvtarn::node
