#include "node/ssd/ssd_reads.h"

#include <absl/container/inlined_vector.h>

#include "base/check.h"
#include "base/probe.h"

namespace kvtarn::node {

class SsdReads::BufferHold final : public Store::Hold {
 public:
  BufferHold(SsdReads& reads, uint64_t token, DiskBuffer::Shared buffer)
      : reads_(reads), token_(token), buffer_(std::move(buffer)) {
    if (token_ != 0) ++reads_.held_by_token_[token_];
  }
  ~BufferHold() override {
    if (token_ != 0) reads_.LetGo(token_);
  }

  void Expose() override { buffer_->Expose(); }

 private:
  SsdReads& reads_;
  uint64_t token_;
  DiskBuffer::Shared buffer_;
};

class SsdReads::Read final : public Source {
 public:
  Read(SsdReads& reads, Pin pin, uint64_t offset, uint64_t length, Party reader, Store::Wake wake)
      : reads_(reads),
        name_(reads.opened_++),
        token_(reader.token),
        pin_(std::move(pin)),
        wake_(std::move(wake)),
        next_(offset),
        end_(offset + length) {
    reads_.reads_.emplace(name_, this);
    reads_.places_.Add(name_, reader);
    WantMore();
  }
  ~Read() override {
    Await(std::nullopt);
    reads_.reads_.erase(name_);
    reads_.places_.Remove(name_);
    if (!stretches_.empty()) reads_.Fetch();
  }

  Slice Next(Instant now, uint64_t most) override {
    KVTARN_INVARIANT(next_ < end_);
    reads_.now_ = now;
    pulled_ = true;
    Slice slice = Take(most);
    reads_.places_.Pulled(name_, stretches_.empty() ? kNever : stretches_.front().came_at);
    WantMore();
    reads_.Fetch();
    return slice;
  }

  // It has been given a place. Returns the offset of the stretch that is to fill it.
  uint64_t Extend() {
    stretches_.emplace_back();
    if (awaits_ && stretches_.size() == 1) Await(Awaits::kDisk);
    WantMore();
    return OffsetOf(stretches_.size() - 1);
  }

  // It has lost a place. Unless its reader waits for that stretch, it asks for none until it is pulled again.
  void Shorten() {
    stretches_.pop_back();
    if (!awaits_ || !stretches_.empty()) return;
    Await(Awaits::kPlace);
    WantMore();
  }

  void Fill(uint64_t offset, const absl::StatusOr<DiskBuffer::Shared>& buffer) {
    if (offset < OffsetOf(0) || offset >= OffsetOf(stretches_.size())) return;
    const size_t index = (offset - OffsetOf(0)) / StretchBytes();
    stretches_[index] = {buffer.value_or(nullptr), reads_.now_};
    if (index > 0 || !pulled_) return;
    reads_.places_.Pulled(name_, reads_.now_);
    WakeIfWaiting();
    Await(std::nullopt);
  }

  void WakeIfWaiting() const {
    if (awaits_) wake_();
  }
  const Replica& replica() const { return pin_.replica(); }

 private:
  using Awaits = ReadQueue::Awaits;
  using Need = ReadPlaces::Need;

  struct Stretch {
    DiskBuffer::Shared buffer;  // Null until it has come, and if the drive gave an error.
    Instant came_at = kNever;
  };

  uint64_t OffsetOf(size_t stretch) const { return (next_ / StretchBytes() + stretch) * StretchBytes(); }

  void WantMore() {
    std::optional<Need> need;
    if (next_ < end_ && OffsetOf(stretches_.size()) < end_ && stretches_.size() < kMostAhead)
      need = !pulled_ ? Need::kOpened : (awaits_ && stretches_.empty() ? Need::kPulled : Need::kAhead);
    reads_.places_.Want(name_, need);
  }

  Slice Take(uint64_t most) {
    if (stretches_.empty() || !reads_.MayHoldMore(token_)) return WaitInLine();
    if (stretches_.front().buffer == nullptr) return WaitForDisk();
    Await(std::nullopt);
    const DiskBuffer::Shared& buffer = stretches_.front().buffer;
    const uint64_t length = std::min({most, end_ - next_, OffsetOf(1) - next_});
    Slice slice{.bytes = {buffer->bytes().subspan(next_ - OffsetOf(0), length)},
                .hold = std::make_unique<BufferHold>(reads_, token_, buffer),
                .stored_sum = replica().payload_sum,
                .lendable = true,
                .scarce = true};
    if (next_ + length == std::min(end_, OffsetOf(1))) {
      stretches_.erase(stretches_.begin());
      reads_.places_.Release(name_, 1);
    }
    next_ += length;
    return slice;
  }

