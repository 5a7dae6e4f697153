#include "meta/control/gateway.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <curl/curl.h>
#include <nlohmann/json.hpp>

#include <list>
#include <map>

#include "base/check.h"
#include "meta/control/last_write.h"
#include "meta/control/record_pages.h"
#include "net/clock.h"
#include "net/socket.h"
#include "net/tls.h"

namespace kvtarn::meta {
namespace {

using nlohmann::json;

// A member forwards a write to its leader, and if that has just died the request hangs for seconds. A fresh
// one gets through as soon as the election is over.
constexpr Duration kHedgeAfter = 80ms;
// That doubles with each call that runs out of time, and halves with each answer. Otherwise an etcd that is
// short of processor time would get a dozen requests for each one that it had been too late for.
constexpr int kMostDoublings = 3;
constexpr size_t kMaxAnswerBytes = 8 << 20;
// Enough for one of seven members to answer twice, even if a proxy sends each request to the next.
constexpr int kMostStatusesInAGauge = 16;

long ToMillis(Duration duration) { return std::chrono::ceil<std::chrono::milliseconds>(duration).count(); }

// One HTTP request.
class Attempt {
 public:
  Attempt(const std::string& url, const std::string& tls_dir, std::string_view path, const std::string& body)
      : url_(url) {
    [[maybe_unused]] static const CURLcode kInitialised = curl_global_init(CURL_GLOBAL_DEFAULT);
    static curl_slist* const kHeaders = curl_slist_append(nullptr, "Expect:");  // Saves a round trip.
    easy_ = curl_easy_init();
    KVTARN_CHECK(easy_ != nullptr);
    curl_easy_setopt(easy_, CURLOPT_URL, absl::StrCat(url, std::string(path)).c_str());
    curl_easy_setopt(easy_, CURLOPT_POSTFIELDS, body.c_str());
    curl_easy_setopt(easy_, CURLOPT_HTTPHEADER, kHeaders);
    curl_easy_setopt(easy_, CURLOPT_NOPROXY, "*");
    curl_easy_setopt(easy_, CURLOPT_NOSIGNAL, 1L);
    curl_easy_setopt(easy_, CURLOPT_DNS_CACHE_TIMEOUT, 2L);  // A restored etcd may have a new address.
    curl_easy_setopt(easy_, CURLOPT_QUICK_EXIT, 1L);  // Never waits for a name lookup that was given up.
    curl_easy_setopt(easy_, CURLOPT_WRITEFUNCTION, &Attempt::Collect);
    curl_easy_setopt(easy_, CURLOPT_WRITEDATA, &answer_);
    curl_easy_setopt(easy_, CURLOPT_HTTP_VERSION, CURL_HTTP_VERSION_1_1);  // A hedge gets its own connection.
    if (tls_dir.empty()) return;
    curl_easy_setopt(easy_, CURLOPT_CAINFO, (tls_dir + net::kAuthorityFile).c_str());
    curl_easy_setopt(easy_, CURLOPT_CAPATH, nullptr);
#if LIBCURL_VERSION_NUM >= 0x075700
    // Each new connection reads the authorities again. By default they would be kept for a day.
    curl_easy_setopt(easy_, CURLOPT_CA_CACHE_TIMEOUT, 0L);
#endif
    curl_easy_setopt(easy_, CURLOPT_SSLCERT, (tls_dir + net::kCertificateFile).c_str());
    curl_easy_setopt(easy_, CURLOPT_SSLKEY, (tls_dir + net::kKeyFile).c_str());
  }
  Attempt(const Attempt&) = delete;
  ~Attempt() { curl_easy_cleanup(easy_); }

  CURL* easy() const { return easy_; }
  const std::string& url() const { return url_; }

  absl::StatusOr<std::string> Outcome(CURLcode code) {
    may_land_ = code != CURLE_COULDNT_CONNECT && code != CURLE_COULDNT_RESOLVE_HOST;
    if (code != CURLE_OK) return absl::UnavailableError(absl::StrCat(url_, ": ", curl_easy_strerror(code)));
    long http_status = 0;
    curl_easy_getinfo(easy_, CURLINFO_RESPONSE_CODE, &http_status);
    if (http_status == 200) return std::move(answer_);
    const bool full = absl::StrContains(answer_, "database space exceeded");
    may_land_ = !full;
    return absl::Status(full ? absl::StatusCode::kResourceExhausted : absl::StatusCode::kUnavailable,
                        absl::StrCat(url_, ": HTTP ", http_status, " ", answer_.substr(0, 300),
                                     http_status == 404 ? " (is etcd's enable-grpc-gateway set?)" : ""));
  }

  // After a failure: whether the request may yet take effect.
  bool may_land() const { return may_land_; }

