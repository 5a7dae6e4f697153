// A client's logic: its calls in flight. client.cc runs it on sockets.
#pragma once

#include "client/call.h"
#include "client/lookup_call.h"
#include "client/prober.h"
#include "client/publish_call.h"
#include "client/restore_call.h"

namespace kvtarn::client {

struct CallStart {
  CallId id;  // Chosen by the caller, and not in use.
  Instant now;
  Instant deadline;
};

// Each call reports from within a later Poll, exactly once; its callback must not start another call
// directly.
class ClientActor final : public Actor {
 public:
  ClientActor(const Settings& settings, Random& random, Mover& mover, Counters& counters);

  void Lookup(CallStart start, const std::vector<HashedKey>& keys, std::function<void(ReadResult)> done,
              LookupTerms terms = {});
  void ProbeNear(CallStart start, const std::vector<HashedKey>& keys, std::function<void(ReadResult)> done);
  void Restore(CallStart start, RestoreRequest request, std::function<void(ReadResult)> done);
  void Publish(CallStart start, PublishRequest request, std::function<void(std::vector<PutResult>)> done);
  void Remove(CallStart start, const Key& key, std::function<void(bool)> done);
  void Clear(CallStart start, NamespaceId name_space, std::function<void(bool)> done);

  void Cancel(CallId id);
  void CancelAll(StopReason why);
  // Cancels all calls, and ends the work in the background for good. It may be destroyed once it is idle.
  void Close();
  Whereabouts whereabouts() const { return context_.pending_requests.whereabouts(); }
  bool HasMovedOnFrom(const Whereabouts& earlier) const {
    return context_.pending_requests.HasMovedOnFrom(earlier);
  }
  std::vector<Address> Servers() const { return context_.pending_requests.Servers(); }
  void SeekMap() { context_.pending_requests.SeekMap(); }
  Rank& rank() { return context_.rank; }
  PoolId pool() const { return context_.pending_requests.pool(); }
  bool idle() const { return calls_.empty() && !prober_.stopping(); }

  void Receive(Instant now, const Address& from, const wire::Message& message) override;
  void Dialled(Instant now, const Address& peer, const std::vector<Address>& pinned) override;
  std::set<Address> TakeToResolve() override;
  void Resolved(Instant now, const Aliases& aliases) override;
  void Disconnected(Instant now, const Address& peer) override;
  Instant Poll(Instant now) override;

 private:
  // The wish that takes a publish's place when that has ended. The caller waits for it only until its own
  // deadline, which the publish may have used up. The wish then goes on alone, if there is room.
  struct Sequel {
    std::vector<HashedKey> keys;
    Duration keep_for;
    Instant report_by;
    std::function<void()> report;  // Null once it has been called.
    LookupCall* wish = nullptr;    // Once it has begun.
  };

  // Calls that are bounded together.
  struct Load {
    bool HasRoomFor(size_t more_keys) const;

    size_t calls = 0;
    size_t keys = 0;
  };

  struct OpenCall {
    void CountIn(Load* other);

    std::unique_ptr<Call> call;
    size_t keys;
    Load* load = nullptr;
    std::unique_ptr<Sequel> sequel = {};
    bool abandoned = false;    // With its sequel.
    Instant wake_at = kNever;  // As in `alarms_`.
  };

  std::function<void(ReadResult)> Remembering(const std::vector<HashedKey>& keys,
                                              std::function<void(ReadResult)> done);
  // Takes over `done`, and leaves in its place what the publish is to call.
  static std::unique_ptr<Sequel> KeepAfter(const PublishRequest& request, Instant deadline,
                                           std::function<void(std::vector<PutResult>)>& done);
  void DropLoneWishes(const std::vector<HashedKey>& keys);
  Instant PollCall(Instant now, CallId id, OpenCall& open);
  void PollDueCalls(Instant now);
  void Add(CallId id, size_t keys, std::unique_ptr<Call> call);
  void TurnAway(CallId id, std::function<void()> report);

  Context context_;
  Prober prober_{context_.nodes, context_.mover, context_.pending_requests, context_.settings.timing,
                 context_.settings.machine};
  PromptMemory prompts_;
  absl::btree_map<CallId, OpenCall> calls_;
  absl::btree_set<std::pair<Instant, CallId>> alarms_;
  Load own_;
  Load lone_wishes_;
  bool short_of_staging_ = false;  // Some publish was, in the last turn.
};

}  // namespace kvtarn::client
