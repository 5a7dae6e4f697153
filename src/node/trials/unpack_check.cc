#include "node/trials/unpack_check.h"

#include "wire/convert.h"

namespace kvtarn::node {
namespace {

constexpr Duration kPatience = 30s;
constexpr uint32_t kPartsInATick = 8;
constexpr uint32_t kScratchBytes = 256 << 10;
// Such a version may be a later release's, whose objects this node cannot judge.
constexpr uint32_t kLatestLikelyVersion = 255;

}  // namespace

void UnpackCheck::Begin(Instant now, const Address& server, const wire::UnpackOrder& order) {
  const Object object = FromWire(order.object());
  if (check_ || !object.HasValidSize() || !object.is_packed() || object.member_bytes() > kMostBytes ||
      std::cmp_not_equal(order.pieces_size(), object.data_pieces) ||
      order.complaint().member() >= object.key_count())
    return;
  check_ = {.server = server,
            .order = order,
            .finding = order.complaint(),
            .give_up_at = now + kPatience,
            .stored = std::vector<std::byte>(size_t{object.stride()} * object.data_pieces)};
  check_->finding.clear_sums();
  ReadNextPiece(now);
}

void UnpackCheck::ReadNextPiece(Instant now) {
  Check& check = check_.value();
  const Object object = FromWire(check.order.object());
  const int piece = check.finding.sums_size();
  const wire::Location& source = check.order.pieces(piece);
  Transfer transfer{.node = source.node(),
                    .job = {.id = source.replica(),
                            .kind = wire::Job::REPAIR,
                            .began_at = now,
                            .lacking_bytes = object.stride()}};
  ReadPart& read = transfer.reads.emplace_back();
  *read.request.mutable_key() = check.order.object().key();
  read.request.set_replica(source.replica());
  read.request.set_offset(check.finding.member() * object.stride());
  read.request.set_length(object.stride());
  read.into = {std::span(check.stored).subspan(size_t{object.stride()} * piece, object.stride())};
  read.grid = object.grid();
  check.transfer =
      mover_.Start(std::move(transfer), [this, &check](Instant then, const std::vector<PartResult>& results) {
        check.transfer.reset();
        if (results.front().status != wire::OK) return check_.reset();
        ToWire(results.front().sum, check.finding.add_sums());
        check.finding.sums_size() < check.order.pieces_size() ? ReadNextPiece(then) : BeginToUnpack();
      });
}

void UnpackCheck::BeginToUnpack() {
  Check& check = check_.value();
  const Object object = FromWire(check.order.object());
  const auto stored = std::span(check.stored).first(object.member_bytes());
  const std::optional<pack::Header> header = pack::ReadHeader(stored);
  if (header && header->version > pack::kVersion && header->version <= kLatestLikelyVersion)
    return check_.reset();

  check.scratch.resize(kScratchBytes);
  Pieces raw;
  for (uint32_t at = 0; at < object.unpacked_bytes; at += kScratchBytes)
    raw.push_back(std::span(check.scratch).first(std::min(kScratchBytes, object.unpacked_bytes - at)));
  if (header) check.unpacker = pack::Unpacker::Open(*header, stored, raw);
  if (!check.unpacker) End(/*unpacks=*/false);
}

void UnpackCheck::Tick(Instant now) {
  if (!check_) return;
  Check& check = *check_;
  if (check.transfer && now >= check.give_up_at) mover_.Cancel(*check.transfer);
  if (!check.unpacker) return;
  const uint32_t end = std::min(check.parts_done + kPartsInATick, check.unpacker->part_count());
  while (check.parts_done < end) check.unpacker->UnpackPart(check.parts_done++);
  if (end == check.unpacker->part_count()) End(check.unpacker->Finish());
}

void UnpackCheck::End(bool unpacks) {
  if (!unpacks) *outbox_.To(check_.value().server).add_complaints() = check_.value().finding;
  check_.reset();
}

}  // namespace kvtarn::node
