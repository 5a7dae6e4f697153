#include "node/shell/memory/memory_keeper.h"

#include <absl/strings/str_cat.h>

#include "base/check.h"
#include "base/log.h"
#include "base/status.h"
#include "base/units.h"
#include "net/ask.h"
#include "net/clock.h"
#include "net/refusal.h"
#include "node/shell/memory/host_memory.h"
#include "node/shell/memory/image_folder.h"

namespace kvtarn::node {

namespace fs = std::filesystem;
namespace {

// By the first metadata server that answers. In an upgrade by the manual, none runs.
bool PoolHasOtherProtocol(const NodeOptions& options) {
  wire::Message ping;
  ping.set_ping(true);
  for (const Address& server : options.meta_servers) {
    const absl::Status answer = net::AskMeta(server, options.identity, ping, 1s).status();
    if (answer.ok() || net::IsRefusal(answer)) return net::IsOtherProtocol(answer);
  }
  return false;
}

}  // namespace

absl::Status MemoryKeeper::Start(KeptMemory& kept) {
  KVTARN_TRY(FindInOwnFolders());
  const bool one_usable = waiting_.size() == 1 && waiting_.front().verdict.kind == ImageVerdict::kUsable;
  FindUnderOtherAddresses();
  const auto pool_of = [](const Found& found) { return found.verdict.pool; };
  std::optional<Found> lone;
  if (one_usable && std::ranges::count(waiting_, pool_of(waiting_.front()), pool_of) == 1) {
    if (waiting_.front().verdict.of_earlier_format) {
      PinFirst();  // The greeting may outlast it.
      waits_for_protocol_ = PoolHasOtherProtocol(options_);
    }
    if (!waits_for_protocol_) lone = waiting_.front();
  }
  SortWaiting(/*from=*/lone || waits_for_protocol_ ? 1 : 0);  // That one stays first, with its pin.

  uint64_t largest = 0;
  for (const Found& found : waiting_) largest = std::max(largest, found.bytes);
  KVTARN_TRY(CheckMemoryFits(options_.memory_bytes, lone ? lone->bytes : largest));
  absl::StatusOr<std::unique_ptr<Arena>> arena = Arena::Map(options_.memory_bytes);
  KVTARN_TRY(arena.status());
  arena_ = *std::move(arena);
  if (lone && !(pinned_ && TakePinned(kept))) {
    waiting_.erase(waiting_.begin());
    KVTARN_TRY(Take(*lone, kept));
  }
  // Otherwise an image may be about to move in, and the machine would need the memory twice.
  if (lone || waiting_.empty()) Touch(kept);
  if (!touched_ && !pinned_) PinFirst();
  return absl::OkStatus();
}

void MemoryKeeper::PinFirst() {
  if (auto image = MemoryImage::Pin(waiting_.front().folder, Owner()); image.ok())
    pinned_ = *std::move(image);
}

absl::Status MemoryKeeper::FindInOwnFolders() {
  for (const fs::path& folder : ImageFolders(options_.memory_folder)) {
    absl::StatusOr<MemoryImage> image = MemoryImage::Open(folder);
    if (absl::IsFailedPrecondition(image.status())) return image.status();
    if (absl::IsNotFound(image.status())) continue;
    if (!image.ok()) {
      KVTARN_LOG(kWarn, "ignoring what is in --memory-dir", {"error", std::string(image.status().message())});
      continue;
    }
    const ImageVerdict verdict = image->Judge(Owner());
    if (verdict.kind == ImageVerdict::kWorthless) {
      std::move(*image).Discard(verdict.why);
      continue;
    }
    if (verdict.kind != ImageVerdict::kUsable) {
      KVTARN_LOG(kWarn, "leaving the kept memory where it is for now", {"folder", folder.string()},
                 {"why", verdict.why});
    }
    if (verdict.kind != ImageVerdict::kAnotherNodes)
      waiting_.push_back({folder, verdict, image->size_bytes(), image->written()});
  }
  return absl::OkStatus();
}

// These may belong to a namesake in another pool, so it only looks.
void MemoryKeeper::FindUnderOtherAddresses() {
  if (options_.memory_folder_prefix.empty()) return;
  std::set<fs::path> folders = ImageFoldersFrom(options_.memory_folder_prefix);
  for (const fs::path& own : ImageFolders(options_.memory_folder)) folders.erase(own);
  for (const fs::path& folder : folders) {
    const absl::StatusOr<MemoryImage> image = MemoryImage::OpenUnlocked(folder);
    if (!image.ok()) continue;
    const ImageVerdict verdict = image->Judge(Owner());
    if (verdict.kind <= ImageVerdict::kRefused)
      waiting_.push_back({folder, verdict, image->size_bytes(), image->written()});
  }
}

// Of a pool's images, the first that loads is kept. One that may be forged must not displace a signed one.
void MemoryKeeper::SortWaiting(size_t from) {
  std::ranges::sort(std::span(waiting_).subspan(from), std::greater(), [](const Found& found) {
    return std::tuple(!found.verdict.unproven, found.verdict.last_used, found.written);
  });
}

std::vector<PoolId> MemoryKeeper::Pools() const {
  std::vector<PoolId> pools;
  if (loaded_) pools.push_back(loaded_->pool);
  for (const Found& found : waiting_) pools.push_back(found.verdict.pool);
  return pools;
}

bool MemoryKeeper::IsReadyFor(PoolId pool) const {
  return touched_ && (!loaded_ || loaded_->pool == pool) &&
         std::ranges::none_of(waiting_, [&](const Found& found) { return found.verdict.pool == pool; });
}

absl::Status MemoryKeeper::PrepareFor(PoolId pool, KeptMemory& kept) {
  const std::lock_guard lock(mutex_);
  if (stopping_) return absl::CancelledError("the node is stopping");
  if (std::exchange(has_prepared_, true)) {  // This pool's image may have been put back, or passed over.
    KVTARN_TRY(FindInOwnFolders());
    FindUnderOtherAddresses();
    SortWaiting();
  }
  if (loaded_ && loaded_->pool != pool) KVTARN_TRY(PutBack(kept));

  std::string elsewhere = options_.memory_folder;
  uint64_t held_bytes = 0;
  for (const Found& found : waiting_) {
    if (found.verdict.pool == pool) held_bytes += found.bytes;
    if (found.verdict.pool != pool) elsewhere = found.folder;
  }
  if (const absl::Status fits = CheckMemoryFits(options_.memory_bytes, held_bytes); !touched_ && !fits.ok()) {
    return {fits.code(), absl::StrCat(fits.message(),
                                      ". If that is memory kept for another pool, check --address, "
                                      "or give it up with `kvtarn release-memory ",
                                      elsewhere, "`")};
  }
  if (pinned_ && waiting_.front().verdict.pool == pool) TakePinned(kept);
  pinned_.reset();
  for (const Found& found : std::exchange(waiting_, {})) {
    if (found.verdict.pool == pool) KVTARN_TRY(Take(found, kept));
  }
  if (!touched_) Touch(kept);
  KVTARN_CHECK(IsReadyFor(pool));
  return absl::OkStatus();
}

Instant MemoryKeeper::LastMomentToLoad() const {
  constexpr Duration kMargin = 3s;
  return pinned_ ? waiting_.front().verdict.expires - kMargin : kNever;
}

absl::Status MemoryKeeper::LoadBeforeExpiry(KeptMemory& kept) {
  const std::lock_guard lock(mutex_);
  if (stopping_) return absl::CancelledError("the node is stopping");
  if (TakePinned(kept) && loaded_) Touch(kept);
  return absl::OkStatus();
}

// A namesake may have loaded it, and left a later one. That goes on waiting.
bool MemoryKeeper::TakePinned(KeptMemory& kept) {
  std::optional<MemoryImage> image = std::exchange(pinned_, std::nullopt);
  if (!image->Lock().ok()) return false;
  Load(*std::move(image), waiting_.front().verdict, kept);
  waiting_.erase(waiting_.begin());
  return true;
}

absl::Status MemoryKeeper::Take(const Found& found, KeptMemory& kept) {
  absl::StatusOr<MemoryImage> image = MemoryImage::Open(found.folder);
  if (!image.ok()) return absl::IsNotFound(image.status()) ? absl::OkStatus() : image.status();
  if (loaded_) {
    std::move(*image).Discard("the node has loaded another image of that pool");
    return absl::OkStatus();
  }
  Load(*std::move(image), found.verdict, kept);
  return absl::OkStatus();
}

void MemoryKeeper::Load(MemoryImage image, const ImageVerdict& verdict, KeptMemory& kept) {
  loaded_by_ = Owner();
  kept = std::move(image).Load(loaded_by_, arena_->bytes(),
                               LimitsFor(options_.memory_bytes, drives_).granule_bytes);
  if (!kept.replicas.empty()) loaded_ = verdict;
}

// It expires when it would have, so that a node which keeps starting does not keep it for ever.
absl::Status MemoryKeeper::PutBack(KeptMemory& kept) {
  KVTARN_LOG(kWarn, "the memory kept from before the restart is another pool's; putting it back");
  absl::StatusOr<MemoryImage> image = MemoryImage::Create(options_.memory_folder);
  KVTARN_TRY(image.status());
  on_keeping_();
  std::move(*image).Save(loaded_by_, std::exchange(kept, {}), arena_->bytes(), loaded_->expires - Now());
  Arena::ReplacePages(arena_->bytes());
  loaded_.reset();
  touched_ = false;
  return absl::OkStatus();
}

void MemoryKeeper::Touch(const KeptMemory& kept) {
  const Extent last = kept.replicas.empty() ? Extent{} : kept.replicas.back().entry.extents.back();
  // The standings and the runs' lists are there before their loan, which will begin with these pages.
  const uint64_t standings = kept.on_ssd.size() / kStandingsPerRecord;
  uint64_t records = standings - std::min(standings, LimitsFor(options_.memory_bytes, drives_).ssd_replicas);
  for (const KeptReplica& replica : kept.replicas) records += RecordsOfList(replica.entry.object);
  arena_->TouchFrom(std::min(last.offset + last.length + records * kRecordBytes, options_.memory_bytes));
  touched_ = true;

  const uint64_t room = RoomForImage(options_.memory_folder).value_or(0);
  if (options_.keep_memory > 0s && room < options_.memory_bytes) {
    KVTARN_LOG(kWarn, "--memory-dir is too small for all of the memory to outlive a restart",
               {"folder", options_.memory_folder}, {"room", FormatSize(room)});
  }
}

// Early in its term, an image is worth more as it is, since the earlier release may come back for it.
bool MemoryKeeper::MustRenewPinned() const {
  if (!waits_for_protocol_ || !pinned_ || has_prepared_) return false;
  const Found& found = waiting_.front();
  return std::chrono::system_clock::now().time_since_epoch() - found.written > found.verdict.expires - Now();
}

bool MemoryKeeper::BeginKeeping() {
  const std::lock_guard lock(mutex_);
  stopping_ = true;
  if (KeptMemory kept; MustRenewPinned() && TakePinned(kept)) renewed_ = std::move(kept);
  if (!touched_ && !renewed_) return true;  // Its image still waits.
  absl::StatusOr<MemoryImage> created = MemoryImage::Create(options_.memory_folder);
  if (!created.ok()) {
    KVTARN_LOG(kWarn, "memory cannot be kept", {"error", std::string(created.status().message())});
    return false;
  }
  next_ = *std::move(created);
  return true;
}

void MemoryKeeper::Keep(KeptMemory kept) {
  if (!next_) return;
  if (renewed_) kept = *std::move(renewed_);
  if (kept.replicas.empty() && drives_ > 0) kept.notebook.clear();  // They have it, so no image is needed.
  if (!kept.replicas.empty() || !kept.notebook.empty()) on_keeping_();
  std::move(*next_).Save({options_.name, signers_.Note(), options_.born}, std::move(kept), arena_->bytes(),
                         options_.keep_memory);
  next_.reset();
}

}  // namespace kvtarn::node
