// A node's connection after the handshake, through a real socket. Whatever is asked, the node seals only what
// matches its sum, sends only the bytes of the replica that was named, and keeps nothing for a peer that has
// gone.
#include "node/shell/connection.h"
#include "node/trials/sample.h"

#include <sys/socket.h>

#include <csignal>
#include <map>

#include "fuzz/talk.h"
#include "fuzz/target.h"
#include "net/handshake.h"
#include "unit/node/ssd/fake_disk.h"

namespace kvtarn::fuzz {
namespace {

constexpr uint64_t kOnSsd = 1;  // A replica from an earlier life. The peer writes the others.
constexpr uint32_t kOnSsdBytes = 5000;
constexpr uint64_t kReplicas = 6;

// Of one object that has the replica's number for its key.
Object ObjectOf(uint64_t replica, uint32_t size_bytes) {
  return {.key = {.high = replica}, .size_bytes = size_bytes};
}

std::string Requests(FuzzedDataProvider& input) {
  std::string talk;
  uint32_t sizes[kReplicas + 1] = {0, kOnSsdBytes};
  for (int count = 0; count < 200 && talk.size() < (6 << 20) && input.remaining_bytes() > 0; ++count) {
    const uint64_t replica = input.ConsumeIntegralInRange<uint64_t>(1, kReplicas);
    const int kind = input.ConsumeIntegralInRange(0, 31);
    wire::NodeMessage frame;
    if (kind < 10) {
      const std::string_view payload = Noise(count, PickSize(input));
      if (sizes[replica] == 0) sizes[replica] = payload.size();
      ToWire(ObjectOf(replica, payload.size()), frame.mutable_write()->mutable_object());
      frame.mutable_write()->mutable_target()->set_replica(replica);
      frame.mutable_write()->set_in_steps(kind >= 7);
      Say(frame, input, talk);
      talk += payload;
      ToWire(SumOf(payload), frame.mutable_write_end()->mutable_payload_sum());
    } else if (kind < 29) {
      wire::Read& read = *frame.mutable_read();
      read.mutable_key()->set_high(replica);
      read.set_replica(replica);
      read.set_offset(input.ConsumeIntegralInRange<uint32_t>(0, sizes[replica] / kBlockBytes) * kBlockBytes);
      read.set_length(sizes[replica] - read.offset());
    } else {
      kind == 29 ? void(frame.mutable_receipt()) : void(frame.mutable_status_request());
    }
    Say(frame, input, talk);
  }
  MaybeCutShort(input, talk);
  return talk;
}

// Pairs each answer with its request, for as long as there are answers.
void Judge(std::string_view requests, std::string_view answers) {
  std::map<std::pair<Key, uint64_t>, std::string_view> held = {
      {{ObjectOf(kOnSsd, 0).key, kOnSsd}, Noise(0, kOnSsdBytes)}};
  for (wire::NodeMessage request, answer; Take(answers, answer);) {
    do KVTARN_CHECK(Take(requests, request));
    while (request.has_receipt());
    if (request.write().trial() != 0) {
      const std::string_view sample = Take(requests, node::kSampleBytes);
      wire::NodeMessage end;
      KVTARN_CHECK(Take(requests, end) && end.has_write_end() && answer.has_write_answer());
      KVTARN_CHECK(answer.write_answer().status() != wire::OK || SumOf(sample) == node::SampleSum());
    } else if (request.has_write()) {
      const wire::Write& write = request.write();
      if (write.in_steps()) {
        uint64_t asked_bytes = 0;
        while (answer.write_answer().status() == wire::SEND || answer.write_answer().status() == wire::WAIT) {
          asked_bytes += answer.write_answer().step_bytes();
          KVTARN_CHECK(asked_bytes <= PieceBytesOf(write.object()));
          if (!Take(answers, answer)) return;
        }
        if (asked_bytes == 0) {
          // It was refused unread, so the node takes the payload for requests.
          KVTARN_CHECK(answer.write_answer().status() != wire::OK);
          return;
        }
        KVTARN_CHECK(asked_bytes == PieceBytesOf(write.object()));
      }
      const std::string_view payload = Take(requests, PieceBytesOf(write.object()));
      wire::NodeMessage end;
      KVTARN_CHECK(Take(requests, end) && end.has_write_end() && answer.has_write_answer());
      if (answer.write_answer().status() != wire::OK) continue;
      KVTARN_CHECK(SumOf(payload) == FromWire(end.write_end().payload_sum()));
      KVTARN_CHECK(held.insert({{FromWire(write.object().key()), write.target().replica()}, payload}).second);
    } else if (request.has_read()) {
      KVTARN_CHECK(answer.has_read_answer());
      if (answer.read_answer().status() != wire::OK) continue;
      const wire::Read& read = request.read();
      if (read.trial()) {
        const std::string_view sample = Take(answers, read.length());
        KVTARN_CHECK(sample.size() < read.length() || SumOf(sample) == node::SampleSum());
        continue;
      }
      const std::string_view whole = held.at({FromWire(read.key()), read.replica()});
      KVTARN_CHECK(uint64_t{read.offset()} + read.length() <= whole.size());
      KVTARN_CHECK(whole.substr(read.offset()).starts_with(Take(answers, read.length())));
    } else {
      KVTARN_CHECK(answer.has_node_status());
    }
  }
}

struct NoMover final : Mover {
  TransferId Start(Transfer, Done) override { KVTARN_UNREACHABLE(); }
  void Cancel(TransferId) override {}
  uint64_t BytesMoved(TransferId) const override { return 0; }
};

// A node of a pool with one shard, whose leader attaches it and then says no more.
class LoneNode {
 public:
  LoneNode() {
    const std::string_view stored = Noise(0, kOnSsdBytes);
    std::ranges::copy(std::as_bytes(std::span(stored)).first(4096), disk_.bytes.begin() + 4096);
    std::ranges::copy(std::as_bytes(std::span(stored)).subspan(4096), disk_.bytes.begin());
    disk_.catalogue = {
        {ReplicaId{kOnSsd}, ObjectOf(kOnSsd, kOnSsdBytes), SumOf(stored), {{4096, 4096}, {0, 4096}}}};
    node_.With([](node::StorageNode& logic, Instant) { logic.table().OnExposedSpaceFreed([](auto) {}); });
    Attach();
  }

