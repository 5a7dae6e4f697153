#include "sim/disk.h"

#include "node/replicas/erased_members.h"
#include "sim/bytes.h"

namespace kvtarn::sim {
namespace {

absl::Status DiskError() { return absl::InternalError("input/output error"); }

class Buffer final : public node::DiskBuffer {
 public:
  Buffer(std::vector<std::byte> bytes, const Process& owner, std::shared_ptr<SimDisk::Pages> kept)
      : bytes_(std::move(bytes)), owner_(owner), kept_(std::move(kept)) {}
  // The kernel may still read lent pages, as for a flow that its reader has closed. They keep their contents
  // only if their process has given them up, or has died with them.
  ~Buffer() override {
    if (!exposed_ && owner_.running()) std::ranges::fill(bytes_, std::byte{0xdd});
    kept_->push_back(std::move(bytes_));
  }

  std::span<const std::byte> bytes() const override { return bytes_; }
  void Expose() override { exposed_ = true; }

 private:
  std::vector<std::byte> bytes_;
  const Process& owner_;
  const std::shared_ptr<SimDisk::Pages> kept_;
  bool exposed_ = false;
};

}  // namespace

void SimDisk::Step(std::function<void(Instant, bool)> step) {
  const bool fails = stage_.scheduler.Chance(sickness_);
  if (fails && hangs_) return;
  const Duration lag = std::max<Duration>(lags_until_ - stage_.scheduler.now(), 0s);
  owner_.PostAfter(lag + stage_.scheduler.Spread(20us, stage_.settings.disk_latency),
                   [fails, step = std::move(step)](Instant now) { step(now, fails); });
}

Pieces SimDisk::At(const node::Extents& extents, uint64_t size_bytes) {
  Pieces pieces;
  for (const node::Extent& extent : extents)
    pieces.push_back(std::span(now_.bytes).subspan(extent.offset, extent.length));
  return Slice(pieces, 0, size_bytes);
}

void SimDisk::Open(PoolId, Opened opened) {
  Step([this, opened](Instant now, bool fails) {
    if (fails) return opened(now, DiskError());
    opened(now, node::DiskContents{now_.bytes.size(), now_.catalogue, std::exchange(clean_, false),
                                   now_.notebook});
  });
}

void SimDisk::Store(node::CatalogueEntry entry, ConstPieces payload, Done done) {
  if (node::HoldsHorizons(entry.replica)) {
    entry.payload_sum = PayloadSum({});  // So that it never seems torn.
    return Step([=, this](Instant now, bool fails) {
      if (!fails || stage_.scheduler.Chance(0.5)) {
        std::erase_if(now_.catalogue, [&](const auto& other) { return other.replica == entry.replica; });
        now_.catalogue.push_back(entry);
      }
      done(now, fails ? DiskError() : absl::OkStatus());
    });
  }
  stage_.ledger.replica(Raw(entry.replica)).lost |= sick();
  Step([=, this](Instant now, bool write_fails) {
    CopyInto(At(entry.extents, entry.object.piece_bytes()), 0, Gather(payload));
    if (write_fails) return done(now, DiskError());
    if (full_) return done(now, absl::ResourceExhaustedError("no space left on device"));
    if (PayloadSum(payload, 0, entry.object.grid()) != entry.payload_sum)
      return done(now, absl::DataLossError("wrong sum"));
    Step([=, this](Instant then, bool fails) {
      if (!fails || stage_.scheduler.Chance(0.5)) now_.catalogue.push_back(entry);
      done(then, fails ? DiskError() : absl::OkStatus());
    });
  });
}

void SimDisk::Relist(node::CatalogueEntry entry, Done done) {
  Step([=, this](Instant now, bool fails) {
    if (full_) return done(now, absl::ResourceExhaustedError("no space left on device"));
    if (!fails || stage_.scheduler.Chance(0.5)) {
      std::erase_if(now_.catalogue, [&](const auto& other) { return other.replica == entry.replica; });
      now_.catalogue.push_back(entry);
    }
    done(now, fails ? DiskError() : absl::OkStatus());
  });
}

void SimDisk::ZeroErased(node::CatalogueEntry entry, Done done) {
  Step([=, this](Instant now, bool fails) {
    const bool was_corrupt = Corrupts(entry.replica);
    if (!fails || stage_.scheduler.Chance(0.5))
      node::ZeroMembers(entry.object, entry.erased, At(entry.extents, entry.object.piece_bytes()));
    if (Corrupts(entry.replica) && !was_corrupt)
      stage_.scheduler.Fail("wiped", owner_.name(), " has wiped a member that its drive lists");
    done(now, fails ? DiskError() : absl::OkStatus());
  });
}

std::vector<std::byte> SimDisk::PayloadOf(const node::CatalogueEntry& entry) {
  std::vector<std::byte> payload = Gather(AsConst(At(entry.extents, entry.object.piece_bytes())));
  node::ZeroMembers(entry.object, entry.erased, {payload});
  return payload;
}

void SimDisk::StoreNotebook(std::string notebook, Done done) {
  Step([=, this](Instant now, bool fails) {
    if (!fails || stage_.scheduler.Chance(0.5)) now_.notebook = notebook;
    done(now, fails ? DiskError() : absl::OkStatus());
  });
}

void SimDisk::Load(node::CatalogueEntry entry, Pieces into, Loaded loaded) {
  Step([=, this](Instant now, bool fails) {
    if (fails) return loaded(now, DiskError());
    const std::vector<std::byte> payload = PayloadOf(entry);
    CopyInto(into, 0, payload);
    PayloadSummer summer(0, entry.object.piece_bytes(), entry.object.grid());
    summer.Add(payload);
    if (summer.sum() != entry.payload_sum) return loaded(now, absl::DataLossError("wrong sum"));
    loaded(now, summer.stride_sums());
  });
}

void SimDisk::Erase(ReplicaId replica, Done done) {
  Step([=, this](Instant now, bool fails) {
    if (!fails) std::erase_if(now_.catalogue, [&](const auto& entry) { return entry.replica == replica; });
    done(now, fails ? DiskError() : absl::OkStatus());
  });
}

void SimDisk::Zero(node::Extents extents, Zeroed zeroed) {
  extents.resize((extents.size() + 1) / 2);  // Its time runs out.
  uint64_t bytes = 0;
  for (const node::Extent& extent : extents) bytes += extent.length;
  const auto done = [=](Instant now, const absl::Status& status) { zeroed(now, {bytes, status}); };
  Step([=, this](Instant now, bool fails) {
    if (fails) return done(now, DiskError());
    const auto corrupt = [this](const node::CatalogueEntry& entry) { return Corrupts(entry.replica); };
    const auto corrupt_before = std::ranges::count_if(now_.catalogue, corrupt);
    for (const node::Extent& extent : extents)
      std::fill_n(&now_.bytes[extent.offset], extent.length, std::byte{});
    if (std::ranges::count_if(now_.catalogue, corrupt) > corrupt_before)
      stage_.scheduler.Fail("wiped", owner_.name(), " has wiped a replica that its drive lists");
    done(now, absl::OkStatus());
  });
}

bool SimDisk::IsWiped() const {
  std::vector<std::byte> rest = now_.bytes;
  for (const node::CatalogueEntry& entry : now_.catalogue) {
    for (const node::Extent& extent : entry.extents)
      std::fill_n(&rest[extent.offset], extent.length, std::byte{});
  }
  return rest == std::vector<std::byte>(rest.size());
}

void SimDisk::Read(ReplicaId, const node::Extents& extents, uint64_t offset, uint64_t length,
                   Fetched fetched) {
  Step([this, stretch = AsConst(Slice(At(extents, offset + length), offset, length)),
        fetched = std::move(fetched)](Instant now, bool fails) {
    fails ? fetched(now, DiskError())
          : fetched(now, std::make_shared<Buffer>(Gather(stretch), owner_, kept_pages_));
  });
}

void SimDisk::LoseAll() {
  for (const auto& entry : now_.catalogue) stage_.ledger.replica(Raw(entry.replica)).lost = true;
}

void SimDisk::RollBack(bool bytes_too) {
  stage_.scheduler.Trace(owner_.name(), bytes_too ? " gets an old disk" : " gets an old catalogue");
  LoseAll();
  clean_ = false;
  now_.catalogue = old_.catalogue;
  now_.notebook = old_.notebook;
  if (bytes_too) return void(now_.bytes = old_.bytes);
  LoseAll();
  for (const auto& entry : now_.catalogue) stage_.ledger.object(Raw(entry.object.id)).garbled = true;
}

void SimDisk::Tear() {
  stage_.scheduler.Trace(owner_.name(), " gets a torn disk");
  clean_ = false;
  if (stage_.scheduler.Chance(0.3)) RollBack(/*bytes_too=*/false);
  for (uint64_t at = 0; at < now_.bytes.size(); at += node::kSectorBytes) {
    if (stage_.scheduler.Chance(0.5)) std::copy_n(&old_.bytes[at], node::kSectorBytes, &now_.bytes[at]);
  }
  for (const auto& entry : now_.catalogue) {
    if (!Corrupts(entry.replica)) continue;
    ReplicaFacts& facts = stage_.ledger.replica(Raw(entry.replica));
    facts.lost = facts.torn = stage_.ledger.object(Raw(entry.object.id)).garbled = true;
  }
}

bool SimDisk::Corrupts(ReplicaId replica) {
  const auto entry = std::ranges::find(now_.catalogue, replica, &node::CatalogueEntry::replica);
  return entry != now_.catalogue.end() &&
         PayloadSum({PayloadOf(*entry)}, 0, entry->object.grid()) != entry->payload_sum;
}

void SimDisk::Wipe() {
  stage_.scheduler.Trace(owner_.name(), " gets an empty disk");
  LoseAll();
  now_.catalogue.clear();
  now_.notebook.clear();
}

void SimDisk::SetHorizons(const std::optional<node::Horizons>& horizons) {
  LoseAll();  // They may be withheld.
  std::erase_if(now_.catalogue, [](const auto& entry) { return node::HoldsHorizons(entry.replica); });
  if (horizons)
    now_.catalogue.push_back(
        {.replica = node::kHorizonsEntry, .payload_sum = PayloadSum({}), .horizons = *horizons});
}

void SimDisk::Damage(ReplicaId replica) {
  const auto entry = std::ranges::find(now_.catalogue, replica, &node::CatalogueEntry::replica);
  if (entry == now_.catalogue.end()) return;
  const uint64_t offset = stage_.scheduler.random().Below(entry->object.piece_bytes());
  Slice(At(entry->extents, entry->object.piece_bytes()), offset, 1).front()[0] ^= std::byte{0x10};
}

void SimDisk::SetFull(bool full) {
  stage_.scheduler.Trace(owner_.name(), full ? "'s file system fills" : "'s file system has room again");
  full_ = full;
}

void SimDisk::Lag(Duration length) {
  lags_until_ = stage_.scheduler.now() + length;
  stage_.scheduler.Trace(owner_.name(), "'s disk lags until ", ToSeconds(lags_until_));
}

void SimDisk::Sicken(double share, bool hangs) {
  stage_.scheduler.Trace(owner_.name(), hangs ? "'s disk begins to hang" : "'s disk begins to fail");
  sickness_ = share;
  hangs_ = hangs;
  LoseAll();
}

}  // namespace kvtarn::sim
