// Lies from and to clients and nodes, while an intruder reads and writes at the nodes.
#include "fuzz/intruder.h"
#include "fuzz/lies.h"

namespace kvtarn::fuzz {

void Fuzz(std::string_view bytes) {
  FuzzedDataProvider input(reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size());
  LiedToPool pool(input);
  pool.Aim<wire::Message>();
  Intruder intruder(pool.world(), input);
  pool.world().network.filter = [&](sim::Packet& packet) {
    intruder.Overhear(*packet.message);
    if (!packet.message->has_replication()) pool.MaybeSpoil(*packet.message);
    return true;
  };
  intruder.Step();
  pool.Run([&] { intruder.HangUp(); });
}

}  // namespace kvtarn::fuzz