 private:
  static size_t Collect(char* bytes, size_t, size_t size, std::string* answer) {
    if (answer->size() + size > kMaxAnswerBytes) return 0;
    answer->append(bytes, size);
    return size;
  }

  const std::string& url_;
  CURL* easy_;
  std::string answer_;
  bool may_land_ = true;
};

std::string Base64(std::string_view bytes) { return absl::Base64Escape(std::string(bytes)); }

// The pool's key is read together with its pages.
json RangeOf(std::string_view path) {
  json range = {{"key", Base64(path)}};
  if (path == Gateway::kPoolKey) range["range_end"] = Base64(std::string(path) + char{'/' + 1});
  return range;
}

std::map<std::string, std::string> PartsOf(std::string_view path, std::string_view value) {
  if (path == Gateway::kPoolKey) return SplitRecord(value);
  return {{"", std::string(value)}};
}

// The value in the range response at `where`.
absl::StatusOr<std::string> ValueIn(const json& answer, const std::string& where) {
  const auto strange = absl::UnavailableError("the answer is not from etcd's v3 gateway");
  if (!answer.is_object() || !answer.contains(json::json_pointer(where + "/header"))) return strange;
  const json::json_pointer pairs_at(where + "/kvs");
  if (!answer.contains(pairs_at)) return "";
  std::vector<std::string> parts;
  for (const json& pair : answer[pairs_at]) {
    if (!pair.contains("value")) continue;
    if (!pair["value"].is_string() ||
        !absl::Base64Unescape(pair["value"].get<std::string>(), &parts.emplace_back()))
      return strange;
  }
  return JoinRecord(parts);
}

// The gateway gives 64-bit numbers as strings.
std::optional<int64_t> NumberIn(const json& answer, const std::string& where) {
  const json::json_pointer at(where);
  int64_t number = 0;
  if (!answer.is_object() || !answer.contains(at) || !answer[at].is_string() ||
      !absl::SimpleAtoi(answer[at].get<std::string>(), &number) || number < 0)
    return std::nullopt;
  return number;
}

}  // namespace

std::optional<int64_t> RevisionOf(const json& answer) { return NumberIn(answer, "/header/revision"); }

// The attempts of one call that are in progress.
class Gateway::Race {
 public:
  explicit Race(CURLM* multi) : multi_(multi) {}
  ~Race() {
    for (const Attempt& attempt : attempts_) curl_multi_remove_handle(multi_, attempt.easy());
  }

  bool empty() const { return attempts_.empty(); }
  const std::string* last_url() const { return last_url_; }

  void Enter(const std::string& url, const std::string& tls_dir, std::string_view path,
             const std::string& body) {
    curl_multi_add_handle(multi_, attempts_.emplace_back(url, tls_dir, path, body).easy());
  }

  // The outcome of the next attempt to end, if one does in time.
  std::optional<absl::StatusOr<std::string>> Await(Instant until) {
    for (int unused = 0;;
         curl_multi_poll(multi_, nullptr, 0, std::max(ToMillis(until - Now()), 0L), nullptr)) {
      curl_multi_perform(multi_, &unused);
      if (const CURLMsg* ended = curl_multi_info_read(multi_, &unused)) {
        const auto attempt = std::ranges::find(attempts_, ended->easy_handle, &Attempt::easy);
        auto outcome = attempt->Outcome(ended->data.result);
        last_url_ = &attempt->url();
        may_land_ |= attempt->may_land();
        curl_multi_remove_handle(multi_, attempt->easy());
        attempts_.erase(attempt);
        return outcome;
      }
      if (Now() >= until) return std::nullopt;
    }
  }

  // After etcd has refused an attempt for lack of space. The refusal stands only if no other may yet take
  // effect, so those in progress are waited for.
  absl::StatusOr<std::string> Finish(const absl::Status& refusal, Instant deadline) {
    while (!empty()) {
      const auto outcome = Await(deadline);
      if (!outcome) break;
      if (outcome->ok()) return *outcome;
    }
    return may_land_ || !empty() ? absl::UnavailableError(refusal.message()) : refusal;
  }

