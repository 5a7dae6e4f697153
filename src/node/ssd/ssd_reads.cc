#include "node/ssd/ssd_reads.h"

#include <absl/container/inlined_vector.h>

#include "base/check.h"
#include "base/probe.h"

namespace kvtarn::node {

class SsdReads::BufferHold final : public Store::Hold {
 public:
  BufferHold(SsdReads& reads, ReadJob job, DiskBuffer::Shared buffer)
      : reads_(reads), job_(job), buffer_(std::move(buffer)), since_(reads.now_) {
    ++reads_.held_;
    reads_.held_by_job_.Add(job_, 1);
    reads_.held_by_token_.Add(job_.party.token, 1);
  }
  ~BufferHold() override {
    --reads_.held_;
    buffer_.reset();
    reads_.LetGo(job_);
  }

  void Expose() override { buffer_->Expose(); }
  bool Recalled(Instant now) const override {
    return now - since_ >= reads_.longest_hold() && reads_.out_of_buffers_ &&
           reads_.awaiting_places_.total() > 0;
  }

 private:
  SsdReads& reads_;
  ReadJob job_;
  DiskBuffer::Shared buffer_;
  Instant since_;
};

class SsdReads::Read final : public Source {
 public:
  Read(SsdReads& reads, Pin pin, uint64_t offset, uint64_t length, ReadJob job, Store::Wake wake)
      : reads_(reads),
        name_(reads.opened_++),
        job_(job),
        pin_(std::move(pin)),
        wake_(std::move(wake)),
        next_(offset),
        end_(offset + length) {
    reads_.reads_.emplace(name_, this);
    reads_.places_.Add(name_, job.party);
    WantMore();
  }
  ~Read() override {
    Await(std::nullopt);
    reads_.reads_.erase(name_);
    reads_.held_up_.erase({job_, name_});
    reads_.places_.Remove(name_);
    if (!std::exchange(stretches_, {}).empty()) reads_.Fetch();
  }

  Slice Next(Instant now, uint64_t most) override {
    KVTARN_INVARIANT(next_ < end_);
    reads_.now_ = now;
    if (!reads_.MayHoldMore(job_)) return WaitForOwnBuffers();
    pulled_ = true;
    Slice slice = Take(most);
    reads_.places_.Pulled(name_, stretches_.empty() ? kNever : stretches_.front().came_at);
    if (WantMore() || !slice.bytes.empty()) reads_.Fetch();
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
    const size_t index = (offset - OffsetOf(0)) / stretch_bytes_;
    stretches_[index] = {buffer.value_or(nullptr), reads_.now_};
    if (index > 0 || !pulled_) return;
    reads_.places_.Pulled(name_, reads_.now_);
    if (awaits_) wake_();
    Await(std::nullopt);
  }

  void WakeIfAnswerChanged() const {
    if (Stalled() || InLine() != said_in_line_) wake_();
  }
  const Replica& replica() const { return pin_.replica(); }

 private:
  using Awaits = ReadQueue::Awaits;
  using Need = ReadPlaces::Need;

  struct Stretch {
    DiskBuffer::Shared buffer;  // Null until it has come, and if the drive gave an error.
    Instant came_at = kNever;
  };

  uint64_t OffsetOf(size_t stretch) const { return (next_ / stretch_bytes_ + stretch) * stretch_bytes_; }

  bool WantMore() {
    std::optional<Need> need;
    if (next_ < end_ && OffsetOf(stretches_.size()) < end_ && stretches_.size() < kMostAhead)
      need = !pulled_ ? Need::kOpened : (awaits_ && stretches_.empty() ? Need::kPulled : Need::kAhead);
    return reads_.places_.Want(name_, need);
  }

  Slice Take(uint64_t most) {
    if (stretches_.empty()) return WaitInLine();
    if (stretches_.front().buffer == nullptr) return WaitForDisk();
    Await(std::nullopt);
    const DiskBuffer::Shared& buffer = stretches_.front().buffer;
    const uint64_t length = std::min({most, end_ - next_, OffsetOf(1) - next_});
    Slice slice{.bytes = {buffer->bytes().subspan(next_ - OffsetOf(0), length)},
                .hold = std::make_unique<BufferHold>(reads_, job_, buffer),
                .stored_sum = replica().payload_sum,
                .lendable = reads_.held_ <= reads_.MostLent(),
                .scarce = reads_.held_ > kMostHeldAtLeisure * reads_.MostLent() / ReadPlaces::kPlaces};
    if (next_ + length == std::min(end_, OffsetOf(1))) {
      stretches_.erase(stretches_.begin());
      reads_.places_.Release(name_, 1);
    }
    next_ += length;
    return slice;
  }

  Slice WaitForOwnBuffers() {
    Await(std::nullopt);
    reads_.places_.Want(name_, std::nullopt);
    reads_.held_up_.try_emplace({job_, name_}, wake_);
    return {.in_line = reads_.held_by_job_.Of(job_) > 0};
  }

  Slice WaitInLine() {
    Await(Awaits::kPlace);
    if (Stalled()) return {.status = wire::BUSY};
    said_in_line_ = InLine();
    return {.in_line = said_in_line_};
  }

  // A line that moves is waited in, however long it is.
  Duration StoodFor() const {
    return reads_.now_ - std::max(waiting_since_, awaits_ == Awaits::kPlace ? reads_.fetched_at_ : Instant());
  }
  bool Stalled() const { return StoodFor() >= reads_.timing_.write_stall; }
  // At first, and while the line stands, the reader is told nothing, so that it tries another node.
  bool InLine() const {
    const Duration silence = 2 * reads_.timing_.node_heartbeat;
    return reads_.now_ - waiting_since_ >= silence && StoodFor() < silence;
  }

