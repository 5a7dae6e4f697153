// A node's end of a connection after the handshake. Whatever is asked, the node seals only what matches the
// writer's sum, sends only pulled bytes of the replica that was named, and keeps nothing for a peer that has
// gone.
#include <map>

#include "fuzz/talk.h"
#include "fuzz/target.h"
#include "node/storage_node.h"
#include "node/trials/sample.h"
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

// A node of a pool with one shard, whose leader attaches it and then says no more.
class LoneNode {
 public:
  LoneNode() {
    const std::string_view stored = Noise(0, kOnSsdBytes);
    std::ranges::copy(std::as_bytes(std::span(stored)).first(4096), disk_.bytes.begin() + 4096);
    std::ranges::copy(std::as_bytes(std::span(stored)).subspan(4096), disk_.bytes.begin());
    disk_.catalogue = {
        {ReplicaId{kOnSsd}, ObjectOf(kOnSsd, kOnSsdBytes), SumOf(stored), {{4096, 4096}, {0, 4096}}}};
    node_.table().OnExposedSpaceFreed([](auto) {});
    Attach();
  }

  // Passes on what the peer has said, and returns the node's frames and payload.
  std::string Hear(std::string_view talk, Duration pause) {
    plug_.input += talk;
    for (const Instant time : {now_, now_, now_ + pause}) {
      now_ = time;
      disk_.Finish(now_);
      node_.Poll(now_);
      while (side_.Step(now_, UINT64_MAX)) continue;
    }
    node_.outbox().Take();
    return std::exchange(plug_.output, {});
  }

  void LetSend(uint64_t bytes) { plug_.may_send = bytes; }
  void LetRead(size_t bytes) { plug_.bytes_per_read = bytes; }
  bool hung_up() const { return plug_.closed; }

  void Leave() {
    plug_.closing = true;
    Hear({}, {});
    uint64_t replicas = 0;
    for (const auto* replica = node_.table().FirstAfter({}); replica != nullptr; ++replicas) {
      KVTARN_CHECK(replica->pins == 0 && replica->state >= node::ReplicaState::kSealed);
      replica = node_.table().FirstAfter(replica->id);
    }
    KVTARN_CHECK(replicas == node_.table().size() && side_.due() == kNever);
  }

 private:
  void Attach() {
    wire::Message message;
    message.mutable_map()->set_pool(1);
    message.mutable_map()->add_servers()->set_address("meta");
    message.mutable_map()->add_shards();
    node_.Receive(now_, "meta", message);
    disk_.Finish(now_);
    node_.Poll(now_);
    wire::InventoryRequest& request = *message.add_inventory_requests();
    request.set_incarnation(node_.outbox().To("meta").heartbeat().incarnation());
    request.mutable_scope()->set_session(1);
    node_.Receive(now_, "meta", message);
    node_.Poll(now_);
    *message.add_attacheds()->mutable_scope() = request.scope();
    message.clear_inventory_requests();
    node_.Receive(now_, "meta", message);
    KVTARN_CHECK(node_.Status(now_).unattached_shards() == 0);
  }

  static inline std::vector<std::byte> memory_{5 << 20};
  Instant now_ = Instant() + 2h;
  node::FakeDisk disk_{8192};
  Side side_{{}};
  node::StorageNode node_{{.meta_servers = {"meta"}}, memory_, side_.endpoint(), {&disk_}};
  Plug& plug_ = side_.Accept(now_, node_.store(), {});
};

// All that one end has said of one flow.
struct Story {
  int openings = 0;
  wire::Read read;
  wire::Write write;
  uint64_t pulled = 0;
  std::string payload;
  std::optional<Checksum> sum;
  bool sealed = false;
};

// Follows what one end says.
class Stories {
 public:
  // A caller's bytes and sums count only once it has opened their flow.
  explicit Stories(bool of_caller) : of_caller_(of_caller) {}

  std::map<uint64_t, Story>& flows() { return flows_; }

  void Add(std::string_view more) {
    std::string_view talk = unread_ += more;
    for (wire::NodeMessage frame; !talk.empty();) {
      if (runs_.empty()) {
        if (!Take(talk, frame)) break;
        Note(frame);
        continue;
      }
      auto& [flow, left] = runs_.front();
      const std::string_view bytes = Take(talk, left);
      if (Counts(flow)) flows_[flow].payload += bytes;
      if ((left -= bytes.size()) == 0) runs_.pop_front();
    }
    unread_.erase(0, unread_.size() - talk.size());
  }

