#include "node/eviction/recency.h"

#include <gtest/gtest.h>

namespace kvtarn::node {
namespace {

TEST(Recency, EachOfThreeReadsBuysAnEighthMoreIdleTime) {
  const struct {
    int reads;
    Duration idle;  // Beside an unread replica that has been idle for 80 s.
    bool goes_first;
  } scenarios[] = {{0, 79s, false},  {0, 81s, true},  {1, 89s, false}, {1, 91s, true},
                   {3, 109s, false}, {3, 111s, true}, {50, 111s, true}};
  const Instant now = Instant() + 1h;
  for (const auto& scenario : scenarios) {
    Replica tested{.id = ReplicaId{1}};
    Replica unread{.id = ReplicaId{2}};
    Replica fresh{.id = ReplicaId{3}};
    Recency recency;
    for (const auto& [replica, idle] : {std::pair{&tested, scenario.idle}, {&unread, 80s}, {&fresh, 0s}}) {
      recency.Used(*replica, now - idle);
      recency.Insert(*replica);
    }
    for (int i = 0; i < scenario.reads; ++i) recency.Credit(tested);
    EXPECT_EQ(recency.Coldest(), scenario.goes_first ? &tested : &unread)
        << scenario.reads << " reads, " << ToSeconds(scenario.idle);
  }
}

}  // namespace
}  // namespace kvtarn::node
