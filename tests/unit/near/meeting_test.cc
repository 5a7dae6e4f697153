// A client and a node's side of their meeting, on real sockets.
#include "near/meeting.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <asio/use_awaitable.hpp>

#include "base/random.h"
#include "near/shared_memory.h"

namespace kvtarn::near {
namespace {

class MeetingTest : public testing::Test {
 protected:
  // A node of `pool` that listens in the place of this test's pool.
  net::Task<void> Host(PoolId pool, std::vector<std::string> tokens, bool has_region) {
    Local::socket socket = co_await acceptor_.async_accept(asio::use_awaitable);
    guest_ = co_await GreetCaller(std::move(socket), pool, std::move(tokens));
    if (guest_) guest_->Answer(has_region ? &memory_->file() : nullptr);
  }

  // Takes any caller's word, and hands it a region.
  net::Task<void> Impostor() {
    Local::socket socket = co_await acceptor_.async_accept(asio::use_awaitable);
    std::string bytes(32, 'x');
    socket.send(asio::buffer(bytes));
    co_await socket.async_wait(Local::socket::wait_read, asio::use_awaitable);
    Link link(std::move(socket));
    Guest guest;
    guest.letterbox = co_await link.ReceiveFile();
    EXPECT_TRUE(guest.Answer(&memory_->file()));
  }

  net::Task<void> Call(std::string token) {
    met_ = co_await MeetNode(pool_, "", Credential::Parse(token), 7);
  }

  absl::StatusCode Meet(net::Task<void> host, const std::string& token) {
    net::Spawn(io_, std::move(host));
    net::Spawn(io_, Call(token));
    io_.restart();
    io_.run();
    return met_.status().code();
  }

  asio::io_context io_;
  const PoolId pool_{FreshSeed()};
  Local::acceptor acceptor_{io_, Local::endpoint(MeetingPlaces(pool_, "").front())};
  const std::unique_ptr<SharedMemory> memory_ = *SharedMemory::Create(1 << 20);
  const std::string narrow_ = Credential::Derive("old", "read\nchat").ToToken();
  std::optional<Guest> guest_;
  absl::StatusOr<Met> met_;
};

using enum absl::StatusCode;

TEST_F(MeetingTest, ATokenOfAnyOfThePoolsGetsTheRegion) {
  ASSERT_EQ(Meet(Host(pool_, {"new", "old"}, true), narrow_), kOk);
  EXPECT_TRUE(SharedMemory::Open(std::move(met_->region)).ok());
  EXPECT_EQ(guest_->pool_token, "old");
  EXPECT_EQ(guest_->credential.scope, "read\nchat");
  EXPECT_EQ(guest_->least_bytes, 7);
  EXPECT_EQ(Meet(Host(pool_, {}, true), ""), kOk);
}

TEST_F(MeetingTest, AWrongTokenOrAnotherPoolGetsNothing) {
  const std::string widened = Credential{"write\nchat", Credential::Parse(narrow_).secret}.ToToken();
  for (const std::string& token : {std::string("other"), std::string(), widened}) {
    EXPECT_EQ(Meet(Host(pool_, {"old"}, true), token), kUnavailable);
    EXPECT_FALSE(guest_);
  }
  EXPECT_EQ(Meet(Host(PoolId{1}, {"old"}, true), "old"), kUnavailable);
  EXPECT_EQ(Meet(Host(pool_, {}, true), narrow_), kUnavailable);
}

TEST_F(MeetingTest, ARegionIsNotTakenFromAnImpostor) {
  EXPECT_EQ(Meet(Impostor(), "old"), kPermissionDenied);
}

TEST_F(MeetingTest, ANodeThatHasNoRegionIsAsGoodAsNone) {
  EXPECT_EQ(Meet(Host(pool_, {"old"}, false), "old"), kNotFound);
}

}  // namespace
}  // namespace kvtarn::near
