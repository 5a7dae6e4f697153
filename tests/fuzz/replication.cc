// Lies between metadata servers: in their greetings, logs, snapshots and acknowledgements, and in the record
// that they pass on. Copies then differ, for replication tolerates failures and not lies. But a copy that was
// lied to must not crash, even once it leads.
#include "fuzz/lies.h"

namespace kvtarn::fuzz {

void Fuzz(std::string_view bytes) {
  FuzzedDataProvider input(reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size());
  LiedToPool pool(input);
  pool.Aim<wire::Replication>();
  pool.world().network.filter = [&](sim::Packet& packet) {
    if (packet.message->has_replication()) pool.MaybeSpoil(*packet.message->mutable_replication());
    return true;
  };
  pool.Run([] {});
}

}  // namespace kvtarn::fuzz
