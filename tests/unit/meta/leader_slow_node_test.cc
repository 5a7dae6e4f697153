#include <gmock/gmock.h>

#include "leader_fixture.h"

namespace kvtarn::meta {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class SlowNodeTest : public LeaderTest {
 protected:
  SlowNodeTest() { AddNodes({"a", "b", "c", "d"}); }

  static constexpr uint64_t kUsualRate = 1'000'000'000;

  // These nodes find their links a tenth as fast as the others do, and ten clients name each of them.
  void Report(std::initializer_list<std::string> nodes) {
    for (auto& [name, node] : nodes_)
      node.link.set_sent_bytes_per_s(kUsualRate / (std::ranges::count(nodes, name) > 0 ? 10 : 1));
    Pass(timing_.node_heartbeat);
    Name(nodes);
  }

  void Name(std::initializer_list<std::string> nodes) {
    wire::Message message;
    for (const std::string& node : nodes) message.add_slow_nodes(node);
    for (int i = 0; i < 10; ++i) Send("client-" + std::to_string(i), message);
    Pass(timing_.node_heartbeat);
  }

  // For five seconds, eight clients on each of so many other machines name the nodes.
  void NameFrom(int machines, std::initializer_list<std::string> nodes) {
    wire::Message message;
    for (const std::string& node : nodes) message.add_slow_nodes(node);
    for (const Instant end = now_ + 5s; now_ < end; Pass(timing_.node_heartbeat)) {
      for (int i = 0; i < 8 * machines; ++i) {
        message.set_sender_host(100 + i / 8);
        Send("client-" + std::to_string(i), message);
      }
    }
  }

  std::vector<std::string> Slow() {
    std::vector<std::string> names;
    const wire::MetaStatus status = Status();
    for (const wire::NodeStatus& node : status.nodes()) {
      if (node.slow()) names.push_back(node.name());
    }
    return names;
  }

