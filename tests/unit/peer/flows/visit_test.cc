// What a node keeps for a visitor that the test plays.
#include <google/protobuf/text_format.h>

#include "unit/peer/flows/back_to_back.h"

namespace kvtarn {
namespace {

// A trial is lent although it is small.
constexpr const char* kLentRead =
    "reads {flow: 1 replica: 1 length: 100 trial: true} pulls {flow: 1 until: 100}";
constexpr const char* kUnpulledRead = "reads {flow: 1 replica: 1 length: 100}";
constexpr const char* kOffer = "writes {flow: 1 object {size_bytes: 3} target {replica: 2}}";

class VisitTest : public BackToBack {
 protected:
  VisitTest() { store_.replicas[1] = Noise(100); }

  Plug& Visit(const Visitor& visitor = {}) { return wires_->node.Accept(wires_->now, store_, visitor); }

  void Say(Plug& plug, const std::string& text, std::string_view payload = {}) {
    wire::NodeMessage frame;
    ASSERT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &frame));
    wire::AppendFrame(frame, plug.input);
    plug.input += payload;
    wires_->Run();
  }

  int held() const { return store_.holds + store_.sources + store_.spaces; }
};

TEST_F(VisitTest, ALoanLastsUntilItsReceiptOrClose) {
  for (const char* end : {"receipts {flow: 1 until: 100}", "closes: 1"}) {
    Plug& plug = Visit();
    Say(plug, kLentRead);
    Say(plug, "receipts {flow: 1 until: 99} receipts {flow: 2 until: 100}");
    EXPECT_EQ(plug.lent_bytes, 100);
    EXPECT_EQ(store_.holds, 1);
    Say(plug, end);
    EXPECT_EQ(store_.holds + store_.exposed, 0);
  }
}

TEST_F(VisitTest, AnEarlyReceiptFreesNothingThatIsYetToBeSent) {
  Plug& plug = Visit();
  plug.may_send = 0;
  Say(plug, kLentRead);
  Say(plug, "closes: 1 receipts {flow: 1 until: 100}");
  EXPECT_EQ(store_.holds, 1);
}

TEST_F(VisitTest, ALoanThatBreaksOffIsExposed) {
  Plug& plug = Visit();
  Say(plug, kLentRead);
  plug.closing = true;
  wires_->Run();
  EXPECT_EQ(store_.exposed, 1);
  EXPECT_EQ(held(), 0);
}

TEST_F(VisitTest, AVisitorIsCutOffOnceWhatItHoldsIsRecalled) {
  for (const bool lent : {true, false}) {
    store_.recalls = false;
    Plug& plug = Visit({.encrypted = !lent});
    if (!lent) plug.may_send = 0;
    Say(plug, kLentRead);
    wires_->Run(2 * Timing().node_heartbeat);
    EXPECT_EQ(store_.holds, 1);
    store_.recalls = true;
    wires_->Run(2 * Timing().node_heartbeat);
    EXPECT_EQ(held(), 0);
  }
}

TEST_F(VisitTest, NothingIsLentToANarrowTokenOrUnderTls) {
  for (const Visitor& visitor : {Visitor{.party = {1, 1}}, Visitor{.encrypted = true}}) {
    Plug& plug = Visit(visitor);
    Say(plug, kLentRead);
    EXPECT_GT(plug.output.size(), 100);
    EXPECT_EQ(plug.lent_bytes, 0);
    EXPECT_EQ(held(), 0);
  }
}

TEST_F(VisitTest, NothingIsSealedWithoutTheWritersSum) {
  Plug& plug = Visit();
  Say(plug, kOffer);
  Say(plug, "data {flow: 1 length: 3}", "abc");
  EXPECT_FALSE(store_.replicas.contains(2));
  const Checksum sum = PayloadSum({std::as_bytes(std::span(std::string_view("abc")))});
  Say(plug, "sums {flow: 1 payload_sum {high: " + std::to_string(sum.high) +
                " low: " + std::to_string(sum.low) + "}}");
  EXPECT_TRUE(store_.replicas.contains(2));
}

TEST_F(VisitTest, HangsUpOnWhatBreaksTheProtocol) {
  std::string too_many;
  for (size_t i = 0; i < kMostOpenFlows; ++i)
    too_many += "reads {length: 1 flow: " + std::to_string(i + 2) + "}";
  const std::vector<std::pair<std::string, std::string>> talks = {
      {kUnpulledRead, kUnpulledRead},
      {kUnpulledRead, too_many},
      {kUnpulledRead, "pulls {flow: 1 until: 101}"},
      {kUnpulledRead, "data {flow: 1 length: 1}"},
      {kUnpulledRead, "sums {flow: 1}"},
      {kUnpulledRead, "ends {flow: 1}"},
      {kOffer, "data {flow: 1 length: 4}"},
      {kOffer, "data {flow: 2 length: 1}"},
      {kOffer, "closes: 1 data {flow: 1 length: 4}"},
      {kOffer, "pulls {flow: 1 until: 1}"},
      {kOffer, "sums {flow: 1} sums {flow: 1}"},
  };
  for (const auto& [sound, unsound] : talks) {
    SCOPED_TRACE(unsound.substr(0, 50));
    Plug& plug = Visit();
    Say(plug, sound);
    EXPECT_FALSE(plug.closed);
    Say(plug, unsound);
    EXPECT_TRUE(plug.closed);
    EXPECT_EQ(held(), 0);
  }
}

TEST_F(VisitTest, HangsUpOnOneThatFallsSilentOrTakesNothing) {
  for (const auto& [talk, takes] : {std::pair(kLentRead, true),
                                    {kLentRead, false},
                                    {kUnpulledRead, true},
                                    {kOffer, true},
                                    {"ping: 1", false}}) {
    SCOPED_TRACE(talk);
    Plug& plug = Visit();
    if (!takes) plug.may_send = 0;
    Say(plug, talk);
    wires_->Run(kLongestSilence - 1ms);
    EXPECT_FALSE(plug.closed);
    wires_->Run(2 * Timing().node_heartbeat);
    EXPECT_TRUE(plug.closed);
    EXPECT_EQ(held(), 0);
  }
}

TEST_F(VisitTest, ChatterKeepsNothingForEver) {
  for (const char* talk : {kUnpulledRead, kOffer, kLentRead}) {
    SCOPED_TRACE(talk);
    Plug& plug = Visit();
    Say(plug, talk);
    for (Duration passed{}; passed <= kLongestStandstill; passed += 1s) {
      Say(plug, "reminder {in_line: 1} ping: 1");
      wires_->Run(1s);
    }
    EXPECT_EQ(held(), 0);
  }
}

TEST_F(VisitTest, AnswersDoNotPileUpForOneThatDoesNotRead) {
  Plug& plug = Visit();
  plug.may_send = 0;
  for (int i = 0; i < 20'000 && !plug.closed; ++i) Say(plug, "ping: 1");
  EXPECT_TRUE(plug.closed);
}

TEST_F(VisitTest, AnyTimesAreServed) {
  Plug& plug = Visit();
  Say(plug,
      "reads {flow: 1 replica: 1 length: 100 job {waited_us: 18446744073709551615 due_us: "
      "-9223372036854775808 "
      "time_left_us: 18446744073709551615 lacking_bytes: 18446744073709551615}} pulls {flow: 1 until: 100}");
  EXPECT_GT(plug.output.size(), 100);
}

}  // namespace
}  // namespace kvtarn
