// A client that overhears tickets and locations, and sends the nodes hostile reads and writes for them. It
// uses a node's handles as its endpoint does, and keeps them for as long as it likes.
#pragma once

#include "base/check.h"
#include "fuzz/spoil.h"
#include "sim/bytes.h"
#include "sim/world.h"

namespace kvtarn::fuzz {

class Intruder {
 public:
  // It must not outlive the nodes.
  Intruder(sim::World& world, FuzzedDataProvider& input) : world_(world), input_(input) {}

  void Overhear(const wire::Message& message) {
    for (const auto& answer : message.claim_answers()) {
      for (const auto& target : answer.targets()) Note(answer.object(), target.node(), target.replica());
    }
    for (const auto& answer : message.lookup_answers()) {
      for (const auto& place : answer.locations()) Note(answer.object(), place.node(), place.replica());
    }
    for (const auto& order : message.copy_orders()) Note(order.object(), "", order.replica());
  }

  // Opens or continues one of its connections, now and then from now on.
  void Step() {
    world_.scheduler.After(world_.scheduler.Spread(100us, 50ms), [this] { Step(); });
    if (heard_.empty() || input_.remaining_bytes() == 0) return;
    Connection& connection = connections_[input_.ConsumeIntegralInRange<size_t>(0, connections_.size() - 1)];
    const bool opens = !connection.reading && !connection.reservation;
    const wire::Write ticket = heard_[input_.ConsumeIntegralInRange<size_t>(0, heard_.size() - 1)];
    if (opens) connection.host = dynamic_cast<sim::NodeHost*>(world_.network.Find(ticket.target().node()));
    if (connection.host == nullptr) connection.host = &world_.scheduler.Pick(world_.nodes);
    connection.host->Post(connection.host->life(), [&](Instant now) {
      if (opens)
        input_.ConsumeBool() ? OpenRead(now, connection, ticket) : OpenWrite(now, connection, ticket);
      const int choice = input_.ConsumeIntegralInRange(0, 3);
      if (choice == 3) return;  // It dawdles.
      if (choice == 2) return void(connection = {});
      connection.reading ? Read(now, connection) : Write(connection);
    });
  }

  // Call before a node stops.
  void HangUp() { connections_ = {}; }

 private:
  static constexpr size_t kRemembered = 8;

  struct Connection {
    sim::NodeHost* host = nullptr;
    std::unique_ptr<Store::Source> reading;
    uint64_t unread_bytes = 0;
    std::unique_ptr<Store::Space> reservation;
    uint64_t offered_bytes = 0;
  };

  void Note(const wire::Object& object, const Address& node, uint64_t replica) {
    if (heard_.size() == kRemembered) heard_.pop_front();
    wire::Write& ticket = heard_.emplace_back();
    *ticket.mutable_object() = object;
    ticket.mutable_target()->set_node(node);
    ticket.mutable_target()->set_replica(replica);
  }

  void SpoilRequest(Message& request) {
    for (int n = input_.ConsumeIntegralInRange(0, 3); n > 0; --n) Spoil(request, input_);
    if (world_.scheduler.tracing()) world_.scheduler.Trace("intruder: ", request.ShortDebugString());
  }

  void OpenRead(Instant now, Connection& connection, const wire::Write& ticket) {
    wire::Read request;
    *request.mutable_key() = ticket.object().key();
    request.set_replica(ticket.target().replica());
    request.set_length(ticket.object().size_bytes());
    request.set_relay(input_.ConsumeBool());
    SpoilRequest(request);
    connection.reading = connection.host->node().store().OpenRead(now, request, {}, [] {});
    connection.unread_bytes = request.length();
  }

  void OpenWrite(Instant now, Connection& connection, wire::Write request) {
    SpoilRequest(request);
    connection.offered_bytes = connection.host->node().store().BytesOf(request).value_or(0);
    connection.reservation = connection.host->node().store().BeginWrite(now, request, {}, [] {});
  }

  void Read(Instant now, Connection& connection) {
    const Store::Source::Slice slice =
        connection.reading->Next(now, input_.ConsumeIntegralInRange<uint64_t>(1, UINT16_MAX));
    const uint64_t bytes = sim::Gather(slice.bytes).size();
    KVTARN_CHECK(bytes <= connection.unread_bytes);
    if (slice.status != wire::OK || (connection.unread_bytes -= bytes) == 0) connection = {};
  }

  void Write(Connection& connection) {
    using State = Store::Space::State;
    if (!connection.reservation || connection.reservation->state() == State::kWaiting) return;
    const uint64_t size_bytes = connection.offered_bytes;
    PayloadSummer summer(0, size_bytes);
    if (connection.reservation->state() == State::kOpen) {
      const std::vector<std::byte> payload(size_bytes, std::byte{0x66});
      KVTARN_CHECK(SizeOf(connection.reservation->bytes()) == size_bytes);
      sim::CopyInto(connection.reservation->bytes(), 0, payload);
      summer.Add(payload);
    }
    wire::Sum end;
    ToWire(summer.sum(), end.mutable_payload_sum());
    if (input_.ConsumeBool()) Spoil(end, input_);
    std::exchange(connection.reservation, nullptr)->Seal(summer.sum(), FromWire(end.payload_sum()));
  }

  sim::World& world_;
  FuzzedDataProvider& input_;
  std::deque<wire::Write> heard_;
  std::array<Connection, 4> connections_;
};

}  // namespace kvtarn::fuzz
