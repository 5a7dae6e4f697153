// Which connections a caller makes, uses and gives up.
#include "unit/peer/flows/back_to_back.h"

namespace kvtarn {
namespace {

using PeersTest = BackToBack;

TEST_F(PeersTest, OnlyMuchOutstandingBringsMoreConnectionsAndAtMostFour) {
  for (int i = 0; i < 50; ++i) Write(10'000 + i);
  wires_->Run(10ms);
  EXPECT_EQ(wires_->caller.plugs().size(), 1);
  for (int round = 0; round < 5; ++round) {
    for (int i = 0; i < 8; ++i) Write(kLarge + 8 * round + i);
    wires_->Run(50ms);
  }
  EXPECT_EQ(wires_->caller.plugs().size(), 4);
  for (const Started& write : started_) ExpectWhole(write);
}

TEST_F(PeersTest, ReadsBringEightConnectionsAtMost) {
  for (int round = 0; round < 10; ++round) {
    for (int i = 0; i < 10; ++i) Read(2 * kLarge + 10 * round + i);
    wires_->Run(5ms);
  }
  EXPECT_EQ(wires_->caller.plugs().size(), 8);
  for (const Started& read : started_) ExpectWhole(read);
}

TEST_F(PeersTest, NothingWaitsForADialWhileAConnectionIsOpen) {
  Connect();
  wires_->answers_dials = false;
  for (int i = 0; i < 8; ++i) Write(kLarge + i);
  wires_->Run(50ms);
  for (const Started& write : started_) ExpectWhole(write);
  EXPECT_EQ(wires_->caller.open_plugs(), 2);
  wires_->Run(kLongestSilence + 1s);
  EXPECT_EQ(wires_->caller.open_plugs(), 1);
}

TEST_F(PeersTest, AProbeDialsAfresh) {
  Connect();
  wires_->answers_dials = false;
  const Started& probe = Start({.node = "a"});
  wires_->Run(1s);
  EXPECT_EQ(probe.status(), std::nullopt);
  EXPECT_EQ(caller().ProgressOf(probe.id).awaited_since, wires_->now - 1s);
  wires_->answers_dials = true;
  wires_->Run();
  EXPECT_EQ(probe.status(), wire::OK);
  EXPECT_EQ(wires_->caller.open_plugs(), 1);
}

TEST_F(PeersTest, ABlackHoleIsGivenUpHoweverSoonItsTransfersAreCancelled) {
  Plug& hole = Connect();
  hole.may_send = 0;
  for (int i = 0; i < 10; ++i) {
    const Started& read = Read(100);
    wires_->Run(5ms);
    caller().Cancel(read.id);
  }
  wires_->Run();
  EXPECT_TRUE(hole.closed);
  ExpectWhole(started_.back());
}

TEST_F(PeersTest, ADialThatNobodyWaitsForIsGivenUp) {
  wires_->answers_dials = false;
  const Started& read = Read(100);
  wires_->Run(1s);
  EXPECT_EQ(caller().ProgressOf(read.id).awaited_since, wires_->now - 1s);
  caller().Cancel(read.id);
  wires_->Run(Timing().node_heartbeat);
  EXPECT_EQ(read.status(), wire::CANCELLED);
  EXPECT_EQ(wires_->caller.open_plugs(), 0);
}

TEST_F(PeersTest, ATransferThatIsCancelledBeforeItBeginsSaysSo) {
  const Started& read = Read(100);
  caller().Cancel(read.id);
  wires_->Run();
  EXPECT_EQ(read.status(), wire::CANCELLED);
}

TEST_F(PeersTest, AnIdleConnectionThatTheNodeClosedFailsNothing) {
  Connect().far->closing = true;
  wires_->node.Step(wires_->now, 1);
  Read(100);
  Write(200);
  wires_->Run();
  for (const Started& transfer : started_) ExpectWhole(transfer);
}

TEST_F(PeersTest, AFailedDialFailsItsTransfers) {
  wires_->answers_dials = false;
  const Started& read = Read(100);
  wires_->Run();
  wires_->caller.plugs().back().closing = true;
  wires_->Run();
  EXPECT_EQ(read.status(), wire::BROKEN);
}

TEST_F(PeersTest, WritesThatWaitForSpaceLeaveAConnectionToReads) {
  wires_.emplace(store_, EndpointSettings{.most_connections = 2});
  store_.space_state = Store::Space::State::kWaiting;
  Write(100, "a");
  Write(101, "b");
  wires_->Run();
  const Started& read = Read(102, "c");
  wires_->Run();
  ExpectWhole(read);
}

TEST_F(PeersTest, WritesThatWaitForSpaceLeaveRoomOnAConnectionToReads) {
  wires_.emplace(store_, EndpointSettings{.most_connections = 1});
  store_.space_state = Store::Space::State::kWaiting;
  for (uint32_t size = 1; size < 2 * kMostOpenFlows; ++size) Write(size);
  wires_->Run();
  const Started& read = Read(5000);
  wires_->Run();
  ExpectWhole(read);
}

TEST_F(PeersTest, ACancelKeepsASilentConnectionOnlyUntilItsRespiteHasEnded) {
  Plug& plug = Connect();
  plug.may_send = 0;
  const Started& first = Read(100);
  wire::NodeMessage frame;
  frame.mutable_reminder()->set_respite_us(ToMicros(500ms));
  wire::AppendFrame(frame, plug.input);
  wires_->Run(400ms);
  caller().Cancel(first.id);
  wires_->Run();
  EXPECT_FALSE(plug.closed);

  const Started& third = Read(100);
  wires_->Run(200ms);
  caller().Cancel(third.id);
  wires_->Run();
  EXPECT_TRUE(plug.closed);
}

TEST_F(PeersTest, ACancelBetweenTwoRemindersKeepsTheConnection) {
  store_.space_state = Store::Space::State::kWaiting;
  for (const Duration wait : {10ms, 100ms, 900ms, 950ms}) {
    const Started& write = Write(100);
    wires_->Run(wait);
    caller().Cancel(write.id);
  }
  wires_->Run();
  EXPECT_FALSE(wires_->caller.plugs().front().closed);
}

TEST_F(PeersTest, ARetiredConnectionFinishesItsFlowsAndCloses) {
  Plug& old = Connect();
  old.far->may_send = 0;
  Read(100);
  wires_->Run();
  caller().RetireConnections();
  Read(101);
  wires_->Run();
  ExpectWhole(started_.back());
  old.far->may_send = UINT64_MAX;
  wires_->Run();
  for (const Started& read : started_) ExpectWhole(read);
  EXPECT_TRUE(old.closed);
}

}  // namespace
}  // namespace kvtarn
