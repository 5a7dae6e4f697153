#include "peer/posting_thread.h"

#include <gtest/gtest.h>

#include <future>

namespace kvtarn {
namespace {

// Its first write lasts until the test lets it end, as when another user holds the file's lock.
struct Stall {
  std::promise<void> began, may_end;
  std::promise<uint64_t> second_notice;
  std::promise<void> destroyed;
};

class StallingBoard : public NoticeBoard {
 public:
  explicit StallingBoard(std::shared_ptr<Stall> stall) : stall_(std::move(stall)) {}
  ~StallingBoard() override { stall_->destroyed.set_value(); }

  void Post(const LinkNotice& notice) override {
    if (posts_++ > 0) return stall_->second_notice.set_value(notice.waiting_bytes);
    stall_->began.set_value();
    stall_->may_end.get_future().wait();
  }
  std::vector<LinkNotice> Read() override { return {LinkNotice{}}; }

 private:
  std::shared_ptr<Stall> stall_;
  int posts_ = 0;
};

TEST(PostingThread, AWriteThatStallsHoldsUpNobodyAndIsFollowedByTheLatestNotice) {
  const auto stall = std::make_shared<Stall>();
  PostingThread board(std::make_unique<StallingBoard>(stall));
  board.Post({.waiting_bytes = 1});
  stall->began.get_future().wait();
  board.Post({.waiting_bytes = 2});
  board.Post({.waiting_bytes = 3});
  EXPECT_EQ(board.Read().size(), 1);
  stall->may_end.set_value();
  EXPECT_EQ(stall->second_notice.get_future().get(), 3);
}

TEST(PostingThread, ClosingDoesNotWaitForAWrite) {
  const auto stall = std::make_shared<Stall>();
  {
    PostingThread board(std::make_unique<StallingBoard>(stall));
    board.Post({});
    stall->began.get_future().wait();
  }
  stall->may_end.set_value();
  stall->destroyed.get_future().wait();
}

}  // namespace
}  // namespace kvtarn
