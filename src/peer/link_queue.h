// The one order in which transfers use one direction of a server's link (docs/transfers.md).
//
// TCP shares a link evenly. When three restores arrive together, all three then end when the last would have,
// and whatever else crosses the link waits behind their packets. So bytes move in *turns*. A turn is one
// *step* of bytes, which the link carries in a few milliseconds, and only a few turns are open at a time:
// enough to keep the link full though some peers are slow to start, and too few to build a long queue in the
// network. Whoever is due first gets the next one.
//
// On a slow link even those few would build one, since a step is never less than a block. So each turn also
// *books* the time that its bytes should take, after the turns before it, and the next begins only when the
// link is booked for less than one window ahead. A turn that outlasts its booking is presumed to be taking a
// share of the link still, and later bookings are longer to leave it that. So a queue in the network drains,
// and a peer that is merely slow to start costs the link no more than its own booking.
//
// Restores have all the turns that they want. Puts and repairs, which nobody waits for, have those that
// restores leave, and at least a tenth of the link.
//
// A reader says for itself when it is due, and ends its own turns. So a tenant gets no more than half of
// the turns while anybody else is waiting, and nor does one of its narrow tokens while another is.
//
// No such share stops many tokens that all sit on their turns. So tokens are sorted into *lanes*, by how long
// they have lately held a turn for each byte that they moved, and each lane has turns and bookings of its
// own. Those who fill a link share it evenly, and so are in one lane. To keep somebody waiting, a token must
// move bytes about as fast as he does. In a lane that is far slower than the link, due times are not believed
// either, and tokens take turns.
//
// Nor does a lane stop many tokens that do move bytes, and all say that they were due long ago. No lie can be
// told from the truth, so half as many bytes as a restore's turn moves are *owed*, in equal parts, to the
// other tokens that wait in its lane. One that is owed enough goes first, whatever its due time, and pays
// with the bytes of that turn, however many they come to. One token's transfers always go in the order in
// which they are due.
//
// A turn that is not finished in good time *lapses*: its transfer goes on, but no longer keeps anybody
// waiting. That is the whole defence against a peer that is slow or paused, and against another process on
// this server that is.
//
// Other processes' notices may be lies. One that is not renewed counts for one lapse. However often they are
// renewed, a transfer gives way to them for two seconds at most. After that its process may always have one
// turn open: a small share of a link that is really full, and much of one that is not.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/node_hash_map.h>

#include <array>
#include <functional>
#include <mutex>
#include <optional>
#include <vector>

#include "base/time.h"
#include "peer/link_rate.h"

namespace kvtarn {

// Less than this is sent at once, without a turn. Waiting for one would cost more than the bytes do.
inline constexpr uint64_t kUnscheduledBytes = 128 << 10;

enum class Priority { kRestore, kBackground };

// What one process tells the others on its server about its use of one direction of their link. It is advice,
// and the reader must expect any values at all.
struct LinkNotice {
  struct Traffic {
    uint32_t turns = 0;
    // When the last of their bookings ends: the low bits of the clock, in microseconds.
    uint32_t booked_until_us = 0;
    Instant first_due = kNever;  // Of those who wait for one.

    bool operator==(const Traffic&) const = default;
  };

  bool operator==(const LinkNotice&) const = default;

  Instant expires{};
  std::array<Traffic, 2> traffic;  // By priority.
  uint64_t waiting_bytes = 0;      // That its waiting restores have yet to ask for.
  // These outlive the rest.
  Instant background_turn_at{};
  Instant measured_at{};
  uint64_t bytes_per_s = 0;
};

// Where the notices about one direction are posted: peer/link_file.h.
class NoticeBoard {
 public:
  virtual ~NoticeBoard() = default;
  virtual void Post(const LinkNotice& notice) = 0;
  // The latest of each other process, each always at the same index.
  virtual std::vector<LinkNotice> Read() = 0;
};

// Thread-safe. It must outlive its places and turns.
class LinkQueue {
  // What one token has made of its latest turns. All who are trusted count as one token.
  struct Usage {
    double held_s = 0;  // Until each turn ended or lapsed.
    double bytes = 0;
    size_t lane = 0;
    std::array<Instant, 2> turn_at{};  // By priority, or a repair's turns would put its restores last.
    std::array<Duration, 2> owed{};    // By priority, in the link's time. Negative after a large turn.
  };

 public:
  static constexpr uint32_t kRestoreTurns = 8;
  // Background work begins a turn only while fewer than this many are open, of either priority. With
  // more, restores wait longer; with fewer, links idle while Puts are refused (journal/one-order.md).
  static constexpr uint32_t kBackgroundTurns = 6;

