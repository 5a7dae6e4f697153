// Reads and writes between two sound endpoints.
#include "unit/peer/flows/back_to_back.h"

namespace kvtarn {
namespace {

class FlowTest : public BackToBack {
 protected:
  // Replicas 0 and 1 are the data pieces, and 2 is their parity. Each goes to a node of its own.
  std::vector<Started*> WriteStripe(const Bytes& object) {
    const auto stripe = std::make_shared<StripeSums>();
    const size_t half = object.size() / 2;
    std::vector<Started*> writes;
    for (uint32_t piece = 0; piece < 3; ++piece) {
      WritePart part = WriteOf(piece, std::span(object).subspan(piece % 2 * half, half));
      if (piece == 2) part.xor_with = {{std::span(object).subspan(half)}};
      part.stripe = stripe;
      part.piece = piece;
      writes.push_back(&Start({.node = std::to_string(piece), .writes = {part}}));
    }
    return writes;
  }

  void ExpectStripe(const Bytes& object, const std::vector<Started*>& writes) {
    for (const Started* write : writes) ASSERT_EQ(write->status(), wire::OK);
    const size_t half = object.size() / 2;
    const std::vector sums = {PayloadSum({std::span(object).first(half)}),
                              PayloadSum({std::span(object).last(half)})};
    EXPECT_EQ(writes[0]->results[0].sum, sums[0]);
    EXPECT_EQ(writes[1]->results[0].sum, sums[1]);
    EXPECT_EQ(writes[2]->results[0].input_sums, sums);
    Bytes parity(half);
    for (size_t i = 0; i < half; ++i) parity[i] = object[i] ^ object[half + i];
    EXPECT_TRUE(store_.replicas[2] == parity);
  }
};

TEST_F(FlowTest, MovesEverySizeInStepsOfAnySizeAndThenSleeps) {
  for (const auto& [size, step] : {std::pair<uint32_t, int>{1, 1},
                                   {300, 7},
                                   {kBlockBytes, 4096},
                                   {kLarge, 99'999},
                                   {9 << 20, 1 << 30}}) {
    SCOPED_TRACE(size);
    wires_->step_bytes = step;
    const Started& write = Write(size);
    wires_->Run(10ms);
    ExpectWhole(write);
    EXPECT_EQ(write.results.at(0).session, FakeStore::kSession);
    const Started& read = Read(size);
    wires_->Run(10ms);
    ExpectWhole(read);
    EXPECT_EQ(read.results.at(0).stored_sum.low, size);
    EXPECT_EQ(store_.holds + store_.sources + store_.spaces + store_.exposed, 0);
    wires_->Run(Timing().node_heartbeat);
    EXPECT_EQ(std::min(wires_->caller.due(), wires_->node.due()), kNever);
  }
}

TEST_F(FlowTest, ManySmallReadsShareOneFrameEachWay) {
  Plug& plug = Connect();
  plug.frames.clear();
  plug.far->frames.clear();
  for (uint32_t size = 100; size < 200; ++size) Read(size);
  wires_->Run();
  for (const Started& read : started_) ExpectWhole(read);
  EXPECT_EQ(plug.frames.size(), 1);
  EXPECT_EQ(plug.far->frames.size(), 1);
}

TEST_F(FlowTest, MoreFlowsThanAllConnectionsHoldWaitTheirTurn) {
  for (uint32_t size = 1; size < 10 * kMostOpenFlows; ++size) size % 2 == 0 ? Read(size) : Write(size);
  wires_->Run(1s);
  for (const Started& transfer : started_) ExpectWhole(transfer);
  EXPECT_EQ(wires_->caller.plugs().size(), wires_->caller.open_plugs());
}

TEST_F(FlowTest, WhatIsInLineHoldsNothingOnTheNode) {
  Plug& plug = Connect();
  wires_->answers_dials = false;
  plug.far->may_send = 0;
  for (int i = 0; i < 20; ++i) {
    Read(kLarge);
    Write(kLarge + 1);
  }
  wires_->Run();
  EXPECT_LE(store_.sources, 4);
  EXPECT_LE(store_.spaces, 4);

  const int before = store_.sources;
  Bytes bytes(kLarge);
  ReadPart part = ReadOf(kLarge, bytes);
  part.request.set_relay(true);
  Start({.node = "a", .reads = {part}}, std::move(bytes));
  wires_->Run();
  EXPECT_EQ(store_.sources, before + 1) << "a relay is asked at once";
}

TEST_F(FlowTest, ACancelledReadKeepsItsBlocksAndIsTouchedNoMore) {
  Plug& plug = Connect();
  plug.far->may_send = kBlockBytes + 5000;
  const Started& read = Read(kLarge);
  wires_->Run(5ms);
  caller().Cancel(read.id);
  wires_->Run();
  ASSERT_EQ(read.status(), wire::CANCELLED);
  EXPECT_EQ(read.results[0].bytes, kBlockBytes);
  EXPECT_EQ(read.results[0].sum, PayloadSum({std::span(store_.replicas[kLarge]).first(kBlockBytes)}));

  const Bytes when_done = read.bytes;
  plug.far->may_send = UINT64_MAX;
  const Started& next = Read(100);
  wires_->Run(5ms);
  EXPECT_TRUE(read.bytes == when_done);
  ExpectWhole(next);
  EXPECT_FALSE(plug.closed);
  EXPECT_EQ(store_.holds + store_.sources, 0);
}

TEST_F(FlowTest, ACancelledWriteSendsZerosAndNoSum) {
  Plug& plug = Connect();
  plug.may_send = 1000;
  Started& write = Write(5000);
  wires_->Run();
  caller().Cancel(write.id);
  wires_->Run();
  ASSERT_EQ(write.status(), wire::CANCELLED);

  std::ranges::fill(write.bytes, std::byte{'x'});
  plug.may_send = UINT64_MAX;
  while (wires_->caller.Step(wires_->now, UINT64_MAX)) continue;
  EXPECT_EQ(plug.far->input.find("xxxx"), std::string::npos);
  wires_->Run();
  for (const wire::NodeMessage& frame : plug.far->frames) EXPECT_TRUE(frame.sums().empty());
  EXPECT_FALSE(store_.replicas.contains(5000));
  EXPECT_EQ(store_.spaces, 0);
  EXPECT_FALSE(plug.closed);
}

TEST_F(FlowTest, AReadThatTheNodeEndsKeepsTheBytesOfThatFrame) {
  store_.readable_bytes = kBlockBytes + 1;
  store_.beyond = wire::DAMAGED;
  const Started& read = Read(kLarge);
  wires_->Run(5ms);
  ASSERT_EQ(read.status(), wire::DAMAGED);
  EXPECT_EQ(read.results[0].bytes, kBlockBytes);
  EXPECT_EQ(read.bytes[kBlockBytes], store_.replicas[kLarge][kBlockBytes]);
}

TEST_F(FlowTest, AReceiptWaitsALittleForAFrameUnlessTheMemoryIsScarce) {
  Read(kBlockBytes);  // A sender's first ranges are too small to be lent.
  wires_->Run(Timing().node_heartbeat);
  store_.readable_bytes = kBlockBytes / 2;
  for (const bool scarce : {false, true}) {
    store_.scarce = scarce;
    const Started& read = Read(kBlockBytes / 2 + 1);
    wires_->Run();
    EXPECT_EQ(caller().ProgressOf(read.id).moved_bytes, kBlockBytes / 2);
    EXPECT_EQ(store_.holds, scarce ? 0 : 1);
    wires_->Run(Timing().node_heartbeat);
    EXPECT_EQ(store_.holds, 0);
  }
}

TEST_F(FlowTest, ALineIsToldFromAStall) {
  store_.readable_bytes = 0;
  const Started& read = Read(100);
  const Instant began = wires_->now;
  wires_->Run(1s);
  EXPECT_EQ(caller().ProgressOf(read.id).awaited_since, began);
  EXPECT_LT(caller().ProgressOf(read.id).heard_at, began);

  store_.awaits_source = true;
  store_.WakeAll();
  wires_->Run(2 * kLongestSilence);
  EXPECT_TRUE(caller().ProgressOf(read.id).waiting);
  EXPECT_GE(caller().ProgressOf(read.id).heard_at, wires_->now - Timing().node_heartbeat);

  store_.readable_bytes = UINT64_MAX;
  store_.WakeAll();
  wires_->Run();
  ExpectWhole(read);
}

TEST_F(FlowTest, BytesThatARelayHasYetToGetLeaveTheWindow) {
  // The window holds a few ranges of each of these. At this rate they would lapse only after a second.
  constexpr uint32_t kSize = 4 * kBlockBytes;
  wires_.emplace(store_, EndpointSettings{.link = {.cap_bytes_per_s = 1'000'000}});
  store_.replicas[kSize] = Noise(kSize);
  store_.readable_bytes = 100;
  store_.awaits_source = true;
  for (const Address node : {"b", "c", "d", "e"}) {
    Bytes bytes(kSize);
    ReadPart part = ReadOf(kSize, bytes);
    part.request.set_relay(true);
    Start({.node = node, .reads = {part}}, std::move(bytes));
  }
  const Started& read = Read(100);
  wires_->Run(900ms);
  ExpectWhole(read);
}

TEST_F(FlowTest, AWriteWaitsForSpaceAndEndsWithIt) {
  for (const auto state : {Store::Space::State::kEnded, Store::Space::State::kOpen}) {
    store_.space_state = Store::Space::State::kWaiting;
    const Started& write = Write(kLarge);
    wires_->Run(2 * kLongestSilence);
    EXPECT_TRUE(caller().ProgressOf(write.id).waiting);
    store_.space_state = state;
    store_.WakeAll();
    wires_->Run(5ms);
    EXPECT_EQ(write.status(), state == Store::Space::State::kOpen ? wire::OK : wire::BUSY);
  }
}

TEST_F(FlowTest, AStripeIsWrittenWithAnyNumberOfConnections) {
  const Bytes object = Noise(size_t{2} * kLarge);
  for (const size_t connections : {1, 2, 4, 256}) {
    SCOPED_TRACE(connections);
    wires_.emplace(store_, EndpointSettings{.most_connections = connections});
    store_.replicas.clear();
    const auto writes = WriteStripe(object);
    wires_->Run(50ms);
    ExpectStripe(object, writes);
  }
}

TEST_F(FlowTest, DataPiecesEndWithTheirParity) {
  store_.refused = 2;
  const Bytes object = Noise(size_t{2} * kLarge);
  const auto writes = WriteStripe(object);
  wires_->Run(5ms);
  for (const Started* write : writes) {
    ASSERT_EQ(write->status(), wire::BUSY);
    EXPECT_EQ(write->results[0].orphaned, write != writes[2]);
  }
  EXPECT_TRUE(store_.replicas.empty());
  EXPECT_EQ(store_.spaces, 0);
}

TEST_F(FlowTest, RandomCancelsAndBreaksGiveNoWrongByteAndLeaveNothingHeld) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    wires_.emplace(store_,
                   EndpointSettings{.link = {.least_range_bytes = 256}, .most_connections = 1 + seed % 7});
    started_.clear();
    store_.replicas.clear();
    for (uint32_t size = 1; size < 12'000; size += 61) {
      const Address node = std::to_string(random.Next() % 4);
      const Started& started = random.Next() % 2 == 0 ? Read(size, node) : Write(size, node);
      wires_->step_bytes = 1 + random.Next() % 3000;
      wires_->now += random.Next() % 5000 * 1us;
      for (uint64_t steps = random.Next() % 60; steps > 0; --steps) wires_->Step();
      if (random.Next() % 5 == 0) caller().Cancel(started.id);
      auto& plugs = wires_->node.plugs();
      if (random.Next() % 5 == 0 && !plugs.empty()) plugs[random.Next() % plugs.size()].closing = true;
    }
    wires_->Run(1s);
    for (const Started& started : started_) {
      ASSERT_TRUE(started.status().has_value());
      if (started.status() != wire::BROKEN && started.status() != wire::CANCELLED) ExpectWhole(started);
    }
    ASSERT_EQ(store_.holds + store_.sources + store_.spaces, 0);
    ASSERT_EQ(std::min(wires_->caller.due(), wires_->node.due()), kNever);
    ASSERT_LE(wires_->caller.open_plugs(), 1 + seed % 7);
  }
}

}  // namespace
}  // namespace kvtarn
