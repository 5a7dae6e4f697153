// Which lookups that are decided at the desk may leave by a quick round, and what releases them.
#include "meta/replication/leader_log.h"
#include "unit/meta/leader_fixture.h"

namespace kvtarn::meta {
namespace {

class DeskTest : public LeaderTest {
 protected:
  Shortcut Decide(uint64_t key) {
    wire::Message message;
    *message.add_lookups()->mutable_key() = KeyOf(key);
    Shortcut shortcut{.number = ++last_number_};
    leader_->LookUpAtDesk(now_, "reader", message, message.lookups(0), shortcut);
    return shortcut;
  }

  wire::Message Release(const Shortcut& shortcut) {
    Outbox outbox;
    leader_->ReleaseAtDesk(now_, ShardId{0}, shortcut.number, outbox);
    return outbox.To("reader");
  }

  uint64_t last_number_ = 0;
};

TEST_F(DeskTest, AQuickRoundReleasesItsOwnAnswersOnceAndTheLogThoseOfOneThatIsOverdue) {
  AddNodes({"a", "b"});
  Put(1);
  const Shortcut slow = Decide(2);
  const Shortcut quick = Decide(1);
  EXPECT_TRUE(quick.open && !quick.wants_turn && !quick.leases.empty());
  EXPECT_EQ(Send("reader", {}).lookup_answers_size(), 0);
  EXPECT_EQ(Release(quick).lookup_answers().at(0).outcome(), wire::LookupAnswer::HIT);
  EXPECT_EQ(Release(quick).lookup_answers_size(), 0);
  now_ += kQuickRoundOverdue;
  const wire::Message later = Send("reader", {});
  ASSERT_EQ(later.lookup_answers_size(), 1);
  EXPECT_EQ(later.lookup_answers(0).outcome(), wire::LookupAnswer::MISS);
  EXPECT_EQ(Release(slow).lookup_answers_size(), 0);
}

TEST_F(DeskTest, ALeaderThatStopsSendsAwayWhatAQuickRoundHasYetToRelease) {
  AddNodes({"a", "b"});
  const Shortcut shortcut = Decide(1);
  leader_->StopLeading(now_, ShardId{0});
  EXPECT_EQ(Release(shortcut).lookup_answers_size(), 0);
  EXPECT_EQ(Send("reader", {}).deferrals().at(0).reason(), wire::Deferral::NOT_LEADER);
}

TEST_F(DeskTest, AnEvictedKeyHasNoShortcutUntilItsRoundIsDoneAndOthersDo) {
  AddNodes({"a", "b"});
  const wire::Target replica = Put(1, /*replicas=*/1).at(0);
  Put(2);
  Pass(1s);
  rounds_finish_ = false;
  wire::Message message;
  About(replica.node(), 1, message.add_evictions()).set_replica(replica.replica());
  SendFromNode(replica.node(), message);
  ASSERT_EQ(Status().counters().at("evictions"), 1);
  const Shortcut evicted = Decide(1);
  EXPECT_TRUE(!evicted.open && evicted.wants_turn);
  EXPECT_EQ(Release(evicted).lookup_answers_size(), 0);
  EXPECT_TRUE(Decide(2).open);
  rounds_finish_ = true;
  Send("reader", {});
  EXPECT_TRUE(Decide(1).open);
}

TEST_F(DeskTest, ANodeThatHasJustReturnedEmptyIsNotNamed) {
  AddNodes({"a", "b"});
  const std::string holder = Put(1, /*replicas=*/1).at(0).node();
  nodes_[holder].silent = true;
  Pass(2 * timing_.node_absent);
  wire::Message message;
  wire::Heartbeat& heartbeat = *message.mutable_heartbeat();
  heartbeat.set_name(holder);
  heartbeat.set_address(holder);
  heartbeat.set_incarnation(nodes_[holder].incarnation + 1);
  heartbeat.set_map_version(1);
  leader_->Receive(now_, holder, message);
  Decide(1);
  now_ += kQuickRoundOverdue;
  EXPECT_EQ(Send("reader", {}).lookup_answers().at(0).outcome(), wire::LookupAnswer::UNAVAILABLE);
}

TEST(QuickBackups, AreNoneOnceTheLastOnesRemovalIsProposed) {
  const Timing timing;
  constexpr Incarnation kLeader{1};
  constexpr Incarnation kBackup{2};
  PoolRecord record;
  record.servers = {{"leader", "leader", kLeader}, {"backup", "backup", kBackup}};
  Outbox outbox;
  Peers peers(kLeader, timing, outbox);
  peers.Track(record);
  LeaderLog log(ShardId{0}, {.epoch = Epoch{1}, .leader = kLeader, .backups = {kBackup}}, LogTail(), peers,
                timing);
  EXPECT_EQ(log.QuickBackups(), LeaderLog::Backups{kBackup});
  log.Propose({});
  EXPECT_TRUE(log.QuickBackups().empty());
}

}  // namespace
}  // namespace kvtarn::meta
