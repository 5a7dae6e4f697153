#include "node/shell/memory/memory_image.h"

#include <absl/strings/str_format.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <numeric>

#include "base/log.h"
#include "base/parallel.h"
#include "base/probe.h"
#include "base/status.h"
#include "base/units.h"
#include "net/clock.h"
#include "node/replicas/long_lists.h"
#include "node/shell/disk/folder.h"
#include "node/shell/disk/row.h"
#include "node/shell/memory/arena.h"
#include "node/shell/memory/image_folder.h"
#include "node/shell/memory/image_table.h"

namespace kvtarn::node {
namespace {

namespace fs = std::filesystem;

constexpr uint32_t kFormat = 4;
constexpr size_t kTagBytes = ImageKey::kTagBytes;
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

absl::Status CheckFormat(const net::Fd& file, const fs::path& folder) {
  ImageFormat stated;
  const std::optional<TableHead> head = HeadOf(ReadTable(file).value_or(""));
  if (!head || !stated.ParseFromString(head->text) || stated.format() <= kFormat) return absl::OkStatus();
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

// `tags` has one for each signature.
ImageTable RowOf(const KeptReplica& kept, std::string_view tags) {
  ImageTable row;
  ImageTable::Replica* stored = row.add_replicas();
  stored->set_id(Raw(kept.entry.replica));
  ToRow(kept.entry, stored->mutable_row());
  stored->set_counterpart(Raw(kept.counterpart));
  stored->set_idle_us(ToMicros(kept.idle));
  stored->set_depth(kept.depth);
  stored->set_merit(kept.merit);
  stored->set_was_read(kept.was_read);
  stored->set_tag(std::string(tags.substr(0, kTagBytes)));
  stored->set_further_tags(std::string(tags.substr(stored->tag().size())));
  return row;
}

ImageTable RowOf(const Standing& standing) {
  ImageTable row;
  ImageTable::Standing& stored = *row.add_on_ssd();
  stored.set_id(Raw(standing.replica));
  stored.set_idle_us(ToMicros(standing.idle));
  stored.set_rank_us(ToMicros(standing.rank));
  stored.set_merit(standing.merit);
  return row;
}

Standing FromStored(const ImageTable::Standing& stored) {
  return {ReplicaId{stored.id()}, FromMicros(stored.idle_us()), FromMicros(stored.rank_us()),
          static_cast<uint8_t>(stored.merit())};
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
uint64_t GranuleFor(const std::vector<KeptReplica>& replicas, uint64_t granule_bytes) {
  for (const KeptReplica& replica : replicas) {
    for (const Extent& extent : replica.entry.extents)
      granule_bytes = std::gcd(granule_bytes, std::gcd(extent.offset, extent.length));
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
  return further.substr(std::min((signature - 1) * kTagBytes, further.size()), kTagBytes);
}

// Leaves in `replicas` those that it has loaded. With a key, `tags` has one for each of them.
void LoadReplicas(const std::vector<net::Fd>& parts, uint64_t part_bytes, const std::optional<ImageKey>& key,
                  std::string_view tags, std::span<std::byte> memory, uint64_t granule_bytes,
                  std::vector<KeptReplica>& replicas) {
  // The memory is empty, so each replica gets one extent, right after the last.
  ExtentAllocator space(memory.size() / granule_bytes * granule_bytes, GranuleFor(replicas, granule_bytes));
  std::vector<Extent> places;
  places.reserve(replicas.size());
  for (const KeptReplica& kept : replicas) {
    const Object& object = kept.entry.object;
    const auto place = object.HasValidSize() ? space.Allocate(object.piece_bytes()) : Extents{Extent{}};
    if (!place) break;
    places.push_back(place->front());
  }
  while (replicas.size() > places.size()) PopAndRelease(replicas);

  InParallel(replicas.size(), Threads(), [&](size_t i) {
    CatalogueEntry& entry = replicas[i].entry;
    if (places[i].length == 0) return entry.extents.clear();
    const auto into = memory.subspan(places[i].offset, entry.object.piece_bytes());
    // The tag is checked on this process's own copy, which nobody can change afterwards.
    const bool sound = LoadReplica(parts, part_bytes, entry, into) &&
                       (!key || SameSecret(key->Tag(i, {into}), tags.substr(i * kTagBytes, kTagBytes)) ||
                        KVTARN_MUTANT("image_tags_unchecked"));
    entry.extents = sound ? Extents{places[i]} : Extents{};
  });
  if (const size_t bad =
          std::erase_if(replicas, [](const auto& kept) { return kept.entry.extents.empty(); })) {
    KVTARN_LOG(kWarn, "replicas kept from before the restart have been damaged or changed; dropping them",
               {"replicas", bad});
  }
}

}  // namespace

// A replica may begin and end inside a page. But the parts are laid out as the memory is, and are no larger.
uint64_t ImageBytes(const ReplicaTable& table, size_t drives) {
  const uint64_t capacity = table.memory().capacity_bytes(), used = capacity - table.memory().free_bytes();
  if (used == 0) return 0;
  uint64_t on_ssd = 0;
  for (size_t i = 0; i < drives; ++i) on_ssd += table.drive(static_cast<DriveId>(i)).replicas;
  const uint64_t in_memory = table.size() - on_ssd;
  return std::min(used + in_memory * 2 * kSectorBytes, table.memory().whole_bytes()) +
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
  KVTARN_TRY(image->Lock());
  return image;
}

absl::StatusOr<MemoryImage> MemoryImage::Pin(const fs::path& folder, const ImageOwner& owner) {
  absl::StatusOr<MemoryImage> image = OpenUnlocked(folder);
  KVTARN_TRY(image.status());
  std::vector<net::Fd> parts = image->OpenParts();
  if (const ImageVerdict verdict = image->Judge(owner); !verdict.can_be_loaded())
    return absl::NotFoundError(verdict.why);
  image->pinned_parts_ = std::move(parts);
  return image;
}

absl::Status MemoryImage::Lock() {
  for (const Instant give_up_at = Now() + kLockPatience; flock(table_.get(), LOCK_EX | LOCK_NB) != 0;) {
    if (Now() >= give_up_at) {
      return absl::FailedPreconditionError(
          absl::StrFormat("another node is still saving its memory in %s; stop it, or give this one a "
                          "--memory-dir of its own",
                          folder_.string()));
    }
    std::this_thread::sleep_for(kLockPause);
  }
  const struct stat table = StatOf(table_);
  if (pinned_parts_.empty() ? table.st_nlink == 0 : table.st_size == 0) {
    flock(table_.get(), LOCK_UN);
    return absl::NotFoundError("the image has just been deleted");
  }
  return CheckFormat(table_, folder_);
}

std::vector<net::Fd> MemoryImage::OpenParts() const {
  std::vector<net::Fd> parts;
  for (const net::Fd& part : pinned_parts_) parts.emplace_back(fcntl(part.get(), F_DUPFD_CLOEXEC, 0));
  while (parts.size() < kMostParts) {
    absl::StatusOr<net::Fd> part = OpenOwnFile(PartPath(folder_, parts.size()));
    parts.push_back(part.ok() ? *std::move(part) : net::Fd());
  }
  return parts;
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
  if (after == 0s) {  // The memory is wanted now, even if a node has pinned it.
    std::ignore = ftruncate(image->table_.get(), 0);
    for (const net::Fd& part : image->OpenParts()) std::ignore = ftruncate(part.get(), 0);
  }
  image->Delete();
  return absl::OkStatus();
}

uint64_t MemoryImage::size_bytes() const {
  uint64_t bytes = 0;
  for (const net::Fd& part : OpenParts()) bytes += StatOf(part).st_blocks * 512;
  return bytes;
}

std::chrono::nanoseconds MemoryImage::written() const {
  const timespec time = StatOf(table_).st_mtim;
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

uint64_t MemoryImage::writer_born() const {
  const std::optional<TableHead> head = HeadOf(ReadTable(table_).value_or(""));
  ImageTable table;
  return head && table.ParseFromString(head->text) ? table.writer_born() : 0;
}

struct MemoryImage::Table {
  std::string text;
  ImageTable head;
  size_t replicas = 0;
  size_t standings = 0;
};

ImageVerdict MemoryImage::Judge(const ImageOwner& owner) const {
  Table table;
  return Read(owner, table);
}

ImageVerdict MemoryImage::Read(const ImageOwner& owner, Table& table) const {
  absl::StatusOr<std::string> text = ReadTable(table_);
  if (!text.ok()) return {.why = std::string(text.status().message())};
  table.text = *std::move(text);
  const std::optional<TableHead> head = HeadOf(table.text);
  if (!head || !table.head.ParseFromString(head->text) || table.head.part_bytes() == 0)
    return {.why = "its table is damaged"};
  table.replicas = head->replicas;
  table.standings = head->standings;
  mode_t modes = StatOf(table_).st_mode;
  for (const net::Fd& part : OpenParts()) modes |= StatOf(part).st_mode;
  ImageVerdict verdict = JudgeImage(table.head, table.text, folder_, (modes & (S_IWGRP | S_IWOTH)) == 0,
                                    owner, !pinned_parts_.empty());
  verdict.of_earlier_format = table.head.format() < kFormat;
  return verdict;
}

void MemoryImage::Save(const ImageOwner& owner, KeptMemory kept, std::span<std::byte> memory,
                       Duration keep_for) && {
  const Instant began = Now();
  const uint64_t room = RoomForImage(folder_).value_or(0);
  ImageTable table;
  table.set_has_horizons(kept.horizons.has_value());
  if (kept.horizons) ToRow(*kept.horizons, table.mutable_horizons());
  table.set_notebook(kept.notebook);

  std::vector<ImageKey> keys;
  while (keys.size() < std::min<size_t>(owner.tokens.size(), kMostSignatures))
    keys.push_back(ImageKey::Random());

  const std::string blank_tags(keys.size() * kTagBytes, '\0');

  std::vector<Extent> extents;
  std::vector<bool> pages(memory.size() / kSectorBytes + 1);
  const uint64_t head_bytes = kHeadBytes + table.ByteSizeLong();
  uint64_t row_bytes = 0, payload_bytes = 0;
  for (const Standing& standing : kept.on_ssd) row_bytes += RowOf(standing).ByteSizeLong();
  size_t count = 0;
  for (const KeptReplica& replica : kept.replicas) {
    const uint64_t bytes = RowOf(replica, blank_tags).ByteSizeLong();
    payload_bytes += TakePages(replica.entry.extents, pages);
    if (payload_bytes + head_bytes + row_bytes + bytes > room) break;
    row_bytes += bytes;
    ++count;
    // Not the rest of its last granule, which has the bytes of whatever was there before.
    for (const auto& piece : BytesOf(replica.entry, memory))
      extents.push_back({static_cast<uint64_t>(piece.data() - memory.data()), piece.size()});
  }
  if (const size_t left_out = kept.replicas.size() - count; left_out > 0) {
    KVTARN_LOG(kWarn, "--memory-dir has no room for the coldest replicas", {"replicas", left_out},
               {"folder", folder_.string()}, {"room", FormatSize(room)});
  }
  // A node that a Clear has emptied may be the only witness of that Clear.
  if (extents.empty() && (kept.notebook.empty() || head_bytes + row_bytes > room)) return Delete();
  std::ranges::sort(extents, {}, &Extent::offset);
  // Others may take the room meanwhile. That must cost only some replicas, and not the table.
  fallocate(table_.get(), FALLOC_FL_KEEP_SIZE, 0, static_cast<off_t>(head_bytes + row_bytes));

  std::string tags(count * blank_tags.size(), '\0');
  InParallel(count * keys.size(), Threads(), [&](size_t i) {
    const size_t row = i / keys.size();
    keys[i % keys.size()]
        .Tag(row, BytesOf(kept.replicas[row].entry, memory))
        .copy(&tags[i * kTagBytes], kTagBytes);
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
  table.set_last_used_us(ToMicros(kept.last_used.time_since_epoch()));
  table.set_writer_born(owner.born);
  table.set_pool(Raw(kept.pool));
  table.set_part_bytes(part_bytes);
  std::vector<ImageKey::Signer> signers;
  signers.reserve(keys.size());
  for (size_t i = 0; i < keys.size(); ++i)
    signers.emplace_back(keys[i], owner.tokens[i], table.ByteSizeLong() + row_bytes);
  TableWriter writer(table_, std::move(signers));
  writer.Add(table);
  for (size_t i = 0; i < count; ++i)
    writer.Add(
        RowOf(kept.replicas[i], std::string_view(tags).substr(i * blank_tags.size(), blank_tags.size())));
  for (const Standing& standing : kept.on_ssd) writer.Add(RowOf(standing));
  const int error = writer.Finish();
  absl::Status status = error == 0 ? absl::OkStatus() : FileError("write", folder_ / kTable, error);
  if (!status.ok()) Delete();
  for (const absl::Status& result : results) status.Update(result);
  if (!status.ok()) {
    KVTARN_LOG(kWarn, "not all of the memory could be kept", {"error", std::string(status.message())});
    return;
  }
  KVTARN_LOG(kInfo, "memory is kept for the next start", {"folder", folder_.string()}, {"replicas", count},
             {"bytes", size_bytes()}, {"for", FormatDuration(keep_for)}, {"took_ms", (Now() - began) / 1ms});
}

KeptMemory MemoryImage::Load(const ImageOwner& owner, std::span<std::byte> memory,
                             uint64_t granule_bytes) && {
  const Instant began = Now();
  Table table;
  ImageVerdict verdict = Read(owner, table);
  if (ftruncate(table_.get(), 0) != 0) verdict = {.why = "its table cannot be emptied"};
  if (!verdict.can_be_loaded()) {
    std::move(*this).Discard(verdict.why);
    return {};
  }

  const ImageTable& head = table.head;
  KeptMemory kept{PoolId{head.pool()}};
  kept.replicas.reserve(table.replicas);
  kept.on_ssd.reserve(table.standings);
  std::string tags;
  ConsumeRows(std::move(table.text), [&](const ImageTable& row) {
    for (const ImageTable::Standing& stored : row.on_ssd()) kept.on_ssd.push_back(FromStored(stored));
    for (const ImageTable::Replica& stored : row.replicas()) {
      kept.replicas.push_back(FromStored(stored));
      if (verdict.key) tags.append(TagOf(stored, verdict.signature)).resize(kept.replicas.size() * kTagBytes);
    }
  });
  std::ranges::sort(kept.on_ssd, {}, &Standing::replica);
  LoadReplicas(OpenParts(), head.part_bytes(), verdict.key, tags, memory, granule_bytes, kept.replicas);
  kept.horizons = head.has_horizons() ? std::optional(FromRow(head.horizons())) : std::nullopt;
  // A notebook would be believed at once.
  if (verdict.key || owner.tokens.empty()) kept.notebook = head.notebook();
  kept.unproven = verdict.unproven;
  kept.last_used = verdict.last_used;
  Delete();
  KVTARN_LOG(kInfo, "memory is back from before the restart", {"replicas", kept.replicas.size()},
             {"of", table.replicas}, {"took_ms", (Now() - began) / 1ms});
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
  if (StatOf(table_).st_nlink == 0) return;  // The folder may have a later image by now.
  InParallel(kMostParts, Threads(), [&](size_t index) { unlink(PartPath(folder_, index).c_str()); });
  unlink((folder_ / kTable).c_str());
  RemoveEmptyImageFolder(folder_);
}

}  // namespace kvtarn::node
