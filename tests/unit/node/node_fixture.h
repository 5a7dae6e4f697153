// One node's logic, with the test playing its leaders, its clients and its mover.
#pragma once

#include <gtest/gtest.h>

#include <map>

#include "node/storage_node.h"

namespace kvtarn::node {

class HandMover final : public Mover {
 public:
  struct Started {
    Transfer transfer;
    Done done;
    bool cancelled = false;
    TransferProgress progress = {};
  };

  explicit HandMover(const Instant& clock) : now(clock) {}

  TransferId Start(Transfer transfer, Done done) override {
    started.push_back({std::move(transfer), std::move(done)});
    started.back().progress.awaited_since = now;
    return TransferId{started.size() - 1};
  }
  void Cancel(TransferId id) override { started[Raw(id)].cancelled = true; }
  TransferProgress ProgressOf(TransferId id) const override { return started[Raw(id)].progress; }
  InboundLink inbound() const override { return link; }

  const Instant& now;
  InboundLink link;
  std::vector<Started> started;
};

// Object n has key n, replica id n and bytes of value n. Even ones are in shard 0 and odd ones in shard 1,
// which have different leaders.
class NodeTest : public testing::Test {
 protected:
  static constexpr uint32_t kMemoryBytes = 64'000;
  static constexpr uint32_t kQuarter = kMemoryBytes / 4;

  // A node with a disk stays unattached until the test has opened that.
  explicit NodeTest(const std::vector<Disk*>& disks = {}, SsdPolicy policy = {},
                    uint64_t memory_bytes = kMemoryBytes)
      : memory_(memory_bytes),
        node_({.name = "node", .address = "node:1", .meta_servers = {"even:1"}, .ssd = policy}, memory_,
              mover_, disks) {
    Deliver(0, MapOf(1));
    incarnation_ = sent_.heartbeat().incarnation();
    for (const uint32_t shard : {0, 1}) {
      AskInventory(shard, 1);
      Attach(shard);
    }
    TakeSent();
  }

  static Address Leader(uint64_t n) { return n % 2 == 0 ? "even:1" : "odd:1"; }

  static wire::Message MapOf(uint64_t pool) {
    wire::Message message;
    message.mutable_map()->set_pool(pool);
    for (const uint32_t shard : {0, 1}) {
      message.mutable_map()->add_servers()->set_address(Leader(shard));
      auto& entry = *message.mutable_map()->add_shards();
      entry.set_epoch(1);
      entry.set_leader(Leader(shard));
    }
    return message;
  }

  static wire::Object ObjectOf(uint64_t n, uint32_t size_bytes) {
    wire::Object object;
    object.mutable_key()->set_high(n);
    object.set_id(n);
    object.set_size_bytes(size_bytes);
    return object;
  }

  static Checksum Fill(const Pieces& pieces, uint64_t n) {
    for (const auto piece : pieces) std::ranges::fill(piece, static_cast<std::byte>(n));
    return PayloadSum(AsConst(pieces));
  }

  wire::Scope ScopeOf(uint64_t n) const {
    wire::Scope scope;
    scope.set_shard(n % 2);
    scope.set_epoch(epoch_);
    scope.set_session(sessions_[n % 2]);
    return scope;
  }

  void Poll() {
    node_.Poll(now_);
    for (const auto& [peer, batch] : node_.outbox().Take()) {
      EXPECT_EQ(batch->node(), "node");
      sent_.MergeFrom(*batch);
    }
  }

  void Pass(Duration duration) {
    for (const Instant end = now_ + duration; now_ < end;) {
      now_ = std::min(end, now_ + 10ms);
      Poll();
    }
  }

  void Deliver(uint64_t n, const wire::Message& message) {
    node_.Receive(now_, Leader(n), message);
    Poll();
  }

  // All that the node has sent since the last call.
  wire::Message TakeSent() { return std::exchange(sent_, {}); }

  std::vector<uint64_t> TakeProposals() {
    const wire::Message sent = TakeSent();
    std::vector<uint64_t> proposed;
    for (const auto& eviction : sent.evictions()) proposed.push_back(eviction.replica());
    return proposed;
  }

