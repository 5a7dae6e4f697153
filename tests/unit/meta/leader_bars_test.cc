// When a new leader reads its shard's Removes from the archive, and what it does until it has.
#include "meta/control/archive.h"
#include "meta/leader/removal/bars.h"
#include "unit/meta/leader_fixture.h"

namespace kvtarn::meta {
namespace {

// It answers within the call.
class PlayedArchive final : public Archive {
 public:
  void Write(Edit edit, Written done) override {
    if (!down) {
      values_.erase(values_.lower_bound(edit.erase_from), values_.lower_bound(edit.erase_to));
      if (!edit.key.empty()) values_[edit.key] = edit.value;
    }
    done(!down);
  }
  void List(std::string prefix, Listed done) override {
    readings_of_bars += prefix.find("/bars/") != std::string::npos;
    std::vector<std::string> listed;
    for (const auto& [key, value] : values_) {
      if (key.starts_with(prefix)) listed.push_back(value);
    }
    done(down ? std::nullopt : std::optional(listed));
  }

  bool down = false;
  int readings_of_bars = 0;

 private:
  std::map<std::string, std::string> values_;
};

struct WithArchive {
  PlayedArchive etcd_;
};

class BarsTest : protected WithArchive, public LeaderTest {
 protected:
  BarsTest() : LeaderTest(/*default_replicas=*/1, &etcd_) {
    AddNodes({"a"});
    Pass(timing_.node_absent);
  }

  bool Confirmed(uint64_t key) {
    const bool at_once = Remove(key);
    Pass(3 * timing_.resend);
    return std::exchange(heard_["remover"], {}).dones_size() > 0 || at_once;
  }
  // Keys 1 and 2 are on a node that is given up, and then the first is removed.
  void RemoveFromAbsentNode() {
    Put(1);
    Put(2);
    AddNodes({"b"});
    nodes_["a"].silent = true;
    Pass(2 * timing_.grace);
    ASSERT_TRUE(Confirmed(1));
  }
  void ExpectItStaysRemoved() {
    Restart("a", /*keeps_replicas=*/true);
    Pass(1s);
    EXPECT_EQ(Lookup(1).outcome(), wire::LookupAnswer::MISS);
    EXPECT_EQ(Lookup(2).outcome(), wire::LookupAnswer::HIT);
  }
  // Release 0.2.0 knows of no archive.
  void RebuildAsTheLastRelease() {
    archive_ = nullptr;
    Rebuild();
    Pass(2 * timing_.grace);
    archive_ = &etcd_;
  }
  // And it erases the bars that it inherits, beyond a certain number.
  void EraseBarsFromBackup() {
    uint64_t cursor = 0;
    std::string entries;
    for (bool more = true; more;) more = leader_->Snapshot(now_, ShardId{}, cursor, entries);
    for (std::string_view rest = entries; !rest.empty();) {
      const Entry entry = Decode(now_, rest).value();
      const auto* set = std::get_if<SetTombstone>(&entry);
      if (set != nullptr && Bars::IsBar(set->tombstone) && set->replica != ReplicaId{1})
        TellBackup(EraseTombstone{set->replica});
    }
  }
};

TEST_F(BarsTest, AreReadAgainAfterAFailoverInTheMiddleOfTheReading) {
  RemoveFromAbsentNode();
  RebuildAsTheLastRelease();
  Put(3);
  congested_ = true;  // So none of those that have been read is logged.
  FailOver();
  Pass(1s);
  ASSERT_EQ(etcd_.readings_of_bars, 1);
  congested_ = false;
  FailOver();
  ExpectItStaysRemoved();
}

TEST_F(BarsTest, AreReadForAShardThatTheLastReleaseRebuiltEmpty) {
  RemoveFromAbsentNode();
  RebuildAsTheLastRelease();
  FailOver();
  ExpectItStaysRemoved();
}

TEST_F(BarsTest, AreReadIfTheLastReleaseHasErasedSomeFromTheLog) {
  RemoveFromAbsentNode();
  EraseBarsFromBackup();
  FailOver();
  ExpectItStaysRemoved();
}

TEST_F(BarsTest, NoneIsForgottenBeforeAllHaveBeenRead) {
  RemoveFromAbsentNode();
  RebuildAsTheLastRelease();
  etcd_.down = true;
  Put(3);
  bars_kept_ = 2;
  FailOver();
  for (uint64_t key = 100; key < 111; ++key) Confirmed(key);
  etcd_.down = false;
  ExpectItStaysRemoved();
}

TEST_F(BarsTest, AShardThatHasHadNoRemoveNeedsNoEtcdAfterAFailover) {
  Put(1);
  etcd_.down = true;
  FailOver();
  Restart("a", /*keeps_replicas=*/true);
  Pass(timing_.node_absent);
  EXPECT_EQ(Lookup(1).outcome(), wire::LookupAnswer::HIT);
  EXPECT_TRUE(Confirmed(1));
  EXPECT_EQ(etcd_.readings_of_bars, 0);
}

TEST_F(BarsTest, AreReadOnceWhetherOrNotThereAreAny) {
  Put(1);
  for (const int readings : {1, 2}) {
    Rebuild();
    Pass(1s);
    FailOver();
    Pass(2 * timing_.grace);
    FailOver();
    Pass(timing_.node_absent);
    EXPECT_EQ(etcd_.readings_of_bars, readings);
    ASSERT_TRUE(Confirmed(100));
  }
}

TEST_F(BarsTest, ARemoveThatEveryNodeAnswersIsConfirmedWhileTheyCannotBeRead) {
  Put(1);
  RebuildAsTheLastRelease();
  etcd_.down = true;
  FailOver();
  Pass(timing_.node_absent);
  EXPECT_TRUE(Confirmed(1));
}

}  // namespace
}  // namespace kvtarn::meta
