#include "sim/removes.h"

namespace kvtarn::sim {

Removes::Removes(Scheduler& scheduler, Network& network, Ledger& ledger, Absences& absences,
                 EtcdCluster& etcd)
    : scheduler_(scheduler), network_(network), ledger_(ledger), absences_(absences), etcd_(etcd) {
  network.on_sent.push_back([this](const Packet& packet) {
    for (const auto& inventory : packet.message->inventories()) {
      for (const auto& offered : inventory.replicas()) CheckOffer(ledger_.replica(offered.id()));
    }
  });
}

bool Removes::Remove::Bars(const ObjectFacts& object) const {
  return object.Predates(began_at) && std::ranges::none_of(object.replicas, [&](const auto* replica) {
           return replica->listed_at >= began_at && Excuses(*replica);
         });
}

void Removes::Confirmed(const Key& key, Time began_at, const Process& leader) {
  Remove& remove =
      removes_[key].emplace_back(Remove{began_at, scheduler_.now(), etcd_.HasFailedToArchive(leader)});
  for (const Process* process : network_.processes()) {
    if (absences_.SeemedAbsentSince(leader, *process, began_at)) remove.absent.push_back(process);
  }
  for (const ObjectFacts* object : ledger_.ObjectsOf(key)) {
    for (const ReplicaFacts* replica : object->replicas) {
      if (replica->held && replica->offerable) CheckOffer(*replica);
    }
  }
}

void Removes::CheckShown(const ObjectFacts& object, Time asked_at) {
  for (const Remove& remove : removes_[object.key]) {
    const bool remembered = !remove.etcd_failed || !absences_.RebuiltSince(object.key, remove.began_at);
    if (remove.confirmed_at < asked_at &&
        (remembered ? object.Predates(remove.began_at) : remove.Bars(object)))
      scheduler_.Fail("removed", "object ", Raw(object.id), " has come back");
  }
}

void Removes::CheckOffer(const ReplicaFacts& replica) {
  if (replica.object == nullptr) return;
  for (const Remove& remove : removes_[replica.object->key]) {
    if (remove.Excuses(replica) || !remove.Bars(*replica.object)) continue;
    scheduler_.Fail("removed", replica.node->name(), " can offer replica ", Raw(replica.id), " of object ",
                    Raw(replica.object->id), ", whose Remove was confirmed at ",
                    ToSeconds(remove.confirmed_at));
  }
}

}  // namespace kvtarn::sim
