// What an actor's stints have for its peers in one turn (wire/stint.h).
//
// Each stint's thread signs and encodes its own batches, while they are in its cache. Encoded messages, put
// end to end, are one message, so a peer still gets one frame however many stints had something for it.
#pragma once

#include <absl/functional/function_ref.h>

#include "net/io_thread.h"

namespace kvtarn::net {

class StintMail {
 public:
  explicit StintMail(size_t stints) : bags_(stints) {}

  // Empties a stint's outbox. Different stints may do so at once.
  void Encode(size_t stint, Outbox& outbox, const absl::flat_hash_map<Address, LinePtr>& lines);
  // For what the actor itself has to say, once no stint is at work.
  void Add(const Line& line, wire::Message& batch) { Add(0, line, batch); }
  // Moves it all into the shipments of the lines' I/O threads.
  void Join(absl::FunctionRef<Shipment&(size_t io_thread)> shipment_of);

 private:
  struct Part {
    uint64_t line;
    size_t stint;
    size_t begin;  // In the stint's bytes.
    size_t size_bytes;
    size_t io_thread;

    auto operator<=>(const Part&) const = default;
  };
  struct alignas(64) Bag {
    std::vector<Part> parts;
    std::string bytes;
  };

  void Add(size_t stint, const Line& line, wire::Message& batch);

  std::vector<Bag> bags_;    // By stint.
  std::vector<Part> parts_;  // Kept for its capacity.
};

}  // namespace kvtarn::net
