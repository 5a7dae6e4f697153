// Gives a node its memory, and decides which images go into it and out of it.
//
// To refuse an image is not to delete it, since one mistake in a fleet's settings reaches every node. An
// image is deleted only if no start could use it, or as its node joins its pool, which makes it stale.
//
// A node learns its pool only from a metadata server, and that may start later. So a lone image is loaded at
// once if the node could write it again, and is put back if the pool turns out to be another. Not so if it
// is of an earlier format and the pool is seen to speak another protocol, whose release may yet need the
// image as it is; a node that stops then renews it only in the second half of its term. Any other image waits
// until the pool is known, or until it is about to expire, when no namesake can want it any more. It is
// pinned meanwhile, in case the node is paused just then. Of several images of that pool, the one that was
// used last is loaded.
#pragma once

#include <mutex>

#include "node/shell/memory/arena.h"
#include "node/shell/memory/image_signers.h"
#include "node/shell/memory/memory_image.h"
#include "node/shell/run.h"

namespace kvtarn::node {

// In every call, `kept` is what the memory holds.
class MemoryKeeper {
 public:
  // `on_keeping` is as NodeHooks::on_keeping_memory.
  MemoryKeeper(const NodeOptions& options, size_t drives, std::function<void()> on_keeping)
      : options_(options), drives_(drives), on_keeping_(std::move(on_keeping)) {}

  absl::Status Start(KeptMemory& kept);
  Arena& arena() { return *arena_; }
  ImageSigners& signers() { return signers_; }

  // Those whose images Start has found.
  std::vector<PoolId> Pools() const;

  // The node may join a pool if the first is true, or once the second has succeeded. That one blocks.
  // After it, only another call of it can make the node ready for another pool.
  bool IsReadyFor(PoolId pool) const;
  absl::Status PrepareFor(PoolId pool, KeptMemory& kept);

  // If the pool is still unknown at that time, which may be kNever, call the second. It blocks.
  Instant LastMomentToLoad() const;
  absl::Status LoadBeforeExpiry(KeptMemory& kept);

  // Call it while the node still has its port (memory_image.h). It waits for PrepareFor, and cancels a later
  // one. Returns whether the memory can be kept.
  bool BeginKeeping();
  // Does nothing unless that was true.
  void Keep(KeptMemory kept);

 private:
  struct Found {
    std::filesystem::path folder;
    ImageVerdict verdict;
    uint64_t bytes;
    std::chrono::nanoseconds written;
  };

  // With the tokens as they are now.
  ImageOwner Owner() const { return {options_.name, options_.identity.Tokens(), options_.born}; }
  absl::Status FindInOwnFolders();
  void FindUnderOtherAddresses();
  void SortWaiting(size_t from = 0);
  void PinFirst();
  bool MustRenewPinned() const;
  absl::Status Take(const Found& found, KeptMemory& kept);
  // Returns whether the image was still there.
  bool TakePinned(KeptMemory& kept);
  void Load(MemoryImage image, const ImageVerdict& verdict, KeptMemory& kept);
  absl::Status PutBack(KeptMemory& kept);
  void Touch(const KeptMemory& kept);

  const NodeOptions& options_;
  const size_t drives_;
  const std::function<void()> on_keeping_;
  ImageSigners signers_{options_.identity};
  std::unique_ptr<Arena> arena_;
  bool touched_ = false;
  bool has_prepared_ = false;
  bool waits_for_protocol_ = false;  // But for that, Start would have loaded the first image.
  std::vector<Found> waiting_;
  std::optional<MemoryImage> pinned_;  // The first of those.
  std::optional<ImageVerdict> loaded_;
  ImageOwner loaded_by_;

  std::mutex mutex_;
  bool stopping_ = false;
  std::optional<KeptMemory> renewed_;  // Loaded only to be saved again. The node never sees it.
  std::optional<MemoryImage> next_;
};

}  // namespace kvtarn::node