 private:
  bool Counts(uint64_t flow) { return !of_caller_ || flows_[flow].openings > 0; }

  void Note(const wire::NodeMessage& frame) {
    for (const wire::Read& read : frame.reads()) Open(read.flow()).read = read;
    for (const wire::Write& write : frame.writes()) Open(write.flow()).write = write;
    for (const wire::Pull& pull : frame.pulls())
      flows_[pull.flow()].pulled = std::max<uint64_t>(flows_[pull.flow()].pulled, pull.until());
    for (const wire::Data& data : frame.data()) runs_.emplace_back(data.flow(), data.length());
    for (const wire::Sum& sum : frame.sums()) {
      if (Counts(sum.flow()) && !flows_[sum.flow()].sum) flows_[sum.flow()].sum = FromWire(sum.payload_sum());
    }
    for (const wire::End& end : frame.ends()) flows_[end.flow()].sealed |= end.status() == wire::OK;
  }

  Story& Open(uint64_t flow) {
    ++flows_[flow].openings;
    return flows_[flow];
  }

  const bool of_caller_;
  std::string unread_;
  std::deque<std::pair<uint64_t, uint64_t>> runs_;
  std::map<uint64_t, Story> flows_;
};

// A caller whose moves are sound before they are spoiled.
class Caller {
 public:
  explicit Caller(FuzzedDataProvider& input) : input_(input) {}

  std::string Speak() {
    wire::NodeMessage frame;
    std::string payload;
    const uint64_t flow =
        last_flow_ - input_.ConsumeIntegralInRange<uint64_t>(0, std::min<uint64_t>(last_flow_, 3));
    const int kind = input_.ConsumeIntegralInRange(0, 31);
    if (kind < 5) {
      Offer(*frame.add_writes());
    } else if (kind < 13) {
      Ask(*frame.add_reads());
      if (kind < 12) Pull(last_flow_, *frame.add_pulls(), frame.reads(0).length());
    } else if (kind < 27) {
      payload = CarryOn(flow, frame);
    } else if (kind < 29) {
      frame.add_closes(flow);
    } else if (kind < 31) {
      frame.mutable_reminder()->add_in_line(flow);
      frame.set_ping(flow);
      frame.set_pong(1);
    } else {
      frame.mutable_status_request();
    }
    std::string talk;
    Say(frame, input_, talk);
    said_.Add(talk += payload);
    return talk;
  }

  void Listen(std::string_view talk) { heard_.Add(talk); }

  void Judge() {
    // If a number has been used twice, nobody can tell which request an answer is for.
    if (std::ranges::any_of(said_.flows(), [](const auto& flow) { return flow.second.openings > 1; })) return;
    std::map<std::pair<Key, uint64_t>, std::string_view> held = {
        {{ObjectOf(kOnSsd, 0).key, kOnSsd}, Noise(0, kOnSsdBytes)}};
    for (const auto& [flow, said] : said_.flows()) {
      if (!heard_.flows()[flow].sealed) continue;
      // The caller may have gone on after the seal, with bytes that were never pulled.
      const auto payload = std::string_view(said.payload).substr(0, heard_.flows()[flow].pulled);
      KVTARN_CHECK(said.write.trial() != 0 || payload.size() == PieceBytesOf(said.write.object()));
      KVTARN_CHECK(SumOf(payload) == (said.write.trial() != 0 ? node::SampleSum() : said.sum));
      if (said.write.trial() == 0)
        KVTARN_CHECK(
            held.insert({{FromWire(said.write.object().key()), said.write.target().replica()}, payload})
                .second);
    }
    for (const auto& [flow, heard] : heard_.flows()) {
      if (heard.payload.empty()) continue;
      const wire::Read& read = said_.flows()[flow].read;
      KVTARN_CHECK(heard.payload.size() <= std::min<uint64_t>(said_.flows()[flow].pulled, read.length()));
      if (read.trial()) {
        KVTARN_CHECK(heard.payload.size() < read.length() || SumOf(heard.payload) == node::SampleSum());
      } else {
        KVTARN_CHECK(
            held.at({FromWire(read.key()), read.replica()}).substr(read.offset()).starts_with(heard.payload));
      }
    }
  }

