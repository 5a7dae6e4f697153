#include "launch/orders.h"

#include <thread>

#include "base/status.h"
#include "net/ask.h"
#include "net/clock.h"

namespace kvtarn::launch {
namespace {

constexpr Duration kServerPatience = 2s;
constexpr Duration kPoolPatience = 10s;
constexpr Duration kPollInterval = 10ms;

absl::StatusOr<uint64_t> VersionAt(const Address& server, uint64_t pool, const net::Identity& identity) {
  wire::Message question;
  question.mutable_map_request();
  const absl::StatusOr<wire::Message> answer = net::AskMeta(server, identity, question, kServerPatience / 2);
  KVTARN_TRY(answer.status());
  if (answer->map().pool() != pool) return absl::UnavailableError(server + " is of another pool");
  return answer->map().version();
}

// A server that does not answer reads the order when it is back.
void AwaitVersion(const wire::ShardMap& map, const net::Identity& identity, uint64_t version) {
  for (const wire::ShardMap::Server& server : map.servers()) {
    const Instant deadline = Now() + kServerPatience;
    while (VersionAt(server.address(), map.pool(), identity).value_or(version) < version && Now() < deadline)
      std::this_thread::sleep_for(kPollInterval);
  }
}

}  // namespace

absl::Status GiveOrder(const wire::ShardMap& map, const net::Identity& identity, const std::string& node,
                       wire::NodeOrder::Kind kind, Incarnation only_for) {
  wire::Message request;
  request.set_pool(map.pool());
  request.mutable_node_order()->set_node(node);
  request.mutable_node_order()->set_kind(kind);
  request.mutable_node_order()->set_only_for(Raw(only_for));
  const Instant deadline = Now() + kPoolPatience;
  for (int turn = 0; Now() < deadline && map.servers_size() > 0; std::this_thread::sleep_for(kPollInterval)) {
    const Address& server = map.servers(turn % map.servers_size()).address();
    const absl::StatusOr<uint64_t> version = VersionAt(server, map.pool(), identity);
    request.mutable_node_order()->set_as_of(version.value_or(0));
    const absl::StatusOr<wire::Message> reply =
        version.ok() ? net::AskMeta(server, identity, request, kServerPatience) : version.status();
    if (absl::IsPermissionDenied(reply.status())) return reply.status();
    if (!reply.ok() || !reply->has_order_answer()) {
      ++turn;
      continue;
    }
    const wire::OrderAnswer& answer = reply->order_answer();
    if (answer.again()) continue;
    if (!answer.refusal().empty()) return absl::InvalidArgumentError(answer.refusal());
    AwaitVersion(map, identity, answer.version());
    return absl::OkStatus();
  }
  return absl::UnavailableError(
      "etcd did not confirm the order in time, though it may still take effect; see `kvtarn status`, and try "
      "again");
}

}  // namespace kvtarn::launch
