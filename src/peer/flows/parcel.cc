#include "peer/flows/parcel.h"

#include <array>
#include <utility>

#include "base/check.h"

namespace kvtarn::flows {
namespace {

// Of one call to a sink. Copied bytes should still be in the cache when they are summed, and whoever stops a
// flow waits for the call.
constexpr uint64_t kMostCopiedBytes = 2 * kBlockBytes;
constexpr uint64_t kMostLentBytes = 8 * kBlockBytes;
constexpr size_t kMostPieces = 64;

std::span<const std::byte> Zeros(uint64_t most) {
  static std::array<std::byte, kBlockBytes> zeros;
  return std::span(zeros).first(std::min<uint64_t>(most, zeros.size()));
}

}  // namespace

FrameParcel::FrameParcel(std::string header, std::vector<Cargo> cargo)
    : header_(std::move(header)), cargo_(std::move(cargo)), left_(header_.size()) {
  runs_.reserve(1 + cargo_.size());
  runs_.push_back({.bytes = std::as_bytes(std::span(header_))});
  for (const Cargo& entry : cargo_) {
    for (const auto piece : entry.bytes) {
      if (!piece.empty())
        runs_.push_back({.bytes = piece, .lending = entry.lending, .supply = entry.supply.get()});
      left_ += piece.size();
    }
  }
}

// A block of it, however many runs that takes, so that scattered bytes cost no more system calls.
void FrameParcel::MakeParity(std::span<Run> runs) {
  ConstPieces inputs;
  uint64_t left = kBlockBytes;
  for (const Run& run : runs) {
    if (run.supply != runs.front().supply || left == 0) break;
    left -= inputs.emplace_back(run.bytes.first(std::min<uint64_t>(run.bytes.size(), left))).size();
  }
  std::span<const std::byte> parity = runs.front().supply->parity->Apply(inputs);
  for (size_t i = 0; i < inputs.size(); ++i) {
    runs[i].parity = parity.first(inputs[i].size());
    parity = parity.subspan(inputs[i].size());
  }
}

std::span<const std::byte> FrameParcel::Offer(std::span<Run> runs, uint64_t most) {
  Run& run = runs.front();
  const auto bytes = run.bytes.first(std::min<uint64_t>(run.bytes.size(), most));
  if (run.supply == nullptr) return bytes;
  run.entered = run.supply->gate.Enter();
  if (!run.entered) return Zeros(bytes.size());
  if (!run.supply->parity) return bytes;
  if (run.parity.empty()) MakeParity(runs);
  return run.parity;
}

void FrameParcel::Settle(Run& run, uint64_t taken) {
  if (std::exchange(run.entered, false)) {
    Supply& supply = *run.supply;
    if (supply.summer) supply.summer->Add(run.bytes.first(taken));
    if (supply.parity) run.parity = run.parity.subspan(taken);
    supply.given_bytes += taken;
    supply.gate.Leave();
  }
  run.bytes = run.bytes.subspan(taken);
}

ssize_t FrameParcel::SendSome(Sink sink) {
  KVTARN_CHECK(left_ > 0);
  const Lending lending = runs_[next_].lending;
  const bool lent = lending != Lending::kNone;
  const uint64_t most = lent ? kMostLentBytes : kMostCopiedBytes + (next_ == 0 ? header_.size() : 0);
  std::array<std::span<const std::byte>, kMostPieces> pieces;
  size_t count = 0;
  uint64_t offered = 0;
  bool has_parity = false;
  for (const Run& run : std::span(runs_).subspan(next_)) {
    if (run.lending != lending || count == kMostPieces || offered >= most) break;
    // More parity would overwrite that which has been offered.
    if (has_parity && run.parity.empty()) break;
    const auto piece = Offer(std::span(runs_).subspan(next_ + count), most - offered);
    pieces[count++] = piece;
    offered += piece.size();
    has_parity = !run.parity.empty();
    if (piece.size() < run.bytes.size()) break;
  }

  const ssize_t result =
      sink({.pieces = std::span(pieces).first(count), .lending = lending, .more = offered < left_});

  uint64_t taken = std::max<ssize_t>(result, 0);
  KVTARN_CHECK(taken <= offered);
  left_ -= taken;
  for (size_t i = 0; i < count; ++i) {
    const uint64_t of_run = std::min<uint64_t>(taken, pieces[i].size());
    Settle(runs_[next_ + i], of_run);
    taken -= of_run;
  }
  while (next_ < runs_.size() && runs_[next_].bytes.empty()) ++next_;
  return result;
}

}  // namespace kvtarn::flows
