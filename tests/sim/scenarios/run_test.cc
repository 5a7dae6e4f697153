// Runs: every promise is still one about each key (docs/runs.md).
#include <gmock/gmock.h>

#include "sim/bytes.h"
#include "sim/scenarios/scenario.h"
#include "wire/convert.h"

namespace kvtarn::sim {
namespace {

using enum PutResult;
using testing::Each;
using testing::ElementsAre;
using Items = std::vector<Item>;
using Results = std::vector<PutResult>;

// No multiple of two, three or four, so each member has padding. A stride has several blocks, and a short
// one.
constexpr uint32_t kMemberBytes = 203;
constexpr Settings kPieces{.nodes = 7, .racks = 0, .replicas = 0, .block_bytes = 20};
constexpr Settings kCopies{.block_bytes = 20};

class Runs : public Scenario {
 protected:
  const Results& BeginPublish(const Items& items, size_t by = 0) {
    Results& results = results_.emplace_back();
    client(by).Publish(items, 30s, [&results](Results given) { results = std::move(given); });
    return results;
  }
  Results Await(const Results& results) {
    EXPECT_TRUE(RunUntil([&] { return !results.empty(); }, 31s));
    return results;
  }
  Results Publish(const Items& items) { return Await(BeginPublish(items)); }

  Items NewGroup() { return world().NewGroup(4, kMemberBytes); }
  Items SavedRun() {
    Items items = NewGroup();
    EXPECT_THAT(Publish(items), Each(kStored));
    EXPECT_EQ(ObjectOf(items[0]).keys.size(), items.size());
    return items;
  }
  const ObjectFacts& ObjectOf(const Item& item) { return *world().ledger.ObjectsOf(item.key.key).back(); }
  static NodeHost& HostOf(const ReplicaFacts& replica) { return dynamic_cast<NodeHost&>(*replica.node); }
  Processes Nodes() {
    Processes nodes;
    for (NodeHost& node : world().nodes) nodes.push_back(&node);
    return nodes;
  }

  std::vector<bool> Restore(const Items& items, bool past_gaps = true) {
    std::optional<ReadResult> result;
    client().Restore(
        items, 5s, [&](ReadResult given) { result = std::move(given); }, past_gaps);
    EXPECT_TRUE(RunUntil([&] { return result.has_value(); }));
    return result.value_or(ReadResult{}).found;
  }
  void Remove(const Item& item) {
    std::optional<bool> confirmed;
    client(1).Remove(item.key.key, 5s, [&](bool given) { confirmed = given; });
    EXPECT_TRUE(RunUntil([&] { return confirmed.has_value(); }));
    EXPECT_EQ(confirmed, true);
  }
  void Rebuild() {
    Restart(Metas());
    ASSERT_TRUE(AwaitReady());
  }

  // Whether a running node has a piece of that member, on a drive or in a replica in memory.
  bool IsStored(const ObjectFacts& run, size_t member) {
    return std::ranges::any_of(run.replicas, [&](const ReplicaFacts* facts) {
      if (!facts->node->running()) return false;
      const size_t stride = facts->RightBytes().size() / run.keys.size();
      const auto has_it = [&](std::span<const std::byte> bytes) {
        return !std::ranges::search(bytes, std::span(facts->RightBytes()).subspan(member * stride, stride))
                    .empty();
      };
      if (std::ranges::any_of(HostOf(*facts).disks(), has_it, &SimDisk::bytes)) return true;
      if (!facts->held || facts->on_ssd) return false;
      node::ReplicaTable& table = HostOf(*facts).node().table();
      const node::Pin pin(table, *table.Find(facts->id));
      return has_it(Gather(AsConst(pin.bytes(0, pin.replica().object.piece_bytes()))));
    });
  }

  static void Damage(ReplicaFacts& facts, uint64_t member) {
    facts.lost = facts.object->garbled = true;
    node::ReplicaTable& table = HostOf(facts).node().table();
    const node::Pin pin(table, *table.Find(facts.id));
    pin.bytes(member * pin.replica().object.stride(), 1).front()[0] ^= std::byte{1};
  }

