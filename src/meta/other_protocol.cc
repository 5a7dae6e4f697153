#include "meta/other_protocol.h"

#include "base/parallel.h"
#include "meta/control/record.h"
#include "net/ask.h"

namespace kvtarn::meta {
namespace {

constexpr Duration kServerPatience = 500ms;

}  // namespace

absl::Status CheckNoServerOfOtherProtocol(const std::string& record, const net::Identity& identity) {
  const std::vector<ServerRecord> servers = ParseRecord(record).value_or(PoolRecord()).servers;
  std::vector<absl::Status> outcomes(servers.size());
  InParallel(servers.size(), servers.size(),
             [&](size_t i) { outcomes[i] = net::Greet(servers[i].address, identity, kServerPatience); });
  const auto refusal = std::ranges::find_if(outcomes, net::IsOtherProtocol);
  return refusal == outcomes.end() ? absl::OkStatus() : *refusal;
}

}  // namespace kvtarn::meta
