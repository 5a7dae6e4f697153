// What a shard's leader keeps its tenants from learning of each other, and from doing to each other.
#include "meta/control/record.h"
#include "meta/leader/advice.h"
#include "meta/leader/shares.h"
#include "meta/tenants/namespaces.h"
#include "unit/meta/leader_fixture.h"

namespace kvtarn::meta {
namespace {

TEST(Advice, KeepsAllThatMattersAndLittleElse) {
  Advice<uint64_t, int> advice;
  const auto name = [](int i) { return static_cast<uint64_t>(i) * 0x9e3779b97f4a7c15; };
  for (int now = 1; now < 50'000; ++now) {
    const auto spent = [&](uint64_t, int added) { return added < now - 1000; };
    advice.Of(name(now), spent) = now;
    ASSERT_TRUE(now <= 1000 || advice.Of(name(now - 1000), spent) == now - 1000);
    ASSERT_LT(advice.size(), 1600);
  }
}

TEST(Shares, OneHolderCannotFeelAnotherAndTogetherTheyAreBounded) {
  Shares shares(8, 2);
  const auto take_all = [&](uint64_t holder) {
    size_t taken = 0;
    for (; shares.HasPlaceFor(holder); ++taken) shares.Take(holder);
    return taken;
  };
  std::vector<size_t> taken;
  for (uint64_t holder = 0; holder < 7; ++holder) taken.push_back(take_all(holder));
  EXPECT_EQ(taken, (std::vector<size_t>{8, 8, 2, 2, 2, 2, 0}));
  shares.GiveBack(0);
  EXPECT_EQ(take_all(6), 1);
}

class TenantsTest : public LeaderTest {
 protected:
  explicit TenantsTest(uint32_t default_replicas = 2) : LeaderTest(default_replicas) {}

  NamespaceId Connect(const std::string& name) {
    leader_->namespaces().Connected("client of " + name, HashNamespace(name), name);
    return HashNamespace(name);
  }

  // How many are granted, of so many new claims.
  int ClaimMany(const std::string& name, uint64_t token, int count) {
    int granted = 0;
    for (const NamespaceId id = Connect(name); count > 0; count -= 1024) {
      wire::Message message;
      for (int i = 0; i < std::min(count, 1024); ++i) {
        wire::Claim& claim = *message.add_claims();
        *claim.mutable_key() = KeyOf(++last_key_);
        claim.mutable_key()->set_name_space(Raw(id));
        claim.set_size_bytes(1);
        claim.set_token(token);
      }
      const wire::Message reply = Send("writer", message);
      for (const auto& answer : reply.claim_answers())
        granted += answer.outcome() == wire::ClaimAnswer::GRANTED;
    }
    return granted;
  }

  void SetQuota(const std::string& pattern, uint64_t limit_bytes) {
    leader_->FollowQuotas({.version = 1, .quotas = {{pattern, limit_bytes}}, .quotas_changed_in = 1}, {});
    Pass(1s);
  }

  uint64_t last_key_ = 0;
};

// Each object has a piece of 1 MiB on each of five nodes.
class FragmentQuotaTest : public TenantsTest {
 protected:
  static constexpr uint64_t kMiB = 1 << 20;

  FragmentQuotaTest() : TenantsTest(/*default_replicas=*/0) {
    object_bytes_ = 4 * kMiB;
    name_space_ = Connect("chat/model");
    AddNodes({"a", "b", "c", "d", "e", "f"});
    for (uint64_t key = 0; key < 8; ++key) pieces_.push_back(Put(key));
  }

  // One piece is left of each odd key, as if its node had been away when the object was evicted.
  void RebuildWithLeftovers(uint64_t limit_bytes) {
    for (uint64_t key = 1; key < 8; key += 2) {
      for (const wire::Target& piece : std::span(pieces_[key]).subspan(1))
        nodes_[piece.node()].published.erase(piece.replica());
    }
    Rebuild();
    Connect("chat/model");
    SetQuota("chat/*", limit_bytes);
    Pass(2 * timing_.grace);
  }

  uint64_t Charged() { return leader_->namespaces().QuotaOf(name_space_)->account.taken_bytes(); }

  int Hits() {
    int hits = 0;
    for (uint64_t key = 0; key < 8; ++key) hits += Lookup(key).outcome() == wire::LookupAnswer::HIT;
    return hits;
  }

