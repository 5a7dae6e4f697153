#include "node/shell/memory/memory_image.h"

#include <absl/strings/str_format.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <cstring>

#include "base/files.h"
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
// The releases that numbered no format gave an image two minutes, in which no fleet stops and starts.
constexpr Duration kLongerIfUnnumbered = 1h;
constexpr char kTable[] = "table";
constexpr char kPartPrefix[] = "part-";
// A file takes one writer at a time, so this is also the most threads that are of any use.
constexpr uint64_t kMostParts = 32;
// What each thread holds twice while it copies. A multiple of the huge page, so that giving it up frees it.
constexpr uint64_t kStretchBytes = 4 << 20;
// A node has two tokens while one is being replaced. Checking a signature takes a pass over the table.
constexpr int kMostSignatures = 8;
constexpr Duration kLockPatience = 5min;
constexpr Duration kLockPause = 20ms;

fs::path PartPath(const fs::path& folder, uint64_t index) {
  return folder / absl::StrFormat("%s%02d", kPartPrefix, index);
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
  if (!S_ISREG(facts.st_mode) || facts.st_uid != geteuid() || (facts.st_mode & 077) != 0) {
    return absl::UnavailableError(path.string() + " is not a file that belongs to this user alone");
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

absl::Status WriteTable(const net::Fd& file, const fs::path& path, const ImageTable& table,
                        const ImageKey& key, const std::vector<std::string>& tokens) {
  std::string text = table.SerializeAsString();
  ImageTable ending;
  for (const std::string& token : tokens) {
    if (ending.signatures_size() < kMostSignatures) ending.add_signatures(key.Sign(token, text));
  }
  ending.AppendToString(&text);
  const uint64_t hash = XXH3_64bits(text.data(), text.size());
  text.append(reinterpret_cast<const char*>(&hash), sizeof hash);
  return MoveAll(pwrite, file, std::span(text), 0) ? absl::OkStatus() : FileError("write", path);
}

// The image's key, if one of these tokens has signed `text`, which is `table` as it was written.
std::optional<ImageKey> Authenticate(const ImageTable& table, std::string_view text,
                                     const std::vector<std::string>& tokens) {
  ImageTable ending;
  *ending.mutable_signatures() = table.signatures();
  if (table.signatures_size() > kMostSignatures || !text.ends_with(ending.SerializeAsString()))
    return std::nullopt;
  text.remove_suffix(ending.ByteSizeLong());
  for (const std::string& token : tokens) {
    for (const std::string& signature : table.signatures()) {
      if (std::optional<ImageKey> key = ImageKey::Verify(token, text, signature)) return key;
    }
  }
  return std::nullopt;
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

bool HasExpired(const ImageTable& table, Instant now) {
  const uint64_t longer_us = table.format() == 0 ? ToMicros(kLongerIfUnnumbered) : 0;
  return ToMicros(now.time_since_epoch()) > table.expires_us() + longer_us;
}

// Leaves the file empty. Sets `key` if the table is signed.
absl::StatusOr<ImageTable> TakeTable(const net::Fd& file, const ImageOwner& owner,
                                     std::optional<ImageKey>& key) {
  const absl::StatusOr<std::string> text = ReadTable(file);
  if (ftruncate(file.get(), 0) != 0) return absl::UnavailableError("its table cannot be emptied");
  KVTARN_TRY(text.status());
  ImageTable table;
  if (!table.ParseFromString(*text) || table.part_bytes() == 0)
    return absl::DataLossError("its table is damaged");
  key = Authenticate(table, *text, owner.tokens);
  if (key || owner.tokens.empty()) return table;
  const bool predates_signatures = table.format() == 0 && !table.has_horizons() && table.notebook().empty();
  if (!predates_signatures && !KVTARN_MUTANT("unsigned_image_loaded"))
    return absl::DataLossError("none of this node's tokens has signed it");
  table.set_unproven(true);
  return table;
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

std::vector<KeptReplica> LoadReplicas(const fs::path& folder, const ImageTable& table,
                                      const std::optional<ImageKey>& key, std::span<std::byte> memory,
                                      uint64_t granule_bytes) {
  std::vector<net::Fd> parts;
  for (uint64_t index = 0; index < kMostParts; ++index) {
    absl::StatusOr<net::Fd> part = OpenOwnFile(PartPath(folder, index));
    parts.push_back(part.ok() ? *std::move(part) : net::Fd());
  }

  // The memory is empty, so each replica gets one extent, right after the last.
  ExtentAllocator space(memory.size(), granule_bytes);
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
    const bool sound = LoadReplica(parts, table.part_bytes(), entry, into) &&
                       (!key || SameSecret(key->Tag(rows[i], {into}), table.replicas(rows[i]).tag()) ||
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

// A page or two more for each, for where it begins and ends and for its row in the table.
uint64_t ImageBytes(uint64_t replicas, uint64_t payload_bytes) {
  return payload_bytes + replicas * 2 * kSectorBytes;
}

absl::StatusOr<MemoryImage> MemoryImage::Create(const fs::path& folder) {
  absl::StatusOr<MemoryImage> image = CreateIn(folder);
  if (image.ok()) return image;
  const absl::StatusOr<fs::path> spare = MakeSpareFolder(folder);
  if (!spare.ok()) return image;
  KVTARN_LOG(kWarn, "--memory-dir cannot be used, so the memory goes in a folder beside it",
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
  absl::StatusOr<MemoryImage> found = absl::NotFoundError("there is no image");
  for (const fs::path& each : ImageFolders(folder)) {
    absl::StatusOr<MemoryImage> image = OpenIn(each);
    if (absl::IsFailedPrecondition(image.status())) return image;
    if (found.ok() && image.ok()) image->Delete();  // None may be left for a later start.
    if (!found.ok() && !absl::IsNotFound(image.status())) found = std::move(image);
  }
  return found;
}

absl::StatusOr<MemoryImage> MemoryImage::OpenIn(const fs::path& folder) {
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
  absl::Status status;
  for (const fs::path& each : ImageFolders(folder)) status.Update(ReleaseIn(each, after));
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

std::string MemoryImage::Origin(const std::string& node) const {
  return absl::StrCat(node, "\n", ReadFile("/proc/sys/kernel/random/boot_id").value_or(""),
                      Fingerprint(folder_, {kPartPrefix}));
}

void MemoryImage::Save(const ImageOwner& owner, KeptMemory kept, std::span<std::byte> memory,
                       Duration keep_for) && {
  const Instant began = Now();
  const uint64_t room = RoomForImage(folder_).value_or(0);
  ImageTable table;
  std::vector<Extent> extents;
  uint64_t bytes = 0;
  for (const KeptReplica& replica : kept.replicas) {
    bytes += ImageBytes(1, replica.entry.object.piece_bytes());
    if (bytes > room) break;
    ToStored(replica, table.add_replicas());
    extents.insert(extents.end(), replica.entry.extents.begin(), replica.entry.extents.end());
  }
  if (const size_t left_out = kept.replicas.size() - table.replicas_size(); left_out > 0) {
    KVTARN_LOG(kWarn, "--memory-dir has no room for the coldest replicas", {"replicas", left_out},
               {"folder", folder_.string()}, {"room", FormatSize(room)});
  }
  if (extents.empty()) return Delete();
  std::ranges::sort(extents, {}, &Extent::offset);

  const ImageKey key = ImageKey::Random();
  InParallel(owner.tokens.empty() ? 0 : table.replicas_size(), Threads(), [&](size_t i) {
    table.mutable_replicas(static_cast<int>(i))->set_tag(key.Tag(i, BytesOf(kept.replicas[i].entry, memory)));
  });

  const uint64_t part_bytes = (memory.size() / kMostParts / kStretchBytes + 1) * kStretchBytes;
  std::vector<absl::Status> results((memory.size() + part_bytes - 1) / part_bytes);
  InParallel(results.size(), Threads(), [&](size_t index) {
    const Extent part{index * part_bytes, std::min(part_bytes, memory.size() - index * part_bytes)};
    results[index] = SavePart(PartPath(folder_, index), memory, part, extents);
  });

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
  table.set_unproven(kept.unproven);
  table.set_format(kFormat);
  table.set_origin(Origin(owner.name));
  table.set_expires_us(ToMicros((Now() + keep_for).time_since_epoch()));
  table.set_pool(Raw(kept.pool));
  table.set_part_bytes(part_bytes);
  absl::Status status = WriteTable(table_, folder_ / kTable, table, key, owner.tokens);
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
  std::optional<ImageKey> key;
  absl::StatusOr<ImageTable> table = TakeTable(table_, owner, key);
  if (table.ok() && table->origin() != Origin(owner.name)) {
    table =
        absl::DataLossError("it is another node's, is from before a reboot, or has been changed or copied");
  } else if (table.ok() && HasExpired(*table, began)) {
    table = absl::DataLossError("it has expired");
  }

  KeptMemory kept;
  if (table.ok()) {
    kept = {PoolId{table->pool()}, LoadReplicas(folder_, *table, key, memory, granule_bytes)};
    for (const ImageTable::Standing& stored : table->on_ssd()) {
      kept.on_ssd[ReplicaId{stored.id()}] = {FromMicros(stored.idle_us()), FromMicros(stored.rank_us()),
                                             static_cast<uint8_t>(stored.merit())};
    }
    kept.horizons = table->has_horizons() ? std::optional(FromRow(table->horizons())) : std::nullopt;
    kept.notebook = table->notebook();
    kept.unproven = table->unproven();
  }
  Delete();
  if (table.ok()) {
    KVTARN_LOG(kInfo, "memory is back from before the restart", {"replicas", kept.replicas.size()},
               {"of", table->replicas_size()}, {"took_ms", (Now() - began) / 1ms});
  } else {
    KVTARN_LOG(kWarn, "discarding the memory kept from before the restart", {"folder", folder_.string()},
               {"why", std::string(table.status().message())});
  }
  return kept;
}

// The table goes last, so that whoever is cut short in here leaves what the next one looks for.
void MemoryImage::Delete() {
  InParallel(kMostParts, Threads(), [&](size_t index) { unlink(PartPath(folder_, index).c_str()); });
  unlink((folder_ / kTable).c_str());
  rmdir(folder_.c_str());
}

}  // namespace kvtarn::node
