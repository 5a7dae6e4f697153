// A client's process. It makes calls with real buffers, and checks each result as a caller would want it
// checked.
#pragma once

#include "client/client_actor.h"
#include "sim/mover.h"

namespace kvtarn::sim {

// A caller's key, and how long it expects the object to be.
struct Item {
  HashedKey key;
  uint32_t size_bytes;
};

class ClientHost final : public Process {
 public:
  using Items = std::vector<Item>;

  ClientHost(Stage& stage, const Address& address);

  // `done` comes as an event of its own, or never if the process dies.
  CallId Lookup(Items items, Duration timeout, std::function<void(ReadResult)> done,
                client::LookupTerms terms = {});
  // A size of zero stands for whatever size the object has.
  CallId Restore(Items items, Duration timeout, std::function<void(ReadResult)> done, bool past_gaps = false);
  CallId PrefetchNear(Items items, Duration timeout, std::function<void(ReadResult)> done);
  CallId Publish(Items items, Duration timeout, std::function<void(std::vector<PutResult>)> done);
  CallId Remove(const Key& key, Duration timeout, std::function<void(bool)> done);
  CallId Clear(NamespaceId name_space, Duration timeout, std::function<void(bool)> done);
  void Cancel(CallId call);
  void BreakConnectionsTo(const Process& node) override { mover_.BreakConnectionsTo(node); }

  // For its keeper of near copies.
  client::Rank& rank() { return client_->rank(); }
  bool Uses(std::span<const std::byte> memory) const { return mover_.Uses(memory); }
  void NoteDamaged(std::span<const std::byte> memory) { mover_.NoteDamaged(memory); }
  std::function<void()> on_boot;
  std::function<void()> on_destroy;

  // These count from its next start.
  client::Settings settings;
  EndpointSettings endpoint_settings;
  Party party;

  Duration wait = {};      // Of its restores, for chunks that are being written.
  Duration keep_for = {};  // Of its publishes.
  std::optional<Layout> layout;
  const client::Counters& counters() const { return *counters_; }

 private:
  struct Call {
    Time began_at;
    Instant deadline;
    std::deque<std::vector<std::byte>> buffers;
  };

  Actor& Boot() override;
  void Destroy() override;
  Instant Poll(Instant now) override;

  CallId Begin(Duration timeout, std::function<void(client::CallStart, Call&)> begin);
  void End(CallId id, std::function<void()> report);
  void WatchDeadline(CallId id);
  Pieces Scatter(std::span<std::byte> memory);
  void CheckRead(const Items& items, const Call& call, const ReadResult& result);
  void CheckBytes(const Item& item, const Call& call, const std::vector<std::byte>& bytes);
  void CheckPut(const PutFacts& put, const Call& call);

  Stage& stage_;
  SimMover mover_{stage_, *this};
  std::optional<Random> random_;
  std::optional<client::Counters> counters_;
  std::optional<client::ClientActor> client_;
  uint64_t last_call_ = 0;
  std::map<CallId, Call> calls_;
};

}  // namespace kvtarn::sim
