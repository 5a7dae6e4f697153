#include "client/counters.h"

namespace kvtarn::client {

std::map<std::string, uint64_t> Counters::ByName() const {
  std::map<std::string, uint64_t> named = {
      {"lookups", lookups},
      {"restore_microseconds", restore_microseconds},
      {"chunks_restored", chunks_restored},
      {"bytes_restored", bytes_restored},
      {"bytes_from_shared_buffers", bytes_from_shared_buffers},
      {"bytes_from_near_copies", bytes_from_near_copies},
      {"bytes_prefetched", bytes_prefetched},
      {"bad_near_copies", bad_near_copies},
      {"bytes_packed", bytes_packed},
      {"bytes_overflowed", bytes_overflowed},
      {"bytes_unpacked", bytes_unpacked},
      {"bytes_rebuilt", bytes_rebuilt},
      {"bytes_written", bytes_written},
      {"missing_replicas", missing_replicas},
      {"checksum_failures", checksum_failures},
      {"guards_fired_under_lease", guards_fired_under_lease},
      {"slow_transfers_moved", slow_transfers_moved},
      {"broken_transfers", broken_transfers},
      {"relays_failed", relays_failed},
  };
  named["restores_complete"] = restores[0];
  for (size_t i = 1; i < restores.size(); ++i) {
    named["restores_stopped_by_" + std::string(ToString(static_cast<StopReason>(i)))] = restores[i];
  }
  for (size_t i = 0; i < puts.size(); ++i) {
    named["puts_" + std::string(ToString(static_cast<PutResult>(i)))] = puts[i];
  }
  constexpr std::array<std::string_view, kPublishWaits> kWaits = {"claim", "rival", "send", "commit"};
  for (size_t i = 0; i < kWaits.size(); ++i) {
    named["publish_" + std::string(kWaits[i]) + "_microseconds"] = publish_microseconds[i];
  }
  return named;
}

}  // namespace kvtarn::client
