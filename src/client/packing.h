// Packs the keys of one Put into the staging, end to end, on the mover's threads.
#pragma once

#include <atomic>
#include <deque>

#include "client/put.h"
#include "pack/codec.h"

namespace kvtarn::client {

// It reads the caller's buffers, and must be kept, until `done` has been called.
class Packing {
 public:
  // For the Put's unpacked_attempt. `memory` has its size.
  Packing(Mover& mover, const Layout& layout, const Put& put, Staging::Buffer memory, Instant due,
          std::function<void(Instant now)> done);
  Packing(const Packing&) = delete;

  // Makes `done` come promptly. What it has made is then of no use.
  void Cancel() { mover_.CancelWork(work_); }

  uint64_t attempt() const { return attempt_; }
  const Staging::Buffer& memory() const { return memory_; }
  MemberSet overflowed() const { return overflowed_; }

 private:
  struct Member {
    explicit Member(pack::Packer its_packer) : packer(std::move(its_packer)) {}

    pack::Packer packer;
    std::atomic<uint32_t> parts_left = packer.part_count();
  };

  void PackPart(size_t member, uint32_t part);

  Mover& mover_;
  const uint64_t attempt_;
  const Staging::Buffer memory_;
  std::deque<Member> members_;
  std::atomic<MemberSet> overflowed_ = 0;
  WorkId work_{};
};

}  // namespace kvtarn::client
