#include "launch/etcd_recovery.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_cat.h>

#include <filesystem>
#include <fstream>
#include <span>

#include "base/files.h"
#include "base/status.h"
#include "launch/etcd_members.h"
#include "launch/memory_folder.h"
#include "meta/control/recovery.h"

namespace kvtarn::launch::etcd {
namespace {

namespace fs = std::filesystem;

// Removes leave keys by the hundred thousand, and a call has a second.
constexpr int kKeysPerPage = 500;
// etcd takes 128 operations and 1.5 MB in a transaction.
constexpr size_t kPutsPerCall = 128;
constexpr size_t kBytesPerCall = 256 << 10;
constexpr char kNoKeys[] = "[]";

// The term and index at which a log ends. Of two logs, Raft calls the greater of these the newer.
using LogEnd = std::pair<uint64_t, uint64_t>;

// Runs the member, too sleepy to call an election, until it has read its disk and said what it found. etcd
// has no other way to tell without a quorum. Fails with Aborted if it cannot read the disk.
absl::StatusOr<LogEnd> InspectDisk(Launcher& launcher, Process& member) {
  std::error_code no_log;
  const uint64_t size = fs::file_size(member.log(), no_log);
  KVTARN_TRY(Start(launcher, member, {"--election-timeout=50000", "--initial-election-tick-advance=false"}));
  LogEnd end;
  const absl::Status status = launcher.Await(member.name + " to read its disk", kStepPatience, [&] {
    std::ifstream log(member.log());
    log.seekg(no_log ? 0 : size);
    for (std::string line; std::getline(log, line) && !log.eof();) {
      const char* report = std::strstr(line.c_str(), "lastindex: ");
      if (report && std::sscanf(report, "lastindex: %lu, lastterm: %lu", &end.second, &end.first) == 2)
        return true;
    }
    return false;
  });
  KVTARN_TRY(launcher.Stop({&member}, 0s));
  KVTARN_TRY(status);
  return end;
}

// The members whose disks hold a log, the newest first.
absl::StatusOr<std::vector<Process*>> RankDisks(Launcher& launcher) {
  std::multimap<LogEnd, Process*, std::greater<>> by_end;
  absl::Status unreadable;
  for (Process* member : launcher.All(Role::kEtcd)) {
    if (!fs::exists(DataOf(*member) + "/member/wal")) continue;
    const absl::StatusOr<LogEnd> end = InspectDisk(launcher, *member);
    if (!end.ok() && !absl::IsAborted(end.status())) return end.status();
    if (end.ok()) by_end.emplace(*end, member);
    unreadable.Update(end.status());
  }
  if (by_end.empty() && !unreadable.ok()) {
    return absl::UnavailableError(absl::StrCat(
        "no etcd disk can be read. To start afresh, with an empty pool, remove ", launcher.pool().dir,
        "/etcd-*/data, and the nodes' folders if they have SSDs.\n", unreadable.message()));
  }
  std::vector<Process*> ranked;
  for (const auto& [end, member] : by_end) ranked.push_back(member);
  return ranked;
}

// Starts `newest` with one older partner, which cannot win an election against it. Returns whether any would
// do.
absl::StatusOr<bool> StartWithPartner(Launcher& launcher, Process& newest, std::span<Process* const> older) {
  for (Process* partner : older) {
    KVTARN_TRY(Start(launcher, newest));
    KVTARN_TRY(Start(launcher, *partner));
    const absl::Status status =
        launcher.Await("a quorum", kQuorumPatience, [&] { return IsInQuorum(newest); });
    if (status.ok()) return true;
    if (!absl::IsAborted(status) && !absl::IsDeadlineExceeded(status)) return status;
    KVTARN_TRY(launcher.Stop({&newest, partner}, 0s));
  }
  return false;
}

// While it exists, this file is etcd's contents, and the members' disks mean nothing.
std::string SalvageFile(Launcher& launcher) { return launcher.pool().dir + "/etcd-salvage.json"; }

absl::StatusOr<Json> ReadEveryKey(Launcher& launcher, const Process& member) {
  Json all = Json::array(), range = {{"key", "AA=="}, {"range_end", "AA=="}};
  for (bool more = true; more;) {
    std::optional<Json> page;
    int limit = kKeysPerPage;
    KVTARN_TRY(launcher.Await(member.name + " to serve alone", kStepPatience, [&] {
      range["limit"] = limit;
      page = Call(member, "/v3/kv/range", range);
      limit -= limit / 4;  // The values may be too large for one answer.
      return page.has_value();
    }));
    for (Json& entry : page->value("kvs", Json::array())) all.push_back(std::move(entry));
    more = page->value("more", false);
    std::string last;
    if (more && (all.empty() || !absl::Base64Unescape(all.back().value("key", ""), &last)))
      return absl::InternalError(member.name + " gave a page of keys that cannot be read");
    range["key"] = absl::Base64Escape(last + '\0');
  }
  return all;
}

// Copies every key out of a lone disk. The member is not kept: being forced to serve alone cuts its log back
// to the last commit that was flushed, and its database may be ahead of that. New members would replay the
// log, and silently come to hold other values than it does.
//
// A member whose Rejoin was cut short cannot be forced: its log makes it a learner, and leaves no voter.
absl::Status Salvage(Launcher& launcher, Process& member, bool is_last) {
  launcher.Say("Only the disk of " + member.name +
               " is left, and it may lack etcd's latest writes. Recovering.");
  KVTARN_TRY(launcher.Stop(launcher.All(Role::kMeta), 0s));
  KVTARN_TRY(Start(launcher, member, {"--force-new-cluster"}));
  absl::StatusOr<Json> all = ReadEveryKey(launcher, member);
  if (absl::IsAborted(all.status()) && is_last && StartOnDatabase(launcher, member).ok()) {
    if (auto keys = ReadEveryKey(launcher, member); keys.ok() && !keys->empty()) all = std::move(keys);
  }
  KVTARN_TRY(launcher.Stop({&member}, 0s));
  fs::remove_all(CopyOf(member));
  KVTARN_TRY(all.status());
  return ReplaceFile(SalvageFile(launcher), all->dump());
}

// Makes a new cluster. If anything was salvaged, the cluster holds that, and the pool is recovered.
absl::Status Bootstrap(Launcher& launcher) {
  KVTARN_TRY(launcher.Stop(launcher.All(Role::kMeta), 0s));
  const absl::StatusOr<std::string> text =
      fs::exists(SalvageFile(launcher)) ? ReadFile(SalvageFile(launcher), SIZE_MAX) : kNoKeys;
  KVTARN_TRY(text.status());
  const Json salvaged = Json::parse(*text, nullptr, false);
  if (!salvaged.is_array()) return absl::DataLossError(SalvageFile(launcher) + " is damaged");
  const std::vector<Process*> members = launcher.All(Role::kEtcd);
  for (Process* member : members) Wipe(*member);
  for (Process* member : members) {
    KVTARN_TRY(Start(launcher, *member, {InitialCluster(members), "--initial-cluster-state=new"}));
  }
  const Process& first = *members.front();
  KVTARN_TRY(launcher.Await("etcd to elect a leader", kStepPatience, [&] { return IsInQuorum(first); }));
  for (auto entry = salvaged.begin(); entry != salvaged.end();) {
    Json puts = Json::array();
    for (size_t bytes = 0; entry != salvaged.end() && puts.size() < kPutsPerCall && bytes < kBytesPerCall;
         ++entry) {
      const std::string value = entry->value("value", "");
      bytes += value.size();
      puts.push_back({{"request_put", {{"key", entry->value("key", "")}, {"value", value}}}});
    }
    KVTARN_TRY(launcher.Await("etcd to take some keys", kStepPatience, [&] {
      return Call(first, "/v3/kv/txn", {{"success", puts}}).has_value();
    }));
  }
  if (!fs::exists(SalvageFile(launcher))) return absl::OkStatus();
  KVTARN_TRY(
      meta::RecoverPool(Access(launcher.pool()), meta::Servers::kKnownStopped, launcher.options().notebook)
          .status());
  fs::remove(SalvageFile(launcher));
  KVTARN_TRY(SyncFolderOf(SalvageFile(launcher)));
  launcher.Say("Every object is now held. Repeat any recent Remove or Clear, and then run `kvtarn release`.");
  return absl::OkStatus();
}

// Leaves a quorum running, with the newest contents of those on the ranked disks that can still be served.
absl::Status StartFromDisks(Launcher& launcher, std::span<Process* const> ranked) {
  const absl::StatusOr<bool> paired = StartWithPartner(launcher, *ranked.front(), ranked.subspan(1));
  if (!paired.ok() || *paired) return paired.status();
  const absl::Status salvaged = Salvage(launcher, *ranked.front(), ranked.size() == 1);
  if (absl::IsAborted(salvaged) && ranked.size() > 1) return StartFromDisks(launcher, ranked.subspan(1));
  KVTARN_TRY(salvaged);
  return Bootstrap(launcher);
}

// In its process, its kept memory or its SSD.
bool MayHoldObjects(const Process* node) {
  std::error_code no_folder;
  const auto is_data = [](const fs::directory_entry& file) { return file.path().filename() != "log"; };
  return IsRunning(node->id) || fs::exists(DefaultMemoryFolder(node->name, node->listen)) ||
         std::ranges::any_of(fs::directory_iterator(node->dir, no_folder), is_data);
}

absl::Status StartWithoutDisks(Launcher& launcher) {
  if (launcher.options().notebook) {
    KVTARN_TRY(ReplaceFile(SalvageFile(launcher), kNoKeys));
    return Bootstrap(launcher);
  }
  if (std::ranges::none_of(launcher.All(Role::kNode), MayHoldObjects)) {
    launcher.Say("Every etcd disk and every node is empty, so this is a new pool.");
    return Bootstrap(launcher);
  }
  const std::string& dir = launcher.pool().dir;
  return absl::FailedPreconditionError(
      absl::StrCat("every etcd disk is empty, but the nodes may hold objects. Nothing was erased. Put ", dir,
                   "/etcd-*/data back; or stop a node that has an SSD, and name its folder with --from-ssd; "
                   "or, to start afresh, run `kvtarn down` and delete ",
                   dir));
}

// Leaves a quorum running. The metadata servers stay if they can, since they write back what etcd has lost.
absl::Status RestoreQuorum(Launcher& launcher) {
  KVTARN_TRY(launcher.Stop(launcher.All(Role::kEtcd), 0s));
  // A recovery from a notebook was cut short.
  if (ReadFile(SalvageFile(launcher), sizeof(kNoKeys)).value_or("") == kNoKeys)
    return StartWithoutDisks(launcher);
  if (!launcher.pool().was_ever_ready || fs::exists(SalvageFile(launcher))) return Bootstrap(launcher);
  const absl::StatusOr<std::vector<Process*>> ranked = RankDisks(launcher);
  KVTARN_TRY(ranked.status());
  if (ranked->empty()) return StartWithoutDisks(launcher);
  launcher.Say("Starting etcd from its newest disk.");
  return StartFromDisks(launcher, *ranked);
}

}  // namespace

absl::Status BringUp(Launcher& launcher) {
  const std::vector<Process*> members = launcher.All(Role::kEtcd);
  const absl::StatusOr<const Process*> healthy = AwaitQuorum(launcher, [&]() -> const Process* {
    const auto found =
        std::ranges::find_if(members, [](const Process* member) { return IsInQuorum(*member); });
    return found == members.end() ? nullptr : *found;
  });
  KVTARN_TRY(healthy.status());
  if (*healthy == nullptr || fs::exists(SalvageFile(launcher))) KVTARN_TRY(RestoreQuorum(launcher));
  for (Process* member : members) {
    if (!IsRunning(member->id) || IsLearner(launcher, *member)) KVTARN_TRY(Rejoin(launcher, *member));
  }
  return absl::OkStatus();
}

}  // namespace kvtarn::launch::etcd
