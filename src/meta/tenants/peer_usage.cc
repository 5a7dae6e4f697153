#include "meta/tenants/peer_usage.h"

#include "base/probe.h"

namespace kvtarn::meta {
namespace {

// No sum of reports, and no time in one, can then overflow.
constexpr size_t kMaxPeers = 2 * kMaxShards;
constexpr uint64_t kMaxBytes = uint64_t{1} << 51;
constexpr int64_t kMaxIdleUs = Duration(24h * 365 * 100) / 1us;

}  // namespace

bool PeerUsage::Leads(Incarnation server, const std::vector<uint32_t>& shards) const {
  if (KVTARN_MUTANT("quota_counts_a_shard_twice")) return true;
  return std::ranges::all_of(
      shards, [&](uint32_t shard) { return shard < leaders_.size() && leaders_[shard] == server; });
}

bool PeerUsage::Follow(const PoolRecord& record) {
  std::vector<Incarnation> leaders;
  for (const ShardRecord& shard : record.shards) leaders.push_back(shard.leader);
  if (std::exchange(leaders_, leaders) == leaders) return false;
  for (auto& [server, peer] : peers_) peer.leads_them = Leads(server, peer.shards);
  return true;
}

void PeerUsage::Hear(Instant now, const wire::QuotaReport& report) {
  const Incarnation server{report.from()};
  if (peers_.size() >= kMaxPeers && !peers_.contains(server)) return;
  Peer& peer = peers_[server];
  if (report.sequence() <= peer.sequence) return;
  peer.heard_at = now;
  peer.missed_one |= report.sequence() != std::exchange(peer.sequence, report.sequence()) + 1;
  if (report.complete()) {
    peer.shards.assign(report.shards().begin(), report.shards().end());
    peer.leads_them = Leads(server, peer.shards);
    peer.missed_one = false;
    peer.usage.clear();
  }
  if (peer.missed_one) return KVTARN_REACHED("quota_report_missed");
  for (const wire::QuotaReport::Entry& entry : report.entries()) {
    const std::chrono::microseconds idle(std::clamp(entry.coldest_idle_us(), -kMaxIdleUs, kMaxIdleUs));
    peer.usage[entry.quota()] = {std::min(entry.kept_bytes(), kMaxBytes),
                                 std::min(entry.passing_bytes(), kMaxBytes),
                                 std::min(entry.wished_bytes(), kMaxBytes), entry.claims_wait(), now - idle};
  }
}

void PeerUsage::Expire(Instant now) {
  absl::erase_if(
      peers_, [&](const auto& peer) { return now > peer.second.heard_at + 3 * kCompleteQuotaReportEvery; });
}

PeerUsage::Usage PeerUsage::Of(uint64_t quota) const {
  Usage total;
  for (const auto& [server, peer] : peers_) {
    const auto found = peer.usage.find(quota);
    if (!peer.leads_them || peer.missed_one || found == peer.usage.end()) continue;
    total.kept_bytes += found->second.kept_bytes;
    total.passing_bytes += found->second.passing_bytes;
    total.wished_bytes += found->second.wished_bytes;
    total.claims_wait |= found->second.claims_wait;
    total.coldest = std::min(total.coldest, found->second.coldest);
  }
  return total;
}

}  // namespace kvtarn::meta
