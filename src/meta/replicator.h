// All of a metadata server but its index: the record in etcd, the other servers, and each shard's log.
#pragma once

#include <optional>

#include "meta/control/clears.h"
#include "meta/control/membership.h"
#include "meta/control/order_changes.h"
#include "meta/control/quota_changes.h"
#include "meta/control/record_store.h"
#include "meta/control/releases.h"
#include "meta/control/retirements.h"
#include "meta/control/swap_turns.h"
#include "meta/control/witnesses.h"
#include "meta/replication/copies.h"
#include "meta/tenants/calendar.h"

namespace kvtarn::meta {

class Replicator {
 public:
  // Called once, when the pool's settings are known. What it returns must live as long as this object.
  using MakeIndex = std::function<Replicated&(const PoolRecord& record, ShardLog& log)>;

  Replicator(MetaConfig config, Random& random, Etcd& etcd, Outbox& outbox, MakeIndex make_index);

  void Receive(Instant now, const wire::Replication& frame);
  void Disconnected(Instant now, const Address& peer);
  // Requests that are met by changing the record.
  void Clear(const Address& from, const wire::ClearNamespace& request) {
    review_due_ |= clears_.Receive(from, request);
  }
  void SetQuota(const Address& from, const wire::SetQuota& request) {
    review_due_ = true;
    quota_changes_.Receive(from, request);
  }
  void Release(const Address& from, const wire::ReleaseHold& request) {
    review_due_ = true;
    releases_.Receive(from, request);
  }
  void Order(const Address& from, const wire::NodeOrder& request) {
    review_due_ = true;
    order_changes_.Receive(from, request);
  }
  OrderChanges& order_changes() { return order_changes_; }
  // Returns why not, or nothing if the request is taken.
  std::string Retire(const Address& from, const wire::Retire& request) {
    review_due_ = true;
    return retirements_.Receive(from, request);
  }

  // Goes through etcd's log soon, which shows that a swap could. The status counts it.
  void ProbeEtcd() { probe_wanted_ = true; }

  void set_nodes_heard(uint32_t count) { peers_.set_nodes_heard(count); }
  Witnesses& witnesses() { return witnesses_; }
  Calendar& calendar() { return calendar_; }
  void NoteWrites(uint64_t count) { record_store_.NoteWrites(count); }

  // A turn ends with Advance, then the index's own work, then Flush, which returns when to end another.
  void Advance(Instant now);
  Instant Flush(Instant now);
  // Those who asked for a retirement that is now recorded.
  std::vector<Address> TakeRetireAskers() { return std::exchange(retire_askers_, {}); }

  // Begins to hand this server's shards to the others. It has an outcome within two seconds.
  void Stop(Instant now);
  // Once there is one, the process should exit, and nothing more may be called.
  std::optional<absl::Status> outcome() const;

  // It is handing a shard over, or has stopped serving it, and etcd does not yet name the heir.
  bool BetweenLeaders() const { return copies_ && copies_->BetweenLeaders(); }
  const PoolRecord& record() const { return record_store_.record(); }
  const RecordStore& record_store() const { return record_store_; }
  Incarnation self() const { return peers_.self(); }
  void HoldAddresses(std::vector<Address> addresses) { membership_.HoldAddresses(std::move(addresses)); }
  // Why it would be a bad time to stop the next server, or nothing.
  std::string Unready() const;
  void ListPeersInTouch(wire::Pong& pong) const;
  void FillStatus(wire::MetaStatus& status) const;

 private:
  void RecordChanged(Instant now, const PoolRecord& previous);
  void LogChanges(const PoolRecord& previous);
  bool TalkToEtcd(Instant now);
  void PlanEra(PoolRecord& next);
  void PlanCalendar(Instant now, PoolRecord& next) const;
  void PlanMark(Instant now, PoolRecord& next);
  Duration EtcdPollInterval() const;
  bool HasHandedOver() const;

  const MetaConfig config_;
  Random& random_;
  MakeIndex make_index_;
  Peers peers_;
  SwapTurns swap_turns_{peers_, config_.timing};
  RecordStore record_store_;
  Membership membership_;
  ChangeQueue changes_{record_store_.record(), peers_};
  Clears clears_;
  QuotaChanges quota_changes_;
  OrderChanges order_changes_;
  Retirements retirements_;
  Releases releases_;
  Witnesses witnesses_;
  Calendar calendar_{config_.machine, config_.timing};
  std::optional<Copies> copies_;  // From enrolment on.
  std::vector<Address> retire_askers_;
  bool review_due_ = true;
  bool probe_wanted_ = false;
  bool starved_ = false;  // As the others were last told.
  Instant next_probe_{};
  Instant next_mark_{};
  Instant stop_by_ = kNever;
  bool stopped_ = false;
  uint64_t failovers_ = 0;
};

}  // namespace kvtarn::meta
