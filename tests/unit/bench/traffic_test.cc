// Traces, generated workloads, and what an ideal LRU makes of them.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <sstream>

#include "bench/replay/ideal_lru.h"
#include "bench/replay/workload.h"
#include "bench/stats.h"

namespace kvtarn::bench {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr uint64_t kCacheBytes = 16'000'000'000;

absl::StatusOr<Trace> Read(const std::string& text) {
  std::istringstream lines(text);
  return ReadTrace(lines, 99);
}

std::string Text(const Trace& trace) {
  std::ostringstream lines;
  WriteTrace(trace, lines);
  return lines.str();
}

TEST(Trace, ReadsOptionalFieldsAndIgnoresOthers) {
  const auto trace = Read(R"({"timestamp": 1000, "hash_ids": [7, -8], "input_length": 5}

{"timestamp": 1250.5, "hash_ids": [7], "client": 3, "chunk_bytes": 16})");
  ASSERT_TRUE(trace.ok());
  EXPECT_EQ(Text(*trace), R"({"timestamp": 0.000, "hash_ids": [7, 18446744073709551608], "chunk_bytes": 99}
{"timestamp": 250.500, "hash_ids": [7], "chunk_bytes": 16, "client": 3}
)");
}

TEST(Trace, SaysWhichLineIsBadAndWhy) {
  const std::pair<std::string, std::string> cases[] = {
      {R"({"timestamp": 5, "hash_ids": [1)", "not a JSON object"},
      {R"([1, 2])", "not a JSON object"},
      {R"({"hash_ids": [1]})", "\"timestamp\" must"},
      {R"({"timestamp": 1e300, "hash_ids": [1]})", "\"timestamp\" must"},
      {R"({"timestamp": 4, "hash_ids": [1]})", "\"timestamp\" goes back"},
      {R"({"timestamp": 5})", "\"hash_ids\" must"},
      {R"({"timestamp": 5, "hash_ids": ["a"]})", "\"hash_ids\" must"},
      {R"({"timestamp": 5, "hash_ids": [1], "chunk_bytes": 0})", "\"chunk_bytes\" must"},
      {R"({"timestamp": 5, "hash_ids": [1], "chunk_bytes": 268435457})", "\"chunk_bytes\" must"},
      {R"({"timestamp": 5, "hash_ids": [1], "client": -1})", "\"client\" must"},
  };
  for (const auto& [line, complaint] : cases) {
    const auto trace = Read("{\"timestamp\": 5, \"hash_ids\": [1]}\n" + line);
    EXPECT_THAT(std::string(trace.status().message()), HasSubstr("line 2: " + complaint)) << line;
  }
  EXPECT_FALSE(Read("\n").ok());
}

TEST(Trace, ASurgeMultipliesTheLoadOfTheMiddleFifthOnly) {
  Trace trace;
  for (int i = 0; i <= 1400; ++i) trace.push_back({.arrival = i * 1ms, .ids = {1}, .chunk_bytes = 1'000'000});
  Pace(trace, 0.8);
  Surge(trace, 3);
  for (int fifth = 0; fifth < 5; ++fifth) {
    const auto count =
        std::ranges::count_if(trace, [&](const Request& r) { return r.arrival / 2s == fifth; });
    EXPECT_NEAR(count, fifth == 2 ? 600 : 200, 3) << fifth;
  }
}

TEST(IdealLru, HitsOnlyAfterThePublishDelayAndEvictsTailsFirst) {
  const Trace trace = {{0ms, {1, 2, 3}, 10}, {199ms, {1}, 10},       {200ms, {1, 2, 3}, 10},
                       {500ms, {4}, 10},     {700ms, {1, 2, 3}, 10}, {701ms, {9, 4}, 10}};
  EXPECT_THAT(IdealPrefixes(trace, 30), ElementsAre(0, 0, 3, 0, 2, 0));
}

TEST(Workload, ASeedDecidesTheTraffic) {
  const auto text = [](uint64_t seed) {
    return Text(Generate(Workload::kMix, seed, kCacheBytes, kCacheBytes));
  };
  EXPECT_EQ(text(1), text(1));
  EXPECT_NE(text(1), text(2));
}

TEST(Workload, EveryKindIsNeitherTrivialNorHopeless) {
  for (const auto& [name, workload] : WorkloadsByName()) {
    SCOPED_TRACE(name);
    Trace trace = Generate(workload, 1, kCacheBytes, 60.0 * kCacheBytes);
    Pace(trace, 100);
    EXPECT_NEAR(ToSeconds(trace.back().arrival), 76.8, 0.1);
    const auto hit_rate = [&](uint64_t cache_bytes) {
      const std::vector<uint32_t> prefixes = IdealPrefixes(trace, cache_bytes);
      double bytes = 0;
      for (size_t i = 0; i < trace.size(); ++i) bytes += 1.0 * prefixes[i] * trace[i].chunk_bytes;
      return bytes / static_cast<double>(OfferedBytes(trace));
    };
    EXPECT_GT(hit_rate(kCacheBytes), 0.25);
    EXPECT_GT(hit_rate(100 * kCacheBytes), hit_rate(kCacheBytes) + 0.02) << "eviction must matter";
    for (const Request& request : trace) {
      ASSERT_TRUE(request.chunk_bytes >= 4'000'000 && request.chunk_bytes <= 40'000'000);
      ASSERT_LE(request.size_bytes(), 800'000'000);
    }
  }
}

}  // namespace
}  // namespace kvtarn::bench
