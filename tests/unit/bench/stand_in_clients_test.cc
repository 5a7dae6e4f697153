#include <gtest/gtest.h>

#include <set>

#include "bench/meta/stand_ins.h"
#include "net/clock.h"

namespace kvtarn::bench {
namespace {

// The test is the leader of one call's chunks.
class StandInClientsTest : public testing::Test {
 protected:
  static MetaBenchOptions OnlyPuts() {
    MetaBenchOptions options;
    options.objects = 100;
    options.nodes = 10;
    options.plain_keys = true;
    options.lookups_per_s = 0;
    options.puts_per_s = 100;
    return options;
  }

  StandInClientsTest() {
    ledger_.Preload(0, 1);
    controls_.stage = Stage::kRunning;
    wire::Message message;
    message.mutable_map()->add_servers()->set_address("leader");
    message.mutable_map()->add_shards()->set_leader("leader");
    clients_->Receive(now_, "leader", message);
  }

  // Returns all that is sent meanwhile.
  wire::Message Pass(Duration duration) {
    wire::Message sent;
    for (const Instant end = now_ + duration; now_ < end; now_ += 1ms) {
      clients_->Poll(now_);
      for (const auto& [line, frame] : clients_->outbox().Take()) sent.MergeFrom(*frame);
    }
    return sent;
  }

  std::vector<wire::Claim> ClaimsOfOneCall(int fewest) {
    for (wire::Message sent;; sent = Pass(1ms)) {
      if (sent.group_requests().empty()) continue;
      wire::Message message;
      wire::GroupAnswer& answer = *message.add_group_answers();
      answer.set_tag(sent.group_requests(0).tag());
      answer.set_group(sent.group_requests(0).proposal());
      clients_->Receive(now_, "leader", message);
      sent = Pass(1ms);
      std::vector<wire::Claim> claims(sent.claims().begin(), sent.claims().end());
      std::erase_if(claims, [&](const wire::Claim& claim) { return claim.group() != answer.group(); });
      if (std::ssize(claims) >= fewest) return claims;
    }
  }

  // Each must be published once, long before it would lapse.
  void GrantAndExpectPublishes(std::span<const wire::Claim> claims) {
    wire::Message message;
    std::multiset<ObjectNumber> granted;
    for (const wire::Claim& claim : claims) {
      const ObjectNumber object = *granted.insert(Ledger::NumberOf(claim.key()));
      wire::ClaimAnswer& answer = *message.add_claim_answers();
      answer.set_tag(claim.tag());
      answer.set_outcome(wire::ClaimAnswer::GRANTED);
      answer.mutable_object()->set_wanted_replicas(ledger_.ShapeOf(object).wanted_replicas);
      for (uint32_t node = 0; node < answer.object().wanted_replicas(); ++node) {
        wire::Target& target = *answer.add_targets();
        target.set_node(Ledger::AddressOf(node));
        target.set_replica(node + 1);
      }
    }
    clients_->Receive(now_, "leader", message);
    const wire::Message sent = Pass(Timing().claim_term / 2);
    std::multiset<ObjectNumber> published;
    for (const auto& publish : sent.publishes()) {
      if (publish_tags_.insert(publish.tag()).second)
        published.insert(Ledger::NumberOf(publish.object().key()));
    }
    EXPECT_EQ(published, granted);
  }

  const MetaBenchOptions options_ = OnlyPuts();
  Ledger ledger_{options_};
  Controls controls_;
  Gauges gauges_;
  std::set<uint64_t> publish_tags_;  // A repeat has the same tag.
  Instant now_ = Now();
  const std::unique_ptr<Actor> clients_ =
      MakeStandInClients({options_, {"leader"}, ledger_, controls_, gauges_, 1, 0, 1});
};

TEST_F(StandInClientsTest, AClaimThatIsLateHoldsUpNoOtherOfItsCall) {
  const std::vector<wire::Claim> claims = ClaimsOfOneCall(3);
  GrantAndExpectPublishes(std::span(claims).subspan(2));
  GrantAndExpectPublishes(std::span(claims).subspan(1, 1));
  GrantAndExpectPublishes(std::span(claims).first(1));
}

}  // namespace
}  // namespace kvtarn::bench