  // A line that moves is waited in, however long it is. At first, and while the line stands, the reader is
  // told nothing, so that it tries another node.
  Slice WaitInLine() {
    Await(Awaits::kPlace);
    const Duration waited = reads_.now_ - waiting_since_;
    const Duration stood = std::min(waited, reads_.now_ - reads_.fetched_at_);
    if (stood >= reads_.timing_.write_stall) return {.status = wire::BUSY};
    const Duration silence = 2 * reads_.timing_.node_heartbeat;
    return {.in_line = waited >= silence && stood < silence};
  }

  Slice WaitForDisk() {
    Await(Awaits::kDisk);
    const bool failed = stretches_.front().came_at != kNever;
    if (!failed && reads_.now_ - waiting_since_ < reads_.timing_.write_stall) return {};
    // The recheck condemns the replica, or the whole disk, so that the key does not stay unreadable.
    KVTARN_REACHED("ssd_read_failed");
    reads_.suspect_(replica().id);
    return {.status = failed ? wire::DAMAGED : wire::BUSY, .unreadable = failed};
  }

  void Await(std::optional<Awaits> what) {
    if (awaits_ == what) return;
    if (awaits_) reads_.queue_.Leave(reads_.now_, *awaits_, end_ - next_);
    if (awaits_ == Awaits::kPlace) reads_.in_line_.erase({token_, name_});
    awaits_ = what;
    waiting_since_ = reads_.now_;
    if (awaits_) reads_.queue_.Join(reads_.now_, *awaits_, end_ - next_);
    if (awaits_ == Awaits::kPlace) reads_.in_line_.emplace(std::pair(token_, name_), this);
  }

  SsdReads& reads_;
  const Name name_;
  const uint64_t token_;
  const Pin pin_;
  const Store::Wake wake_;
  uint64_t next_;
  const uint64_t end_;
  absl::InlinedVector<Stretch, kMostAhead> stretches_;  // One for each of its places. The first has `next_`.
  bool pulled_ = false;
  std::optional<Awaits> awaits_;  // Set while its reader waits for it.
  Instant waiting_since_;
};

std::unique_ptr<Source> SsdReads::Open(Instant now, Pin pin, uint64_t offset, uint64_t length, Party reader,
                                       Store::Wake wake) {
  now_ = now;
  auto read = std::make_unique<Read>(*this, std::move(pin), offset, length, reader, std::move(wake));
  Fetch();
  return read;
}

void SsdReads::Fetch() {
  while (at_disk_ < kMostAtDisk) {
    const auto least = at_disk_ < kMostAtDisk / 2 ? ReadPlaces::Need::kOpened : ReadPlaces::Need::kPulled;
    const std::optional<ReadPlaces::Turn> turn = places_.Next(now_, least);
    if (!turn) return;
    if (turn->robbed) reads_.at(*turn->robbed)->Shorten();
    Read& read = *reads_.at(turn->name);
    const Replica& replica = read.replica();
    const uint64_t offset = read.Extend();
    const uint64_t length = std::min(StretchBytes(), replica.object.piece_bytes() - offset);
    ++at_disk_;
    disk_.Read(replica.id, replica.extents, offset, length,
               [this, name = turn->name, offset, length, operation = health_.Begin()](
                   Instant now, const absl::StatusOr<DiskBuffer::Shared>& buffer) {
                 health_.Forget(operation);
                 queue_.Delivered(length);
                 now_ = fetched_at_ = now;
                 Fetched(name, offset, buffer);
               });
  }
}

void SsdReads::Fetched(Name name, uint64_t offset, const absl::StatusOr<DiskBuffer::Shared>& buffer) {
  --at_disk_;
  if (const auto read = reads_.find(name); read != reads_.end()) read->second->Fill(offset, buffer);
  Fetch();
}

bool SsdReads::MayHoldMore(uint64_t token) const {
  const auto held = held_by_token_.find(token);
  return held == held_by_token_.end() || held->second < kMostHeldByToken;
}

void SsdReads::LetGo(uint64_t token) {
  if (!MayHoldMore(token)) {
    for (auto it = in_line_.lower_bound({token, 0}); it != in_line_.end() && it->first.first == token; ++it)
      it->second->WakeIfWaiting();
  }
  if (--held_by_token_.at(token) == 0) held_by_token_.erase(token);
}

bool SsdReads::Sheds(Duration waited, Party reader) {
  const auto first = in_line_.lower_bound({reader.token, 0});
  return queue_.Sheds(waited, /*has_place=*/first == in_line_.end() || first->first.first != reader.token);
}

void SsdReads::Tick(Instant now) {
  now_ = now;
  queue_.Tick(now);
  Fetch();
  for (const auto& [name, read] : reads_) read->WakeIfWaiting();
}

}  // namespace kvtarn::node
