// What a leader keeps and does for one narrow token (R16, R17).
#include "meta/tenants/namespaces.h"
#include "unit/meta/leader_fixture.h"

namespace kvtarn::meta {
namespace {

TEST_F(LeaderTest, ATokensHeldAnswersShedOnlyItsOwnRequests) {
  rounds_finish_ = false;
  wire::Message flood;
  flood.set_sender_token(1);
  for (int i = 0; i < 40'000; ++i) *flood.add_lookups()->mutable_key() = KeyOf(1);
  EXPECT_EQ(Send("flooder", flood).deferrals_size(), 40'000 - 32'768);
  for (const uint64_t token : {0, 1, 3}) {
    wire::Message message;
    message.set_sender_token(token);
    *message.add_lookups()->mutable_key() = KeyOf(1);
    *message.add_claims()->mutable_key() = KeyOf(1);
    EXPECT_EQ(Send("client", message).deferrals_size(), token == 1 ? 2 : 0) << token;
  }
}

TEST_F(LeaderTest, ACrowdOfWaitersHasOneHeirAndAllHearOfItsPublish) {
  constexpr int kWaiters = 1'000;
  AddNodes({"a", "b"});
  Claim(1, 1);
  wire::Message crowd;
  for (int i = 0; i < kWaiters; ++i) {
    wire::Claim& claim = *crowd.add_claims();
    *claim.mutable_key() = KeyOf(1);
    claim.set_attempt(2 + i);
    claim.set_size_bytes(object_bytes_);
  }
  ASSERT_EQ(Send("crowd", crowd).claim_answers_size(), kWaiters);
  wire::Message leaving;
  wire::Abandon& abandon = *leaving.add_abandons();
  *abandon.mutable_key() = KeyOf(1);
  abandon.set_attempt(1);
  const wire::Message news = Send("crowd", leaving);
  ASSERT_EQ(news.claim_answers_size(), 1);
  Publish(Write(news.claim_answers(0)));
  Pass(timing_.resend);
  EXPECT_EQ(std::ranges::count(heard_["crowd"].claim_answers(), wire::ClaimAnswer::EXISTS,
                               &wire::ClaimAnswer::outcome),
            kWaiters - 1);
}

TEST_F(LeaderTest, AClaimKeepsItsNamespacesNameAfterItsConnectionHasGone) {
  AddNodes({"a", "b"});
  Namespaces& names = leader_->namespaces();
  uint64_t visitors = 0;
  const auto crowd_out = [&] {
    for (int i = 0; i < 5'000; ++i) {
      ++visitors;
      names.Connected("visitor", NamespaceId{visitors}, std::to_string(visitors));
      names.Disconnected("visitor");
    }
  };
  names.Connected("writer", name_space_, "chat/model");
  ASSERT_EQ(Claim(1, 1).outcome(), wire::ClaimAnswer::GRANTED);
  names.Disconnected("writer");
  crowd_out();
  EXPECT_EQ(names.NameOf(name_space_), "chat/model");
  Pass(2 * timing_.claim_term);
  crowd_out();
  EXPECT_EQ(names.NameOf(name_space_), "");
}

}  // namespace
}  // namespace kvtarn::meta
