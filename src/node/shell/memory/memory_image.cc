#include "node/shell/memory/memory_image.h"

#include <absl/strings/str_format.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <cstring>
#include <numeric>

#include "base/log.h"
#include "base/parallel.h"
#include "base/probe.h"
#include "base/status.h"
#include "base/units.h"
#include "net/clock.h"
#include "node/shell/disk/folder.h"
#include "node/shell/disk/row.h"
#include "node/shell/memory/arena.h"
#include "node/shell/memory/image_folder.h"
#include "node/shell/memory/image_key.h"
#include "node/shell/memory/memory_image.pb.h"

namespace kvtarn::node {
namespace {

namespace fs = std::filesystem;

constexpr uint32_t kFormat = 2;
constexpr char kTable[] = "table";
// A file takes one writer at a time, so this is also the most threads that are of any use.
constexpr uint64_t kMostParts = 32;
// What each thread holds twice while it copies. A multiple of the huge page, so that giving it up frees it.
constexpr uint64_t kStretchBytes = 4 << 20;
// The most that a table takes for a replica in one extent, for the standing of one on SSD, and for the rest.
constexpr uint64_t kRowBytes = 320;
constexpr uint64_t kStandingBytes = 40;
constexpr uint64_t kHeadBytes = 16 << 10;
constexpr Duration kLockPatience = 5min;
constexpr Duration kLockPause = 20ms;

fs::path PartPath(const fs::path& folder, uint64_t index) {
  return folder / absl::StrFormat("%s%02d", kImagePartPrefix, index);
}

size_t Threads() { return std::min<size_t>(kMostParts, std::thread::hardware_concurrency()); }

struct stat StatOf(const net::Fd& file) {
  struct stat facts = {};
  fstat(file.get(), &facts);
  return facts;
}

// Anybody can make files in /dev/shm. Another user's would put bytes of their choosing into the pool.
absl::StatusOr<net::Fd> OpenOwnFile(const fs::path& path, int flags = 0) {
  net::Fd file(open(path.c_str(), O_RDWR | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC | flags, 0600));
  if (file.get() < 0 && errno == ENOENT && flags == 0)
    return absl::NotFoundError("there is no " + path.string());
  if (file.get() < 0) return FileError("open", path);
  const struct stat facts = StatOf(file);
  if (!S_ISREG(facts.st_mode) || facts.st_uid != geteuid()) {
    return absl::UnavailableError(path.string() + " is not a file that belongs to this user");
  }
  return file;
}

// `call` is pread or pwrite.
template <typename Call, typename Bytes>
bool MoveAll(Call call, const net::Fd& file, Bytes bytes, uint64_t offset) {
  while (!bytes.empty()) {
    const ssize_t count = call(file.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (count <= 0) return false;
    bytes = bytes.subspan(count);
    offset += count;
  }
  return true;
}

absl::Status WriteTable(const net::Fd& file, const fs::path& path, std::string text) {
  const uint64_t hash = XXH3_64bits(text.data(), text.size());
  text.append(reinterpret_cast<const char*>(&hash), sizeof hash);
  return MoveAll(pwrite, file, std::span(text), 0) ? absl::OkStatus() : FileError("write", path);
}

// The table as it was written, without its hash.
absl::StatusOr<std::string> ReadTable(const net::Fd& file) {
  std::string text(std::min<uint64_t>(StatOf(file).st_size, INT_MAX), '\0');
  if (text.empty()) return absl::DataLossError("it was never finished");
  const bool read = MoveAll(pread, file, std::span(text), 0);
  const size_t size = text.size() - std::min(text.size(), sizeof(uint64_t));
  const uint64_t hash = XXH3_64bits(text.data(), size);
  if (!read || size == 0 || std::memcmp(&hash, &text[size], sizeof hash) != 0)
    return absl::DataLossError("its table is damaged");
  text.resize(size);
  return text;
}

absl::Status CheckFormat(const net::Fd& file, const fs::path& folder) {
  ImageFormat stated;
  if (!stated.ParseFromString(ReadTable(file).value_or("")) || stated.format() <= kFormat)
    return absl::OkStatus();
  return absl::FailedPreconditionError(
      absl::StrFormat("the memory kept in %1$s has format %2$d, and this release reads format %3$d; run the "
                      "release that wrote it, or discard it with `kvtarn release-memory %1$s`",
                      folder.string(), stated.format(), kFormat));
}

ConstPieces BytesOf(const CatalogueEntry& entry, std::span<const std::byte> memory) {
  ConstPieces pieces;
  for (const Extent& extent : entry.extents) pieces.push_back(memory.subspan(extent.offset, extent.length));
  return Slice(pieces, 0, entry.object.piece_bytes());
}

void ToStored(const KeptReplica& kept, ImageTable::Replica* stored) {
  stored->set_id(Raw(kept.entry.replica));
  ToRow(kept.entry, stored->mutable_row());
  stored->set_counterpart(Raw(kept.counterpart));
  stored->set_idle_us(ToMicros(kept.idle));
  stored->set_depth(kept.depth);
  stored->set_merit(kept.merit);
  stored->set_was_read(kept.was_read);
}

KeptReplica FromStored(const ImageTable::Replica& stored) {
  return {.entry = FromRow(ReplicaId{stored.id()}, stored.row()),
          .counterpart = ReplicaId{stored.counterpart()},
          .idle = FromMicros(stored.idle_us()),
          .depth = stored.depth(),
          .merit = static_cast<uint8_t>(stored.merit()),
          .was_read = stored.was_read()};
}

// Writes what `extents`, which are sorted, cover of one part of the memory, and gives all of that part up.
absl::Status SavePart(const fs::path& path, std::span<std::byte> memory, Extent part,
                      const std::vector<Extent>& extents) {
  const absl::StatusOr<net::Fd> file = OpenOwnFile(path, O_CREAT | O_EXCL);
  absl::Status status = file.status();
  const auto end_of = [](const Extent& extent) { return extent.offset + extent.length; };
  for (uint64_t begin = part.offset; begin < end_of(part); begin += kStretchBytes) {
    const uint64_t end = std::min(begin + kStretchBytes, end_of(part));
    auto extent = std::ranges::upper_bound(extents, begin, {}, end_of);
    for (; status.ok() && extent != extents.end() && extent->offset < end; ++extent) {
      const uint64_t from = std::max(begin, extent->offset);
      const auto bytes = memory.subspan(from, std::min(end, end_of(*extent)) - from);
      if (!MoveAll(pwrite, *file, bytes, from - part.offset)) status = FileError("write", path);
    }
    Arena::ReplacePages(memory.subspan(begin, end - begin));
  }
  return status;
}

// Fills `into` from the entry's extents in the parts, and gives those up. Returns whether the bytes are
// right.
bool LoadReplica(const std::vector<net::Fd>& parts, uint64_t part_bytes, const CatalogueEntry& entry,
                 std::span<std::byte> into) {
  PayloadSummer summer(0, into.size(), entry.object.grid());
  for (Extent left : entry.extents) {
    while (left.length > 0 && !into.empty()) {
      const uint64_t part = left.offset / part_bytes, at = left.offset % part_bytes;
      const auto bytes = into.first(std::min({left.length, part_bytes - at, kStretchBytes, into.size()}));
      if (part >= parts.size() || !MoveAll(pread, parts[part], bytes, at)) return false;
      fallocate(parts[part].get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(at),
                std::ssize(bytes));
      summer.Add(bytes);
      into = into.subspan(bytes.size());
      left = {left.offset + bytes.size(), left.length - bytes.size()};
    }
  }
  return into.empty() && summer.sum() == entry.payload_sum;
}

// In a coarser granule than they had, small replicas might not fit in as much memory as before, or in more.
uint64_t GranuleFor(const ImageTable& table, uint64_t granule_bytes) {
  for (const ImageTable::Replica& replica : table.replicas()) {
    for (const uint64_t number : replica.row().extents()) granule_bytes = std::gcd(granule_bytes, number);
  }
  return granule_bytes;
}

// Notes the pages that these extents touch, and returns the bytes of those that no earlier one did.
uint64_t TakePages(const Extents& extents, std::vector<bool>& taken) {
  uint64_t bytes = 0;
  for (const Extent& extent : extents) {
    for (uint64_t page = extent.offset / kSectorBytes; page * kSectorBytes < extent.offset + extent.length;
         ++page) {
      bytes += taken[page] ? 0 : kSectorBytes;
      taken[page] = true;
    }
  }
  return bytes;
}

std::string_view TagOf(const ImageTable::Replica& replica, int signature) {
  const std::string_view further = replica.further_tags();
  if (signature == 0 || further.empty()) return replica.tag();
  return further.substr(std::min((signature - 1) * size_t{ImageKey::kTagBytes}, further.size()),
                        ImageKey::kTagBytes);
}

std::vector<KeptReplica> LoadReplicas(const fs::path& folder, const ImageTable& table,
                                      const ImageVerdict& verdict, std::span<std::byte> memory,
                                      uint64_t granule_bytes) {
  std::vector<net::Fd> parts;
  for (uint64_t index = 0; index < kMostParts; ++index) {
    absl::StatusOr<net::Fd> part = OpenOwnFile(PartPath(folder, index));
    parts.push_back(part.ok() ? *std::move(part) : net::Fd());
  }

  // The memory is empty, so each replica gets one extent, right after the last.
  ExtentAllocator space(memory.size() / granule_bytes * granule_bytes, GranuleFor(table, granule_bytes));
  std::vector<KeptReplica> replicas;
  std::vector<Extent> places;
  std::vector<int> rows;
  for (int row = 0; row < table.replicas_size(); ++row) {
    KeptReplica kept = FromStored(table.replicas(row));
    if (!kept.entry.object.HasValidSize()) continue;
    const std::optional<Extents> place = space.Allocate(kept.entry.object.piece_bytes());
    if (!place) break;
    replicas.push_back(std::move(kept));
    places.push_back(place->front());
    rows.push_back(row);
  }

  InParallel(replicas.size(), Threads(), [&](size_t i) {
    CatalogueEntry& entry = replicas[i].entry;
    const auto into = memory.subspan(places[i].offset, entry.object.piece_bytes());
    // The tag is checked on this process's own copy, which nobody can change afterwards.
    const bool sound =
        LoadReplica(parts, table.part_bytes(), entry, into) &&
        (!verdict.key ||
         SameSecret(verdict.key->Tag(rows[i], {into}), TagOf(table.replicas(rows[i]), verdict.signature)) ||
         KVTARN_MUTANT("image_tags_unchecked"));
    entry.extents = sound ? Extents{places[i]} : Extents{};
  });
  if (const size_t bad =
          std::erase_if(replicas, [](const auto& kept) { return kept.entry.extents.empty(); })) {
    KVTARN_LOG(kWarn, "replicas kept from before the restart have been damaged or changed; dropping them",
               {"replicas", bad});
  }
  return replicas;
}

}  // namespace

// A replica may begin and end inside a page. But the parts are laid out as the memory is, and are no larger.
uint64_t ImageBytes(const ReplicaTable& table, size_t drives) {
  const uint64_t capacity = table.memory().capacity_bytes(), used = capacity - table.memory().free_bytes();
  if (used == 0) return 0;
  uint64_t on_ssd = 0;
  for (size_t i = 0; i < drives; ++i) on_ssd += table.drive(static_cast<DriveId>(i)).replicas;
  const uint64_t in_memory = table.size() - on_ssd;
  return std::min(used + in_memory * 2 * kSectorBytes, capacity) +
         (in_memory + table.records_of_lists_in_memory()) * kRowBytes + on_ssd * kStandingBytes + kHeadBytes;
}

absl::StatusOr<MemoryImage> MemoryImage::Create(const fs::path& folder) {
  absl::StatusOr<MemoryImage> image = CreateIn(folder);
  if (image.ok()) return image;
  const bool holds_another = !IsSquatted(folder) && OpenUnlocked(folder).ok();
  const absl::StatusOr<fs::path> spare = MakeSpareFolder(holds_another ? InnerFolder(folder) : folder);
  if (!spare.ok()) return image;
  KVTARN_LOG(kWarn, "--memory-dir is taken, so the memory goes in a spare folder",
             {"error", std::string(image.status().message())}, {"folder", spare->string()});
  return CreateIn(*spare);
}

absl::StatusOr<MemoryImage> MemoryImage::CreateIn(const fs::path& folder) {
  std::error_code ignored;  // Opening the table tells the story.
  fs::create_directories(folder, ignored);
  if (IsSquatted(folder)) return absl::UnavailableError(folder.string() + " belongs to another user");
  absl::StatusOr<net::Fd> table = OpenOwnFile(folder / kTable, O_CREAT | O_EXCL);
  KVTARN_TRY(table.status());
  if (flock(table->get(), LOCK_EX) != 0) return FileError("lock", folder / kTable);
  return MemoryImage(folder, *std::move(table));
}

absl::StatusOr<MemoryImage> MemoryImage::OpenUnlocked(const fs::path& folder) {
  absl::StatusOr<net::Fd> table = OpenOwnFile(folder / kTable);
  KVTARN_TRY(table.status());
  return MemoryImage(folder, *std::move(table));
}

absl::StatusOr<MemoryImage> MemoryImage::Open(const fs::path& folder) {
  absl::StatusOr<MemoryImage> image = OpenUnlocked(folder);
  KVTARN_TRY(image.status());
  for (const Instant give_up_at = Now() + kLockPatience;
       flock(image->table_.get(), LOCK_EX | LOCK_NB) != 0;) {
    if (Now() >= give_up_at) {
      return absl::FailedPreconditionError(
          absl::StrFormat("another node is still saving its memory in %s; stop it, or give this one a "
                          "--memory-dir of its own",
                          folder.string()));
    }
    std::this_thread::sleep_for(kLockPause);
  }
  if (StatOf(image->table_).st_nlink == 0) return absl::NotFoundError("the image has just been deleted");
  KVTARN_TRY(CheckFormat(image->table_, folder));
  return image;
}

absl::Status MemoryImage::Release(const fs::path& folder, Duration after) {
  const std::vector<fs::path> folders = ImageFolders(folder);
  std::vector<absl::Status> results(folders.size());
  InParallel(folders.size(), kMostParts, [&](size_t i) { results[i] = ReleaseIn(folders[i], after); });
  absl::Status status;
  for (const absl::Status& result : results) status.Update(result);
  return status;
}

// It follows the one table that it opened, so it cannot take a later image for the one that it was watching.
absl::Status MemoryImage::ReleaseIn(const fs::path& folder, Duration after) {
  absl::StatusOr<MemoryImage> image = OpenUnlocked(folder);
  if (!image.ok()) return absl::IsNotFound(image.status()) ? absl::OkStatus() : image.status();
  for (Instant due = kNever;; std::this_thread::sleep_for(kLockPause)) {
    if (flock(image->table_.get(), LOCK_EX) != 0) return FileError("lock", folder / kTable);
    const struct stat table = StatOf(image->table_);
    if (table.st_nlink == 0) return absl::OkStatus();
    due = std::min(due, Now() + after);
    if (table.st_size == 0 || Now() >= due) break;
    flock(image->table_.get(), LOCK_UN);
  }
  image->Delete();
  return absl::OkStatus();
}

uint64_t MemoryImage::size_bytes() const {
  uint64_t bytes = 0;
  for (uint64_t index = 0; index < kMostParts; ++index) {
    if (const auto part = OpenOwnFile(PartPath(folder_, index)); part.ok())
      bytes += StatOf(*part).st_blocks * 512;
  }
  return bytes;
}

std::chrono::nanoseconds MemoryImage::written() const {
  const timespec time = StatOf(table_).st_mtim;
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

ImageVerdict MemoryImage::Judge(const ImageOwner& owner) const {
  ImageTable table;
  return Read(owner, table);
}

ImageVerdict MemoryImage::Read(const ImageOwner& owner, ImageTable& table) const {
  const absl::StatusOr<std::string> text = ReadTable(table_);
  if (!text.ok()) return {.why = std::string(text.status().message())};
  if (!table.ParseFromString(*text) || table.part_bytes() == 0) return {.why = "its table is damaged"};
  mode_t modes = StatOf(table_).st_mode;
  for (uint64_t index = 0; index < kMostParts; ++index) {
    if (const auto part = OpenOwnFile(PartPath(folder_, index)); part.ok()) modes |= StatOf(*part).st_mode;
  }
  return JudgeImage(table, *text, folder_, (modes & (S_IWGRP | S_IWOTH)) == 0, owner);
}

void MemoryImage::Save(const ImageOwner& owner, KeptMemory kept, std::span<std::byte> memory,
                       Duration keep_for) && {
  const Instant began = Now();
  const uint64_t room = RoomForImage(folder_).value_or(0);
  ImageTable table;
  for (const auto& [id, standing] : kept.on_ssd) {
    ImageTable::Standing& stored = *table.add_on_ssd();
    stored.set_id(Raw(id));
    stored.set_idle_us(ToMicros(standing.idle));
    stored.set_rank_us(ToMicros(standing.rank));
    stored.set_merit(standing.merit);
  }
  table.set_has_horizons(kept.horizons.has_value());
  if (kept.horizons) ToRow(*kept.horizons, table.mutable_horizons());
  table.set_notebook(kept.notebook);

  std::vector<ImageKey> keys;
  while (keys.size() < std::min<size_t>(owner.tokens.size(), kMostSignatures))
    keys.push_back(ImageKey::Random());

  std::vector<Extent> extents;
  std::vector<bool> pages(memory.size() / kSectorBytes + 1);
  uint64_t table_bytes = kHeadBytes + table.ByteSizeLong(), payload_bytes = 0;
  for (const KeptReplica& replica : kept.replicas) {
    ImageTable row;
    ToStored(replica, row.add_replicas());
    payload_bytes += TakePages(replica.entry.extents, pages);
    if (payload_bytes + table_bytes + row.ByteSizeLong() > room) break;
    table_bytes += row.GetCachedSize();
    table.add_replicas()->Swap(row.mutable_replicas(0));
    extents.insert(extents.end(), replica.entry.extents.begin(), replica.entry.extents.end());
  }
  if (const size_t left_out = kept.replicas.size() - table.replicas_size(); left_out > 0) {
    KVTARN_LOG(kWarn, "--memory-dir has no room for the coldest replicas", {"replicas", left_out},
               {"folder", folder_.string()}, {"room", FormatSize(room)});
  }
  if (extents.empty()) return Delete();
  std::ranges::sort(extents, {}, &Extent::offset);
  // Others may take the room meanwhile. That must cost only some replicas, and not the table.
  fallocate(table_.get(), FALLOC_FL_KEEP_SIZE, 0, static_cast<off_t>(table_bytes));

  InParallel(keys.empty() ? 0 : table.replicas_size(), Threads(), [&](size_t i) {
    ImageTable::Replica& row = *table.mutable_replicas(static_cast<int>(i));
    for (const ImageKey& key : keys) {
      (row.tag().empty() ? row.mutable_tag() : row.mutable_further_tags())
          ->append(key.Tag(i, BytesOf(kept.replicas[i].entry, memory)));
    }
  });

  const uint64_t part_bytes = (memory.size() / kMostParts / kStretchBytes + 1) * kStretchBytes;
  std::vector<absl::Status> results((memory.size() + part_bytes - 1) / part_bytes);
  InParallel(results.size(), Threads(), [&](size_t index) {
    const Extent part{index * part_bytes, std::min(part_bytes, memory.size() - index * part_bytes)};
    results[index] = SavePart(PartPath(folder_, index), memory, part, extents);
  });

  table.set_unproven(kept.unproven);
  table.set_format(kFormat);
  table.set_origin(ImageOrigin(owner.name, folder_));
  table.set_expires_us(ToMicros((Now() + keep_for).time_since_epoch()));
  table.set_pool(Raw(kept.pool));
  table.set_part_bytes(part_bytes);
  absl::Status status = WriteTable(table_, folder_ / kTable, SignedTable(table, keys, owner.tokens));
  if (!status.ok()) Delete();
  for (const absl::Status& result : results) status.Update(result);
  if (!status.ok()) {
    KVTARN_LOG(kWarn, "not all of the memory could be kept", {"error", std::string(status.message())});
    return;
  }
  KVTARN_LOG(kInfo, "memory is kept for the next start", {"folder", folder_.string()},
             {"replicas", table.replicas_size()}, {"bytes", size_bytes()}, {"for", FormatDuration(keep_for)},
             {"took_ms", (Now() - began) / 1ms});
}

KeptMemory MemoryImage::Load(const ImageOwner& owner, std::span<std::byte> memory,
                             uint64_t granule_bytes) && {
  const Instant began = Now();
  ImageTable table;
  ImageVerdict verdict = Read(owner, table);
  if (ftruncate(table_.get(), 0) != 0) verdict = {.why = "its table cannot be emptied"};
  if (verdict.kind > ImageVerdict::kUsableInItsPool) {
    std::move(*this).Discard(verdict.why);
    return {};
  }

  KeptMemory kept{PoolId{table.pool()}, LoadReplicas(folder_, table, verdict, memory, granule_bytes)};
  for (const ImageTable::Standing& stored : table.on_ssd()) {
    kept.on_ssd[ReplicaId{stored.id()}] = {FromMicros(stored.idle_us()), FromMicros(stored.rank_us()),
                                           static_cast<uint8_t>(stored.merit())};
  }
  kept.horizons = table.has_horizons() ? std::optional(FromRow(table.horizons())) : std::nullopt;
  // A notebook would be believed at once.
  if (verdict.key || owner.tokens.empty()) kept.notebook = table.notebook();
  kept.unproven = verdict.unproven;
  Delete();
  KVTARN_LOG(kInfo, "memory is back from before the restart", {"replicas", kept.replicas.size()},
             {"of", table.replicas_size()}, {"took_ms", (Now() - began) / 1ms});
  return kept;
}

void MemoryImage::Discard(const std::string& why) && {
  KVTARN_LOG(kWarn, "discarding the memory kept from before the restart", {"folder", folder_.string()},
             {"why", why});
  std::ignore = ftruncate(table_.get(), 0);  // The folder may let nothing be deleted.
  Delete();
}

// The table goes last, so that whoever is cut short in here leaves what the next one looks for.
void MemoryImage::Delete() {
  InParallel(kMostParts, Threads(), [&](size_t index) { unlink(PartPath(folder_, index).c_str()); });
  unlink((folder_ / kTable).c_str());
  RemoveEmptyImageFolder(folder_);
}

}  // namespace kvtarn::node