 private:
  void Describe(wire::Job& job) {
    job.set_id(input_.ConsumeIntegralInRange(1, 3));
    job.set_due_us(1);
    job.set_time_left_us(100'000);
    job.set_lacking_bytes(1 << 20);
    job.set_optional(job.id() == 3);
  }

  void Offer(wire::Write& write) {
    const auto replica = input_.ConsumeIntegralInRange<uint64_t>(1, kReplicas);
    const uint32_t size = PickSize(input_);
    if (sizes_[replica] == 0) sizes_[replica] = size;
    write.set_flow(++last_flow_);
    ToWire(ObjectOf(replica, size), write.mutable_object());
    write.mutable_target()->set_replica(replica);
    Describe(*write.mutable_job());
  }

  void Ask(wire::Read& read) {
    const auto replica = input_.ConsumeIntegralInRange<uint64_t>(1, kReplicas);
    read.set_flow(++last_flow_);
    read.mutable_key()->set_high(replica);
    read.set_replica(replica);
    read.set_offset(input_.ConsumeIntegralInRange<uint32_t>(0, sizes_[replica] / kBlockBytes) * kBlockBytes);
    read.set_length(sizes_[replica] - read.offset());
    Describe(*read.mutable_job());
  }

  // Mostly all.
  uint64_t PartOf(uint64_t bytes) {
    return input_.ConsumeIntegralInRange(0, 3) < 3 ? bytes
                                                   : input_.ConsumeIntegralInRange<uint64_t>(0, bytes);
  }

  void Pull(uint64_t flow, wire::Pull& pull, uint64_t length) {
    pull.set_flow(flow);
    pull.set_until(PartOf(length));
  }

  // Adds the flow's next move to the frame, and returns its payload.
  std::string_view CarryOn(uint64_t flow, wire::NodeMessage& frame) {
    const Story& said = said_.flows()[flow];
    const Story& heard = heard_.flows()[flow];
    if (!said.write.has_object()) {
      Pull(flow, *frame.add_pulls(), said.read.length());
      frame.add_receipts()->set_flow(flow);
      frame.mutable_receipts(0)->set_until(heard.payload.size());
      return {};
    }
    const std::string_view whole = Noise(flow, PieceBytesOf(said.write.object()));
    std::string_view payload = whole.substr(0, heard.pulled);
    Take(payload, said.payload.size());
    payload = payload.substr(0, PartOf(payload.size()));
    if (!payload.empty()) {
      frame.add_data()->set_flow(flow);
      frame.mutable_data(0)->set_length(payload.size());
    }
    if (!said.sum && input_.ConsumeIntegralInRange(0, 3) < 3) {
      frame.add_sums()->set_flow(flow);
      ToWire(SumOf(whole), frame.mutable_sums(0)->mutable_payload_sum());
    }
    return payload;
  }

  FuzzedDataProvider& input_;
  uint64_t last_flow_ = 0;
  std::array<uint32_t, kReplicas + 1> sizes_ = {0, kOnSsdBytes};
  Stories said_{true};
  Stories heard_{false};
};

}  // namespace

void Fuzz(std::string_view bytes) {
  FuzzedDataProvider input(reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size());
  LoneNode node;
  Caller caller(input);
  std::string talk;
  for (int count = 0; count < 200 && input.remaining_bytes() > 0 && !node.hung_up(); ++count) {
    talk += caller.Speak();
    // Now and then, either end stops in the middle of something.
    const int hitch = input.ConsumeIntegralInRange(0, 15);
    const size_t passed = hitch == 15 ? input.ConsumeIntegralInRange<size_t>(0, talk.size()) : talk.size();
    node.LetSend(hitch == 14 ? PickSize(input) : UINT64_MAX);
    node.LetRead(PickReadBytes(input, passed));
    caller.Listen(node.Hear(std::string_view(talk).substr(0, passed), PickPause(input)));
    talk.erase(0, passed);
  }
  node.Leave();
  caller.Judge();
}

}  // namespace kvtarn::fuzz
