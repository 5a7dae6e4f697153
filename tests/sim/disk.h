// A node's simulated SSD. It outlives the process, and each operation takes several steps, so a crash can
// fall between any two.
#pragma once

#include "node/ssd/disk.h"
#include "sim/stage.h"

namespace kvtarn::sim {

class SimDisk final : public node::Disk {
 public:
  using Pages = std::vector<std::vector<std::byte>>;

  SimDisk(Stage& stage, Process& owner)
      : stage_(stage), owner_(owner), now_{std::vector<std::byte>(stage.settings.ssd_bytes)}, old_(now_) {}

  void Open(PoolId pool, Opened opened) override;
  void Store(node::CatalogueEntry entry, ConstPieces payload, Done done) override;
  void Relist(node::CatalogueEntry entry, Done done) override;
  void ZeroErased(node::CatalogueEntry entry, Done done) override;
  void StoreNotebook(std::string notebook, Done done) override;
  void Load(node::CatalogueEntry entry, Pieces into, Loaded loaded) override;
  void Erase(ReplicaId replica, Done done) override;
  void Zero(node::Extents extents, Zeroed zeroed) override;
  void Rewrite(uint64_t, bool, Done done) override {
    Step([this, done](Instant now, bool fails) {
      if (full_ && !fails) return done(now, absl::ResourceExhaustedError("no space left on device"));
      done(now, fails ? absl::UnavailableError("I/O error") : absl::OkStatus());
    });
  }
  void Read(ReplicaId replica, const node::Extents& extents, uint64_t offset, uint64_t length,
            Fetched fetched) override;

  // These are for a node that is down. RollBack returns to the last image, whole or only its catalogue.
  void TakeImage() { old_ = now_; }
  void RollBack(bool bytes_too);
  // A copy taken while the node ran: the catalogue and each sector are as they are now, or as in the image.
  void Tear();
  void Wipe();
  // As an earlier version would have left them.
  void SetHorizons(const std::optional<node::Horizons>& horizons);
  // The node has stopped in good order with nothing unchecked. Any of the harms above undoes this.
  void MarkClean() { clean_ = true; }
  // Whether the catalogue lists the replica, and its bytes are wrong.
  bool Corrupts(ReplicaId replica);
  // Whether it has only zeros, but for the space that the catalogue lists.
  bool IsWiped() const;
  std::span<const std::byte> bytes() const { return now_.bytes; }

  void Damage(ReplicaId replica);
  // From now until the node restarts, this share of operations fail, or never end.
  void Sicken(double share, bool hangs);
  void Cure() { sickness_ = 0; }
  bool sick() const { return sickness_ > 0; }
  // Another program has filled its file system, so no replica can be stored.
  void SetFull(bool full);
  bool full() const { return full_; }
  // No step begins for this long.
  void Lag(Duration length);

 private:
  struct Contents {
    std::vector<std::byte> bytes;
    std::vector<node::CatalogueEntry> catalogue;
    std::string notebook;
  };

  // As a Load gives it.
  std::vector<std::byte> PayloadOf(const node::CatalogueEntry& entry);
  Pieces At(const node::Extents& extents, uint64_t size_bytes);
  // `step` is told whether it is to fail.
  void Step(std::function<void(Instant now, bool fails)> step);
  void LoseAll();

  Stage& stage_;
  Process& owner_;
  Contents now_;
  Contents old_;
  double sickness_ = 0;
  bool hangs_ = false;
  bool full_ = false;
  Time lags_until_{};
  bool clean_ = false;
  const std::shared_ptr<Pages> kept_pages_ = std::make_shared<Pages>();
};

}  // namespace kvtarn::sim