  Slice WaitForDisk() {
    Await(Awaits::kDisk);
    const bool failed = stretches_.front().came_at != kNever;
    said_in_line_ = false;
    if (!failed && !Stalled()) return {};
    // The recheck condemns the replica, or the whole disk, so that the key does not stay unreadable.
    KVTARN_REACHED("ssd_read_failed");
    reads_.suspect_(replica().id);
    return {.status = failed ? wire::DAMAGED : wire::BUSY, .unreadable = failed};
  }

  void Await(std::optional<Awaits> what) {
    if (awaits_ == what) return;
    if (awaits_) reads_.queue_.Leave(reads_.now_, *awaits_, job_, end_ - next_);
    if (awaits_ == Awaits::kPlace) reads_.awaiting_places_.Add(job_.party, -1);
    if (!awaits_) reads_.waiting_.emplace(name_, this);
    if (!what) reads_.waiting_.erase(name_);
    awaits_ = what;
    waiting_since_ = reads_.now_;
    if (awaits_) reads_.queue_.Join(reads_.now_, *awaits_, job_, end_ - next_);
    if (awaits_ == Awaits::kPlace) reads_.awaiting_places_.Add(job_.party, 1);
  }

  SsdReads& reads_;
  const Name name_;
  const ReadJob job_;
  const Pin pin_;
  const Store::Wake wake_;
  uint64_t next_;
  const uint64_t end_;
  const uint64_t stretch_bytes_ = reads_.disk_.stretch_bytes();
  absl::InlinedVector<Stretch, kMostAhead> stretches_;  // One for each of its places. The first has `next_`.
  bool pulled_ = false;
  bool said_in_line_ = false;
  std::optional<Awaits> awaits_;  // Set while its reader waits for it.
  Instant waiting_since_;
};

std::unique_ptr<Source> SsdReads::Open(Instant now, Pin pin, uint64_t offset, uint64_t length, ReadJob job,
                                       Store::Wake wake) {
  now_ = now;
  auto read = std::make_unique<Read>(*this, std::move(pin), offset, length, job, std::move(wake));
  Fetch();
  return read;
}

void SsdReads::Fetch() {
  // A stretch that has lost its place keeps its buffer until the drive has filled that.
  while (true) {
    out_of_buffers_ = disk_.free_buffers() == 0;
    if (out_of_buffers_ || at_disk_ == std::min(kMostAtDisk, places_.size())) return;
    const auto least = at_disk_ < kMostAtDisk / 2 ? ReadPlaces::Need::kOpened : ReadPlaces::Need::kPulled;
    const std::optional<ReadPlaces::Turn> turn = places_.Next(now_, least);
    if (!turn) return;
    if (turn->robbed) reads_.at(*turn->robbed)->Shorten();
    Read& read = *reads_.at(turn->name);
    const Replica& replica = read.replica();
    const uint64_t offset = read.Extend();
    const uint64_t length = std::min(disk_.stretch_bytes(), replica.object.piece_bytes() - offset);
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

// Many clients may share a token, and some be paused. So a job gets a fifth of what the others leave.
bool SsdReads::MayHoldMore(ReadJob job) const {
  const int64_t by_job = held_by_job_.Of(job);
  if (job.party.token == 0) return std::cmp_less_equal(by_job, disk_.free_buffers());
  const int64_t by_token = held_by_token_.Of(job.party.token);
  return 4 * by_job + by_token < kMostHeldByToken && std::cmp_less_equal(by_token, disk_.free_buffers());
}

void SsdReads::LetGo(ReadJob job) {
  held_by_job_.Add(job, -1);
  held_by_token_.Add(job.party.token, -1);
  // One buffer is of use to one read: of the same job if there is one, and otherwise of the token's next.
  const auto of_party = [&](auto it) { return it != held_up_.end() && it->first.first.party == job.party; };
  auto next = held_up_.lower_bound({job, 0});
  if (!of_party(next)) next = held_up_.lower_bound({{.party = job.party}, 0});
  if (of_party(next)) held_up_.extract(next).mapped()();
  if (out_of_buffers_) Fetch();
}

// A read that LetGo has woken may never take its buffer, since its connection may be stuck.
void SsdReads::WakeSomeHeldUp() {
  for (auto it = held_up_.begin(); it != held_up_.end();) {
    const Party party = it->first.first.party;
    int64_t room = kMostHeldByToken - (party.token == 0 ? 0 : held_by_token_.Of(party.token));
    while (room > 0 && it != held_up_.end() && it->first.first.party == party) {
      const ReadJob job = it->first.first;
      if (MayHoldMore(job)) {
        held_up_.extract(it).mapped()();
        --room;
      }
      it = held_up_.upper_bound({job, UINT64_MAX});
    }
    it = held_up_.upper_bound({{party, UINT64_MAX}, UINT64_MAX});
  }
}

// Parties take turns, so one with far less than its share of the line for places does not wait in that.
bool SsdReads::Sheds(Duration waited, Party reader) {
  const auto parties = static_cast<int64_t>(awaiting_places_.owners());
  return queue_.Sheds(waited,
                      /*has_place=*/2 * parties * awaiting_places_.Of(reader) <= awaiting_places_.total());
}

void SsdReads::Tick(Instant now) {
  now_ = now;
  queue_.Tick(now);
  if (now >= trim_at_) {
    trim_at_ = now + 1s;
    disk_.TrimBuffers();
  }
  Fetch();
  for (const auto& [name, read] : waiting_) read->WakeIfAnswerChanged();
  WakeSomeHeldUp();
}

}  // namespace kvtarn::node
