#include <map>
#include <set>

#include "bench/stats.h"
#include "bench/storm/storm.h"

namespace kvtarn::bench {
namespace {

// What the writers were told of one chunk, and whose bytes they then read.
struct Chunk {
  std::map<PutResult, std::set<uint32_t>> told;
  std::set<uint32_t> authors;

  // A writer that was told `exists` or `refused` is never seen. One that was killed was told nothing.
  bool Consistent() {
    std::set<uint32_t> winners = authors;
    winners.insert(told[PutResult::kStored].begin(), told[PutResult::kStored].end());
    return winners.size() <= 1 && std::ranges::none_of(authors, [&](uint32_t author) {
             return told[PutResult::kExists].contains(author) || told[PutResult::kRefused].contains(author);
           });
  }
};

}  // namespace

Report Summarize(const StormRecord& record) {
  const StormSetup& setup = record.setup();
  std::map<uint32_t, Chunk> chunks;
  std::map<std::string, uint64_t> puts = {{"stored", 0}, {"exists", 0}, {"refused", 0}, {"unknown", 0}};
  std::map<Writer::Reading, uint64_t> readings;
  std::vector<double> publishes_ms;
  uint64_t short_lookups = 0;
  for (const Writer& writer : record.writers()) {
    for (int i = 0; i < writer.puts_size(); ++i) {
      const auto result = static_cast<PutResult>(writer.puts(i) % puts.size());
      chunks[i].told[result].insert(writer.number());
      ++puts[std::string(ToString(result))];
    }
    if (writer.reading() == Writer::RIGHT) chunks[writer.chunk_read()].authors.insert(writer.author());
    ++readings[writer.reading()];
    if (writer.chunks_found() < setup.chunks()) ++short_lookups;
    publishes_ms.push_back(writer.publish_ms());
  }

  uint64_t stored_once = 0, inconsistent = 0;
  for (auto& [index, chunk] : chunks) {
    if (chunk.told[PutResult::kStored].size() == 1) ++stored_once;
    if (!chunk.Consistent()) ++inconsistent;
  }
  const double winners_bytes =
      static_cast<double>(setup.chunks()) * setup.chunk_bytes() * record.redundancy();
  return {{"setup",
           {{"writers", setup.writers()},
            {"machines", setup.parts()},
            {"chunks", setup.chunks()},
            {"chunk_bytes", setup.chunk_bytes()},
            {"replicas", setup.replicas()}}},
          {"promises_kept", inconsistent == 0 && readings[Writer::WRONG] == 0},
          {"writers",
           {{"finished", record.writers_size()},
            {"killed", record.killed_size()},
            {"unheard", setup.writers() - record.writers_size() - record.killed_size()}}},
          {"puts", puts},
          {"chunks_stored_once", stored_once},
          {"publish_ms", Percentiles(publishes_ms)},
          {"next_get",
           {{"hits", readings[Writer::RIGHT]},
            {"misses", readings[Writer::MISSED]},
            {"wrong", readings[Writer::WRONG]},
            {"short_lookups", short_lookups}}},
          {"bytes_received", record.bytes_received()},
          {"times_winners_bytes", Figure(Ratio(static_cast<double>(record.bytes_received()), winners_bytes))},
          {"space_back_ms", Figure(record.space_back_ms())}};
}

}  // namespace kvtarn::bench