  class Turn {
   public:
    Turn(Turn&& other) noexcept
        : queue_(std::exchange(other.queue_, nullptr)),
          usage_(other.usage_),
          id_(other.id_),
          began_at_(other.began_at_) {}
    Turn& operator=(Turn&&) = delete;
    ~Turn() { End(Instant::min(), 0); }

    // Books a slow link for so many more bytes, and puts off the lapse. Call it before the place leaves the
    // line or takes another turn.
    void Book(Instant now, uint64_t bytes);
    // `bytes` have arrived at the far end. That is how the link's rate comes to be known.
    void End(Instant now, uint64_t bytes);

   private:
    friend class LinkQueue;
    Turn(LinkQueue& queue, Usage& usage, uint64_t id)
        : queue_(&queue), usage_(&usage), id_(id), began_at_(queue.now_) {}

    LinkQueue* queue_;
    Usage* usage_;
    uint64_t id_;
    Instant began_at_;
  };

  // Whose a transfer is. Both are zero for one who is trusted.
  struct Party {
    uint64_t tenant;
    uint64_t token;
  };

  // One restore's, or one background transfer's, place in the line.
  class Place {
   public:
    // `wake` says that Take may now succeed. It is called from any thread, and must not call into the queue.
    Place(LinkQueue& queue, Priority priority, std::function<void()> wake, Party party = {})
        : queue_(queue), priority_(priority), party_(party), wake_(std::move(wake)) {}
    Place(const Place&) = delete;
    ~Place() { Leave(Instant::min()); }

    // Gets in line, or moves in it. `time` is when a restore is due, or when background work began: the
    // earliest goes first. But background work that has had a turn goes before all that has not, since it
    // holds space at a node, and takes turns with its like. `wanted_bytes` is all that a restore has yet to
    // ask for.
    void Join(Instant now, Instant time, uint64_t wanted_bytes = 0);
    void Leave(Instant now);
    // A turn, if this place is first and one is free. Either way it stays in line.
    std::optional<Turn> Take(Instant now);

    // After Take has failed: when to try again, if not woken before; and for how long the restores that are
    // due earlier will keep the link busy, which is zero until its rate is known. Only a place that has given
    // its `wanted_bytes` is told the second. Any other sleeps until it is first.
    Instant retry_at() const { return retry_at_; }
    Duration time_ahead() const { return time_ahead_; }
    bool has_had_turn() const { return has_had_turn_; }
    LinkQueue& queue() const { return queue_; }

   private:
    friend class LinkQueue;
    using Rank = std::pair<Instant, uint64_t>;

    LinkQueue& queue_;
    const Priority priority_;
    const Party party_;
    const std::function<void()> wake_;
    Usage* usage_ = nullptr;    // Once it has been in line.
    std::optional<Rank> rank_;  // While in line.
    Instant time_;
    Instant gives_way_until_;   // To other processes.
    uint64_t bytes_ahead_ = 0;  // In this process, when last counted.
    bool has_had_turn_ = false;
    uint64_t wanted_bytes_ = 0;
    Instant retry_at_;
    Duration time_ahead_{};
  };

  // `board` is null for a link that this process has to itself. A rate is given only if it is known.
  explicit LinkQueue(NoticeBoard* board = nullptr, uint64_t bytes_per_s = 0)
      : board_(board), rate_(bytes_per_s), given_bytes_per_s_(bytes_per_s) {}

  // A connection's least round trip. A long one needs more bytes on their way to keep the link full.
  void NoteRoundTrip(Duration round_trip);

  // Reads what the other processes know of the link, if this one knows nothing yet.
  void Consult(Instant now);

  // Zero until known.
  uint64_t bytes_per_s() const;
  // Also zero if it has not been measured lately. Work is refused only on the strength of this, or one bad
  // measurement could refuse all the work that would correct it.
  uint64_t recent_bytes_per_s() const;
  Duration TimeToCarry(uint64_t bytes) const;
  // By the rate that it paces at, which may be a guess.
  Duration TimeToCarryNow(uint64_t bytes) const;
  // A multiple of the checksum's block.
  uint64_t step_bytes() const;
  // How many of these bytes to move in one turn: all, if they are no more than two steps.
  uint64_t StepOf(uint64_t bytes) const;
  // How long a turn has, by the best rate of late. A step that takes longer is late, whoever is to blame.
  Duration lapse(Priority priority) const;
  // Whether so many bytes fit in the turns that can be open together.
  bool IsShort(uint64_t bytes) const { return bytes <= kRestoreTurns * step_bytes(); }
  // For how long some restore or other has been waiting, without a break.
  Duration StandingFor(Instant now) const;
  // Two rates to tell others. The first is there after one turn, and may be far too low. The second is zero
  // until the link has been measured, and is good enough to call it slow by.
  uint64_t estimated_bytes_per_s() const;
  uint64_t proven_bytes_per_s() const;
  // Whether the second was measured under a much lighter load than the present one, and so proves nothing.
  bool rate_outdated() const;
  // How many places it has gone through to count what is ahead of each. Tests hold that to a bound.
  uint64_t places_walked() const;

