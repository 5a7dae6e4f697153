// The fixture of the endpoint's tests.
#pragma once

#include <gtest/gtest.h>

#include "base/random.h"
#include "unit/peer/flows/fake_store.h"
#include "unit/peer/flows/wires.h"

namespace kvtarn {

class BackToBack : public testing::Test {
 protected:
  using Bytes = std::vector<std::byte>;
  static constexpr uint32_t kLarge = 4 * kBlockBytes + 5;

  // A transfer, and the memory of its first part.
  struct Started {
    std::optional<wire::TransferStatus> status() const {
      return results.empty() ? std::nullopt : std::optional(results.front().status);
    }

    Bytes bytes;
    TransferId id{};
    std::vector<PartResult> results = {};
  };

  Bytes Noise(size_t size) {
    Bytes bytes(size);
    for (std::byte& byte : bytes) byte = static_cast<std::byte>(random_.Next() | 1);
    return bytes;
  }

  Started& Start(Transfer transfer, Bytes bytes = {}) {
    Started& started = started_.emplace_back(Started{std::move(bytes)});
    transfer.job = {.id = started_.size(),
                    .kind = transfer.writes.empty() ? wire::Job::RESTORE : wire::Job::PUT,
                    .began_at = wires_->now,
                    .lacking_bytes = started.bytes.size()};
    started.id = caller().Start(std::move(transfer), [&started](Instant, std::vector<PartResult> results) {
      EXPECT_TRUE(started.results.empty());
      started.results = std::move(results);
    });
    return started;
  }

  static ReadPart ReadOf(uint64_t replica, std::span<std::byte> into) {
    ReadPart part{.into = {into.first(into.size() / 3), into.subspan(into.size() / 3)}};
    part.request.set_replica(replica);
    part.request.set_length(into.size());
    return part;
  }

  static WritePart WriteOf(uint64_t replica, std::span<const std::byte> from) {
    WritePart part{.from = {from.first(from.size() / 3), from.subspan(from.size() / 3)}};
    part.request.mutable_target()->set_replica(replica);
    part.request.mutable_object()->set_size_bytes(from.size());
    return part;
  }

  // A replica is named by its size.
  Started& Read(uint32_t size, const Address& node = "a") {
    if (!store_.replicas.contains(size)) store_.replicas[size] = Noise(size);
    Bytes bytes(size);
    Transfer transfer{.node = node, .reads = {ReadOf(size, bytes)}};
    return Start(std::move(transfer), std::move(bytes));
  }

  Started& Write(uint32_t size, const Address& node = "a") {
    Bytes bytes = Noise(size);
    Transfer transfer{.node = node, .writes = {WriteOf(size, bytes)}};
    return Start(std::move(transfer), std::move(bytes));
  }

  void ExpectWhole(const Started& started) {
    ASSERT_EQ(started.status(), wire::OK);
    EXPECT_TRUE(started.bytes == store_.replicas[started.bytes.size()]);
    EXPECT_EQ(started.results[0].sum, PayloadSum({started.bytes}));
  }

  // Returns the caller's end of an idle connection.
  Plug& Connect() {
    Read(1);
    wires_->Run();
    return wires_->caller.plugs().back();
  }

  Endpoint& caller() { return wires_->caller.endpoint(); }

  Random random_{1};
  FakeStore store_;
  std::deque<Started> started_;
  std::optional<Wires> wires_{std::in_place, store_};
};

}  // namespace kvtarn
