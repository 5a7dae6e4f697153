// A queue in which holders take turns, by the bytes that each has been served. A holder's own items keep
// their order.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/node_hash_map.h>

#include <deque>
#include <vector>

#include "base/time.h"

namespace kvtarn::net {

// An item has a `collected_at`.
template <typename Item>
class FairQueue {
 public:
  bool empty() const { return turns_.empty(); }
  size_t size() const { return size_; }
  size_t SizeOf(uint64_t holder) const { return holders_.at(holder).items.size(); }
  // When the item that has waited longest came, or kNever.
  Instant oldest() const { return empty() ? kNever : count_by_time_.begin()->first; }
  // Those that have items. It is the turn of the first.
  const std::deque<uint64_t>& holders() const { return turns_; }
  Item& FirstOf(uint64_t holder) { return holders_.at(holder).items.front(); }

  void Push(uint64_t holder, Item item) {
    std::deque<Item>& items = holders_[holder].items;
    if (items.empty()) turns_.push_back(holder);
    ++size_;
    ++count_by_time_[item.collected_at];
    items.push_back(std::move(item));
  }

  Item Pop(uint64_t holder) {
    std::deque<Item>& items = holders_.at(holder).items;
    Item item = std::move(items.front());
    items.pop_front();
    --size_;
    if (--count_by_time_[item.collected_at] == 0) count_by_time_.erase(item.collected_at);
    if (items.empty()) {
      holders_.erase(holder);
      turns_.erase(std::ranges::find(turns_, holder));
    }
    return item;
  }

  // The holder has been served so much, which may end its turn.
  void Charge(uint64_t holder, size_t bytes) {
    if (const auto found = holders_.find(holder); found != holders_.end())
      found->second.served_bytes += bytes;
    while (!empty()) {
      size_t& served_bytes = holders_.at(turns_.front()).served_bytes;
      if (served_bytes < kTurnBytes) return;
      served_bytes -= kTurnBytes;
      turns_.push_back(turns_.front());
      turns_.pop_front();
    }
  }

 private:
  static constexpr size_t kTurnBytes = 2 << 10;

  struct Holder {
    std::deque<Item> items;
    size_t served_bytes = 0;  // Beyond its earlier turns.
  };

  absl::node_hash_map<uint64_t, Holder> holders_;
  std::deque<uint64_t> turns_;
  absl::btree_map<Instant, size_t> count_by_time_;
  size_t size_ = 0;
};

}  // namespace kvtarn::net
