#include "client/deliveries.h"

#include "base/parity.h"
#include "base/probe.h"
#include "pack/codec.h"
#include "pack/copy.h"

namespace kvtarn::client {
namespace {

constexpr uint64_t kBlocksOfPart = 4;
// So much may be out of callers' buffers at a time, and one object more. It is held only while it is
// unpacked.
constexpr uint64_t kMostMovedOutBytes = 16 << 20;

uint64_t PartBytes() { return kBlocksOfPart * BlockBytes(); }
size_t PartsOf(uint64_t bytes) { return (bytes + PartBytes() - 1) / PartBytes(); }

// The checksum of stored bytes that are all in memory. Its parts may be summed on several threads at once.
class StoredSum {
 public:
  StoredSum(const StoredForm& form, const ConstPieces& bytes)
      : form_(form),
        stride_(PieceBytes(form.size_bytes, form.data_pieces)),
        sums_(form.data_pieces * PartsOf(stride_)) {
    for (uint32_t piece = 0; piece < form.data_pieces; ++piece)
      AppendPiece(bytes, form.data_pieces, piece, padded_);
  }

  size_t part_count() const { return sums_.size(); }

  // With `copy`, the very bytes that it sums go to their places there.
  void SumPart(size_t part, const Pieces* copy) {
    const uint64_t within = part % PartsOf(stride_) * PartBytes();
    const uint64_t offset = part / PartsOf(stride_) * stride_ + within;
    const uint64_t length = std::min(PartBytes(), stride_ - within);
    PayloadSummer summer(uint64_t{form_.member} * stride_ + within, length, BlockGrid(stride_));
    uint64_t at = offset;
    for (const std::span<const std::byte> bytes : Slice(padded_, offset, length)) {
      const bool is_copied = copy != nullptr && at < form_.size_bytes;  // The padding is not.
      is_copied ? pack::CopyAndSum(bytes, Slice(*copy, at, bytes.size()), summer) : summer.Add(bytes);
      at += bytes.size();
    }
    sums_[part] = summer.sum();
  }

  bool Matches() const {
    std::array<Checksum, kMaxDataPieces> by_piece{};
    for (size_t part = 0; part < sums_.size(); ++part) by_piece[part / PartsOf(stride_)] += sums_[part];
    return ChecksumOf(std::span(by_piece).first(form_.data_pieces), form_.binding) == form_.checksum;
  }

 private:
  const StoredForm form_;
  const uint32_t stride_;
  ConstPieces padded_;
  std::vector<Checksum> sums_;
};

}  // namespace

struct Deliveries::Open {
  bool Prepare(const ProvedSums& proved);
  size_t part_count() const { return unpacker ? unpacker->part_count() : sum->part_count(); }
  void RunPart(size_t part);
  bool IsRight() const;
  const std::byte* first_byte() const { return Slice(delivery.into, 0, 1).front().data(); }

