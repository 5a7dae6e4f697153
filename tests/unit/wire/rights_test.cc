// The plans that a narrow token carries from a leader to the nodes.
#include "wire/rights.h"

#include <gtest/gtest.h>

#include "wire/convert.h"
#include "wire/payload.pb.h"

namespace kvtarn {
namespace {

Rights ReaderUnder(const std::string& pool_token) {
  return {{Scope::Level::kRead, {"chat"}}, "chat", pool_token};
}

wire::SignedPlan SignedUnder(const std::string& pool_token) {
  wire::Message batch;
  batch.add_lookup_answers()->mutable_plan()->set_plan("a plan");
  ReaderUnder(pool_token).Sign(batch);
  return batch.lookup_answers(0).plan();
}

bool IsAllowed(const wire::SignedPlan& plan) {
  wire::NodeMessage frame;
  wire::Read& read = *frame.add_reads();
  ToWire(HashKey("chat", "key").key, read.mutable_key());
  *read.mutable_plan() = plan;
  return ReaderUnder("new").Allows(frame, "node", [] { return std::vector<std::string>{"new", "old"}; });
}

TEST(Rights, APlanIsAllowedUnderAnyOfThePoolsTokensAndNoOther) {
  EXPECT_TRUE(IsAllowed(SignedUnder("new")));
  EXPECT_TRUE(IsAllowed(SignedUnder("old")));
  EXPECT_FALSE(IsAllowed(SignedUnder("revoked")));
}

TEST(Rights, APlanThatIsChangedOrUnsignedIsRefused) {
  wire::SignedPlan plan = SignedUnder("new");
  plan.set_plan("another");
  EXPECT_FALSE(IsAllowed(plan));
  plan.clear_proof();
  EXPECT_FALSE(IsAllowed(plan));
}

TEST(Rights, AReaderMayProbeButNotKeep) {
  wire::Message batch;
  wire::Lookup& lookup = *batch.add_lookups();
  ToWire(HashKey("chat", "key").key, lookup.mutable_key());
  lookup.set_intent(wire::Lookup::PROBE);
  EXPECT_TRUE(ReaderUnder("new").Screen(batch, batch.SerializeAsString()));
  lookup.set_intent(wire::Lookup::ANNOUNCE);
  EXPECT_FALSE(ReaderUnder("new").Screen(batch, batch.SerializeAsString()));
  lookup.set_intent(wire::Lookup::KEEP);
  EXPECT_FALSE(ReaderUnder("new").Screen(batch, batch.SerializeAsString()));
}

TEST(Rights, ARepeatedMacEqualsASingleOneAsTheSecretChanges) {
  for (const char* secret : {"one", "one", "other", "one"})
    EXPECT_EQ(RepeatedMac(secret, {"a", "b"}), Mac(secret, {"a", "b"}));
}

}  // namespace
}  // namespace kvtarn
