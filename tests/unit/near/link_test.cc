// A rank's and a keeper's ends of one link, on real sockets.
#include "near/link.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <malloc.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <asio/write.hpp>
#include <numeric>

#include "base/random.h"
#include "near/shared_memory.h"

namespace kvtarn::near {
namespace {

// One end, and what it has received.
struct End {
  net::Task<void> Receive() {
    const auto deliver = [this](std::span<const Note> notes) {
      for (const Note& note : notes) heard.push_back(note.offset);
    };
    co_await link->ReceiveAll(deliver);
    ended = true;
  }

  std::shared_ptr<Link> link;
  std::vector<uint64_t> heard;
  bool ended = false;
};

class LinkTest : public testing::Test {
 protected:
  void Start(End& end, Local::socket socket) {
    end.link = std::make_shared<Link>(std::move(socket));
    net::Spawn(io_, end.Receive());
  }
  void StartBoth() {
    Start(rank_, Adopt(io_.get_executor(), Connect(place_)));
    Start(keeper_, acceptor_.accept());
  }
  void Settle() {
    for (io_.restart(); io_.poll() > 0;) continue;
  }

  asio::io_context io_;
  const std::string place_ = '\0' + std::to_string(FreshSeed());
  Local::acceptor acceptor_{io_, Local::endpoint(place_)};
  End rank_, keeper_, third_;
};

TEST_F(LinkTest, NotesArriveWholeHoweverTheirBytesAreCut) {
  Local::socket sender = Adopt(io_.get_executor(), Connect(place_));
  Start(keeper_, acceptor_.accept());
  std::vector<uint64_t> numbers(20'000);
  std::iota(numbers.begin(), numbers.end(), 1);
  std::vector<Note> notes;
  for (const uint64_t number : numbers) notes.push_back({.offset = number});
  Random random(1);
  for (asio::const_buffer rest = asio::buffer(notes); rest.size() > 0; Settle())
    rest += asio::write(sender, asio::buffer(rest, 1 + random.Below(1 << random.Below(16))));
  EXPECT_EQ(keeper_.heard, numbers);
}

// A node's 4,096 then take half of what it may have beside its memory, at most.
TEST_F(LinkTest, AnIdleOneTakesLittleMemory) {
  const auto allocated_bytes = [] { return mallinfo2().uordblks + mallinfo2().hblkhd; };
  StartBoth();
  Settle();
  const size_t before = allocated_bytes();
  Local::socket idle = Adopt(io_.get_executor(), Connect(place_));
  Start(third_, acceptor_.accept());
  Settle();
  EXPECT_LE(allocated_bytes(), before + (16 << 10));
}

TEST_F(LinkTest, AKeeperHearsADismissedRankUntilItHangsUp) {
  StartBoth();
  keeper_.link->Dismiss();
  Settle();
  rank_.link->Send(std::array{Note{.offset = 7}});
  Settle();
  EXPECT_TRUE(rank_.ended && !keeper_.ended);
  EXPECT_EQ(keeper_.heard, std::vector<uint64_t>{7});
  rank_.link.reset();
  Settle();
  EXPECT_TRUE(keeper_.ended);
}

TEST_F(LinkTest, AKeeperHearsARankThatHasStoppedReceiving) {
  StartBoth();
  Settle();
  rank_.link->StopReceiving();
  keeper_.link->Send(std::array{Note{}});
  rank_.link->Send(std::array{Note{.offset = 7}});
  Settle();
  EXPECT_TRUE(rank_.ended && !keeper_.ended);
  EXPECT_EQ(keeper_.heard, std::vector<uint64_t>{7});
}

TEST_F(LinkTest, AKeeperHangsUpOnAnEndedProcessWhoseSocketLivesOn) {
  const net::Fd shared(socket(AF_UNIX, SOCK_STREAM, 0));
  const Local::endpoint endpoint(place_);
  const pid_t child = fork();
  if (child == 0) _exit(connect(shared.get(), endpoint.data(), endpoint.size()) == 0 ? pause() : 1);
  Start(keeper_, acceptor_.accept());
  keeper_.link->HangUpIfOrphaned();
  Settle();
  EXPECT_FALSE(keeper_.ended);

  kill(child, SIGKILL);
  siginfo_t end{};
  waitid(P_PID, child, &end, WEXITED | WNOWAIT);
  keeper_.link->HangUpIfOrphaned();
  Settle();
  EXPECT_TRUE(keeper_.ended);
  waitpid(child, nullptr, 0);
}

TEST_F(LinkTest, AForkedChildHasNoSocketOrRegionButKeepsWhatTookTheirNumbers) {
  const int reused = NewSocket().get();
  const net::Fd other(open("/dev/null", O_RDONLY));
  ASSERT_EQ(other.get(), reused);
  const net::Fd connection = Connect(place_);
  const auto memory = *SharedMemory::Create(1 << 20);
  const auto is_open = [](const net::Fd& file) { return fcntl(file.get(), F_GETFD) >= 0; };
  const pid_t child = fork();
  if (child == 0) _exit(is_open(other) && !is_open(connection) && !is_open(memory->file()) ? 0 : 1);
  int status = -1;
  waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);
  EXPECT_TRUE(is_open(connection) && is_open(memory->file()));
}

}  // namespace
}  // namespace kvtarn::near
