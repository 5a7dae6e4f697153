#include "node/shell/disk/catalogue.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_set.h>
#include <fcntl.h>
#include <sqlite3.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <optional>

#include "base/log.h"
#include "base/status.h"
#include "node/replicas/replica_table.h"
#include "node/shell/disk/folder.h"
#include "node/shell/disk/row.h"
#include "node/shell/disk/salvage.h"

namespace kvtarn::node {
namespace {

// The room that is set aside in the log, and how many scattered rows that is enough to erase at once.
constexpr off_t kLogBytes = 2 << 20;
constexpr size_t kErasuresAtOnce = 256;

using Statement = std::unique_ptr<sqlite3_stmt, int (*)(sqlite3_stmt*)>;

// Null on failure. SQLite takes a null statement for misuse, so its next step fails.
Statement Prepare(sqlite3* database, const char* sql) {
  sqlite3_stmt* statement = nullptr;
  sqlite3_prepare_v2(database, sql, -1, &statement, nullptr);
  return {statement, sqlite3_finalize};
}

bool RunAndReset(const Statement& statement) {
  return sqlite3_step(statement.get()) == SQLITE_DONE && sqlite3_reset(statement.get()) == SQLITE_OK;
}

int CountProgress(void* progress) {
  ++static_cast<Catalogue::Progress*>(progress)->steps;
  return 0;
}

int64_t RowSum(ReplicaId replica, const void* bytes, size_t size) {
  return static_cast<int64_t>(XXH3_64bits_withSeed(bytes, size, Raw(replica)));
}

// A run's row is replaced before a member is erased. If it grew, that could fail on a full file system.
void Pad(CatalogueRow& row, MemberSet all) {
  const auto bytes_of = [](uint64_t sequence, MemberSet erased, MemberSet dropped) {
    CatalogueRow changing;
    changing.set_sequence(sequence);
    changing.set_erased(erased);
    changing.set_dropped(dropped);
    return changing.ByteSizeLong();
  };
  const size_t spare =
      bytes_of(UINT64_MAX, all, all) - bytes_of(row.sequence(), row.erased() & all, row.dropped() & all);
  row.set_padding(std::string(1 + spare, '\0'));  // An empty field would lose its tag too.
}

std::string Encode(const CatalogueEntry& entry, uint64_t sequence) {
  CatalogueRow row;
  row.set_sequence(sequence);
  ToRow(entry, &row);
  if (entry.object.is_run()) Pad(row, FirstMembers(entry.object.member_count));
  return row.SerializeAsString();
}

std::optional<CatalogueEntry> Decode(int64_t id, std::string_view bytes, int64_t sum) {
  const auto replica = static_cast<ReplicaId>(id);
  CatalogueRow row;
  if (bytes.empty() || RowSum(replica, bytes.data(), bytes.size()) != sum ||
      !row.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return std::nullopt;
  }
  CatalogueEntry entry = FromRow(replica, row);
  entry.sequence = row.sequence();
  return entry;
}

std::optional<CatalogueEntry> Decode(const Statement& select) {
  const auto* bytes = static_cast<const char*>(sqlite3_column_blob(select.get(), 1));
  const size_t size = bytes != nullptr ? sqlite3_column_bytes(select.get(), 1) : 0;
  return Decode(sqlite3_column_int64(select.get(), 0), {bytes, size}, sqlite3_column_int64(select.get(), 2));
}

// Returns the last sequence number.
uint64_t PutInOrder(std::vector<CatalogueEntry>& entries) {
  std::ranges::sort(entries, {}, &CatalogueEntry::sequence);
  return entries.empty() ? 0 : entries.back().sequence;
}

std::filesystem::path LogOf(const std::filesystem::path& file) { return file.string() + "-wal"; }

// Closing a database moves its log into its file. Until then the file may lack rows, and list erased ones.
bool HasLog(const std::filesystem::path& file) {
  struct stat log = {};
  return stat(LogOf(file).c_str(), &log) == 0 ? log.st_size > 0 : errno != ENOENT;
}

// It may fail on a disk that is full already, which is no reason to do without what that holds.
void ReserveLog(const std::filesystem::path& file) {
  const net::Fd log(open(LogOf(file).c_str(), O_WRONLY | O_CLOEXEC));
  fallocate(log.get(), FALLOC_FL_KEEP_SIZE, 0, kLogBytes);
}

// Closing empties the log, which frees its room.
int CloseAndReserveLog(sqlite3* database) {
  const std::filesystem::path file = sqlite3_db_filename(database, "main");
  const int result = sqlite3_close(database);
  ReserveLog(file);
  return result;
}

void Delete(const std::filesystem::path& file) {
  for (const char* suffix : {"-wal", "-journal", ""}) unlink((file.string() + suffix).c_str());
}

// SQLite's own scan, which found `entries`, ends at the first bad page, and may have strayed among erased
// rows.
void Salvage(const std::filesystem::path& file, std::vector<CatalogueEntry>& entries) {
  entries.clear();
  ForEachIntactRow(file, [&](int64_t id, std::string_view bytes, int64_t sum) {
    if (std::optional<CatalogueEntry> row = Decode(id, bytes, sum)) entries.push_back(*std::move(row));
  });
  PutInOrder(entries);
}

// A row holds a key's digest, against which a reader could test guesses at a prompt. SQLite would make the
// file readable by all, as it is in a folder of release 0.2.0. It gives a new log the mode of the file.
absl::Status MakePrivate(const std::filesystem::path& file) {
  const net::Fd fd(open(file.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (fd.get() < 0) return FileError("open", file);
  for (const std::filesystem::path& each : {file, LogOf(file)}) {
    if (chmod(each.c_str(), 0600) == 0 || errno == ENOENT) continue;
    KVTARN_LOG(kWarn, "other users may be able to read the SSD's catalogue",
               {"error", std::string(FileError("change the mode of", each).message())});
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<Catalogue> Catalogue::Open(const std::filesystem::path& folder,
                                          std::vector<CatalogueEntry>& entries, Progress* progress) {
  const std::filesystem::path file = folder / kCatalogueFile;
  Catalogue catalogue;
  absl::Status status = catalogue.Connect(file, progress);
  if (status.ok()) status = catalogue.Scan(entries, progress);
  const auto put_to_use = [&] {
    ReserveLog(file);
    catalogue.database_.get_deleter() = CloseAndReserveLog;
    return std::move(catalogue);
  };
  if (status.ok()) return put_to_use();
  // A full or failing disk may be better tomorrow, so its catalogue is left alone.
  if (!absl::IsDataLoss(status)) return status;

  catalogue.database_.reset();
  HasLog(file) ? entries.clear() : Salvage(file, entries);
  if (entries.empty()) {
    return absl::DataLossError(
        absl::StrCat(file.string(), " is too damaged to be read (", status.message(),
                     "); mend it or put a copy back, or delete the folder to start empty"));
  }
  KVTARN_LOG(kWarn, "SSD catalogue is damaged; keeping the entries that are intact",
             {"entries", entries.size()}, {"folder", folder.string()},
             {"error", std::string(status.message())});
  KVTARN_TRY(Replace(file, entries, progress));
  KVTARN_TRY(catalogue.Connect(file, progress));
  catalogue.last_sequence_ = entries.size();
  return put_to_use();
}

// The new file is finished under another name, so that a crash or a full disk leaves the old one.
absl::Status Catalogue::Replace(const std::filesystem::path& file, const std::vector<CatalogueEntry>& entries,
                                Progress* progress) {
  const std::filesystem::path draft = file.string() + ".new";
  Delete(draft);
  const absl::Cleanup tidy = [&] { Delete(draft); };
  {
    Catalogue rebuilt;
    KVTARN_TRY(MakePrivate(draft));
    // Root may be reading another user's drive, for `--from-ssd`. SQLite gives a log the owner of its file.
    if (struct stat old = {}; geteuid() == 0 && stat(file.c_str(), &old) == 0 && old.st_uid != 0 &&
                              lchown(draft.c_str(), old.st_uid, old.st_gid) != 0)
      return FileError("change the owner of", draft);
    KVTARN_TRY(rebuilt.Connect(draft, progress));
    KVTARN_TRY(rebuilt.Commit({.added = entries}));
  }
  if (HasLog(draft)) return absl::UnavailableError("cannot finish " + draft.string() + "; is the disk full?");
  return rename(draft.c_str(), file.c_str()) == 0 ? absl::OkStatus() : FileError("replace", file);
}

absl::Status Catalogue::Commit(const Changes& changes) {
  absl::Status status = Transact(changes);
  if (!absl::IsResourceExhausted(status)) return status;
  // The next transaction then writes the log from its beginning.
  if (!Execute("PRAGMA wal_checkpoint(RESTART)")) return status;
  if (changes.added.empty() && changes.erased.size() > 1) return EraseInParts(changes.erased);
  return Transact(changes);
}

absl::Status Catalogue::EraseInParts(std::vector<ReplicaId> replicas) {
  std::ranges::sort(replicas);  // Neighbours share a page.
  const size_t step = std::min(replicas.size() / 2, kErasuresAtOnce);
  for (std::span<const ReplicaId> left = replicas; !left.empty();) {
    const auto part = left.first(std::min(step, left.size()));
    KVTARN_TRY(Commit({.erased = {part.begin(), part.end()}}));
    left = left.subspan(part.size());
  }
  return absl::OkStatus();
}

absl::Status Catalogue::Transact(const Changes& changes) {
  errno = 0;
  absl::Status status = Execute("BEGIN") && Apply(changes) ? absl::OkStatus() : LastError();
  if (status.ok() && !changes.added.empty()) status = ReserveForPages();
  if (status.ok() && !Execute("COMMIT")) status = LastError();
  if (!status.ok()) Execute("ROLLBACK");
  return absl::IsDataLoss(status) ? absl::UnavailableError(status.message()) : status;
}

// For the pages that are only in the log so far.
absl::Status Catalogue::ReserveForPages() {
  const Statement size =
      Prepare(database_.get(), "SELECT page_count * page_size FROM pragma_page_count, pragma_page_size");
  if (sqlite3_step(size.get()) != SQLITE_ROW) return LastError();
  const off_t wanted = sqlite3_column_int64(size.get(), 0);
  const off_t had = lseek(file_.get(), 0, SEEK_END);
  if (wanted <= had || fallocate(file_.get(), FALLOC_FL_KEEP_SIZE, had, wanted - had) == 0 ||
      errno == EOPNOTSUPP)
    return absl::OkStatus();
  return FileError("grow", kCatalogueFile);
}

bool Catalogue::deleted() const { return IsDeleted(file_); }

absl::Status Catalogue::Connect(const std::filesystem::path& file, Progress* progress) {
  KVTARN_TRY(MakePrivate(file));
  OverwriteInPlace(net::Fd(open(file.c_str(), O_RDONLY | O_CLOEXEC)));
  sqlite3* database = nullptr;
  const int opened = sqlite3_open_v2(
      file.c_str(), &database, SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE | SQLITE_OPEN_NOMUTEX, nullptr);
  database_ = {database, sqlite3_close};
  if (opened == SQLITE_OK && progress != nullptr)
    sqlite3_progress_handler(database, 1000, CountProgress, progress);
  // A full XFS cannot make even an empty file, and SQLite reads nothing without its log. So closing leaves
  // the log in place, and with a journal_size_limit, empty.
  int keep_log = 1;
  if (opened == SQLITE_OK) sqlite3_file_control(database, "main", SQLITE_FCNTL_PERSIST_WAL, &keep_log);
  // Exclusive locking does away with the shared-memory file, which a bad disk would turn into SIGBUS.
  const bool ready =
      opened == SQLITE_OK &&
      Execute(
          "PRAGMA journal_size_limit = 1073741824;"
          "PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;"
          "PRAGMA cell_size_check = ON; PRAGMA secure_delete = OFF;"
          "SELECT 1 FROM sqlite_master");  // This opens the log.
  if (!ready) return LastError();
  OverwriteInPlace(net::Fd(open(LogOf(file).c_str(), O_RDONLY | O_CLOEXEC)));
  if (!Execute("CREATE TABLE IF NOT EXISTS replicas (id INTEGER PRIMARY KEY, row BLOB, sum INTEGER)"))
    return LastError();
  file_ = net::Fd(open(file.c_str(), O_WRONLY | O_CLOEXEC));
  return file_.get() >= 0 ? absl::OkStatus() : FileError("open", file);
}

// Only a hint, since the file may be damaged. SQLite reports no progress in a count(*).
uint64_t Catalogue::CountRows() {
  constexpr off_t kLeastRowBytes = 32;
  const Statement count = Prepare(database_.get(), "SELECT sum(1) FROM replicas");
  if (sqlite3_step(count.get()) != SQLITE_ROW) return 0;
  const off_t most = (lseek(file_.get(), 0, SEEK_END) + 4 * kLogBytes) / kLeastRowBytes;
  return std::min<int64_t>(sqlite3_column_int64(count.get(), 0), most);
}

absl::Status Catalogue::Scan(std::vector<CatalogueEntry>& entries, Progress* progress) {
  const uint64_t expected = CountRows();
  if (progress != nullptr) progress->records = expected;
  entries.clear();
  entries.reserve(expected);
  bool garbled = false;
  absl::flat_hash_set<absl::Cord> names;
  const Statement select = Prepare(database_.get(), "SELECT id, row, sum FROM replicas");
  if (!select) return LastError();
  int step;
  while ((step = sqlite3_step(select.get())) == SQLITE_ROW) {
    std::optional<CatalogueEntry> row = Decode(select);
    garbled |= !row;
    if (!row) continue;
    if (progress != nullptr) progress->records += RecordsOfList(row->object);
    row->name_space = *names.insert(row->name_space).first;
    entries.push_back(std::move(*row));
  }
  const absl::Status scanned = step == SQLITE_DONE ? absl::OkStatus() : LastError();

  last_sequence_ = PutInOrder(entries);
  if (!scanned.ok()) return scanned;
  if (garbled) return absl::DataLossError("a row does not match its checksum");

  // Damage that a scan does not meet, as in the list of free pages, would fail a commit later.
  const Statement check =
      Prepare(database_.get(), "SELECT 1 FROM pragma_quick_check WHERE quick_check = 'ok'");
  if (sqlite3_step(check.get()) != SQLITE_ROW) return absl::DataLossError("SQLite's own check failed");
  // This changes nothing, but finds out whether a change would be refused.
  return Execute("DELETE FROM replicas WHERE id = 0") ? absl::OkStatus() : LastError();
}

bool Catalogue::Apply(const Changes& changes) {
  const Statement erase = Prepare(database_.get(), "DELETE FROM replicas WHERE id = ?");
  for (const ReplicaId replica : changes.erased) {
    sqlite3_bind_int64(erase.get(), 1, static_cast<int64_t>(Raw(replica)));
    if (!RunAndReset(erase)) return false;
  }
  const Statement insert = Prepare(database_.get(), "INSERT OR REPLACE INTO replicas VALUES (?, ?, ?)");
  for (const CatalogueEntry& entry : changes.added) {
    const std::string row = Encode(entry, ++last_sequence_);
    sqlite3_bind_int64(insert.get(), 1, static_cast<int64_t>(Raw(entry.replica)));
    sqlite3_bind_blob64(insert.get(), 2, row.data(), row.size(), SQLITE_TRANSIENT);
    sqlite3_bind_int64(insert.get(), 3, RowSum(entry.replica, row.data(), row.size()));
    if (!RunAndReset(insert)) return false;
  }
  return true;
}

bool Catalogue::Execute(const char* sql) {
  return sqlite3_exec(database_.get(), sql, nullptr, nullptr, nullptr) == SQLITE_OK;
}

absl::Status Catalogue::LastError() const {
  const bool lacked_room = errno == EDQUOT || errno == ENOSPC;
  const std::string message = absl::StrCat("catalogue: ", sqlite3_errmsg(database_.get()));
  switch (sqlite3_errcode(database_.get())) {
    case SQLITE_CORRUPT:
    case SQLITE_NOTADB:
    case SQLITE_READONLY:  // One bit in the header is enough.
    case SQLITE_ERROR:     // The statements are fixed, so it is the stored schema or format that is wrong.
      return absl::DataLossError(message);
    case SQLITE_FULL:
      return absl::ResourceExhaustedError(message);
    case SQLITE_IOERR:  // Also its word for a quota, and for a lack of room that shows only in a flush.
      return lacked_room ? absl::ResourceExhaustedError(message) : absl::UnavailableError(message);
    default:
      return absl::UnavailableError(message);
  }
}

}  // namespace kvtarn::node
