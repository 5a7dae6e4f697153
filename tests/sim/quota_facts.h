// Whether a quota can have been a reason to evict: only if its namespace can have exceeded it.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "sim/etcd.h"
#include "wire/convert.h"

namespace kvtarn::sim {

// The one namespace that is ever given a quota, and so the only one whose name the servers are told.
inline constexpr NamespaceId kLimitedNamespace{3};
inline const std::string kLimitedName = "limited/model";
inline const std::string kLimitedPattern = "limited/*";

class QuotaFacts {
 public:
  QuotaFacts(Network& network, EtcdCluster& etcd) {
    network.on_sent.push_back([this](const Packet& packet) { Sent(*packet.message); });
    etcd.on_changed.push_back([this, &etcd](const meta::PoolRecord&) {
      for (const auto& [pattern, limit] : etcd.record().quotas) least_limit_ = std::min(least_limit_, limit);
    });
  }

  // The most that the namespace can have taken at once: the largest object yet of each key, and every fan-out
  // copy.
  uint64_t most_bytes() const { return most_bytes_; }
  // A server that is cut off may go on obeying any earlier limit.
  bool MayEvict(const Key& key) const {
    return key.name_space == kLimitedNamespace && most_bytes_ > least_limit_;
  }

 private:
  static uint64_t PieceBytes(const wire::Object& object) {
    const uint32_t pieces = std::max(object.data_pieces(), 1u);
    const uint64_t keys = std::max(object.member_count(), 1U);
    return (object.size_bytes() / keys + pieces - 1) / pieces * keys;
  }

  void Sent(const wire::Message& message) {
    for (const auto& answer : message.claim_answers()) {
      const wire::Object& object = answer.object();
      const Key key = FromWire(object.key());
      if (answer.outcome() != wire::ClaimAnswer::GRANTED || key.name_space != kLimitedNamespace) continue;
      uint64_t& largest = largest_[key];
      const uint64_t bytes = std::max(largest, PieceBytes(object) * object.wanted_replicas());
      most_bytes_ += bytes - std::exchange(largest, bytes);
    }
    for (const auto& answer : message.lookup_answers()) {
      if (NamespaceId{answer.object().key().name_space()} != kLimitedNamespace) continue;
      wire::Plan plan;
      plan.ParseFromString(answer.plan().plan());
      for (const wire::Plan::Place& relay : plan.relays()) {
        if (copies_.insert(relay.replica()).second) most_bytes_ += PieceBytes(plan.object());
      }
    }
  }

  uint64_t least_limit_ = UINT64_MAX;
  uint64_t most_bytes_ = 0;
  absl::flat_hash_map<Key, uint64_t> largest_;
  absl::flat_hash_set<uint64_t> copies_;
};

}  // namespace kvtarn::sim
