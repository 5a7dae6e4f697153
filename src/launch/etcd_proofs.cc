#include "launch/etcd_proofs.h"

namespace kvtarn::launch {

EtcdProofs::EtcdProofs(const PoolFile& pool)
    : needed_(pool.was_ever_ready && std::ranges::any_of(pool.processes, [](const Process& process) {
                return process.role == Role::kEtcd && !IsRunning(process.id);
              })) {}

std::optional<std::string> EtcdProofs::Awaited(const Survey& survey, const net::Identity& identity) {
  if (!needed_) return std::nullopt;
  wire::Message probe;
  probe.mutable_status_request()->set_probe(true);
  std::optional<std::string> awaited;
  for (const Survey::Meta& server : survey.meta) {
    if (!server.up || server.indirect || server.status.etcd_full()) continue;  // A full etcd logs nothing.
    const uint64_t count = server.status.etcd_proofs();
    if (count > first_counts_.try_emplace(server.status.incarnation(), count).first->second) continue;
    net::AskMeta(server.address, identity, probe, 1s).IgnoreError();
    awaited = server.name;
  }
  return awaited;
}

}  // namespace kvtarn::launch
