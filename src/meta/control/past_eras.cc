#include "meta/control/past_eras.h"

#include <absl/strings/str_cat.h>

#include "base/log.h"
#include "base/probe.h"
#include "meta/control/record.pb.h"

namespace kvtarn::meta {
namespace {

// Whatever finds no room is shown again.
constexpr size_t kMostVersions = 4096;
constexpr Duration kCallInterval = 20ms;

uint64_t VolumeOf(uint64_t version) { return Eras::NumberOf(version) / Remembered().eras_per_volume; }

bool Lists(const std::string& value, uint64_t version, uint64_t stamp) {
  stored::Pool volume;
  if (!volume.ParseFromString(value)) return false;
  const auto era = std::ranges::find(volume.eras(), Eras::BaseOf(version), &stored::Pool::Era::base);
  if (era == volume.eras().end()) return false;
  uint64_t count = version - era->base();
  // As in PoolRecord::Distinct.
  if (count == era->kept() && stamp != 0 && era->last_stamp() != 0 && stamp != era->last_stamp()) ++count;
  return count <= std::max(era->kept(), era->given_back());
}

}  // namespace

bool PastEras::Vouches(uint64_t version, uint64_t stamp) {
  if (vouched_.contains({version, stamp})) return true;
  if (asked_.size() < kMostVersions) asked_.emplace(version, stamp);
  return false;
}

void PastEras::ForgetDoubts() {
  asked_.clear();
  doubted_ = 0;
}

std::string PastEras::Prefix(uint64_t volume) const {
  return absl::StrCat("kvtarn/", absl::Hex(Raw(record_.id), absl::kZeroPad16), "/eras/", volume, "/");
}

void PastEras::Poll(Instant now, Archive& archive) {
  if (calling_ || now < next_call_) return;
  // What is left of a volume must not replace the whole.
  if (Eras::NumberOf(record_.eras.floor()) > 0)
    next_volume_ = std::max(next_volume_, VolumeOf(record_.eras.floor()) + 1);
  const bool save_due = next_volume_ < VolumeOf(record_.version) && !KVTARN_MUTANT("past_eras_not_saved");
  if (!save_due && asked_.empty()) return;
  calling_ = true;
  next_call_ = now + kCallInterval;
  save_due ? Save(archive, next_volume_) : LookUp(archive, VolumeOf(asked_.begin()->first));
}

// The key names the era that followed. So a server of another history cannot replace this value.
void PastEras::Save(Archive& archive, uint64_t volume) {
  stored::Pool value;
  uint64_t followed_by = 0;
  for (const Eras::Era& era : record_.eras.by_rank()) {
    if (followed_by == 0 && era.kept > 0 && VolumeOf(era.base) > volume) followed_by = era.base;
    if (VolumeOf(era.base) != volume) continue;
    auto& out = *value.add_eras();
    out.set_base(era.base);
    out.set_kept(era.kept);
    out.set_given_back(era.given_back);
    out.set_last_stamp(era.last_stamp);
  }
  archive.Write(
      {.key = absl::StrCat(Prefix(volume), followed_by), .value = value.SerializeAsString(), .unpaced = true},
      [this, volume](bool written) {
        calling_ = false;
        if (written) next_volume_ = volume + 1;
      });
}

void PastEras::LookUp(Archive& archive, uint64_t volume) {
  archive.List(Prefix(volume), [this, volume](const std::optional<std::vector<std::string>>& listed) {
    calling_ = false;
    if (!listed) return;
    absl::erase_if(asked_, [this, volume, &values = *listed](const Stamped& asked) {
      if (VolumeOf(asked.first) != volume) return false;
      const auto lists = [&](const std::string& value) { return Lists(value, asked.first, asked.second); };
      // Release 0.4.0 saved no eras, and believed those that it had forgotten. The only other reasons for a
      // missing volume are losses that the record knows of.
      const bool never_saved = values.empty() && asked.first > record_.newest_lost;
      if (never_saved || (!values.empty() && std::ranges::all_of(values, lists))) {
        if (vouched_.size() >= kMostVersions) vouched_.clear();
        vouched_.insert(asked);
      } else {
        KVTARN_LOG(kError, "a server or a drive has returned with an old version that etcd does not know",
                   {"version", asked.first});
        doubted_ = asked.first;
      }
      return true;
    });
  });
}

}  // namespace kvtarn::meta
