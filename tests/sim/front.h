// Stands in for net/clerk.h: offers a metadata server's frames to its desk, and gives the server the rest.
#pragma once

#include "meta/meta_server.h"
#include "sim/scheduler.h"

namespace kvtarn::sim {

class Front final : public Actor {
 public:
  // So large a share of the frames with lookups is offered. A real clerk passes some on when it is busy.
  Front(Scheduler& scheduler, meta::MetaServer& server, double desk_share)
      : scheduler_(scheduler), server_(server), desk_share_(desk_share) {}

  void Receive(Instant now, const Address& from, const wire::Message& message) override {
    const bool from_desk = !message.quick_rounds().empty() || !message.quick_acks().empty();
    const bool offered =
        from_desk || (!message.lookups().empty() && !turn_adds_objects_ && scheduler_.Chance(desk_share_));
    turn_adds_objects_ |= !message.publishes().empty() || !message.inventories().empty();
    const Desk::Outcome outcome = offered ? server_.Attend(now, from, message, outbox()) : Desk::Outcome();
    if (!from_desk && !outcome.took_lookups) return server_.Receive(now, from, message);
    wire::Message rest = message;
    rest.clear_quick_rounds();
    rest.clear_quick_acks();
    rest.clear_lookups();
    rest.clear_lookups_under_way();
    wire::Message envelope;
    envelope.set_pool(message.pool());
    if (rest.ByteSizeLong() > envelope.ByteSizeLong()) return server_.Receive(now, from, rest);
    frames_without_turn_ += !outcome.wants_turn;
  }

  void Disconnected(Instant now, const Address& peer) override { server_.Disconnected(now, peer); }
  Instant Poll(Instant now) override {
    turn_adds_objects_ = false;
    return wake_ = server_.Poll(now);
  }

  // Polls the server, unless the desk alone has dealt with all the turn's events. What the desk has said
  // stays in this outbox, and so travels apart from what the server says.
  Instant EndTurn(Instant now, uint32_t events) {
    const bool needless = std::exchange(frames_without_turn_, 0) == events && events > 0 && now < wake_;
    return needless ? wake_ : Poll(now);
  }

 private:
  Scheduler& scheduler_;
  meta::MetaServer& server_;
  const double desk_share_;
  // The checks date an object from when its frame came, so no lookup overtakes that frame. One that does so
  // on a real server is decided as if it had come first.
  bool turn_adds_objects_ = false;
  uint32_t frames_without_turn_ = 0;
  Instant wake_{};
};

}  // namespace kvtarn::sim
