#include "client/packing.h"

namespace kvtarn::client {

Packing::Packing(Mover& mover, const Layout& layout, const Put& put, Staging::Buffer memory, Instant due,
                 std::function<void(Instant now)> done)
    : mover_(mover), attempt_(*put.unpacked_attempt()), memory_(std::move(memory)) {
  Work work{.due = due, .borrows = Slice(put.keys().front()->bytes, 0, 1).front().data()};
  for (const PutKey* key : put.keys()) {
    const std::span<std::byte> stored =
        memory_->subspan(members_.size() * key->packed_bytes, key->packed_bytes);
    members_.emplace_back(pack::Packer(layout, key->bytes, stored));
    work.bytes += SizeOf(key->bytes);
  }
  const uint32_t parts_each = members_.front().packer.part_count();
  work.parts = members_.size() * parts_each;
  work.run = [this, parts_each](size_t part) { PackPart(part / parts_each, part % parts_each); };
  work_ = mover_.StartWork(std::move(work), [done = std::move(done)](Instant now, bool) { done(now); });
}

// Finishing copies bytes too, so the thread that ends a member's last part does it.
void Packing::PackPart(size_t member, uint32_t part) {
  Member& each = members_[member];
  each.packer.PackPart(part);
  if (--each.parts_left == 0 && !each.packer.Finish()) overflowed_ |= OnlyMember(member);
}

}  // namespace kvtarn::client