  std::vector<std::vector<wire::Target>> pieces_;
};

TEST_F(FragmentQuotaTest, LeftoverPiecesAreChargedAsPieces) {
  RebuildWithLeftovers(24 * kMiB);
  EXPECT_EQ(Charged(), 24 * kMiB);
  for (const auto& pieces : pieces_) EXPECT_TRUE(Holds(pieces[0]));
  EXPECT_EQ(Hits(), 4);
}

TEST_F(FragmentQuotaTest, LeftoverPiecesGoBeforeObjects) {
  RebuildWithLeftovers(20 * kMiB);
  EXPECT_EQ(Charged(), 20 * kMiB);
  EXPECT_EQ(Hits(), 4);
}

TEST_F(FragmentQuotaTest, TheChargeFollowsNodesThatGoAndReturn) {
  for (uint64_t key = 1; key < 8; ++key) Remove(key);
  SetQuota("chat/*", 5 * kMiB);
  nodes_[pieces_[0][0].node()].silent = nodes_[pieces_[0][1].node()].silent = true;
  Pass(timing_.node_absent + timing_.grace + 3s);
  EXPECT_EQ(Charged(), 3 * kMiB);
  FailOver();
  Connect("chat/model");
  SetQuota("chat/*", 5 * kMiB);
  EXPECT_EQ(Charged(), 3 * kMiB);
  Restart(pieces_[0][0].node(), /*keeps_replicas=*/true);
  EXPECT_EQ(Charged(), 5 * kMiB);  // Repair will take the rest.
  EXPECT_EQ(Hits(), 1);
  Remove(0);
  Pass(timing_.grace);
  EXPECT_EQ(Charged(), 0);
}

TEST_F(TenantsTest, HowOftenAChunkWasContinuedIsRememberedWhateverOthersDo) {
  AddNodes({"a", "b"});
  group_ = 7;
  const auto follows = [&](uint64_t key, uint32_t branch) {
    wire::Message message;
    wire::GroupRequest& request = *message.add_group_requests();
    *request.mutable_key() = KeyOf(key);
    request.set_proposal(branch << 8);
    return Send("writer", message).group_answers().at(0).group() == group_;
  };
  Put(0);
  for (uint32_t branch = 1; branch <= 4; ++branch) EXPECT_EQ(follows(0, branch), branch <= 3);
  for (uint64_t key = 1; key <= 4000; ++key) {
    Put(key);
    ASSERT_TRUE(follows(key, 1));
  }
  EXPECT_FALSE(follows(0, 5));

  // Nor does it depend on them whether a count outlives its object.
  Remove(0);
  Pass(1s);
  Put(0);
  EXPECT_TRUE(follows(0, 6));
}

TEST_F(TenantsTest, ATokenGetsAsManyClaimsWhateverAnotherHoldsAndHoweverManyTenantsItMakesUp) {
  AddNodes({"a", "b"});
  EXPECT_EQ(ClaimMany("chat/model", 1, 5), 5);
  EXPECT_EQ(ClaimMany("team-0/model", 2, 33'000), 32'768);
  EXPECT_EQ(ClaimMany("team-1/model", 2, 10), 0);
  EXPECT_EQ(ClaimMany("team-0/model", 3, 10), 0);
  EXPECT_EQ(ClaimMany("chat/model", 1, 2'000), 2'000);
  Pass(2 * timing_.claim_term);
  EXPECT_EQ(ClaimMany("team-1/model", 2, 10), 10);
}

TEST_F(TenantsTest, AQuotaStillCoversInheritedObjectsWhoseNamesOnlyTheFirstLeaderHeard) {
  AddNodes({"a", "b"});
  constexpr int kNames = 1200;  // Several parts of a snapshot.
  for (int i = 0; i < kNames; ++i) {
    name_space_ = Connect("evil/" + std::to_string(i));
    Put(i);
  }
  for (const char* learned_from : {"the log", "a snapshot"}) {
    FailOver();
    SetQuota("evil/*", 1 << 30);
    EXPECT_EQ(Status().quotas(0).used_bytes(), kNames * 2 * GranuleBytes()) << learned_from;
  }
}

class FullPoolTest : public TenantsTest {
 protected:
  static constexpr int kShare = 2 * 60 / 6 + 1;  // In objects, with the one that crosses the line.

  FullPoolTest() {
    for (const char* name : {"a", "b", "c", "d", "e", "f"}) nodes_[name].eviction_age = 1min;
    object_bytes_ = 4 << 20;
    Join();
  }
  void Join() {
    name_space_ = Connect("evil/model");
    SetQuota("evil/*", uint64_t{60} * object_bytes_);
  }
  // Returns how many more it could store on node "a".
  int Aim() {
    avoided_ = {"b", "c", "d", "e", "f"};
    int stored = 0;
    for (; stored < 60; ++stored) {
      const wire::ClaimAnswer ticket = Claim(++last_key_, 1, 1);
      if (ticket.outcome() != wire::ClaimAnswer::GRANTED) break;
      Publish(Write(ticket));
    }
    return stored;
  }
};

TEST_F(FullPoolTest, ATenantThatAvoidsAllNodesButOneGetsOnlyItsShareOfThat) {
  EXPECT_EQ(Aim(), kShare);
  FailOver();
  Join();
  EXPECT_EQ(Aim(), 0);
  Remove(1);
  Remove(2);
  Pass(1s);
  EXPECT_EQ(Aim(), 2);
}

TEST_F(FullPoolTest, SoDoesOneThatKeepsOnlyTheTicketsThatNameIt) {
  int kept = 0;
  for (uint64_t key = 1; key < 1000; ++key) {
    const wire::ClaimAnswer ticket = Claim(key, 1, 1);
    ASSERT_EQ(ticket.outcome(), wire::ClaimAnswer::GRANTED);
    if (ticket.targets(0).node() == "a") {
      if (++kept % 2 == 0) Publish(Write(ticket));  // The others stay live.
      continue;
    }
    wire::Message message;
    wire::Abandon& abandon = *message.add_abandons();
    *abandon.mutable_key() = KeyOf(key);
    abandon.set_attempt(1);
    Send("writer", message);
  }
  EXPECT_EQ(kept, kShare);
}

TEST_F(FullPoolTest, ATenantThatCannotReachTwoNodesIsNeverRefused) {
  avoided_ = {"e", "f"};
  for (uint64_t key = 0; key < 300; ++key) {
    Put(key, 2);
    Pass(20ms);
  }
}

}  // namespace
}  // namespace kvtarn::meta
