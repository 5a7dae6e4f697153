// The benchmark of agents must stay like the real thing: its traffic, and its bytes.
#include "bench/replay/coding_agents.h"

#include <gtest/gtest.h>

#include <array>
#include <cmath>
#include <map>
#include <numeric>

#include "bench/replay/plan.h"
#include "bench/replay/samples.h"
#include "bench/state_bytes.h"
#include "bench/tape.h"
#include "pack/codec.h"

namespace kvtarn::bench {
namespace {

constexpr CodingTraffic kTraffic{.servers = 24,
                                 .stickiness = 0.8,
                                 .seconds = 5 * 3600,
                                 .offered_bytes_per_s = 10e9,
                                 .filling_bytes = 2e12};

TEST(CodingAgents, TheirPromptsAndPausesAreThoseOfRealOnes) {
  const Trace trace = GenerateCodingAgents(kTraffic);
  const std::vector<uint32_t> hits = IdealPrefixes(trace, UINT64_MAX);
  std::map<uint64_t, const Request*> last_turn;  // By first chunk.
  std::vector<double> lengths, pauses;
  double hit = 0, stayed = 0, filled = 0;
  for (size_t i = 0; i < trace.size(); ++i) {
    const Request& request = trace[i];
    const auto is_filling = [](const Request& each) { return each.arrival < 1h; };
    const Request* last = std::exchange(last_turn[request.ids.front()], &request);
    filled += is_filling(request) ? static_cast<double>(request.size_bytes()) : 0;
    if (is_filling(request)) continue;
    lengths.push_back(static_cast<double>(request.ids.size()));
    hit += hits[i];
    if (last == nullptr || is_filling(*last)) continue;
    pauses.push_back(ToSeconds(request.arrival - last->arrival));
    stayed += request.client == last->client;
  }
  const double chunks = std::reduce(lengths.begin(), lengths.end());
  EXPECT_TRUE(std::ranges::is_sorted(trace, {}, &Request::arrival));
  EXPECT_NEAR(chunks * kCodingChunkBytes / (4 * 3600) / kTraffic.offered_bytes_per_s, 1, 0.03);
  EXPECT_NEAR(filled / kTraffic.filling_bytes, 1, 0.03);
  EXPECT_NEAR(stayed / static_cast<double>(pauses.size()), 0.8, 0.02);
  // The second figures are the published trace's.
  EXPECT_NEAR(chunks / static_cast<double>(lengths.size()), 116, 15);
  EXPECT_NEAR(Percentile(lengths, 0.5), 96, 15);
  EXPECT_NEAR(Percentile(lengths, 0.99), 533, 160);
  EXPECT_NEAR(hit / chunks, 0.963, 0.01);
  EXPECT_NEAR(Percentile(pauses, 0.5), 18, 1);
  EXPECT_NEAR(Percentile(pauses, 0.9), 108, 15);
}

TEST(CodingAgents, AnEngineAsksOnlyForWhatItsOwnCacheLacks) {
  const auto turn = [](Duration at, uint32_t client, std::vector<uint64_t> ids) {
    return Request{at, std::move(ids), 100, client};
  };
  bench::Setup setup;
  setup.set_servers(2);
  setup.set_clients(2);
  setup.set_capacity_bytes(10'000);
  setup.set_engine_cache_bytes(300);
  const Plan plan = MakePlan({turn(0s, 0, {1, 2}), turn(1s, 0, {1, 2}), turn(2s, 0, {1, 2, 3, 4}),
                              turn(3s, 1, {1, 2, 3, 4}), turn(4s, 0, {1, 2, 3, 4})},
                             1, setup);
  const auto asked = [&](size_t client) {
    std::vector<std::array<int, 3>> each;
    for (const Sample& sample : plan.scripts[client])
      each.push_back({sample.held_ids_size(), sample.ids_size(), static_cast<int>(sample.ideal())});
    return each;
  };
  EXPECT_EQ(asked(0), (std::vector<std::array<int, 3>>{{0, 2, 0}, {2, 2, 0}, {3, 1, 1}}));
  EXPECT_EQ(asked(1), (std::vector<std::array<int, 3>>{{0, 4, 4}}));
}

using Counts = std::array<double, 256>;  // By exponent.

double Entropy(const Counts& counts) {
  const double total = std::reduce(counts.begin(), counts.end());
  double bits = 0;
  for (const double count : counts) bits -= count > 0 ? count / total * std::log2(count / total) : 0;
  return bits;
}

// The bounds are the figures of SmolLM2, SmolLM3 and Granite that pack worst.
TEST(StateBytes, TheyPackNoBetterThanRealState) {
  const Tape tape(1 << 20, 8 << 20, Tape::Kind::kState);
  const std::span<const std::byte> chunk = tape.Chunk(7, 8 << 20);
  const std::span values(reinterpret_cast<const uint16_t*>(chunk.data()), chunk.size() / 2);
  std::vector<Counts> by_channel(kStatePlanes * kStateRow);
  Counts exponents{}, mantissas{};
  for (size_t i = 0; i < values.size(); ++i) {
    const size_t plane = i / (kStateBlockTokens * kStateRow) % kStatePlanes, exponent = values[i] >> 7 & 0xff;
    ++by_channel[plane * kStateRow + i % kStateRow][exponent];
    ++exponents[exponent];
    ++mantissas[(values[i] & 0x7f) | (values[i] >> 8 & 0x80)];
  }
  double given_channel = 0, within_seven = 0;
  for (const Counts& counts : by_channel) {
    given_channel += Entropy(counts) / static_cast<double>(by_channel.size());
    double best = 0;
    for (size_t base = 0; base + 7 < counts.size(); ++base)
      best = std::max(best, std::reduce(&counts[base], &counts[base + 7]));
    within_seven += best / static_cast<double>(values.size());
  }
  EXPECT_GE(Entropy(exponents), 2.96);
  EXPECT_GE(given_channel, 2.49);
  EXPECT_GE(Entropy(mantissas), 10.89 - 2.96);
  // Three bits for an exponent, and a byte more for each that is outside its channel's best seven.
  const double ratio = 16 / (11 + 8 * (1 - within_seven));
  EXPECT_LE(ratio, 1.427);
  EXPECT_GE(ratio, 1.41);
}

TEST(StateBytes, EveryChunkPacksToTheShareThatTheIdealLruIsGiven) {
  const Tape tape(8 << 20, 256 << 10, Tape::Kind::kState);
  bench::Setup setup;
  setup.set_packed_share(pack::kPackedShare);
  for (uint64_t id = 0; id < 100; ++id) {
    const ConstPieces chunk = {tape.Chunk(id, 256 << 10)};
    std::vector<std::byte> stored(pack::PackedBytes(kStateLayout, SizeOf(chunk)).value());
    EXPECT_TRUE(pack::LooksLikeState(kStateLayout, chunk) && pack::Pack(kStateLayout, chunk, stored));
    setup.set_capacity_bytes(stored.size());
    EXPECT_EQ(CacheBytes(setup), SizeOf(chunk));
  }
}

TEST(StateBytes, AWrongByteOrAnotherChunkIsNoticed) {
  const Tape tape(1 << 20, 100, Tape::Kind::kState);
  const auto copy_of = [&](uint64_t id) {
    return std::vector(tape.Chunk(id, 100).begin(), tape.Chunk(id, 100).end());
  };
  std::vector<std::byte> right = copy_of(7), wrong = copy_of(7), other = copy_of(8);
  wrong[50] ^= std::byte{1};
  EXPECT_TRUE(tape.CheckAndSpoil(7, right));
  EXPECT_FALSE(tape.CheckAndSpoil(7, right));
  EXPECT_FALSE(tape.CheckAndSpoil(7, wrong));
  EXPECT_FALSE(tape.CheckAndSpoil(7, other));
}

}  // namespace
}  // namespace kvtarn::bench