 private:
  struct OpenTurn {
    uint64_t id;
    Priority priority;
    Instant lapses_at;
    Instant booked_until;
    Party party;
    Usage* usage;
    bool was_owed;
  };
  static constexpr size_t kLanes = 8;
  // What the other processes' notices add up to.
  struct Others {
    struct Traffic {
      uint32_t turns = 0;
      Instant booked_until{};
      Instant first_due = kNever;
    };
    std::array<Traffic, 2> traffic;
    uint64_t waiting_bytes = 0;
    Instant background_turn_at{};
  };
  using Line = absl::btree_map<Place::Rank, Place*>;
  struct SeenNotice {
    LinkNotice notice;
    Instant since;
  };

  // All of these need the mutex.
  std::optional<Turn> Take(Instant now, Place& place);
  // Of a server's processes, the one for which this is earliest has the next turn.
  Instant FirstDue(Priority priority) const;
  // Who in this process is to have the next turn of each lane. Null where nobody waits.
  std::array<Place*, kLanes> Firsts(Priority priority) const;
  Usage& UsageOf(uint64_t token);
  void Charge(Usage& usage, Duration held, uint64_t bytes) const;
  // The rate by which lanes are drawn. No peer can lower it.
  double StandardBytesPerSecond() const;
  // Whether the link has shown that it is far faster than those in this lane.
  bool Dawdles(size_t lane) const;
  uint32_t TurnsHeld(const Place& place, uint64_t Party::*whose) const;
  void Book(OpenTurn& turn, uint64_t bytes);
  // Settles what tokens are owed, for so many more bytes of this turn.
  void ShareOut(const OpenTurn& turn, uint64_t bytes);
  static bool IsOwed(const Place& place);
  // When bookings will leave room for the place's next turn; kNever if open turns must end or lapse first.
  Instant RoomAt(const Place& place, const Others& others) const;
  Duration TimeAhead(const Place& place, const Others& others);
  Others ReadOthers(Instant due);
  void Advance(Instant now);
  void Changed();
  void Post();
  uint32_t TurnsOf(Priority priority, size_t lane) const;
  uint64_t BytesPerSecond() const { return std::max(rate_.bytes_per_s(), others_bytes_per_s_); }
  uint64_t RecentBytesPerSecond() const;
  uint64_t PresentBytesPerSecond() const;
  Instant BookedUntil(Priority priority, size_t lane) const;
  Duration Window() const;
  uint64_t StepBytes() const;
  Duration StepTime() const { return StepTimeAt(PresentBytesPerSecond()); }
  Duration StepTimeAt(uint64_t bytes_per_s) const;
  Duration Lapse(Priority priority) const;

  NoticeBoard* const board_;
  mutable std::mutex mutex_;
  Instant now_{};
  std::array<Line, 2> lines_;  // By priority.
  // The same places, with each token's together.
  std::array<absl::btree_map<std::pair<uint64_t, Place::Rank>, Place*>, 2> by_token_;
  std::vector<OpenTurn> turns_;  // That have neither ended nor lapsed.
  Instant no_restore_waited_at_{};
  std::vector<SeenNotice> seen_;
  uint64_t waiting_bytes_ = 0;  // The sum of the line's `wanted_bytes`.
  size_t walk_credit_ = 0;      // In places.
  uint64_t places_walked_ = 0;
  size_t unended_turns_ = 0;
  uint64_t last_id_ = 0;
  Instant background_turn_at_{};
  LinkRate rate_;
  const uint64_t given_bytes_per_s_;
  uint64_t best_ever_bytes_per_s_ = given_bytes_per_s_;
  absl::node_hash_map<uint64_t, Usage>
      usages_;  // By token. None is forgotten, or a rest would clear its name.
  uint64_t others_bytes_per_s_ = 0;
  std::array<Instant, 2> others_booked_until_{};  // By priority, as of the latest turn.
  std::optional<Duration> round_trip_;
};

// A process's queues. Bytes between two processes on one host cross no link, and are limited by its cores and
// memory instead, whichever way they go. So they have one queue of their own, and hold up nothing on the
// link.
struct LinkQueues {
  LinkQueue inbound;
  LinkQueue outbound;
  LinkQueue loopback;

  LinkQueue& From(bool same_host) { return same_host ? loopback : inbound; }
  LinkQueue& To(bool same_host) { return same_host ? loopback : outbound; }
};

}  // namespace kvtarn
