#include "net/stint_mail.h"

#include <absl/container/inlined_vector.h>

#include "base/check.h"
#include "wire/frame.h"

namespace kvtarn::net {
namespace {

// The end of a stall releases in one turn all the answers that were held.
void SplitLastFrame(size_t begin, std::string& frames) {
  wire::Message batch;
  std::string_view last = std::string_view(frames).substr(begin);
  const wire::FrameState state = wire::TakeFrame(last, UINT32_MAX, batch);
  KVTARN_CHECK(state == wire::FrameState::kComplete);
  frames.resize(begin);
  wire::AppendFrames(batch, wire::kMaxFrameBytes / 8, frames);
}

}  // namespace

void StintMail::Encode(size_t stint, Outbox& outbox, const absl::flat_hash_map<Address, LinePtr>& lines) {
  for (const auto& [peer, batch] : outbox.Take()) {
    if (const auto found = lines.find(peer); found != lines.end()) Add(stint, *found->second, *batch);
  }
}

void StintMail::Add(size_t stint, const Line& line, wire::Message& batch) {
  auto& [parts, bytes] = bags_[stint];
  line.rights.Sign(batch);
  const size_t begin = bytes.size();
  batch.AppendToString(&bytes);
  parts.push_back({line.id, stint, begin, bytes.size() - begin, line.io_thread});
}

void StintMail::Join(absl::FunctionRef<Shipment&(size_t)> shipment_of) {
  for (const Bag& bag : bags_) parts_.insert(parts_.end(), bag.parts.begin(), bag.parts.end());
  if (parts_.empty()) return;
  std::ranges::sort(parts_);
  for (auto part = parts_.begin(); part != parts_.end();) {
    auto& [parcels, frames] = shipment_of(part->io_thread);
    const uint64_t line = part->line;
    absl::InlinedVector<std::string_view, 8> encoded;
    for (; part != parts_.end() && part->line == line; ++part)
      encoded.push_back(std::string_view(bags_[part->stint].bytes).substr(part->begin, part->size_bytes));
    const size_t before = frames.size();
    wire::AppendFrame(encoded, frames);
    if (frames.size() - before > wire::kMaxFrameBytes) SplitLastFrame(before, frames);
    parcels.push_back({line, frames.size() - before});
  }
  parts_.clear();
  for (Bag& bag : bags_) {
    bag.parts.clear();
    bag.bytes.clear();
  }
}

}  // namespace kvtarn::net
