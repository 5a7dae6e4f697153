#include "meta/control/gateway_archive.h"

#include <absl/strings/escaping.h>

#include <nlohmann/json.hpp>

#include "meta/control/last_write.h"

namespace kvtarn::meta {
namespace {

using nlohmann::json;

constexpr Duration kCallTimeout = 1s;
// etcd takes 128 operations and 1.5 MB in a transaction. One operation is for LastWrite.
constexpr size_t kMostOperations = 127;
constexpr size_t kMostCalls = 64;
constexpr size_t kMostBytes = 128 << 10;
// A shard may have thousands of keys, which a busy etcd could not give in the time of one call.
// Values differ in size by four orders of magnitude, and an answer's size is bounded. So pages grow while
// they are small, and shrink after a failure. The last try asks for one key.
constexpr int kKeysInFirstPage = 64;
constexpr int kMostKeysPerPage = 512;
constexpr int kPageFactor = 8;
constexpr size_t kSmallPageBytes = 256 << 10;
constexpr int kTriesPerPage = 4;
// Every write stays on etcd's disk until it next compacts, and any tenant can remove keys.
constexpr int64_t kWrittenBytesPerSecond = 256 << 10;

json Range(const std::string& from, const std::string& to) {
  return {{"key", absl::Base64Escape(from)}, {"range_end", absl::Base64Escape(to)}};
}

json RangeOf(const std::string& prefix) {
  return Range(prefix, prefix.substr(0, prefix.size() - 1) + char{'/' + 1});
}

// Returns the response to each range, or nothing. etcd logs a transaction that could write, as in
// Gateway::Read.
std::optional<json> ReadRanges(Gateway& gateway, const std::vector<json>& ranges) {
  const std::string key = absl::Base64Escape(std::string(Gateway::kPoolKey));
  const std::string never = absl::Base64Escape("?");
  json request = {{"compare", json::array({{{"key", key}, {"target", "VALUE"}, {"value", never}}})},
                  {"success", json::array({{{"request_put", {{"key", key}, {"value", never}}}}})}};
  for (const json& range : ranges) request["failure"].push_back({{"request_range", range}});
  const absl::StatusOr<std::string> text = gateway.Post("/v3/kv/txn", request.dump(), kCallTimeout);
  json answer = json::parse(text.value_or(""), nullptr, false);
  json responses = json::array();
  for (size_t i = 0; i < ranges.size(); ++i) {
    const json::json_pointer at("/responses/" + std::to_string(i) + "/response_range");
    if (!answer.is_object() || !answer.contains(at) || !answer[at].is_object()) return std::nullopt;
    responses.push_back(std::move(answer[at]));
  }
  return responses;
}

std::optional<std::vector<std::string>> ReadValues(Gateway& gateway, const std::string& prefix,
                                                   const std::stop_token& stop) {
  std::vector<std::string> values;
  json range = RangeOf(prefix);
  int limit = kKeysInFirstPage;
  for (int failures = 0; failures < kTriesPerPage && !stop.stop_requested();) {
    range["limit"] = limit;
    std::optional<json> responses = ReadRanges(gateway, {range});
    failures = responses ? 0 : failures + 1;
    if (!responses) {
      limit = std::max(limit / kPageFactor, 1);
      continue;
    }
    std::string key;
    size_t bytes = 0;
    for (const json& pair : responses->front()["kvs"]) {
      const auto decode = [&](const char* field, std::string& into) {
        return pair[field].is_string() && absl::Base64Unescape(pair[field].get<std::string>(), &into);
      };
      if (!pair.contains("key") || !decode("key", key)) return std::nullopt;
      if (pair.contains("value") && !decode("value", values.emplace_back())) return std::nullopt;
      if (pair.contains("value")) bytes += values.back().size();
    }
    if (bytes < kSmallPageBytes) limit = std::min(limit * kPageFactor, kMostKeysPerPage);
    if (key.empty() || responses->front()["more"] != true) return values;
    range["key"] = absl::Base64Escape(key + '\0');
  }
  return std::nullopt;
}

// etcd refuses a transaction that puts a key twice, or both puts and erases it.
bool Touches(const Archive::Edit& edit, const std::string& key) {
  return !key.empty() && (key == edit.key || (edit.erase_from <= key && key < edit.erase_to));
}

}  // namespace

GatewayArchive::GatewayArchive(EtcdAccess etcd, net::ActorLoop& loop, LastWrite& last_write)
    : gateway_(std::move(etcd)),
      loop_(loop),
      last_write_(last_write),
      thread_([this](std::stop_token stop) { Work(stop); }) {}

void GatewayArchive::Write(Edit edit, Written done) {
  const std::lock_guard lock(mutex_);
  writes_.emplace_back(std::move(edit), std::move(done));
  submitted_.notify_one();
}

void GatewayArchive::List(std::string prefix, Listed done) {
  const std::lock_guard lock(mutex_);
  lists_.emplace_back(std::move(prefix), std::move(done));
  submitted_.notify_one();
}

GatewayArchive::Writes GatewayArchive::TakeWrites() {
  Writes writes;
  for (size_t bytes = 0, operations = 0; !writes_.empty() && bytes < kMostBytes; writes_.pop_front()) {
    const Edit& next = writes_.front().first;
    const auto conflicts = [&](const auto& taken) {
      return Touches(taken.first, next.key) || Touches(next, taken.first.key);
    };
    operations += next.erase_to.empty() ? 1 : 2;
    if (operations > kMostOperations || std::ranges::any_of(writes, conflicts)) break;
    bytes += next.value.size();
    writes.push_back(std::move(writes_.front()));
  }
  return writes;
}

void GatewayArchive::Work(std::stop_token stop) {
  std::unique_lock lock(mutex_);
  while (submitted_.wait(lock, stop, [this] { return !writes_.empty() || !lists_.empty(); }) &&
         !stop.stop_requested()) {
    Writes writes = TakeWrites();
    Lists lists;
    for (; !lists_.empty() && lists.size() < kMostCalls; lists_.pop_front())
      lists.push_back(std::move(lists_.front()));
    lock.unlock();
    if (!lists.empty()) Run(std::move(lists), stop);
    const auto written = static_cast<int64_t>(writes.empty() ? 0 : Run(std::move(writes)));
    lock.lock();
    submitted_.wait_for(lock, stop, Duration(1s) * written / kWrittenBytesPerSecond, [] { return false; });
  }
}

size_t GatewayArchive::Run(Writes writes) {
  json operations = json::array({last_write_.Touch()});
  size_t bytes = 0;
  for (const auto& [edit, done] : writes) {
    if (!edit.erase_to.empty())
      operations.push_back({{"request_delete_range", Range(edit.erase_from, edit.erase_to)}});
    if (edit.key.empty()) continue;
    operations.push_back(
        {{"request_put",
          {{"key", absl::Base64Escape(edit.key)}, {"value", absl::Base64Escape(edit.value)}}}});
    if (!edit.unpaced) bytes += edit.key.size() + edit.value.size();
  }
  const json request = {{"compare", json::array({last_write_.IsKept()})}, {"success", operations}};
  const auto text = gateway_.Post("/v3/kv/txn", request.dump(), kCallTimeout);
  const json answer = json::parse(text.value_or(""), nullptr, false);
  const std::optional<int64_t> revision = RevisionOf(answer);
  const bool written = revision && answer.contains("succeeded") && answer["succeeded"] == true;
  if (revision) written ? last_write_.NoteConfirmed(*revision) : last_write_.NoteLost();
  loop_.Post([writes = std::move(writes), written](Instant) {
    for (const auto& [edit, done] : writes) done(written);
  });
  return written ? bytes : 0;
}

// A rebuild lists for every shard at once, and mostly finds nothing. So they are first counted together.
void GatewayArchive::Run(Lists lists, const std::stop_token& stop) {
  std::vector<json> ranges;
  for (const auto& [prefix, done] : lists) ranges.emplace_back(RangeOf(prefix))["count_only"] = true;
  const std::optional<json> counts = ReadRanges(gateway_, ranges);
  bool failed = !counts;
  for (size_t i = 0; i < lists.size() && !stop.stop_requested(); ++i) {
    std::optional<std::vector<std::string>> values;
    if (counts && (*counts)[i].value("count", json("0")) == "0") {
      values.emplace();
    } else if (!failed) {
      values = ReadValues(gateway_, lists[i].first, stop);
      failed = !values;
    }
    loop_.Post([done = std::move(lists[i].second), values = std::move(values)](Instant) { done(values); });
  }
}

}  // namespace kvtarn::meta
