#include "peer/routes.h"

#include "base/log.h"
#include "base/probe.h"

namespace kvtarn {

Address Routes::Receive(const Address& from, const wire::Message& message) {
  unanswered_since_.reset();
  auto [address, relay] = SplitVia(from);
  if (const auto found = servers_.find(address); found != servers_.end()) {
    Server& server = found->second;
    if (relay != server.relay && message.has_pong() && (relay.empty() || Silent(server))) {
      server.relay = relay;
      if (relay.empty()) {
        KVTARN_REACHED("detour_ended");
        KVTARN_LOG(kInfo, "a metadata server can be reached directly again", {"server", address});
      } else {
        KVTARN_REACHED("detour_taken");
        new_detour_ = true;
        server.tried_at.reset();
        KVTARN_LOG(kWarn,
                   "a metadata server answers only through another; check the network between here and it",
                   {"server", address}, {"through", relay});
      }
    }
    if (relay == server.relay) server.unanswered_since = server.pinged_since = std::nullopt;
  }
  if (message.has_pong()) crowded_ = message.pong().crowded();
  if (message.pong().congested() && !KVTARN_MUTANT("congestion_sets_off_detours")) congested_at_ = awake_;
  for (const Address& heard : message.pong().hears()) {
    const auto found = servers_.find(heard);
    if (relay.empty() && found != servers_.end() && WantsDetour(found->second))
      found->second.relay_to_try = address;
  }
  return address;
}

std::optional<Address> Routes::Disconnected(const Address& peer) const {
  const auto [address, relay] = SplitVia(peer);
  const auto found = servers_.find(address);
  const bool in_use = found == servers_.end() ? relay.empty() : relay == found->second.relay;
  return in_use ? std::optional(address) : std::nullopt;
}

Instant Routes::Poll(Instant now, const std::vector<Address>& known, Outbox& outbox) {
  // A review comes a little early if there are frames for its pings to share, as a node's heartbeats are.
  const Duration soonest = period() * 4 / 5;
  const Duration latest = period() * 6 / 5;
  if (now > last_turn_) awake_ += std::min(now - last_turn_, latest);
  last_turn_ = now;
  NoteSent(outbox);
  const bool review = awake_ - reviewed_at_ >= (outbox.batches().empty() ? latest : soonest);
  if (review) reviewed_at_ = awake_;
  const std::vector<Address> pinged = review ? Review(known) : std::vector<Address>();

  bool waiting = unanswered_since_.has_value();
  for (auto& [address, server] : servers_) {
    waiting |= server.unanswered_since.has_value();
    if (!server.relay.empty()) {
      const Address way = Via(server.relay, address);
      if (wire::Message* batch = outbox.Readdress(address, way)) batch->set_detoured(true);
      if (review && Late(server.unanswered_since)) outbox.To(way).set_ping(true);
    }
    if (!server.relay_to_try.empty() && !KVTARN_MUTANT("no_detours")) {
      outbox.To(Via(std::exchange(server.relay_to_try, {}), address)).set_ping(true);
      NoteTry(server);
    }
  }
  for (const Address& address : pinged) outbox.To(address).set_ping(true);
  return waiting ? now + (reviewed_at_ + latest - awake_) : kNever;
}

// The rest grows by half while tries follow one another, and is forgotten after four times its length.
void Routes::NoteTry(Server& server) const {
  const Duration longer = server.tried_at ? 2 * server.rest - Silence(server.tried_at) / 2 : 0s;
  server.rest = std::clamp(longer, period() * 3 / 4, 16 * period());
  server.tried_at = awake_;
}

void Routes::NoteSent(const Outbox& outbox) {
  for (const auto& [address, batch] : outbox.batches()) {
    if (address.empty()) continue;  // The leader of a shard that has none.
    Server& server = servers_[address];
    server.used_at = awake_;
    if (!server.unanswered_since) server.unanswered_since = awake_;
    if (!unanswered_since_) unanswered_since_ = awake_;
  }
}

std::vector<Address> Routes::Review(const std::vector<Address>& known) {
  std::vector<Address> pinged;
  bool help_wanted = false;
  for (auto& [address, server] : servers_) {
    // Whoever wants an answer repeats its request sooner than this. So a client leaves a dead server alone
    // once its shards have moved.
    if (awake_ - server.used_at > 10 * timing_.resend) {
      server.unanswered_since = server.pinged_since = std::nullopt;
      continue;
    }
    if (Late(server.unanswered_since) || !server.relay.empty()) pinged.push_back(address);
    if (Late(server.unanswered_since) && !server.pinged_since) server.pinged_since = awake_;
    help_wanted |= WantsDetour(server);
  }
  if (Silent(unanswered_since_)) return known;

  std::vector<Address> helpers;
  for (const Address& address : known) {
    if (help_wanted && std::ranges::count(pinged, address) == 0) helpers.push_back(address);
  }
  if (!helpers.empty()) pinged.push_back(helpers[random_.Below(helpers.size())]);
  return pinged;
}

}  // namespace kvtarn
