// What a node says to the endpoint of a client or of another node: a sound node's frames, spoiled on their
// way. A transfer must end when it is cancelled, stay within its buffers, leave them alone afterwards, and
// report the true sum of the bytes that it says have moved.
#include "fuzz/talk.h"
#include "fuzz/target.h"
#include "unit/peer/flows/fake_store.h"

namespace kvtarn::fuzz {
namespace {

// Each piece is an allocation of its own, which is freed when its transfer ends. So the sanitizer sees a byte
// too many, or too late.
using Buffers = std::deque<std::vector<std::byte>>;

Pieces Allocate(FuzzedDataProvider& input, Buffers& buffers, uint32_t length) {
  const auto first = input.ConsumeIntegralInRange<size_t>(0, length);
  const auto filling = static_cast<std::byte>(buffers.size() + 1);
  return {buffers.emplace_back(first, filling), buffers.emplace_back(length - first, ~filling)};
}

void Judge(const Transfer& transfer, const std::vector<PartResult>& results) {
  KVTARN_CHECK(results.size() == transfer.result_count());
  const bool reads = transfer.writes.empty();
  for (size_t i = 0; i < results.size(); ++i) {
    const PartResult& result = results[i];
    const ConstPieces moved = reads ? AsConst(transfer.reads[i].into) : transfer.writes[i].from;
    const uint64_t offset = reads ? transfer.reads[i].request.offset() : 0;
    KVTARN_CHECK(wire::TransferStatus_IsValid(result.status));
    KVTARN_CHECK(result.bytes == SizeOf(moved) ||
                 (result.status != wire::OK && result.bytes < SizeOf(moved)));
    const Checksum sum = result.input_sums.empty() ? result.sum : result.input_sums.front();
    KVTARN_CHECK(sum == PayloadSum(Slice(moved, 0, result.bytes), offset));
  }
}

class Scene {
 public:
  explicit Scene(FuzzedDataProvider& input) : input_(input) {}

  void Play() {
    for (int count = 0; count < 100 && input_.remaining_bytes() > 0; ++count) {
      const int move = input_.ConsumeIntegralInRange(0, 15);
      if (started_.empty() || (move < 4 && started_.size() < 8)) Start();
      if (move == 14)
        caller_.endpoint().Cancel(started_[input_.ConsumeIntegralInRange<size_t>(0, started_.size() - 1)]);
      if (move == 15 && !caller_.plugs().empty()) caller_.plugs().back().closing = true;
      Run(PickPause(input_));
      for (size_t i = 0; i < caller_.plugs().size(); ++i) Pass(i);
    }
    for (const TransferId id : started_) caller_.endpoint().Cancel(id);
    Run({});
    KVTARN_CHECK(ended_ == started_.size());
    for (Plug& plug : node_.plugs()) plug.closing = true;
    Run({});
  }

 private:
  void Start() {
    const auto buffers = std::make_shared<Buffers>();
    Transfer transfer{.node = "node", .job = {.id = started_.size(), .began_at = now_}};
    const bool reads = input_.ConsumeIntegralInRange(0, 2) < 2;
    for (int parts = input_.ConsumeIntegralInRange(1, 4); parts > 0; --parts)
      reads ? AddRead(transfer, *buffers) : AddWrites(transfer, *buffers);
    started_.push_back(
        caller_.endpoint().Start(transfer, [=, this](Instant, const std::vector<PartResult>& results) {
          Judge(transfer, results);
          buffers->clear();
          ++ended_;
        }));
  }

  void AddRead(Transfer& transfer, Buffers& buffers) {
    const uint32_t length = PickSize(input_);
    ReadPart& part = transfer.reads.emplace_back(ReadPart{.into = Allocate(input_, buffers, length)});
    part.request.set_replica(++last_replica_);
    part.request.set_offset(input_.ConsumeIntegralInRange(0, 7) / 7 * kBlockBytes);
    part.request.set_length(length);
    part.request.set_relay(input_.ConsumeBool());
    part.on_bytes = [length](uint64_t bytes, const Checksum&) { KVTARN_CHECK(bytes <= length); };
    const auto stored = std::as_bytes(std::span(Noise(last_replica_, part.request.offset() + length)));
    if (input_.ConsumeIntegralInRange(0, 7) < 7)
      store_.replicas[last_replica_].assign(stored.begin(), stored.end());
  }

  // A whole copy, or two pieces and their parity.
  void AddWrites(Transfer& transfer, Buffers& buffers) {
    const uint32_t length = PickSize(input_);
    std::vector<WritePart> parts = {{.from = AsConst(Allocate(input_, buffers, length))}};
    if (input_.ConsumeBool()) {
      const auto stripe = parts[0].stripe = std::make_shared<StripeSums>();
      parts.push_back({.from = AsConst(Allocate(input_, buffers, length)), .stripe = stripe, .piece = 1});
      parts.push_back({.from = parts[0].from, .xor_with = {parts[1].from}, .stripe = stripe});
    }
    for (WritePart& part : parts) {
      part.request.mutable_object()->set_size_bytes(length);
      part.request.mutable_target()->set_replica(++last_replica_);
      transfer.writes.push_back(part);
    }
  }

  void Run(Duration pause) {
    now_ += pause;
    while (caller_.Step(now_, UINT64_MAX) || node_.Step(now_, UINT64_MAX)) continue;
  }

  // Carries what has been said on one connection.
  void Pass(size_t index) {
    Plug& near = caller_.plugs()[index];
    if (index == node_.plugs().size()) {
      node_.Accept(now_, store_, {});
      late_.emplace_back();
      if (!near.closing) caller_.endpoint().Connected(now_, near.id, false);
    }
    Plug& far = node_.plugs()[index];
    near.closing = far.closing = near.closing || near.closed || far.closed;
    far.input += std::exchange(near.output, {});

    std::string& talk = late_[index];
    std::string_view sound = far.output;
    for (wire::NodeMessage frame; Take(sound, frame);) {
      uint64_t payload_bytes = 0;
      for (const wire::Data& data : frame.data()) payload_bytes += data.length();
      Say(frame, input_, talk);
      talk += Take(sound, payload_bytes);
    }
    far.output.clear();

    // Now and then, either end stops in the middle of something.
    const int hitch = input_.ConsumeIntegralInRange(0, 7);
    const size_t passed = hitch == 7 ? input_.ConsumeIntegralInRange<size_t>(0, talk.size()) : talk.size();
    near.may_send = hitch == 6 ? PickSize(input_) : UINT64_MAX;
    near.bytes_per_read = PickReadBytes(input_, passed);
    near.input.append(talk, 0, passed);
    talk.erase(0, passed);
  }

  FuzzedDataProvider& input_;
  Instant now_ = Instant() + 2h;
  FakeStore store_;
  Side node_{{}};
  Side caller_{{}};
  std::vector<std::string> late_;  // For each connection, what has yet to reach the caller.
  std::vector<TransferId> started_;
  size_t ended_ = 0;
  uint64_t last_replica_ = 0;
};

}  // namespace

void Fuzz(std::string_view bytes) {
  FuzzedDataProvider input(reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size());
  Scene(input).Play();
}

}  // namespace kvtarn::fuzz