 private:
  std::deque<Results> results_;
};

TEST_F(Runs, AnyOfItsKeysAreReadInAnyOrder) {
  Boot(kPieces);
  const Items run = SavedRun();
  EXPECT_EQ(ObjectOf(run[0]).data_pieces, 4U);
  for (const Items& wanted : {run, {run[2]}, {run[3], run[0]}, {run[0], run[2], run[2], Saved(), run[1]}})
    EXPECT_THAT(Restore(wanted, /*past_gaps=*/false), Each(true));
}

TEST_F(Runs, ARemovedKeyIsErasedAfterALeaseAndTheRestCanStillBeRepaired) {
  Boot(kPieces);
  const Items run = SavedRun();
  const ObjectFacts& object = ObjectOf(run[0]);
  ASSERT_EQ(Lookup(run[1]), StopReason::kNone);
  Remove(run[1]);
  RunFor(kTiming.lookup_lease * 3 / 4);
  EXPECT_TRUE(IsStored(object, 1));
  RunFor(3s);
  EXPECT_FALSE(IsStored(object, 1));
  for (const size_t piece : {0, 1}) {
    object.replicas[piece]->node->Kill();
    RunFor(20s);
    EXPECT_EQ(world().UnderReplicated(), 0);
  }
  EXPECT_FALSE(IsStored(object, 1));
  EXPECT_THAT(Restore(run), ElementsAre(true, false, true, true));
}

TEST_F(Runs, ARepairThatWasOrderedBeforeAKeyWasErasedCostsTheRestNothing) {
  Boot(kPieces);
  const Items run = SavedRun();
  const ObjectFacts& object = ObjectOf(run[0]);
  Remove(run[1]);
  RunFor(kTiming.max_lease + 3s);
  bool ordered = false;
  world().network.filter = [&](Packet& packet) {
    if (packet.message->copy_orders().empty() || std::exchange(ordered, true)) return true;
    packet.message = std::make_shared<wire::Message>(*packet.message);
    packet.message->mutable_copy_orders(0)->clear_dropped();
    return true;
  };
  object.replicas[0]->node->Kill();
  RunFor(30s);
  ASSERT_TRUE(ordered);
  EXPECT_EQ(world().UnderReplicated(), 0);
  EXPECT_THAT(Restore(run), ElementsAre(true, false, true, true));
}

TEST_F(Runs, AnHeirHasARemovedKeyErasedAndTheRestStayOnSsd) {
  Boot({.nodes = 2, .ssd_bytes = 64 * node::kSectorBytes});
  const Items run = SavedRun();
  const ObjectFacts& object = ObjectOf(run[0]);
  for (int filler = 0; filler < 12; ++filler) Saved();
  Remove(run[2]);
  leader().Kill();
  ASSERT_TRUE(IsStored(object, 2));
  RunFor(15s);
  EXPECT_FALSE(IsStored(object, 2));
  Restart(Nodes());
  RunFor(3s);
  EXPECT_THAT(Restore(run), ElementsAre(true, true, false, true));
}

// Its bar never reaches etcd.
TEST_F(Runs, AKeyThatWasErasedForAFailedRemoveMissesAfterARebuild) {
  Boot(kPieces);
  const Items run = SavedRun();
  for (MetaHost& server : world().metas) world().etcd.Cut(server);
  EXPECT_FALSE(world().ConfirmsRemove(client(), run[1], 2s));
  RunFor(kTiming.max_lease + 3s);
  ASSERT_FALSE(IsStored(ObjectOf(run[0]), 1));
  for (MetaHost& server : world().metas) server.Kill();
  RunFor(30s);
  for (MetaHost& server : world().metas) world().etcd.Mend(server);
  Rebuild();
  EXPECT_EQ(Lookup(run[1]), StopReason::kMiss);
  EXPECT_THAT(Restore(run), ElementsAre(true, false, true, true));
}

TEST_F(Runs, OneThatPartlyExistsStoresTheRest) {
  Boot(kPieces);
  const Items run = NewGroup();
  ASSERT_EQ(Put(run[1]), kStored);
  ASSERT_THAT(Publish(run), ElementsAre(kStored, kExists, kStored, kStored));
  EXPECT_EQ(ObjectOf(run[0]).keys.size(), 3U);
  EXPECT_THAT(Restore(run), Each(true));
  EXPECT_THAT(Publish(run), Each(kExists));
}

TEST_F(Runs, AWriterWaitsOnlyForTheKeysThatAnotherHas) {
  Boot(kPieces);
  const Items run = NewGroup();
  Hold([&](const Packet& packet) {
    return &packet.from == &client() && !packet.message->publishes().empty();
  });
  const Results& first = BeginPublish({run[0], run[1]});
  ASSERT_TRUE(RunUntil([&] { return !held_.empty(); }));
  const Results& second = BeginPublish({run[1], run[2], run[3]}, 1);
  RunFor(100ms);
  EXPECT_THAT(Restore(run), ElementsAre(false, false, true, true));
  Release();
  EXPECT_THAT(Await(first), Each(kStored));
  EXPECT_THAT(Await(second), ElementsAre(kExists, kStored, kStored));
}

TEST_F(Runs, AWriterTakesOverTheKeysOfOneThatDies) {
  Boot(kCopies);
  const Items run = NewGroup();
  Hold([&](const Packet& packet) {
    return &packet.from == &client(1) && !packet.message->publishes().empty();
  });
  BeginPublish({run[0], run[1], run[2]}, 1);
  ASSERT_TRUE(RunUntil([&] { return !held_.empty(); }));
  client(1).Kill();
  StopHolding();
  EXPECT_THAT(Publish({run[1], run[2], run[3]}), Each(kStored));
  EXPECT_THAT(Restore(run), ElementsAre(false, true, true, true));
}

TEST_F(Runs, AKeyTwiceInAPublishIsStoredOnce) {
  Boot(kPieces);
  const Items run = NewGroup();
  EXPECT_THAT(Publish({run[0], run[1], run[0], run[2]}), ElementsAre(kStored, kStored, kExists, kStored));
  EXPECT_EQ(ObjectOf(run[2]).keys.size(), 3U);
}

TEST_F(Runs, ARemovedKeyStaysAwayAfterARebuild) {
  Boot(kPieces);
  const Items run = SavedRun();
  Remove(run[1]);
  Remove(run[2]);
  ASSERT_EQ(Put(run[2]), kStored);
  Rebuild();
  EXPECT_THAT(Restore(run), ElementsAre(true, false, true, true));
  EXPECT_THAT(Restore(run, /*past_gaps=*/false), ElementsAre(true, false, false, false));
}

TEST_F(Runs, AKeyThatWasPutAgainAndThenRemovedDoesNotReturnWithItsFirstRun) {
  Boot(kPieces);
  const Items run = SavedRun();
  const Processes holders = HoldersOf(run[0]);
  for (Process* holder : std::span(holders).first(2)) holder->Pause();
  RunFor(2 * kTiming.grace);
  ASSERT_THAT(Publish({run[1], run[2]}), Each(kStored));
  world().Heal();
  RunFor(5s);
  ASSERT_THAT(Restore(run), Each(true));
  Remove(run[1]);
  Rebuild();
  EXPECT_THAT(Restore(run), ElementsAre(true, false, true, true));
}

TEST_F(Runs, AKeyThatWasPutAgainDoesNotReturnThoughEtcdNeverHadItsBar) {
  Boot({.replicas = 1, .block_bytes = 20});
  const Items run = SavedRun();
  Process* early = HoldersOf(run[0]).front();
  early->Pause();
  RunFor(2 * kTiming.grace);
  ASSERT_THAT(Publish({run[1]}), Each(kStored));
  Process* late = ObjectOf(run[1]).replicas.front()->node;
  for (MetaHost& server : world().metas) world().etcd.Cut(server);
  early->Resume();
  RunFor(3s);
  ASSERT_THAT(Restore(run), Each(true));
  late->Kill();
  for (MetaHost& server : world().metas) server.Kill();
  world().Heal();
  ASSERT_TRUE(AwaitReady());
  EXPECT_THAT(Restore(run), ElementsAre(true, false, true, true));
}

class RestartedRuns : public Runs {
 protected:
  void ExpectNoEarlierBytesThoughEtcdNeverHadTheBar(bool on_ssd) {
    Boot({.replicas = 1, .block_bytes = 20, .ssd_bytes = on_ssd ? 1U << 20 : 0});
    const Items run = SavedRun();
    auto& early = static_cast<NodeHost&>(*HoldersOf(run[0]).front());
    for (int puts = 0; on_ssd && puts < 200 && !ReplicasOf(run[0]).empty(); ++puts) {
      Put(world().NewItem());
      RunFor(10ms);
    }
    ASSERT_EQ(ReplicasOf(run[0]).empty(), on_ssd);
    early.Pause();
    RunFor(2 * kTiming.grace);
    ASSERT_THAT(Publish({run[1]}), Each(kStored));
    Process* late = ObjectOf(run[1]).replicas.front()->node;
    for (MetaHost& server : world().metas) world().etcd.Cut(server);
    // As if a reader had a lease on the run, for which the erasure must wait.
    world().network.filter = [](Packet& packet) {
      for (wire::Verdict& verdict : *packet.message->mutable_verdicts()) {
        if (verdict.dropped() != 0) verdict.set_retry_after_us(ToMicros(kTiming.max_lease));
      }
      return true;
    };
    early.Resume();
    RunFor(3s);
    const char* erased = on_ssd ? "members_erased_on_ssd" : "members_erased_in_memory";
    ASSERT_FALSE(Reached(erased));
    late->Kill();
    for (MetaHost& server : world().metas) server.Kill();
    on_ssd ? early.Kill() : early.Terminate(30s);
    RunFor(3s);
    world().Heal();
    ASSERT_TRUE(AwaitReady());
    EXPECT_THAT(Restore(run), ElementsAre(true, false, true, true));
    EXPECT_TRUE(RunUntil([&] { return Reached(erased); }, 15s));
  }
};

TEST_F(RestartedRuns, ANodeKeepsWhichMembersAreLostWithItsMemory) {
  ExpectNoEarlierBytesThoughEtcdNeverHadTheBar(false);
}

TEST_F(RestartedRuns, AndOnItsSsd) { ExpectNoEarlierBytesThoughEtcdNeverHadTheBar(true); }

TEST_F(Runs, APromptThatPartsInMidRunFetchesOnlyItsOwnKeys) {
  Boot(kPieces);
  const Items group = world().NewGroup(6, kMemberBytes);
  ASSERT_THAT(Publish({group.begin(), group.begin() + 4}), Each(kStored));
  const Items other = {group[0], group[1], group[4], group[5]};
  EXPECT_THAT(Restore(other, /*past_gaps=*/false), ElementsAre(true, true, false, false));
  uint64_t sent_bytes = 0;
  for (NodeHost& node : world().nodes) sent_bytes += node.Stats().payload_bytes_sent();
  EXPECT_EQ(sent_bytes, 2 * (kMemberBytes + 1));
  EXPECT_THAT(Publish(other), ElementsAre(kExists, kExists, kStored, kStored));
  EXPECT_THAT(Restore(other), Each(true));
}

TEST_F(Runs, AnAgentAddsAFewChunksInEachTurn) {
  Boot(kPieces);
  const Items prompt = world().NewGroup(11, kMemberBytes);
  auto end = prompt.begin();
  for (const int added : {1, 3, 1, 4, 2}) {
    EXPECT_THAT(Publish({end, end + added}), Each(kStored));
    EXPECT_THAT(Restore({prompt.begin(), end += added}, /*past_gaps=*/false), Each(true));
  }
}

TEST_F(Runs, OneKeyComesFromParityAndEachPieceIsRepaired) {
  Settings settings = kPieces;
  settings.nodes = 10;
  Boot(settings);
  const Items run = SavedRun();
  for (const ReplicaFacts* first : std::vector(ObjectOf(run[0]).replicas)) {
    first->node->Kill();
    EXPECT_EQ(Get(run[2]), StopReason::kNone);
    ASSERT_TRUE(RunUntil([&] { return world().UnderReplicated() > 0; }));
    ASSERT_TRUE(world().Await(60s, [&] { return world().UnderReplicated() == 0; }));
  }
  EXPECT_TRUE(Reached("client_rebuilt_a_range_from_parity"));
  RunFor(1s);
  world().Heal();
  Rebuild();
  EXPECT_THAT(Restore(run), Each(true));
}

// The reader has only part of each replica, so no node's sum tells it which is bad.
TEST_F(Runs, AReaderOfOneKeyFindsTheBadPieceByItself) {
  Boot(kPieces);
  Hold([](const Packet& packet) { return !packet.message->complaints().empty(); });
  for (uint32_t piece = 0; piece < 4; ++piece) {
    const Items run = SavedRun();
    Damage(*ObjectOf(run[0]).replicas[piece], 2);
    EXPECT_THAT(Restore({run[1], run[2]}), Each(true)) << piece;
  }
  Release();
}

TEST_F(Runs, AKeyThatIsDamagedBeyondRepairIsNeverReturned) {
  Boot({.replicas = 1, .block_bytes = 20});
  const Items run = SavedRun();
  Damage(*ObjectOf(run[0]).replicas[0], 2);
  EXPECT_THAT(Restore(run), ElementsAre(true, true, false, true));
  RunFor(1s);
  EXPECT_EQ(Put(run[2]), kStored);
}

TEST_F(Runs, OneIsReadFromSsdAfterEveryServerHasRestarted) {
  Boot({.nodes = 2, .block_bytes = 20, .memory_bytes = 4000, .ssd_bytes = 1 << 20});
  const Items run = SavedRun();
  Demote(run[0]);
  Restart(Nodes());
  Rebuild();
  EXPECT_EQ(Get(run[3]), StopReason::kNone);
  EXPECT_THAT(Restore(run), Each(true));
}

TEST_F(Runs, OneThatIsTooLargeForTheNodesIsStoredInParts) {
  Boot({.nodes = 8, .racks = 0, .replicas = 1, .object_bytes = 200, .memory_bytes = 3 * kMemberBytes});
  EXPECT_THAT(Publish(NewGroup()), Each(kStored));
}

// It was published, but its writer does not hear so before its keys have been removed. Its next claim is
// refused, and so are those of its halves.
TEST_F(Runs, KeysThatPartFromARunInDoubtDoNotReturn) {
  Boot(kCopies);
  const Items run = NewGroup();
  Hold([&](const Packet& packet) { return !packet.message->publish_answers().empty(); });
  const Results& results = BeginPublish(run);
  ASSERT_TRUE(RunUntil([&] { return !held_.empty(); }));
  client().Pause();
  StopHolding();
  for (const Item& item : run) Remove(item);
  client().Resume();
  EXPECT_THAT(Await(results), Each(kUnknown));
  EXPECT_THAT(Restore(run), Each(false));
}

// A writer that names another's key, once it has its ticket, takes nothing from that key.
TEST_F(Runs, AListThatIsNotTheTicketsIsNotPublished) {
  Boot(kCopies);
  const Items group = NewGroup();
  ASSERT_EQ(Put(group[3]), kStored);
  world().network.filter = [&](Packet& packet) {
    auto lie = std::make_shared<wire::Message>(*packet.message);
    for (wire::Publish& publish : *lie->mutable_publishes()) {
      const RunMembers members = MembersFromWire(publish.object().members());
      std::vector list(members.list().begin(), members.list().end());
      list.back() = {group[3].key.key.high, group[3].key.key.low, list.back().checksum};
      publish.mutable_object()->set_members(MembersToWire(RunMembers(list)));
    }
    packet.message = lie;
    return true;
  };
  EXPECT_THAT(Publish({group[0], group[1]}), Each(testing::Ne(kStored)));
  StopHolding();
  EXPECT_THAT(Restore(group), ElementsAre(false, false, false, true));
}

class WrongChecksum : public Runs {
 protected:
  // A writer gives two keys of its run wrong checksums.
  void ExpectOnlyThoseKeysToGo() {
    const Items run = NewGroup();
    world().network.filter = [](Packet& packet) {
      packet.message = std::make_shared<wire::Message>(*packet.message);
      for (wire::Publish& publish : *packet.message->mutable_publishes()) {
        const RunMembers members = MembersFromWire(publish.object().members());
        std::vector list(members.list().begin(), members.list().end());
        for (const size_t place : {1, 2}) ++list.at(place).checksum.high;
        publish.mutable_object()->set_members(MembersToWire(RunMembers(list)));
      }
      return true;
    };
    ASSERT_THAT(Publish(run), Each(kStored));
    StopHolding();
    for (ReplicaFacts* replica : ReplicasOf(run[1])) replica->lost = replica->object->garbled = true;
    for (const Item& wrong : {run[1], run[2]}) {
      EXPECT_THAT(Restore({run[0], wrong}), ElementsAre(true, false));
      RunFor(5s);
    }
    EXPECT_THAT(Publish(run), ElementsAre(kExists, kStored, kStored, kExists));
    EXPECT_THAT(Restore(run), Each(true));
  }
};

TEST_F(WrongChecksum, DoesNotPoisonAKeyOfARunInPieces) {
  Boot(kPieces);
  ExpectOnlyThoseKeysToGo();
}

TEST_F(WrongChecksum, DoesNotPoisonAKeyOfARunInCopies) {
  Boot(kCopies);
  ExpectOnlyThoseKeysToGo();
}

}  // namespace
}  // namespace kvtarn::sim
