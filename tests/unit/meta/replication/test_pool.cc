#include "unit/meta/replication/test_pool.h"

#include <gtest/gtest.h>

namespace kvtarn::meta {
namespace {

constexpr Duration kStep = 1ms;

Address AddressOf(int server) { return std::to_string(server); }

}  // namespace

void TestPool::Server::Swap(std::string expected, std::string desired, Done done) {
  const bool held = swaps_are_held && !desired.empty();
  was_refused = pool->etcd_full && !held && !desired.empty();
  pool->etcd_alarmed |= was_refused;
  if (was_refused) return pool->Deliver(*this, kStep, [done](Instant now) { done(now, std::nullopt); });
  if (held) pool->held_swaps.emplace_back(expected, desired);
  if (held || cut_from_etcd)
    return pool->Deliver(*this, 200ms, [done](Instant now) { done(now, std::nullopt); });
  pool->events_.emplace(pool->now_ + pool->random.Jitter(pool->jitter + kStep), [=, this] {
    if (pool->etcd_value == expected) pool->etcd_value = desired;
    pool->Deliver(*this, pool->etcd_delay + pool->random.Jitter(pool->jitter + kStep),
                  [done, value = pool->etcd_value](Instant now) { done(now, value); });
  });
}

TestPool::TestPool(int servers, uint32_t shards, uint64_t seed) : random(seed), shards_(shards) {
  for (int server = 0; server < servers; ++server) Start(server);
}

TestPool::~TestPool() {
  if (!ledger.violations.empty()) ADD_FAILURE() << ledger.violations.front();
}

void TestPool::Start(int number, std::string name) {
  if (number == size()) servers_.emplace_back();
  if (servers_[number]) Kill(number);
  ended_.push_back(std::exchange(servers_[number], std::make_shared<Server>()));
  Server& server = *servers_[number];
  server.pool = this;
  const MetaConfig config{.name = name.empty() ? "meta-" + AddressOf(number) : name,
                          .address = AddressOf(number),
                          .shards = shards_};
  server.replicator = std::make_unique<Replicator>(
      config, random, server, server.outbox,
      [this, &server](const PoolRecord& record, ShardLog& log) -> Replicated& {
        server.index = std::make_unique<ChainIndex>(record.shards.size(), log, ledger);
        return *server.index;
      });
}

void TestPool::Kill(int server) {
  servers_[server]->replicator.reset();
  servers_[server]->index.reset();
}

void TestPool::Cut(int a, int b) {
  servers_[a]->unheard_by.insert(b);
  servers_[b]->unheard_by.insert(a);
}

void TestPool::Isolate(int server) {
  for (int other = 0; other < size(); ++other) Cut(server, other);
}

void TestPool::Heal() {
  for (const auto& server : servers_) {
    server->paused = server->cut_from_etcd = server->swaps_are_held = false;
    server->unheard_by.clear();
    server->extra_delay = {};
  }
}

void TestPool::LandHeldSwaps() {
  for (const auto& [expected, desired] : std::exchange(held_swaps, {})) {
    if (etcd_value == expected) etcd_value = desired;
  }
}

void TestPool::Deliver(Server& server, Duration after, std::function<void(Instant)> event) {
  events_.emplace(now_ + after, [&server, event = std::move(event)] {
    if (server.replicator) server.inbox.push_back(event);
  });
}

void TestPool::Transmit(int from, const Address& to, const wire::Message& message) {
  Server& sender = *servers_[from];
  if (!message.has_replication()) return sender.told.push_back(message);
  if (sender.unheard_by.contains(std::stoi(to))) return;
  Server& receiver = *servers_[std::stoi(to)];
  if (!receiver.replicator) {
    return Deliver(sender, kStep, [&sender, to](Instant now) { sender.replicator->Disconnected(now, to); });
  }
  for (int copies = 1 + random.Chance(loss) - random.Chance(loss); copies > 0; --copies) {
    Deliver(receiver, sender.extra_delay + Duration(random.Below(jitter.count())),
            [&receiver, frame = message.replication()](Instant now) {
              receiver.replicator->Receive(now, frame);
            });
  }
}

void TestPool::Turn(int number) {
  Server& server = *servers_[number];
  for (const auto& event : std::exchange(server.inbox, {})) {
    if (!server.replicator->outcome()) event(now_);
  }
  server.outcome = server.replicator->outcome();
  if (server.outcome) return Kill(number);
  for (uint32_t shard = 0; server.index && shard < shards_; ++shard) {
    if (server.index->Leads(ShardId{shard}) && random.Chance(write_chance))
      server.index->Write(ShardId{shard});
  }
  server.replicator->Advance(now_);
  server.replicator->Flush(now_);
  for (const auto& [to, message] : server.outbox.Take()) Transmit(number, to, *message);
}

void TestPool::Step() {
  now_ += kStep;
  while (!events_.empty() && events_.begin()->first <= now_) events_.extract(events_.begin()).mapped()();
  for (int server = 0; server < size(); ++server) {
    if (servers_[server]->replicator && !servers_[server]->paused) Turn(server);
  }
}

void TestPool::Run(Duration duration) {
  RunUntil([] { return false; }, duration);
}

Duration TestPool::RunUntil(const std::function<bool()>& done, Duration limit) {
  for (const Instant began = now_; now_ - began < limit; Step()) {
    if (done()) return now_ - began;
  }
  return Duration::max();
}

Duration TestPool::RunUntilServing(Duration limit) {
  const uint64_t made_before = ledger.links_made;
  const auto serving = [&](const auto& entry) {
    const Ledger::Shard& shard = entry.second;
    return shard.length > 0 && ledger.answered.at({shard.first_link, shard.length - 1}) > made_before;
  };
  return RunUntil(
      [&] { return ledger.shards.size() == shards_ && std::ranges::all_of(ledger.shards, serving); }, limit);
}

bool TestPool::Settle() {
  for (int second = 0; second < 30; ++second) {
    const std::string before = etcd_value;
    Run(1s);
    if (etcd_value == before && Even()) return RunUntilServing(1s) < 1s;
  }
  for (int server = 0; server < size(); ++server) {
    std::cerr << "server " << server << " leads " << Leads(server) << " and holds " << Holds(server) << "\n";
  }
  return false;
}

bool TestPool::Even() const {
  std::vector<int> leads, holds;
  size_t total = 0;
  for (int server = 0; server < size(); ++server) {
    if (!servers_[server]->replicator) continue;
    leads.push_back(Leads(server));
    holds.push_back(Holds(server));
    total += holds.back();
  }
  const auto spread = [](const std::vector<int>& counts) {
    return std::ranges::max(counts) - std::ranges::min(counts);
  };
  return total == shards_ * std::min(holds.size(), kCopies) && spread(leads) <= 1 && spread(holds) <= 2;
}

Incarnation TestPool::IdOf(int server, const PoolRecord& record) const {
  const auto it = std::ranges::find(record.servers, AddressOf(server), &ServerRecord::address);
  return it == record.servers.end() ? Incarnation{2} : it->id;  // Real ids are odd.
}

int TestPool::LeaderOf(ShardId shard) const {
  const PoolRecord pool = record();
  const ServerRecord* leader = pool.Server(pool.shards[Raw(shard)].leader);
  return leader == nullptr ? -1 : std::stoi(leader->address);
}

int TestPool::Leads(int server) const {
  const PoolRecord pool = record();
  return std::ranges::count(pool.shards, IdOf(server, pool), &ShardRecord::leader);
}

int TestPool::Holds(int server) const {
  const PoolRecord pool = record();
  return std::ranges::count_if(pool.shards, [&](const auto& shard) { return shard.Has(IdOf(server, pool)); });
}

uint64_t TestPool::answers() const {
  uint64_t total = 0;
  for (const auto& [id, shard] : ledger.shards) total += shard.answers;
  return total;
}

}  // namespace kvtarn::meta