  void AskInventory(uint32_t shard, uint64_t session, uint32_t page = 0) {
    sessions_[shard] = session;
    wire::Message message;
    auto& request = *message.add_inventory_requests();
    *request.mutable_scope() = ScopeOf(shard);
    request.set_incarnation(incarnation_);
    request.set_page(page);
    Deliver(shard, message);
  }

  void Attach(uint32_t shard) {
    wire::Message message;
    *message.add_attacheds()->mutable_scope() = ScopeOf(shard);
    Deliver(shard, message);
  }

  wire::Message VerdictOn(uint64_t n, wire::Verdict::Outcome outcome, Duration idle = 1h,
                          Duration retry = {}) {
    wire::Message message;
    auto& verdict = *message.add_verdicts();
    *verdict.mutable_scope() = ScopeOf(n);
    verdict.mutable_key()->set_high(n);
    verdict.set_replica(n);
    verdict.set_outcome(outcome);
    verdict.set_idle_us(ToMicros(idle));
    verdict.set_retry_after_us(ToMicros(retry));
    return message;
  }

  void Rule(uint64_t n, wire::Verdict::Outcome outcome) { Deliver(n, VerdictOn(n, outcome)); }

  std::unique_ptr<Store::Space> Begin(uint64_t n, uint32_t size_bytes = kQuarter, uint32_t depth = 0) {
    wire::Write write;
    *write.mutable_object() = ObjectOf(n, size_bytes);
    write.mutable_target()->set_replica(n);
    write.set_depth(depth);
    write.mutable_job()->set_id(one_publish_ ? 0 : n);
    auto reservation = node_.store().BeginWrite(now_, write, {}, [this, n] { ++writers_woken_[n]; });
    objects_[reservation.get()] = n;
    if (node_.needs_poll()) Poll();
    return reservation;
  }

  wire::TransferStatus Finish(std::unique_ptr<Store::Space> reservation) {
    const Checksum sum = Fill(reservation->bytes(), objects_.at(reservation.get()));
    return reservation->Seal(sum, sum).status();
  }

  void Put(uint64_t n, uint32_t size_bytes = kQuarter, uint32_t depth = 0) {
    ASSERT_EQ(Finish(Begin(n, size_bytes, depth)), wire::OK);
    Rule(n, wire::Verdict::PUBLISHED);
  }

  // Objects 1 to 4, the first being the coldest.
  void FillNode() {
    for (uint64_t n = 1; n <= 4; ++n) {
      Put(n);
      Pass(1s);
    }
    TakeSent();
  }

  wire::Read ReadOf(uint64_t n, uint32_t length = kQuarter) {
    wire::Read read;
    read.mutable_key()->set_high(n);
    read.set_replica(n);
    read.set_length(length);
    read.mutable_job()->set_id(++restores_);
    return read;
  }

  std::unique_ptr<Source> Open(const wire::Read& read) {
    return node_.store().OpenRead(now_, read, {}, [this] { ++wakes_; });
  }

  virtual void BeforePull() {}
  Source::Slice Pull(const std::unique_ptr<Source>& source, uint64_t most = UINT64_MAX) {
    BeforePull();
    return source->Next(now_, most);
  }

  static bool AllAre(const ConstPieces& pieces, uint64_t n) {
    return !pieces.empty() && std::ranges::all_of(pieces, [&](auto piece) {
      return std::ranges::count(piece, static_cast<std::byte>(n)) == std::ssize(piece);
    });
  }

  bool Holds(uint64_t n) { return AllAre(Pull(Open(ReadOf(n, 1))).bytes, n); }
  wire::NodeStats Stats() { return node_.Status(now_).stats(); }

  const Timing timing_;
  Instant now_ = Instant() + 1h;
  std::vector<std::byte> memory_;
  HandMover mover_{now_};
  StorageNode node_;
  uint64_t incarnation_ = 0;
  uint64_t epoch_ = 1;
  uint64_t sessions_[2] = {};
  wire::Message sent_;
  std::map<const Store::Space*, uint64_t> objects_;
  std::map<uint64_t, int> writers_woken_;
  int wakes_ = 0;
  uint64_t restores_ = 0;
  bool one_publish_ = false;
};

}  // namespace kvtarn::node
