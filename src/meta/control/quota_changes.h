// Setting and removing quotas and greatest ages at an operator's request, by changing the pool's record.
#pragma once

#include "meta/control/change_queue.h"

namespace kvtarn::meta {

// A request names the version of the record that its sender last saw, and acts only if no quota has changed
// since. So one that is repeated, or was held up in a paused server, cannot undo a later one.
//
// Each change of a quota also begins a generation for its pattern, and clears nothing. So an object shows
// whether it was stored under a limit that etcd has since lost, and the earlier limit is not held against it
// (tenants/namespaces.h).
//
// A greatest age is a promise, so a change of one is confirmed only behind the same fence as a Clear. One
// that is raised or removed leaves the date before which all had expired, since nodes may still have those
// objects.
class QuotaChanges {
 public:
  QuotaChanges(const PoolRecord& record, ChangeQueue& queue, Outbox& outbox)
      : record_(record), queue_(queue), outbox_(outbox) {}

  void Receive(const Address& from, const wire::SetQuota& request);
  // Edits the record that is about to be proposed. Without a date, no age is raised or removed.
  void Plan(PoolRecord& next, std::optional<Date> today);
  void Answer();

 private:
  struct Request {
    Address from;
    std::string pattern;
    uint64_t limit_bytes;  // Zero to remove it.
    uint64_t as_of;
    std::optional<Duration> max_age;  // If it has one, it leaves the quota alone.
  };

  // Why the record cannot take it, or nothing.
  static std::string Objection(const Request& request, const PoolRecord& record);
  // Returns whether the request is finished with.
  bool Answer(const Request& request);

  const PoolRecord& record_;
  ChangeQueue& queue_;
  Outbox& outbox_;
};

// Whether a node may still have an object that only this entry of `record` keeps from being read. If not, the
// entry takes no room.
bool Binds(const std::string& pattern, const MaxAge& max_age, const PoolRecord& record);

}  // namespace kvtarn::meta
