// How fast a node gives its inventories (R15).
#include "node/sessions/page_pacer.h"

#include <gtest/gtest.h>

namespace kvtarn::node {
namespace {

constexpr size_t kPageBytes = 50'000;

class PagePacerTest : public testing::Test {
 protected:
  static uint64_t StampAt(Instant instant) { return ToMicros(instant - Instant{}); }

  void Ask(uint32_t shard, uint32_t page, const Address& server = "meta:1") {
    wire::InventoryRequest request;
    request.mutable_scope()->set_shard(shard);
    request.set_page(page);
    request.set_stamp(StampAt(heard_until_));
    pacer_.Hear(now_, server, request);
    pacer_.Serve(now_, StampAt(now_), [&](const Address&, const wire::InventoryRequest& answered, auto) {
      link_.push_back(answered);
      return kPageBytes;
    });
  }

  // Carries so many pages, whose leaders ask for the next. Returns the most that were on the link at once.
  size_t Carry(int pages, Duration each) {
    size_t most = 0;
    for (int i = 0; i < pages; ++i) {
      most = std::max(most, link_.size());
      now_ += each;
      const wire::InventoryRequest arrived = link_.at(0);
      link_.pop_front();
      Ask(arrived.scope().shard(), arrived.page() + 1);
    }
    return most;
  }

  Timing timing_;
  PagePacer pacer_{timing_};
  Instant now_ = Instant{} + 1h;
  Instant heard_until_ = now_;
  std::deque<wire::InventoryRequest> link_;
};

TEST_F(PagePacerTest, APageIsRepeatedOnlyOnceALaterHeartbeatHasBeenHeard) {
  for (int asks = 0; asks < 10; ++asks, now_ += 1s) Ask(0, 0);
  EXPECT_EQ(link_.size(), 1);
  heard_until_ += timing_.node_heartbeat;
  Ask(0, 0);
  EXPECT_EQ(link_.size(), 2);
}

TEST_F(PagePacerTest, TheWindowFollowsTheLink) {
  for (uint32_t shard = 0; shard < 1024; ++shard) Ask(shard, 0);
  EXPECT_LT(Carry(200, 80ms) * 80ms, timing_.node_absent / 2);
  EXPECT_EQ(Carry(2000, 100us), PagePacer::kMostWindowBytes / kPageBytes + 1);
  Carry(200, 80ms);
  EXPECT_LT(Carry(200, 80ms) * 80ms, timing_.node_absent / 2);
}

TEST_F(PagePacerTest, ASilentServerHoldsUpNoOther) {
  Ask(0, 0);
  Ask(1, 0);
  Ask(2, 0, "meta:2");
  ASSERT_EQ(link_.size(), 2);
  EXPECT_EQ(link_.back().scope().shard(), 2);
}

// Nodes list into one link of 100 Mbit/s, which carries their pages in the order in which they were sent.
TEST(PagePacer, PagesShrinkUntilHundredsOfNodesAreHeardThroughOneLink) {
  constexpr size_t kReplicaBytes = 270;
  constexpr Duration kEachByte = 80ns;
  struct Sent {
    PagePacer* pacer;
    uint32_t page;
    uint32_t replicas;
    Instant at;
  };
  const Timing timing;
  Instant now = Instant{} + 1h;
  std::deque<Sent> link;
  const auto ask = [&](PagePacer& pacer, uint32_t page) {
    wire::InventoryRequest request;
    request.set_page(page);
    pacer.Hear(now, "meta:1", request);
    pacer.Serve(now, 0, [&](const Address&, const wire::InventoryRequest&, uint32_t replicas) {
      link.push_back({&pacer, page, replicas, now});
      return replicas * kReplicaBytes;
    });
  };
  // Returns the longest that a page, and so a heartbeat behind it, has waited.
  const auto carry = [&](size_t pages) {
    Duration longest{};
    for (size_t i = 0; i < pages; ++i) {
      const Sent sent = link.front();
      link.pop_front();
      now += static_cast<int64_t>(sent.replicas * kReplicaBytes) * kEachByte;
      longest = std::max(longest, now - sent.at);
      ask(*sent.pacer, sent.page + 1);
    }
    return longest;
  };

  // A leader turns to two more nodes whenever pages are late.
  std::deque<PagePacer> nodes;
  while (nodes.size() < 1800) {
    ask(nodes.emplace_back(timing), 0);
    ASSERT_LT(carry(20), timing.node_absent - timing.node_heartbeat) << nodes.size() << " nodes";
  }
  link.resize(1);
  carry(5);
  EXPECT_EQ(link.front().replicas, PagePacer::kMostReplicasPerPage);
}

}  // namespace
}  // namespace kvtarn::node
