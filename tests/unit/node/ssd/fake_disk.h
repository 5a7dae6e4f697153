// A Disk in memory, which does nothing until it is told to.
#pragma once

#include <algorithm>

#include "base/check.h"
#include "node/replicas/erased_members.h"
#include "node/ssd/disk.h"

namespace kvtarn::node {

class FakeDisk final : public Disk {
 public:
  explicit FakeDisk(uint64_t capacity_bytes) : bytes(capacity_bytes) {}

  // Carries out all that has been asked so far.
  void Finish(Instant now) {
    for (const auto& operation : std::exchange(pending, {})) operation(now);
    FinishReads(now);
  }
  void FinishReads(Instant now) {
    for (const auto& read : std::exchange(reads, {})) read(now);
  }

  void Open(PoolId, Opened opened) override {
    pending.push_back([this, opened](Instant now) {
      // With these it needs no write of its own, which a test would have to crank.
      std::vector<CatalogueEntry> entries = catalogue;
      entries.insert(entries.begin(), {.replica = kHorizonsEntry, .horizons = Horizons::Final()});
      opened(now, DiskContents{.capacity_bytes = bytes.size(),
                               .entries = std::move(entries),
                               .closed_cleanly = closed_cleanly,
                               .notebook = notebook});
    });
  }

  uint64_t progress() const override { return rows_read; }

  void Store(CatalogueEntry entry, ConstPieces payload, Done done) override {
    KVTARN_CHECK(std::ranges::none_of(catalogue, [&](const auto& other) { return Overlap(entry, other); }));
    Enqueue(done, [this, entry, payload] {
      if (PayloadSum(payload) != entry.payload_sum) return absl::DataLossError("bad source");
      Copy(payload, PiecesOf(entry.extents, entry.object.piece_bytes()));
      catalogue.push_back(entry);
      return absl::OkStatus();
    });
  }

  void Relist(CatalogueEntry entry, Done done) override {
    Enqueue(done, [this, entry] {
      *std::ranges::find(catalogue, entry.replica, &CatalogueEntry::replica) = entry;
      return absl::OkStatus();
    });
  }

  void ZeroErased(CatalogueEntry entry, Done done) override {
    Enqueue(done, [this, entry] {
      ZeroMembers(entry.object, entry.erased, PiecesOf(entry.extents, entry.object.piece_bytes()));
      return absl::OkStatus();
    });
  }

  void StoreNotebook(std::string text, Done done) override {
    Enqueue(done, [this, text] {
      notebook = text;
      return absl::OkStatus();
    });
  }

  void Load(CatalogueEntry entry, Pieces into, Loaded loaded) override {
    const Done done = [loaded, sum = entry.payload_sum](Instant now, const absl::Status& status) {
      status.ok() ? loaded(now, StrideSums{sum}) : loaded(now, status);
    };
    Enqueue(done, [this, entry, into] {
      const ConstPieces stored = AsConst(PiecesOf(entry.extents, entry.object.piece_bytes()));
      Copy(stored, into);
      return PayloadSum(stored) == entry.payload_sum ? absl::OkStatus() : absl::DataLossError("bad bytes");
    });
  }

  void Erase(ReplicaId replica, Done done) override {
    Enqueue(done, [this, replica] {
      std::erase_if(catalogue, [&](const CatalogueEntry& entry) { return entry.replica == replica; });
      return absl::OkStatus();
    });
  }

  void Zero(Extents extents, Zeroed zeroed) override {
    uint64_t passed = 0;
    for (const Extent& extent : extents) passed += extent.length;
    const Done done = [=](Instant now, const absl::Status& status) { zeroed(now, {passed, status}); };
    Enqueue(done, [this, extents] {
      for (const Extent& extent : extents) std::fill_n(&bytes[extent.offset], extent.length, std::byte{});
      return absl::OkStatus();
    });
  }

  void Rewrite(uint64_t offset, bool /*is_free*/, Done done) override {
    rewritten.push_back(offset);
    Enqueue(done, [] { return absl::OkStatus(); });
  }

  void Read(ReplicaId, const Extents& extents, uint64_t offset, uint64_t length, Fetched fetched) override {
    const auto buffer = std::make_shared<Buffer>();
    KVTARN_CHECK(free_buffers() > 0);
    buffer->counted = buffers_;
    buffer->copy.resize(length);
    Copy(AsConst(Slice(PiecesOf(extents, offset + length), offset, length)), {buffer->copy});
    reads.emplace_back(
        [this, buffer, fetched](Instant now) { error.ok() ? fetched(now, buffer) : fetched(now, error); });
  }

  size_t free_buffers() const override { return most_buffers - (buffers_.use_count() - 1); }

  size_t most_buffers = SIZE_MAX;
  std::vector<std::byte> bytes;
  std::vector<CatalogueEntry> catalogue;
  std::string notebook;
  std::vector<std::function<void(Instant)>> pending;
  std::vector<std::function<void(Instant)>> reads;
  std::vector<uint64_t> rewritten;
  uint64_t rows_read = 0;
  bool closed_cleanly = true;
  absl::Status error;  // If set, how everything but Open ends.

 private:
  struct Buffer final : DiskBuffer {
    std::span<const std::byte> bytes() const override { return copy; }
    void Expose() override {}

    std::vector<std::byte> copy;
    std::shared_ptr<int> counted;
  };

  const std::shared_ptr<int> buffers_ = std::make_shared<int>();  // Each has a reference.

  static bool Overlap(const CatalogueEntry& one, const CatalogueEntry& other) {
    return std::ranges::any_of(one.extents, [&](const Extent& a) {
      return std::ranges::any_of(other.extents, [&](const Extent& b) {
        return a.offset < b.offset + b.length && b.offset < a.offset + a.length;
      });
    });
  }

  static void Copy(const ConstPieces& from, const Pieces& to) {
    uint64_t offset = 0;
    for (const auto piece : to) {
      auto out = piece.begin();
      for (const auto part : Slice(from, offset, piece.size())) out = std::ranges::copy(part, out).out;
      offset += piece.size();
    }
  }

  Pieces PiecesOf(const Extents& extents, uint64_t size_bytes) {
    Pieces pieces;
    for (const Extent& extent : extents)
      pieces.push_back(std::span(bytes).subspan(extent.offset, extent.length));
    return Slice(pieces, 0, size_bytes);
  }

  void Enqueue(const Done& done, const std::function<absl::Status()>& act) {
    pending.push_back([this, done, act](Instant now) { done(now, error.ok() ? act() : error); });
  }
};

}  // namespace kvtarn::node