  Delivery delivery;
  Done done;
  Staging::Buffer moved_out = {};
  std::optional<pack::Header> header = {};
  std::optional<pack::Unpacker> unpacker = {};
  std::optional<StoredSum> sum = {};
  WorkId work{};
  bool cancelled = false;
};

// Packed bytes are read twice, to sum them and to unpack them, and may change in between. That is safe:
//   1. The sum is taken with the unpacker's private copy of the header, so it proves that copy to be the
//   writer's.
//   2. The header has the sum of the raw bytes, which the unpacker compares with those that it delivers.
bool Deliveries::Open::Prepare(const ProvedSums& proved) {
  ConstPieces stored = {delivery.from};
  if (delivery.form.is_packed()) {
    header = pack::ReadHeader(delivery.from);
    if (header) unpacker = pack::Unpacker::Open(*header, delivery.from, delivery.into);
    if (!unpacker) return false;
    if (delivery.landed_privately) return true;
    if (proved.Has(delivery.form.checksum, delivery.form.binding, header->raw_sum)) return true;
    stored = {std::as_bytes(std::span(&*header, 1)), delivery.from.subspan(pack::kHeaderBytes)};
  }
  sum.emplace(delivery.form, stored);
  return true;
}

// A part sums about the bytes that it then unpacks, so that it finds them in the cache.
void Deliveries::Open::RunPart(size_t part) {
  if (!unpacker) return sum->SumPart(part, &delivery.into);
  const auto first_sum = [&](size_t of) {
    return sum ? (of * sum->part_count() + part_count() - 1) / part_count() : 0;
  };
  for (size_t each = first_sum(part); each < first_sum(part + 1); ++each) sum->SumPart(each, nullptr);
  unpacker->UnpackPart(static_cast<uint32_t>(part));
}

bool Deliveries::Open::IsRight() const {
  return (!sum || sum->Matches() || KVTARN_MUTANT("delivery_trusts_its_source")) &&
         (!unpacker || unpacker->Finish() || KVTARN_MUTANT("raw_checksum_unchecked"));
}

Deliveries::Deliveries(Mover& mover, Staging& staging) : mover_(mover), staging_(staging) {}
Deliveries::~Deliveries() = default;

DeliveryId Deliveries::Start(Delivery delivery, Done done) {
  const StoredForm& form = delivery.form;
  KVTARN_CHECK(SizeOf(delivery.into) == (form.is_packed() ? form.unpacked_bytes : form.size_bytes));
  KVTARN_CHECK(delivery.from.size() == form.size_bytes || (delivery.from.empty() && form.is_packed()));
  const DeliveryId id{++last_id_};
  Open& open = *(open_[id] = std::make_unique<Open>(Open{std::move(delivery), std::move(done)}));
  if (open.delivery.from.empty()) {
    waiting_[id] = &open;
    MoveOutMore();
  } else {
    Run(id, open);
  }
  return id;
}

void Deliveries::Cancel(DeliveryId id) {
  const auto open = open_.find(id);
  if (open == open_.end()) return;
  open->second->cancelled = true;
  waiting_.erase(id) > 0 ? EndSoon(id, Delivered::kCancelled) : mover_.CancelWork(open->second->work);
}

void Deliveries::MoveOutMore() {
  while (!waiting_.empty() && moved_out_bytes_ < kMostMovedOutBytes) {
    const auto [id, open] = *waiting_.begin();
    waiting_.erase(id);
    open->moved_out = staging_.Take(open->delivery.form.size_bytes);
    open->moved_out ? MoveOut(id, *open) : EndSoon(id, Delivered::kNoMemory);
  }
}

void Deliveries::MoveOut(DeliveryId id, Open& open) {
  KVTARN_REACHED("packed_bytes_moved_out_of_their_buffer");
  const std::span<std::byte> to = *open.moved_out;
  moved_out_bytes_ += to.size();
  const auto copy = [&open, to](size_t part) {
    const uint64_t offset = part * PartBytes();
    auto next = to.subspan(offset).begin();
    for (const auto piece : Slice(open.delivery.into, offset, std::min(PartBytes(), to.size() - offset)))
      next = std::copy(piece.begin(), piece.end(), next);
  };
  open.work = mover_.StartWork({PartsOf(to.size()), to.size(), open.delivery.due, copy, open.first_byte()},
                               [this, id, &open, to](Instant now, bool) {
                                 open.delivery.from = to;
                                 open.cancelled ? End(now, id, Delivered::kCancelled) : Run(id, open);
                               });
}

void Deliveries::Run(DeliveryId id, Open& open) {
  if (!open.Prepare(proved_)) return EndSoon(id, Delivered::kBad);
  open.work = mover_.StartWork({open.part_count(), SizeOf(open.delivery.into), open.delivery.due,
                                std::bind_front(&Open::RunPart, &open), open.first_byte()},
                               [this, id, &open](Instant now, bool whole) {
                                 if (!whole) return End(now, id, Delivered::kCancelled);
                                 End(now, id, open.IsRight() ? Delivered::kGood : Delivered::kBad);
                               });
}

// Only the mover can make an event.
void Deliveries::EndSoon(DeliveryId id, Delivered result) {
  const WorkId work = mover_.StartWork({.run = [](size_t) {}},
                                       [this, id, result](Instant now, bool) { End(now, id, result); });
  mover_.CancelWork(work);
}

void Deliveries::End(Instant now, DeliveryId id, Delivered result) {
  const std::unique_ptr<Open> open = std::move(open_.extract(id).mapped());
  if (const StoredForm& form = open->delivery.form; result == Delivered::kGood && open->sum && open->header)
    proved_.Add(form.checksum, form.binding, open->header->raw_sum);
  if (open->moved_out) moved_out_bytes_ -= std::exchange(open->moved_out, nullptr)->size();
  MoveOutMore();
  open->done(now, result);
}

}  // namespace kvtarn::client
