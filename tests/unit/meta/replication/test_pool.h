// Several metadata servers in one thread, on a network and an etcd that the test controls. Every leader is
// written to all the time, and the ledger judges each answer.
#pragma once

#include <functional>
#include <memory>

#include "meta/replicator.h"
#include "unit/meta/replication/chain_index.h"

namespace kvtarn::meta {

class TestPool {
 public:
  struct Server : Etcd {
    void Read(Done done) override { Swap("never stored", "", std::move(done)); }
    void Glance(Done done) override { Read(std::move(done)); }
    void Swap(std::string expected, std::string desired, Done done) override;
    bool full() const override { return pool->etcd_full && pool->etcd_alarmed; }
    bool refused() const override { return was_refused; }

    TestPool* pool = nullptr;
    Outbox outbox;
    std::unique_ptr<ChainIndex> index;
    std::unique_ptr<Replicator> replicator;  // Null when the process is not running.
    std::optional<absl::Status> outcome;
    std::vector<std::function<void(Instant)>> inbox;
    std::vector<wire::Message> told;  // To anyone but another server.

    bool paused = false;
    bool cut_from_etcd = false;
    bool swaps_are_held = false;  // They time out, and wait in held_swaps.
    bool was_refused = false;
    std::set<int> unheard_by;
    Duration extra_delay{};  // Of what it sends.
  };

  explicit TestPool(int servers, uint32_t shards = 12, uint64_t seed = 1);
  ~TestPool();

  Server& operator[](int server) { return *servers_[server]; }
  int size() const { return static_cast<int>(servers_.size()); }
  Instant now() const { return now_; }
  PoolRecord record() const { return *ParseRecord(etcd_value); }

  // Starts a new process, named and addressed after its number unless a name is given.
  void Start(int server, std::string name = "");
  // Its peers' connections are refused from now on.
  void Kill(int server);
  void Cut(int a, int b);
  // From the other servers, but not from etcd.
  void Isolate(int server);
  void Heal();
  void LandHeldSwaps();

  void Run(Duration duration);
  // How long it took, or Duration::max().
  Duration RunUntil(const std::function<bool()>& done, Duration limit = 20s);
  // Until every shard has answered a request that arrives from now on.
  Duration RunUntilServing(Duration limit = 20s);
  // Until the running servers hold all the copies that they can, spread evenly, and nothing has moved for a
  // second.
  bool Settle();

  // The running server that etcd names, or -1.
  int LeaderOf(ShardId shard) const;
  int Leads(int server) const;
  int Holds(int server) const;
  uint64_t answers() const;

  Ledger ledger;
  Random random;
  std::string etcd_value;
  std::vector<std::pair<std::string, std::string>> held_swaps;
  bool etcd_full = false;  // Nobody knows that until it has refused a swap.
  bool etcd_alarmed = false;
  double loss = 0;  // Also the chance that a frame is repeated.
  Duration jitter{};
  Duration etcd_delay{};      // Of each answer.
  double write_chance = 0.1;  // For each shard, each millisecond.

 private:
  void Step();
  void Turn(int server);
  void Transmit(int from, const Address& to, const wire::Message& message);
  // Dropped if that process has ended by then.
  void Deliver(Server& server, Duration after, std::function<void(Instant)> event);
  Incarnation IdOf(int server, const PoolRecord& record) const;
  bool Even() const;

  uint32_t shards_;
  Instant now_ = Instant(1h);
  std::vector<std::shared_ptr<Server>> servers_;
  std::vector<std::shared_ptr<Server>> ended_;
  std::multimap<Instant, std::function<void()>> events_;
};

}  // namespace kvtarn::meta
