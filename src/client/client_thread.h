// The client's shell: a ClientActor on its own thread, with sockets and the threads that move its bytes.
#pragma once

#include <list>
#include <mutex>
#include <set>
#include <thread>

#include "base/memory_reserve.h"
#include "client/client_actor.h"
#include "client/near/keeper_search.h"
#include "client/shared_mover.h"
#include "net/actor_loop.h"

namespace kvtarn::client {

// An Actor itself, which stands between the loop and the logic to notice a rejection, and the end of the last
// call when closing. Its public methods may be called from any thread.
class ClientThread : private Actor {
 public:
  ClientThread(const Settings& settings, const net::Identity& identity, const ClientOptions& options);
  // Cancels the calls in flight and waits for them.
  ~ClientThread() override;
  // The same, but it does not wait.
  void BeginClosing();

  // Runs `begin` on the client's thread.
  CallId Start(Duration timeout, std::function<void(ClientActor&, CallStart)> begin);
  void Cancel(CallId call);

  bool IsCurrent() const { return std::this_thread::get_id() == thread_.get_id(); }
  // Why most of its pool's servers turn it away. Otherwise OK.
  absl::Status rejection() const;
  const Counters& counters() const { return counters_; }
  // It takes no lock, so a forked child may ask too.
  Whereabouts whereabouts() const { return *latest_whereabouts_.load(); }

 private:
  void Receive(Instant now, const Address& from, const wire::Message& message) override;
  void Dialled(Instant now, const Address& peer, const std::vector<Address>& pinned) override;
  std::set<Address> TakeToResolve() override { return logic_.TakeToResolve(); }
  void Resolved(Instant now, const Aliases& aliases) override { logic_.Resolved(now, aliases); }
  void Disconnected(Instant now, const Address& peer) override;
  Instant Poll(Instant now) override;
  void NoteWhereabouts();
  void NoteRejection(const absl::Status& rejection);
  void EndCallsAfterShortage(Instant now);

  std::atomic<uint64_t> last_call_ = 0;
  bool closing_ = false;
  uint64_t shortages_ = MemoryShortages();  // That it has acted on.
  Instant refill_at_{};
  Random random_{FreshSeed()};
  Counters counters_;
  const std::vector<Address> seeds_;
  std::set<Address> failed_;            // Since a server was last heard.
  std::list<Whereabouts> whereabouts_;  // One for each change of the pool's servers.
  std::atomic<const Whereabouts*> latest_whereabouts_ = &whereabouts_.back();
  bool rejected_ = false;
  mutable std::mutex rejection_mutex_;
  absl::Status rejection_;
  net::ActorLoop loop_;
  SharedMover mover_;
  ClientActor logic_;
  KeeperSearch keeper_search_;
  std::thread thread_;
};

}  // namespace kvtarn::client