  std::string FirstToRead(uint64_t key) {
    wire::Message message;
    *message.add_lookups()->mutable_key() = KeyOf(key);
    message.mutable_lookups(0)->set_will_read(true);
    return Send("reader", message).lookup_answers().at(0).locations(0).node();
  }
};

TEST_F(SlowNodeTest, OnlyANodeThatStandsOutIsMarked) {
  Report({"a", "b", "c", "d"});
  EXPECT_THAT(Slow(), IsEmpty()) << "a burst";
  Pass(20s);

  nodes_["a"].link.set_sent_bytes_per_s(kUsualRate / 100);
  Pass(1s);
  wire::Message repeats;
  for (int i = 0; i < 100; ++i) repeats.add_slow_nodes("a");
  Send("client", repeats);
  Name({"nobody"});
  EXPECT_THAT(Slow(), IsEmpty()) << "the streams of one restore, and an unknown address";

  Report({"a"});
  EXPECT_THAT(Slow(), ElementsAre("a"));
}

TEST_F(SlowNodeTest, ANodeThatIsMerelyPopularOrLargeIsNotMarkedInAPoolOfAnySize) {
  for (const size_t size : {4, 200}) {
    while (nodes_.size() < size) AddNodes({"n" + std::to_string(nodes_.size())});
    Report({});
    for (int i = 0; i < 20; ++i) Name({"a"});
    EXPECT_THAT(Slow(), IsEmpty());
  }
  Report({"a"});
  EXPECT_THAT(Slow(), ElementsAre("a"));
}

TEST_F(SlowNodeTest, AMachineThatNamesEveryNodeHasNoneMarked) {
  Report({});
  nodes_["a"].link.set_sent_bytes_per_s(kUsualRate / 10);
  NameFrom(1, {"a", "b", "c", "d"});
  EXPECT_THAT(Slow(), IsEmpty());
  NameFrom(1, {"a"});
  EXPECT_THAT(Slow(), ElementsAre("a"));
}

TEST_F(SlowNodeTest, ANodeThatCanMeasureNothingIsMarkedOnlyIfAllTheSignsAgree) {
  for (auto& [name, node] : nodes_) node.link.set_bytes_per_s(kUsualRate);
  PlayedNode& node = nodes_["a"];
  NameFrom(3, {"a"});
  EXPECT_THAT(Slow(), IsEmpty()) << "small packets are quick";

  node.sends_per_beat = kUsualRate / 5;
  Pass(3s);
  node.trial_lag = 60ms;
  NameFrom(3, {"a"});
  EXPECT_THAT(Slow(), IsEmpty()) << "it sends a lot";

  Pass(3s);
  node.sends_per_beat = 0;
  NameFrom(1, {"a"});
  EXPECT_THAT(Slow(), IsEmpty()) << "only one machine names it";
  NameFrom(2, {"a"});
  EXPECT_THAT(Slow(), ElementsAre("a"));
}

TEST_F(SlowNodeTest, NoNodeIsSlowWhileManyOfItsRackOrOfThePoolAreNamed) {
  for (const size_t size : {16, 200}) {
    for (const char* name : {"a", "b", "c"}) nodes_[name].rack = size == 16 ? name : "congested";
    while (nodes_.size() < size) AddNodes({"n" + std::to_string(nodes_.size())});
    Report({"a"});
    ASSERT_THAT(Slow(), ElementsAre("a")) << "the first sign";
    NameFrom(2, {"a", "b", "c"});
    EXPECT_THAT(Slow(), IsEmpty());
    NameFrom(2, {"a"});
    EXPECT_THAT(Slow(), IsEmpty()) << "a lull";
    Pass(10s);
  }
  NameFrom(2, {"a"});
  EXPECT_THAT(Slow(), ElementsAre("a"));
}

TEST_F(SlowNodeTest, ClientsCannotHaveMuchOfThePoolAvoided) {
  AddNodes({"e", "f", "g", "h", "i", "j", "k", "l", "m", "n", "o", "p"});
  for (int i = 0; i < 10; ++i) Report({"a", "b", "c"});
  EXPECT_EQ(Slow().size(), 2u);
}

TEST_F(SlowNodeTest, AMarkLapsesButLastsLongerEachTime) {
  Report({"a"});
  Pass(7s);
  EXPECT_THAT(Slow(), IsEmpty());
  Report({"a"});
  Pass(14s);
  EXPECT_THAT(Slow(), ElementsAre("a"));
  Pass(5s);
  EXPECT_THAT(Slow(), IsEmpty());
}

TEST_F(SlowNodeTest, ANodeThatHasGoneQuietGivesUpItsMarkToOneThatIsNamedNow) {
  for (int term = 0; term < 2; ++term) {
    Report({"a"});
    Pass(10s);
  }
  ASSERT_THAT(Slow(), ElementsAre("a"));
  Report({"b"});
  EXPECT_THAT(Slow(), ElementsAre("b"));
}

TEST_F(SlowNodeTest, ItIsReadLastAndWrittenToOnlyIfItMustBe) {
  const std::string slow = Put(1, 2).at(0).node();
  Report({slow});
  for (int i = 0; i < 20; ++i) EXPECT_NE(FirstToRead(1), slow);
  EXPECT_TRUE(Readable(1).contains(slow));

  for (uint64_t key = 2; key < 20; ++key) {
    for (const wire::Target& target : Put(key, 3)) EXPECT_NE(target.node(), slow);
  }
  for (auto& [name, node] : nodes_) node.draining = name == (slow == "a" ? "b" : "a");
  Pass(timing_.node_heartbeat);
  EXPECT_EQ(Put(20, 3).size(), 3u);
}

TEST_F(SlowNodeTest, WhatIsReadFromItIsCopiedElsewhereOnce) {
  const std::string slow = Put(1, 1).at(0).node();
  Report({slow});
  EXPECT_THAT(Readable(1), ElementsAre(slow)) << "a lookup alone copies nothing";
  EXPECT_EQ(FirstToRead(1), slow);
  for (int i = 0; i < 5; ++i) EXPECT_NE(FirstToRead(1), slow);
  EXPECT_EQ(Readable(1).size(), 2u);
}

}  // namespace
}  // namespace kvtarn::meta
