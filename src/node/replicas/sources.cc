#include "node/replicas/sources.h"

#include "node/replicas/erased_members.h"

namespace kvtarn::node {
namespace {

class Refusal final : public Source {
 public:
  Refusal(wire::TransferStatus status, bool unreadable) : status_(status), unreadable_(unreadable) {}
  Slice Next(Instant /*now*/, uint64_t /*most*/) override {
    return {.status = status_, .unreadable = unreadable_};
  }

 private:
  wire::TransferStatus status_;
  bool unreadable_;
};

class MemoryHold final : public Store::Hold {
 public:
  explicit MemoryHold(Pin pin) : pin_(std::move(pin)) {}
  void Expose() override { pin_.replica().exposed = true; }

 private:
  Pin pin_;
};

class MemorySource final : public Source {
 public:
  MemorySource(ReplicaTable& table, Replica& replica, uint64_t offset, uint64_t length)
      : table_(table), pin_(table, replica), next_(offset), end_(offset + length) {}

  Slice Next(Instant /*now*/, uint64_t most) override {
    const uint64_t length = std::min(most, end_ - next_);
    return SliceOfMemory(table_, pin_.replica(), std::exchange(next_, next_ + length), length);
  }

 private:
  ReplicaTable& table_;
  Pin pin_;
  uint64_t next_;
  uint64_t end_;
};

class MaskedSource final : public Source {
 public:
  MaskedSource(std::unique_ptr<Source> source, const Replica& replica, uint64_t offset)
      : source_(std::move(source)), run_(replica.object), erased_(replica.erased), next_(offset) {}

  Slice Next(Instant now, uint64_t most) override {
    Slice slice = source_->Next(now, most);
    const ConstPieces stored = std::exchange(slice.bytes, {});
    const uint64_t begin = next_, end = begin + SizeOf(stored);
    const auto keep_until = [&](uint64_t until) {
      for (const auto piece : kvtarn::Slice(stored, next_ - begin, until - next_))
        slice.bytes.push_back(piece);
      next_ = until;
    };
    for (const Extent& range : RangesOfMembers(run_, erased_, {begin, end - begin})) {
      keep_until(range.offset);
      AppendZeros(slice.bytes, range.length);
      next_ += range.length;
    }
    keep_until(end);
    return slice;
  }

 private:
  std::unique_ptr<Source> source_;
  Object run_;
  MemberSet erased_;
  uint64_t next_;
};

}  // namespace

std::unique_ptr<Source> WithoutErased(std::unique_ptr<Source> source, const Replica& replica,
                                      uint64_t offset) {
  if (replica.erased == 0) return source;
  return std::make_unique<MaskedSource>(std::move(source), replica, offset);
}

std::unique_ptr<Source> RefuseRead(wire::TransferStatus status, bool unreadable) {
  return std::make_unique<Refusal>(status, unreadable);
}

bool HasPasses(const wire::Read& request, const Object& object) {
  if (!object.is_run()) return true;
  const uint64_t end = uint64_t{request.offset()} + request.length();
  MemberSet lacking = FirstMembers((end + object.stride() - 1) / object.stride()) &
                      ~FirstMembers(request.offset() / object.stride());
  for (const wire::Pass& pass : request.passes()) {
    if (ObjectId{pass.object_id()} == object.id) lacking &= ~pass.members();
  }
  return lacking == 0;
}

std::unique_ptr<Source> ReadMemory(ReplicaTable& table, Replica& replica, uint64_t offset, uint64_t length) {
  return std::make_unique<MemorySource>(table, replica, offset, length);
}

Source::Slice SliceOfMemory(ReplicaTable& table, Replica& replica, uint64_t offset, uint64_t length) {
  Pin pin(table, replica);
  ConstPieces bytes = AsConst(pin.bytes(offset, length));
  return {.bytes = std::move(bytes),
          .hold = std::make_unique<MemoryHold>(std::move(pin)),
          .stored_sum = replica.payload_sum,
          .lendable = true};
}

}  // namespace kvtarn::node
