#include "launch/set_quota.h"

#include <thread>

#include "base/status.h"
#include "net/ask.h"
#include "net/clock.h"

namespace kvtarn::launch {
namespace {

constexpr Duration kServerPatience = 2s;

absl::StatusOr<wire::ShardMap> MapAt(const Address& server, const net::Identity& identity,
                                     Duration patience) {
  wire::Message question;
  question.mutable_map_request();
  const auto answer = net::AskMeta(server, identity, question, patience);
  KVTARN_TRY(answer.status());
  return answer->map();
}

absl::Status AskInTurn(const wire::ShardMap& map, const net::Identity& identity, wire::Message request,
                       Duration timeout) {
  request.set_pool(map.pool());
  const Instant deadline = Now() + timeout;
  const auto patience = [&] { return std::clamp<Duration>(deadline - Now(), 1ms, kServerPatience); };
  for (int turn = 0; Now() < deadline && map.servers_size() > 0; std::this_thread::sleep_for(10ms)) {
    const Address& server = map.servers(turn % map.servers_size()).address();
    const absl::StatusOr<wire::ShardMap> latest = MapAt(server, identity, patience());
    if (latest.ok()) request.mutable_set_quota()->set_as_of(latest->version());
    const absl::StatusOr<wire::Message> answer =
        latest.ok() ? net::AskMeta(server, identity, request, patience()) : latest.status();
    if (net::IsRefusal(answer.status())) return answer.status();
    if (!answer.ok() || !answer->has_quota_answer()) {
      ++turn;
    } else if (!answer->quota_answer().again()) {
      const std::string& refusal = answer->quota_answer().refusal();
      return refusal.empty() ? absl::OkStatus() : absl::InvalidArgumentError(refusal);
    }
  }
  return absl::UnavailableError("the pool did not confirm it in time; see `kvtarn status`, and try again");
}

}  // namespace

absl::Status SetQuota(const wire::ShardMap& map, const net::Identity& identity, const std::string& pattern,
                      uint64_t limit_bytes, Duration timeout) {
  wire::Message request;
  request.mutable_set_quota()->set_pattern(pattern);
  request.mutable_set_quota()->set_limit_bytes(limit_bytes);
  return AskInTurn(map, identity, std::move(request), timeout);
}

absl::Status SetMaxAge(const wire::ShardMap& map, const net::Identity& identity, const std::string& pattern,
                       Duration age, Duration timeout) {
  wire::Message request;
  request.mutable_set_quota()->set_pattern(pattern);
  request.mutable_set_quota()->mutable_max_age()->set_age_us(ToMicros(age));
  return AskInTurn(map, identity, std::move(request), timeout);
}

}  // namespace kvtarn::launch
