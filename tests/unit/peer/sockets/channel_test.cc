// A connection's reader and writer, on real sockets.
#include "peer/sockets/channel.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include "peer/limits.h"
#include "wire/frame.h"

namespace kvtarn {
namespace {

class Appender final : public Intake {
 public:
  Appender(std::string& text, uint64_t bytes) : text_(text), left_(bytes) {}
  uint64_t left() const override { return left_; }
  void Take(std::span<const std::byte> bytes) override {
    text_.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
    left_ -= bytes.size();
  }

 private:
  std::string& text_;
  uint64_t left_;
};

struct Transcript final : FrameReader::Listener {
  bool Receive(wire::NodeMessage& frame, size_t /*bytes*/, std::unique_ptr<Intake>& intake) override {
    text += "<" + std::to_string(frame.ping()) + ">";
    if (frame.data_size() > 0) intake = std::make_unique<Appender>(text, frame.data(0).length());
    return true;
  }
  bool Landed(std::unique_ptr<Intake>) override {
    text += ".";
    return true;
  }

  std::string text;
};

// Offers whatever `source` then views, as a parcel does whose flow may be stopped.
class Loan final : public Parcel {
 public:
  Loan(const std::string_view& source, Lending lending)
      : source_(source), lending_(lending), left_(source.size()) {}
  uint64_t left() const override { return left_; }
  ssize_t SendSome(Sink sink) override {
    const std::span<const std::byte> rest = std::as_bytes(std::span(source_)).last(left_);
    const size_t head = std::min<size_t>(rest.size(), 10'001);
    const std::array pieces{rest.first(head), rest.subspan(head)};
    const ssize_t sent = sink({.pieces = pieces, .lending = lending_});
    left_ -= std::max<ssize_t>(sent, 0);
    return sent;
  }

 private:
  const std::string_view& source_;
  Lending lending_;
  uint64_t left_;
};

std::string Frame(uint64_t ping, const std::string& payload) {
  wire::NodeMessage frame;
  frame.set_ping(ping);
  if (!payload.empty()) frame.add_data()->set_length(payload.size());
  std::string bytes;
  wire::AppendFrame(frame, bytes);
  return bytes + payload;
}

class ChannelTest : public testing::Test {
 protected:
  ChannelTest() {
    std::array<int, 2> ends{};
    socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data());
    channel_.stream = std::make_shared<net::Stream>(io_, net::Fd(ends[0]));
    peer_ = net::Fd(ends[1]);
  }

  FrameReader::Outcome Feed(std::string_view bytes) {
    EXPECT_EQ(send(peer_.get(), bytes.data(), bytes.size(), 0), std::ssize(bytes));
    return channel_.reader.ReadSome(*channel_.stream, *scratch_, heard_);
  }

  std::string Drain() {
    std::string bytes(8 << 20, '\0');
    bytes.resize(std::max<ssize_t>(recv(peer_.get(), bytes.data(), bytes.size(), 0), 0));
    return bytes;
  }

  asio::io_context io_;
  Channel channel_;
  net::Fd peer_;
  std::unique_ptr<FrameReader::Scratch> scratch_ = std::make_unique<FrameReader::Scratch>();
  Transcript heard_;
};

TEST_F(ChannelTest, ReadsTheSameFramesHoweverTheBytesAreSplit) {
  const std::string bytes = Frame(1, "") + Frame(2, "payload") + Frame(0, "") + Frame(3, "x");
  for (size_t step = 1; step <= bytes.size(); ++step) {
    for (size_t at = 0; at < bytes.size(); at += step) Feed(bytes.substr(at, step));
    EXPECT_EQ(std::exchange(heard_.text, {}), "<1><2>payload.<0><3>x.") << step;
  }
}

TEST_F(ChannelTest, IsStalledOnlyInMidFrame) {
  const std::string bytes = Frame(1, "payload");
  for (size_t at = 0; at < bytes.size(); ++at) {
    Feed(bytes.substr(at, 1));
    EXPECT_EQ(channel_.reader.stalled_since() == kNever, at + 1 == bytes.size()) << at;
  }
}

TEST_F(ChannelTest, EndsAtTheLengthOfAHeaderThatIsTooLong) {
  const uint32_t length = kMostHeaderBytes + 1;
  const std::string_view bytes(reinterpret_cast<const char*>(&length), sizeof length);
  EXPECT_EQ(Feed(bytes.substr(0, 3)), FrameReader::Outcome::kDrained);
  EXPECT_EQ(Feed(bytes.substr(3)), FrameReader::Outcome::kEnded);
}

TEST_F(ChannelTest, SendsNoByteThatAFullSocketRefusedAndTheParcelThenWithdrew) {
  net::Lender lender;
  for (const Lending lending : {Lending::kWholePages, Lending::kAll, Lending::kWholePages}) {
    std::string before(4 << 20, 0);
    for (size_t i = 0; i < before.size(); ++i) before[i] = static_cast<char>(i % 97);
    const std::string after(before.size(), 'b');
    std::string_view source = before;
    channel_.writer.Add(std::make_unique<Loan>(source, lending));
    const size_t taken = channel_.writer.WriteSome(*channel_.stream, &lender, UINT64_MAX);
    ASSERT_LT(taken, before.size());
    EXPECT_NE(channel_.writer.stalled_since(), kNever);

    source = after;
    std::string arrived = Drain();
    while (channel_.writer.WriteSome(*channel_.stream, &lender, UINT64_MAX) > 0) arrived += Drain();
    EXPECT_TRUE(arrived == before.substr(0, taken) + after.substr(taken));
    EXPECT_EQ(channel_.writer.TakeSent().size(), 1);
    EXPECT_EQ(channel_.writer.stalled_since(), kNever);
  }
}

}  // namespace
}  // namespace kvtarn
