// The requests that wait for a swap of the pool's record, of whatever kind, and the fence that they may need.
#pragma once

#include <any>
#include <ranges>
#include <vector>

#include "meta/control/record.h"
#include "meta/replication/peers.h"

namespace kvtarn::meta {

// A request is held for a few seconds at most. Whoever still wants it by then has asked again.
class ChangeQueue {
 public:
  static constexpr size_t kPlaces = 512;
  static constexpr Duration kHeldFor = 5s;
  static constexpr char kFull[] = "too many requests are waiting for etcd";

  ChangeQueue(const PoolRecord& record, const Peers& peers) : record_(record), peers_(peers) {}

  size_t free_places() const { return kPlaces - waiting_.size(); }
  // Returns false if there is no place for it.
  template <typename Request>
  [[nodiscard]] bool Add(Request request) {
    if (free_places() == 0) return false;
    waiting_.push_back({std::move(request), peers_.awake() + kHeldFor});
    return true;
  }
  // Those of one kind, the earliest first.
  template <typename Request>
  auto All() {
    return waiting_ |
           std::views::filter([](Entry& entry) { return entry.request.type() == typeid(Request); }) |
           std::views::transform(
               [](Entry& entry) -> Request& { return std::any_cast<Request&>(entry.request); });
  }
  // `answer` returns whether the request is finished with.
  template <typename Request>
  void Answer(auto answer) {
    std::erase_if(waiting_, [&](Entry& entry) {
      Request* request = std::any_cast<Request>(&entry.request);
      return request != nullptr && (answer(*request) || peers_.awake() > entry.expiry);
    });
  }

  bool LeadersKnow(uint64_t version) const { return peers_.LeadersHave(record_, version); }
  // Whether no server can still answer as if that version had never been: neither a leader that is yet to
  // hear of it, nor one of a history that etcd has lost. Whatever promises that an object will not be read
  // is confirmed only then.
  bool IsFenced(uint64_t version) const { return LeadersKnow(version) && record_.unfenced.empty(); }

 private:
  struct Entry {
    std::any request;
    Duration expiry;
  };

  const PoolRecord& record_;
  const Peers& peers_;
  std::vector<Entry> waiting_;
};

}  // namespace kvtarn::meta
