// Serves an actor's desk (wire/desk.h) on one I/O thread.
//
// The inbox is where tokens take turns and stale requests are shed (R17). So a clerk takes only short frames,
// none that would overtake its line's other lookups, only for a share of its thread's time, and none while
// the actor is far behind. All the rest go to the inbox.
#pragma once

#include <functional>

#include "net/gate.h"
#include "net/io_thread.h"
#include "net/stint_mail.h"
#include "wire/desk.h"

namespace kvtarn::net {

// Every call must come from the I/O thread.
class Clerk {
 public:
  // What all of an actor's clerks share.
  struct Office {
    Desk& desk;
    Gate& gate;  // The actor's own thread holds it while it is in the actor.
    Inbox& inbox;
    std::atomic<uint64_t>& last_line;
    const std::atomic<Instant>& closed_until;  // For lookups.
    std::function<void()> ask_for_turn;
  };

  Clerk(Office office, asio::io_context& io, IoThread& io_thread)
      : office_(std::move(office)), io_(io), io_thread_(io_thread) {}

  // Returns false if the frame is still to be added to the inbox.
  bool Take(const LinePtr& line, std::string_view frame);
  void Forget(const Line& line);

 private:
  bool MayTake(Instant now, const Line& line, std::string_view frame) const;
  bool Attend(Instant now, const Line& line, std::string_view frame);
  void SendSoon();
  void Send();
  const Line* LineTo(const Address& peer);
  void Charge(Instant began);

  const Office office_;
  asio::io_context& io_;
  IoThread& io_thread_;
  absl::flat_hash_map<Address, LinePtr> lines_;
  Outbox outbox_;
  StintMail mail_{1};
  Shipment shipment_;
  bool send_due_ = false;
  Instant rested_at_{};
};

}  // namespace kvtarn::net
