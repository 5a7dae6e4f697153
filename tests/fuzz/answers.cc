// What a node answers to reads and writes, through the mover of a client or of another node. The transfer
// must end, stay within its buffers, and report the true sum of the bytes that it says have come.
#include <csignal>

#include "fuzz/parrot.h"
#include "fuzz/talk.h"
#include "fuzz/target.h"
#include "net/workers.h"
#include "peer/socket_mover.h"

namespace kvtarn::fuzz {
namespace {

struct Bystander final : Actor {
  void Receive(Instant, const Address&, const wire::Message&) override {}
  void Disconnected(Instant, const Address&) override {}
  Instant Poll(Instant) override { return kNever; }
};

std::vector<PartResult> Move(const Transfer& transfer) {
  Link link;
  net::Workers workers(1, net::Workers::Bursts::kLong);
  net::ActorLoop loop({});
  SocketMover mover(loop, workers, link, {}, 1);
  std::vector<PartResult> results;
  mover.Start(transfer, [&](Instant, std::vector<PartResult> reported) {
    results = std::move(reported);
    loop.Stop();
  });
  Bystander actor;
  loop.Run(actor);
  workers.Stop();
  return results;
}

// Each piece is an allocation of its own, so that the sanitizer sees a byte too many.
ReadPart Read(FuzzedDataProvider& input, std::deque<std::vector<std::byte>>& buffers, std::string& talk) {
  const uint32_t length = PickSize(input);
  const size_t first = input.ConsumeIntegralInRange<size_t>(0, length);
  ReadPart part{.into = {buffers.emplace_back(first), buffers.emplace_back(length - first)}};
  part.request.set_offset(input.ConsumeIntegralInRange(0, 2) * kBlockBytes);
  part.request.set_length(length);
  part.on_bytes = [length](uint64_t bytes, const Checksum&) { KVTARN_CHECK(bytes <= length); };

  wire::NodeMessage frame;
  const bool served = input.ConsumeIntegralInRange(0, 7) < 7;
  frame.mutable_read_answer()->set_status(served ? wire::OK : wire::BUSY);
  frame.mutable_read_answer()->set_lent(input.ConsumeBool());
  Say(frame, input, talk);
  if (served) talk += Noise(buffers.size(), length);
  return part;
}

WritePart Write(FuzzedDataProvider& input, std::string& talk) {
  wire::NodeMessage frame;
  frame.mutable_write_answer()->set_status(wire::OK);
  frame.mutable_write_answer()->set_session(1);
  Say(frame, input, talk);
  return {.from = {std::as_bytes(std::span(Noise(0, PickSize(input))))}};
}

}  // namespace

void Fuzz(std::string_view bytes) {
  std::signal(SIGPIPE, SIG_IGN);
  static Parrot node;
  FuzzedDataProvider input(reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size());
  Transfer transfer{.node = node.address()};
  std::deque<std::vector<std::byte>> buffers;
  std::string talk;
  const bool reads = input.ConsumeIntegralInRange(0, 3) < 3;
  const size_t parts = input.ConsumeIntegralInRange(1, 8);
  for (size_t i = 0; i < parts; ++i) {
    reads ? transfer.reads.push_back(Read(input, buffers, talk))
          : transfer.writes.push_back(Write(input, talk));
  }
  MaybeCutShort(input, talk);
  node.Teach(Greet<wire::Welcome>() + talk);

  const std::vector<PartResult> results = Move(transfer);
  KVTARN_CHECK(results.size() == parts);
  for (size_t i = 0; i < parts; ++i) {
    const PartResult& result = results[i];
    const ConstPieces moved = reads ? AsConst(transfer.reads[i].into) : transfer.writes[i].from;
    const uint64_t offset = reads ? transfer.reads[i].request.offset() : 0;
    KVTARN_CHECK(wire::TransferStatus_IsValid(result.status));
    KVTARN_CHECK(result.bytes == SizeOf(moved) ||
                 (result.status != wire::OK && result.bytes < SizeOf(moved)));
    KVTARN_CHECK(result.sum == PayloadSum(Slice(moved, 0, result.bytes), offset));
  }
}

}  // namespace kvtarn::fuzz
