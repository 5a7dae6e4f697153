// A node's store that is only a map of replicas, and counts what the endpoint holds.
#pragma once

#include <map>

#include "peer/store.h"

namespace kvtarn {

struct FakeStore final : Store {
  // Keeps one of the counts below.
  class Counted {
   public:
    explicit Counted(int& count) : count_(++count) {}
    Counted(const Counted&) = delete;
    ~Counted() { --count_; }

   private:
    int& count_;
  };

  struct FakeHold final : Hold {
    explicit FakeHold(FakeStore& owner) : store(owner) {}
    void Expose() override { ++store.exposed; }
    bool Recalled(Instant /*now*/) const override { return store.recalls; }

    FakeStore& store;
    Counted counted{store.holds};
  };

  struct FakeSource final : Source {
    FakeSource(FakeStore& owner, wire::Read read) : store(owner), request(std::move(read)) {}

    Slice Next(Instant /*now*/, uint64_t most) override {
      const auto found = store.replicas.find(request.replica());
      if (found == store.replicas.end() ||
          uint64_t{request.offset()} + request.length() > found->second.size())
        return {.status = wire::NO_REPLICA};
      if (next >= store.readable_bytes) return {.status = store.beyond, .awaits_source = store.awaits_source};
      const auto bytes = std::span(found->second).subspan(next, std::min(most, store.readable_bytes - next));
      next += bytes.size();
      return {.bytes = {bytes},
              .hold = std::make_unique<FakeHold>(store),
              .stored_sum = {.low = request.replica()},
              .lendable = true,
              .scarce = store.scarce};
    }

    FakeStore& store;
    wire::Read request;
    uint64_t next = request.offset();
    Counted counted{store.sources};
  };

  struct FakeSpace final : Space {
    FakeSpace(FakeStore& owner, const wire::Write& write)
        : store(owner), replica(write.target().replica()), memory(write.object().size_bytes()) {}

    State state() const override { return store.space_state; }
    Pieces bytes() const override { return {memory}; }
    void Advanced(Instant now) override { store.advanced_at = now; }
    wire::End Seal(const Checksum& received_sum, const Checksum& writers_sum) override {
      wire::End end;
      end.set_status(received_sum == writers_sum ? wire::OK : wire::DAMAGED);
      end.set_session(kSession);
      if (received_sum == writers_sum) store.replicas.emplace(replica, memory);
      return end;
    }

    FakeStore& store;
    uint64_t replica;
    mutable std::vector<std::byte> memory;
    Counted counted{store.spaces};
  };

  std::unique_ptr<Source> OpenRead(Instant /*now*/, const wire::Read& request, const Visitor& /*reader*/,
                                   Wake wake) override {
    wakes.push_back(std::move(wake));
    return std::make_unique<FakeSource>(*this, request);
  }
  std::unique_ptr<Space> BeginWrite(Instant /*now*/, const wire::Write& request, const Visitor& /*writer*/,
                                    Wake wake) override {
    if (request.target().replica() == refused) return nullptr;
    wakes.push_back(std::move(wake));
    return std::make_unique<FakeSpace>(*this, request);
  }
  std::optional<uint64_t> BytesOf(const wire::Write& request) const override {
    return request.object().size_bytes();
  }
  void Answer(Instant /*now*/, const wire::NodeMessage& /*request*/, wire::NodeMessage& answer) override {
    answer.mutable_node_status();
  }
  void CountPayload(uint64_t /*bytes_sent*/, uint64_t /*bytes_received*/) override {}
  void TimeRead(Duration /*took*/) override {}
  void TimeWrite(Duration /*took*/) override {}

  void WakeAll() const {
    for (const Wake& wake : wakes) wake();
  }

  static constexpr uint64_t kSession = 7;

  std::map<uint64_t, std::vector<std::byte>> replicas;
  // A read that has come so far gets `beyond`, and no bytes.
  uint64_t readable_bytes = UINT64_MAX;
  wire::TransferStatus beyond = wire::OK;
  bool awaits_source = false;
  bool scarce = false;
  bool recalls = false;
  Space::State space_state = Space::State::kOpen;
  std::optional<uint64_t> refused;  // This replica gets no space.

  std::vector<Wake> wakes;
  int sources = 0;
  int spaces = 0;
  int holds = 0;
  int exposed = 0;
  Instant advanced_at;
};

}  // namespace kvtarn