  // Returns all that the node says, once it has hung up.
  std::string Answer(std::string_view requests) {
    int ends[2];
    KVTARN_CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends) == 0);
    net::Stream peer(io_, net::Fd(ends[0]));
    std::string answers;
    net::Spawn(io_, Serve(net::Fd(ends[1])));
    net::Spawn(io_, Send(peer, requests));
    net::Spawn(io_, Collect(peer, answers));
    for (; !io_.stopped(); node_.outbox().Take()) {
      io_.run_for(500us);
      disk_.Finish(Now());  // A request for the node's status can have it probe the disk.
      node_.Poll(Now());
    }
    node_.With(CheckNothingIsHeld);
    return answers;
  }

 private:
  static void CheckNothingIsHeld(node::StorageNode& logic, Instant) {
    uint64_t replicas = 0;
    for (const auto* replica = logic.table().FirstAfter({}); replica != nullptr; ++replicas) {
      KVTARN_CHECK(replica->pins == 0 && replica->state >= node::ReplicaState::kSealed);
      replica = logic.table().FirstAfter(replica->id);
    }
    KVTARN_CHECK(replicas == logic.table().size());
  }

  void Attach() {
    wire::Message message;
    message.mutable_map()->set_pool(1);
    message.mutable_map()->add_servers()->set_address("meta");
    message.mutable_map()->add_shards();
    node_.Receive(Now(), "meta", message);
    disk_.Finish(Now());
    node_.Poll(Now());
    wire::InventoryRequest& request = *message.add_inventory_requests();
    request.set_incarnation(node_.outbox().To("meta").heartbeat().incarnation());
    request.mutable_scope()->set_session(1);
    *message.add_attacheds()->mutable_scope() = request.scope();
    node_.Receive(Now(), "meta", message);
    KVTARN_CHECK(node_.With([](auto& logic, Instant now) { return logic.Status(now); }).unattached_shards() ==
                 0);
  }

  net::Task<void> Serve(net::Fd socket) {
    const auto stream = std::make_shared<net::Stream>(io_, std::move(socket));
    wire::Hello hello;
    const std::optional<Rights> rights = co_await net::Admit(*stream, identity_, hello);
    node::Connection connection(node_, link_, identity_, stream, rights.value());
    co_await connection.Serve();
  }

  static net::Task<void> Send(net::Stream& peer, std::string_view requests) {
    co_await peer.Write({std::as_bytes(std::span(requests))});
    shutdown(peer.socket().get(), SHUT_WR);
  }

  static net::Task<void> Collect(net::Stream& peer, std::string& answers) {
    while (true) {
      const std::span<const std::byte> bytes = co_await peer.ReadSome(1 << 20);
      if (bytes.empty()) co_return;
      answers.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
    }
  }

  static inline std::vector<std::byte> memory_{5 << 20};
  const net::Identity identity_;
  net::ActorLoop loop_{identity_};  // Never run.
  Link link_;
  asio::io_context io_{1};
  NoMover mover_;
  node::FakeDisk disk_{8192};
  // It gives up at once on a relay that never comes, and on space that nobody frees.
  node::SharedNode node_{{.timing = {.claim_term = 1ms, .resend = 1ms}}, memory_, loop_, mover_, {&disk_}};
};

}  // namespace

void Fuzz(std::string_view bytes) {
  std::signal(SIGPIPE, SIG_IGN);
  FuzzedDataProvider input(reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size());
  const std::string requests = Requests(input);
  const std::string answers = LoneNode().Answer(Greet<wire::Hello>() + requests);
  const std::string welcome = Greet<wire::Welcome>();
  KVTARN_CHECK(answers.starts_with(welcome));
  Judge(requests, std::string_view(answers).substr(welcome.size()));
}

}  // namespace kvtarn::fuzz
