#include "peer/order/ledger_file.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>
#include <future>
#include <thread>

namespace kvtarn {
namespace {

LedgerEntry Entry(uint64_t backlog_bytes) { return {.use = {.backlog_bytes = backlog_bytes}}; }

TEST(LedgerFile, EachProcessReadsTheOthersEntriesForOneDirection) {
  const std::string path = testing::TempDir() + "ledger-" + std::to_string(getpid());
  const auto writer = OpenLinkLedger(path);
  const auto reader = OpenLinkLedger(path);
  std::vector<LedgerEntry> entries;
  const auto sees_it = [&](LinkLedger& ledger, Direction direction) {
    ledger.Read(direction, entries);
    return std::ranges::count(entries, Entry(7)) == 1;
  };
  writer->Write(Direction::kInbound, Entry(7));
  for (int i = 0; i < 60'000 && !sees_it(*reader, Direction::kInbound); ++i) std::this_thread::sleep_for(1ms);
  EXPECT_TRUE(sees_it(*reader, Direction::kInbound));
  EXPECT_FALSE(sees_it(*reader, Direction::kOutbound));
  EXPECT_FALSE(sees_it(*writer, Direction::kInbound));
  std::filesystem::resize_file(path + "-inbound", 3);
  EXPECT_FALSE(sees_it(*reader, Direction::kInbound));
  for (const char* ending : {"-inbound", "-outbound"}) std::filesystem::remove(path + ending);
}

struct Stall {
  std::promise<void> began;
  std::promise<void> may_end;
  std::promise<uint64_t> second_entry;
  std::promise<void> destroyed;
};

// Its first write lasts until the test lets it end, as when another user holds the file's lock.
class StallingLedger final : public LinkLedger {
 public:
  explicit StallingLedger(std::shared_ptr<Stall> stall) : stall_(std::move(stall)) {}
  ~StallingLedger() override { stall_->destroyed.set_value(); }

  void Write(Direction /*direction*/, const LedgerEntry& entry) override {
    if (writes_++ > 0) return stall_->second_entry.set_value(entry.use.backlog_bytes);
    stall_->began.set_value();
    stall_->may_end.get_future().wait();
  }
  void Read(Direction /*direction*/, std::vector<LedgerEntry>& entries) override { entries = {Entry(9)}; }

 private:
  std::shared_ptr<Stall> stall_;
  int writes_ = 0;
};

TEST(WritingThread, AWriteThatStallsHoldsUpNobodyAndIsFollowedByTheLatestEntry) {
  const auto stall = std::make_shared<Stall>();
  const auto ledger = WithWritingThread(std::make_unique<StallingLedger>(stall));
  ledger->Write(Direction::kInbound, Entry(1));
  stall->began.get_future().wait();
  ledger->Write(Direction::kInbound, Entry(2));
  ledger->Write(Direction::kInbound, Entry(3));
  std::vector<LedgerEntry> entries;
  ledger->Read(Direction::kInbound, entries);
  EXPECT_EQ(entries.size(), 1);
  stall->may_end.set_value();
  EXPECT_EQ(stall->second_entry.get_future().get(), 3);
}

TEST(WritingThread, ClosingDoesNotWaitForAWrite) {
  const auto stall = std::make_shared<Stall>();
  {
    const auto ledger = WithWritingThread(std::make_unique<StallingLedger>(stall));
    ledger->Write(Direction::kOutbound, Entry(1));
    stall->began.get_future().wait();
  }
  stall->may_end.set_value();
  stall->destroyed.get_future().wait();
}

}  // namespace
}  // namespace kvtarn
