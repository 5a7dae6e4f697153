#include "meta/tenants/saved_names.h"

#include <absl/strings/str_cat.h>

#include "base/key.h"
#include "base/namespaces.h"
#include "meta/control/stored.pb.h"
#include "net/clock.h"

namespace kvtarn::meta {
namespace {

// Together about 20,000 names of the length that adapters make.
constexpr uint32_t kKeys = 64;
constexpr size_t kMaxValueBytes = 32 << 10;
// For each key. More would not fit in it.
constexpr size_t kMaxWaiting = 1024;
// Every write stays on etcd's disk until it next compacts, and any tenant can make up names.
constexpr int64_t kWrittenBytesPerSecond = 64 << 10;
constexpr Duration kCallTimeout = 500ms;

uint32_t KeyOf(NamespaceId id) { return Raw(id) % kKeys; }

// A value that is not ours counts as empty.
std::vector<std::string> NamesIn(const std::string& value) {
  stored::Names stored;
  if (!stored.ParseFromString(value)) return {};
  return {stored.names().begin(), stored.names().end()};
}

}  // namespace

std::string WithNames(const std::string& value, const absl::btree_set<std::string>& names) {
  std::vector<std::string> all = NamesIn(value);
  absl::btree_set<std::string> added = names;
  for (const std::string& name : all) added.erase(name);
  all.insert(all.end(), added.begin(), added.end());

  const auto size_of = [](const std::string& name) { return name.size() + 3; };
  absl::btree_map<std::string, size_t> taken;
  size_t total = 0;
  for (const std::string& name : all) {
    taken[std::string(TenantOf(name))] += size_of(name);
    total += size_of(name);
  }
  while (total > kMaxValueBytes) {
    auto& [tenant, bytes] =
        *std::ranges::max_element(taken, {}, [](const auto& each) { return each.second; });
    const auto earliest = std::ranges::find(all, tenant, TenantOf);
    bytes -= size_of(*earliest);
    total -= size_of(*earliest);
    all.erase(earliest);
  }
  stored::Names stored;
  stored.mutable_names()->Assign(all.begin(), all.end());
  return stored.SerializeAsString();
}

SavedNames::SavedNames(EtcdAccess etcd)
    : gateway_(std::move(etcd)), thread_([this](std::stop_token stop) { Work(stop); }) {}

SavedNames::~SavedNames() {
  thread_.request_stop();
  thread_.join();
  const Instant deadline = Now() + kCallTimeout;
  for (const auto& [key, errands] : waiting_) {
    if (!errands.save.empty() && Now() < deadline) Run(key, errands).IgnoreError();
  }
}

void SavedNames::Serve(Instant now, Namespaces& namespaces) {
  const Namespaces::Errands errands = namespaces.TakeErrands(now);
  const std::lock_guard lock(mutex_);
  for (const std::string& name : std::exchange(found_, {})) namespaces.Found(HashNamespace(name), name);
  for (const std::string& name : errands.save) {
    auto& save = waiting_[KeyOf(HashNamespace(name))].save;
    if (save.size() < kMaxWaiting) save.insert(name);
  }
  for (const NamespaceId id : errands.find) {
    auto& find = waiting_[KeyOf(id)].find;
    if (find.size() < kMaxWaiting) find.insert(id);
  }
  if (!waiting_.empty()) changed_.notify_one();
}

void SavedNames::Work(std::stop_token stop) {
  std::unique_lock lock(mutex_);
  for (uint32_t key = 0;
       changed_.wait(lock, stop, [this] { return !waiting_.empty(); }) && !stop.stop_requested();) {
    const auto next = waiting_.upper_bound(key);  // The keys take turns.
    auto errands = waiting_.extract(next != waiting_.end() ? next : waiting_.begin());
    key = errands.key();
    lock.unlock();
    const absl::StatusOr<size_t> written = Run(key, errands.mapped());
    lock.lock();
    if (!written.ok() && waiting_[key].save.size() < kMaxWaiting)
      waiting_[key].save.merge(errands.mapped().save);
    const Duration pause =
        written.ok() ? Duration(1s) * static_cast<int64_t>(*written) / kWrittenBytesPerSecond : 1s;
    changed_.wait_for(lock, stop, pause, [] { return false; });
  }
}

absl::StatusOr<size_t> SavedNames::Run(uint32_t key, const Errands& errands) {
  const std::string path = absl::StrCat("kvtarn/names/", key);
  absl::StatusOr<std::string> value = gateway_.Glance(kCallTimeout, path);
  if (!value.ok()) return value.status();
  for (const std::string& name : NamesIn(*value)) {
    if (!errands.find.contains(HashNamespace(name))) continue;
    const std::lock_guard lock(mutex_);
    found_.push_back(name);
  }
  if (errands.save.empty()) return 0;

  // The servers often learn of a name together. The swap that loses sees that it is there.
  for (int attempt = 0; attempt < 3; ++attempt) {
    const std::string desired = WithNames(*value, errands.save);
    if (desired == *value) return 0;
    value = gateway_.Swap(*value, desired, kCallTimeout, path);
    if (!value.ok()) return value.status();
    if (*value == desired) return desired.size();
  }
  return absl::AbortedError("other servers keep changing it");
}

}  // namespace kvtarn::meta