 private:
  CURLM* multi_;
  std::list<Attempt> attempts_;
  const std::string* last_url_ = nullptr;
  bool may_land_ = false;
};

Gateway::Gateway(EtcdAccess etcd, LastWrite* last_write)
    : urls_(std::move(etcd.urls)),
      tls_dir_(std::move(etcd.tls_dir)),
      last_write_(last_write),
      multi_(curl_multi_init()) {
  KVTARN_CHECK(multi_ != nullptr && !urls_.empty());
}

Gateway::~Gateway() { curl_multi_cleanup(multi_); }

absl::StatusOr<std::string> Gateway::Post(std::string_view path, const std::string& body, Duration timeout) {
  const Instant deadline = Now() + timeout;
  absl::Status failure = absl::UnavailableError(absl::StrCat(urls_[preferred_], ": no answer in time"));
  Race race(multi_);
  size_t tried = 0;
  for (; Now() < deadline; ++tried) {
    const bool all_tried = tried >= urls_.size();
    if (all_tried && race.empty()) break;
    race.Enter(urls_[(preferred_ + tried) % urls_.size()], tls_dir_, path, body);

    const Instant hedge_at = std::min(deadline, Now() + kHedgeAfter * (1 << doublings_));
    while (auto outcome = race.Await(hedge_at)) {
      if (outcome->ok()) {
        preferred_ = race.last_url() - urls_.data();
        doublings_ = std::max(doublings_ - 1, 0);
        NoteHeader(**outcome);
        return *std::move(outcome);
      }
      failure = outcome->status();
      if (absl::IsResourceExhausted(failure)) return race.Finish(failure, deadline);
      if (!all_tried || race.empty()) break;  // Otherwise members that refuse at once would be hammered.
    }
  }
  if (race.empty()) return failure;
  doublings_ = std::min(doublings_ + 1, kMostDoublings);
  if (tried < urls_.size()) preferred_ = (preferred_ + tried) % urls_.size();  // The others get their turn.
  return failure;
}

// The header comes first in an answer, and holds no other object.
void Gateway::NoteHeader(const std::string& answer) {
  const json start = json::parse(answer.substr(0, answer.find('}')) + "}}", nullptr, false);
  revision_ = RevisionOf(start).value_or(0);
  if (!start.contains("header") || !start["header"].contains("raft_term")) return;
  const std::string term =
      start["header"].value("cluster_id", json()).dump() + start["header"]["raft_term"].dump();
  restarts_ += std::exchange(term_, term) != term;
}

// etcd logs a transaction that could write, whether or not it does. No record is this short, so this one
// never does, and leaves no revision behind.
absl::StatusOr<std::string> Gateway::Read(Duration timeout) { return Swap("?", "?", timeout); }

// A full etcd still logs a deletion. This one is of a key that never exists, and its answer has the revision
// that a read must have reached.
absl::StatusOr<std::string> Gateway::ReadWhileFull(Duration timeout) {
  const Instant deadline = Now() + timeout;
  const auto logged = Post("/v3/kv/deleterange", json{{"key", Base64("kvtarn/nothing")}}.dump(), timeout);
  if (!logged.ok()) return logged;
  const auto text = Post("/v3/kv/range", RangeOf(kPoolKey).dump(), deadline - Now());
  if (!text.ok()) return text;
  const json answer = json::parse(*text, nullptr, false);
  const std::optional<int64_t> least = RevisionOf(json::parse(*logged, nullptr, false));
  if (!least || RevisionOf(answer) < least) return absl::UnavailableError("etcd answered from the past");
  return ValueIn(answer, "");
}

absl::StatusOr<std::string> Gateway::Glance(Duration timeout, std::string_view path) {
  const auto answer = Post("/v3/kv/range", RangeOf(path).dump(), timeout);
  if (!answer.ok()) return answer;
  return ValueIn(json::parse(*answer, nullptr, false), "");
}

bool Gateway::HasHeldPool(Duration timeout) {
  const auto answer =
      Post("/v3/kv/range", json{{"key", Base64(kPoolKey)}, {"serializable", true}}.dump(), timeout);
  return answer.ok() && !ValueIn(json::parse(*answer, nullptr, false), "").value_or("").empty();
}

bool Gateway::HasSilentMember(Duration timeout) const {
  const std::string body = json{{"key", Base64(kPoolKey)}}.dump();
  const auto perform = [&](const std::string& url, bool connect_only) {
    const Attempt attempt(url, tls_dir_, "/v3/kv/range", body);
    curl_easy_setopt(attempt.easy(), CURLOPT_TIMEOUT_MS, ToMillis(timeout));
    curl_easy_setopt(attempt.easy(), CURLOPT_CONNECT_ONLY, long{connect_only});
    return curl_easy_perform(attempt.easy());
  };
  return std::ranges::any_of(urls_, [&](const std::string& url) {
    const std::string without_tls = url.starts_with("https:") ? "http" + url.substr(5) : url;
    return perform(without_tls, /*connect_only=*/true) == CURLE_OK &&
           perform(url, /*connect_only=*/false) == CURLE_OPERATION_TIMEDOUT;
  });
}

absl::StatusOr<std::string> Gateway::Swap(std::string_view expected, std::string_view desired,
                                          Duration timeout, std::string_view path) {
  // It compares values, which never repeat, and not revisions, which do once etcd has been restored.
  const std::string key = Base64(path);
  const auto before = PartsOf(path, expected), after = PartsOf(path, desired);
  const auto key_of = [&](const std::string& part) { return Base64(std::string(path) + part); };
  json writes = json::array();
  for (const auto& [part, value] : before) {
    if (!after.contains(part)) writes.push_back({{"request_delete_range", {{"key", key_of(part)}}}});
  }
  for (const auto& [part, value] : after) {
    if (part.empty() || !before.contains(part) || before.at(part) != value)
      writes.push_back({{"request_put", {{"key", key_of(part)}, {"value", Base64(value)}}}});
  }
  const json unchanged = expected.empty()
                             ? json{{"key", key}, {"target", "CREATE"}, {"create_revision", "0"}}
                             : json{{"key", key}, {"target", "VALUE"}, {"value", Base64(before.at(""))}};
  json conditions = json::array({unchanged});
  if (last_write_ != nullptr) conditions.push_back(last_write_->IsKept());
  const json request = {
      {"compare", conditions},
      {"success", writes},
      {"failure", json::array({{{"request_range", RangeOf(path)}}})},
  };
  const auto text = Post("/v3/kv/txn", request.dump(), timeout);
  if (!text.ok()) return text;
  const json answer = json::parse(*text, nullptr, false);
  if (answer.contains("succeeded") && answer["succeeded"] == true) return std::string(desired);
  absl::StatusOr<std::string> value = ValueIn(answer, "/responses/0/response_range");
  if (last_write_ == nullptr || !value.ok() || *value != expected) return value;
  last_write_->NoteLost();
  return absl::DataLossError("etcd has lost a write that it confirmed");
}

absl::StatusOr<bool> Gateway::IsFull(Duration timeout) {
  const auto text = Post("/v3/maintenance/status", "{}", timeout);
  if (!text.ok()) return text.status();
  return absl::StrContains(*text, "NOSPACE");
}

// It takes two statuses of one member, which has applied the value by the first. What that member had applied
// then is within its later revision, and what it has committed by the second includes its earlier revision.
absl::StatusOr<Slack> Gateway::Gauge(Duration timeout) {
  struct Earlier {
    int64_t revision;
    int64_t applied;
  };
  const Instant deadline = Now() + timeout;
  const int64_t revision_of_value = revision_;
  std::map<std::string, Earlier> by_member;
  for (int asked = 0; asked < kMostStatusesInAGauge; ++asked) {
    const auto text = Post("/v3/maintenance/status", "{}", deadline - Now());
    if (!text.ok()) return text.status();
    const json status = json::parse(*text, nullptr, false);
    const auto revision = RevisionOf(status), committed = NumberIn(status, "/raftIndex"),
               applied = NumberIn(status, "/raftAppliedIndex");
    if (!revision || !committed || !applied)
      return absl::UnavailableError("etcd's status lacks its Raft index; use etcd 3.4 or later");
    if (*revision < revision_of_value) continue;
    const auto [earlier, is_first] = by_member.try_emplace(status["header"].value("member_id", json()).dump(),
                                                           Earlier{*revision, *applied});
    if (!is_first)
      return Slack{.least = earlier->second.applied - *revision,
                   .most = *committed - earlier->second.revision};
  }
  return absl::UnavailableError("no member of etcd that is up to date gave its status twice");
}

absl::StatusOr<std::string> PostToEtcd(const std::string& url, const std::string& tls_dir,
                                       std::string_view path, const std::string& body, Duration timeout) {
  Attempt attempt(url, tls_dir, path, body);
  curl_easy_setopt(attempt.easy(), CURLOPT_TIMEOUT_MS, std::max(ToMillis(timeout), 1L));
  return attempt.Outcome(curl_easy_perform(attempt.easy()));
}

absl::StatusOr<std::vector<std::string>> ParseEtcdUrls(std::string_view urls) {
  // Every other message about a URL quotes it.
  if (urls.find('@') != std::string_view::npos)
    return absl::InvalidArgumentError(
        "an etcd URL cannot have a user or a password; use a certificate, with --etcd-tls-dir");
  std::vector<std::string> parsed;
  for (absl::string_view url : absl::StrSplit(std::string(urls), ',')) {
    const bool secure = absl::ConsumePrefix(&url, "https://");
    if (!secure) absl::ConsumePrefix(&url, "http://");
    absl::ConsumeSuffix(&url, "/");
    if (absl::StrContains(url, '/') || !net::ParseAddress(std::string(url)).ok()) {
      return absl::InvalidArgumentError(
          absl::StrCat("'", std::string(urls),
                       "' is not a list of etcd URLs, such as http://10.0.0.1:2379,http://10.0.0.2:2379"));
    }
    parsed.push_back(absl::StrCat(secure ? "https://" : "http://", url));
  }
  return parsed;
}

}  // namespace kvtarn::meta
