// The requests that a client has put to shard leaders and still wants answered. Each is sent to whoever
// leads, and again when that changes or time passes, until its asker withdraws it.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <functional>
#include <variant>

#include "peer/leaders.h"
#include "peer/routes.h"
#include "wire/meant_pool.h"

namespace kvtarn::client {

// Names a request; its answers repeat it. Zero is none.
enum class Tag : uint64_t {};

// The leader is shedding load. Or it has been stalled or has refused connections for longer than a failover
// takes, or the client was already cut off from every server when the request was asked. Or the request was
// for one leader alone, which has gone, and which certainly did not act on it. Or the client cannot tell
// which pool its addresses mean.
enum class NoAnswer { kOverloaded, kUnreachable, kUnheard };

using Answer = std::variant<const wire::LookupAnswer*, const wire::ClaimAnswer*, const wire::PublishAnswer*,
                            const wire::Cutoff*, const wire::Done*, const wire::GroupAnswer*, NoAnswer>;

// Which pool a client belongs to, and its metadata servers.
struct Whereabouts {
  PoolId pool{};
  std::vector<Address> servers;
  bool used = false;  // That pool has answered a request.

  bool operator==(const Whereabouts&) const = default;
};

class PendingRequests {
 public:
  // Adds the request, with this tag, to a batch.
  using Writer = std::function<void(uint64_t tag, wire::Message& batch)>;
  // May be called many times, and may ask and withdraw.
  using Listener = std::function<void(Instant now, Answer answer)>;

  PendingRequests(std::vector<Address> seeds, const Timing& timing, Random& random, Outbox& outbox);

  // If only the leader of one epoch can carry the request out, give that as `meant_for`. Later leaders are
  // then asked only if it may have done so.
  Tag Ask(Instant now, const Key& key, Writer writer, Listener listener, Epoch meant_for = {});
  // The leader has it in hand: stay silent until `when`, then ask again.
  void RepeatAt(Tag tag, Instant when);
  // When a claim that was asked for at that time is to be repeated. All of a client's claims keep one beat,
  // so that each server gets one frame for them, however many there are.
  Instant BeatAfter(Instant asked_at) const;
  // Clears `tag`, which may be none.
  void Withdraw(Tag& tag);
  // The batch for the key's leader, for what needs no answer.
  wire::Message& ToLeaderOf(const Key& key) { return outbox_.To(leaders_.LeaderOf(key)); }
  // Sends a lookup that has no answer.
  void Advise(const Key& key, wire::Lookup::Intent intent);
  // Tells every server, since each places and ranks replicas by itself.
  void ReportSlow(const Address& node);
  void ReportUnreachable(const std::vector<Address>& nodes, uint64_t machine);

  // The one that its addresses mean, until that has been made anew (docs/client.md). Zero before.
  PoolId pool() const { return PoolId{leaders_.map().pool()}; }
  Whereabouts whereabouts() const { return {pool(), leaders_.servers(), used_}; }
  // Whether it has come to use the pool since it had those whereabouts.
  bool HasMovedOnFrom(const Whereabouts& earlier) const { return used_ != earlier.used; }
  // Its pool's servers, or all that its addresses stand for while it has no pool.
  std::vector<Address> Servers() const {
    return pool() == PoolId{} ? pool_choice_.Addresses() : leaders_.servers();
  }
  PoolChoice& pool_choice() { return pool_choice_; }
  // Before it has heard of any.
  void BelongTo(const Whereabouts& known);
  // Before the first Poll: has it ask for the map though no request waits, so that it can follow the servers.
  void SeekMap() { seeks_map_ = true; }

  void Receive(Instant now, const Address& connection, const wire::Message& message);
  void Disconnected(Instant now, const Address& connection);
  Instant Poll(Instant now);

 private:
  struct PendingRequest {
    Key key;
    Writer writer;
    Listener listener;
    Instant asked_at;
    Instant check_at;  // When to wonder about it next.
    Instant resend_at;
    Address sent_to;
    Epoch sent_in{};
    int sends = 0;  // To that leader in that epoch, without an answer.
    bool asked_while_cut_off = false;
    Epoch meant_for{};
    bool was_sent = false;       // To anybody.
    Instant first_sent_at = {};  // Of `sends`.
  };

  bool IsFromAnotherPool(Instant now, const Address& connection, const wire::Message& message);
  bool HasBeenReplacedBy(PoolId other) const;
  void NoteRefusal(Instant now, const Address& connection);
  void Deliver(Instant now, uint64_t tag, Answer answer);
  void CheckAt(Tag tag, PendingRequest& pending_request, Instant when);
  void Check(Instant now, Tag tag, PendingRequest& pending_request);
  // With the quarter that BeatAfter adds, that leaves half of a claim's term for delays.
  Duration Beat() const { return timing_.claim_term * 2 / 5; }
  // How long an answer may take before its absence means anything, beyond the usual resend.
  Duration Forbearance(Instant now) const;
  bool IsTooLateToSend(const PendingRequest& pending_request) const;
  bool HasWaitedOutFailover(Instant now, const PendingRequest& pending_request) const;
  Epoch EpochOf(const Key& key) const;
  // Or kNever. With no leader, since when every server has been.
  Instant RefusingSince(const Address& leader) const;

  const Timing timing_;
  Random& random_;
  Outbox& outbox_;
  Leaders leaders_;
  Routes routes_;
  uint64_t last_tag_;
  const Duration beat_offset_{last_tag_ % Beat().count()};
  Instant answers_are_slow_until_{};
  bool used_ = false;
  bool seeks_map_ = false;
  Instant seek_map_at_{};
  bool call_has_waited_ = false;  // Since a server last spoke.
  bool wants_map_ = false;        // From the next server that speaks.
  absl::btree_map<Tag, std::unique_ptr<PendingRequest>> open_;
  absl::btree_set<std::pair<Instant, Tag>> schedule_;
  // When a server's connection first failed, if it has not spoken since.
  absl::btree_map<Address, Instant> refusing_;
  // The open connections on which another pool has answered.
  absl::btree_map<Address, PoolId> strangers_;
  PoolChoice pool_choice_{leaders_.seeds()};
  bool choosing_ = false;  // Its first pool, or whether to go on with one that has replaced its own.
};

}  // namespace kvtarn::client
