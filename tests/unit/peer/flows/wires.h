// Endpoints back to back in memory, on a clock that the test moves.
#pragma once

#include <deque>
#include <list>
#include <map>

#include "base/check.h"
#include "peer/endpoint.h"
#include "peer/limits.h"
#include "peer/sockets/frame_reader.h"
#include "wire/frame.h"

namespace kvtarn {

// One end of a connection.
struct Plug {
  ConnectionId id{};
  Address node = {};  // If this end dialled.
  Plug* far = nullptr;
  bool closing = false;
  bool closed = false;
  uint64_t may_send = UINT64_MAX;  // So many more bytes.
  std::deque<std::unique_ptr<Parcel>> parcels = {};
  std::string input = {};
  std::string output = {};  // Kept only if the test plays the far end.
  size_t bytes_per_read = SIZE_MAX;
  FrameReader reader = {};
  std::vector<wire::NodeMessage> frames = {};  // All that it has received.
  uint64_t lent_bytes = 0;
};

// One process.
class Side final : private Carrier {
 public:
  explicit Side(const EndpointSettings& settings)
      : most_connections_(settings.most_connections), endpoint_(settings, *this) {}

  Endpoint& endpoint() { return endpoint_; }
  std::deque<Plug>& plugs() { return plugs_; }
  size_t open_plugs() const { return std::ranges::count(plugs_, false, &Plug::closed); }
  Instant due() const { return due_; }

  Plug& Accept(Instant now, Store& store, const Visitor& visitor) {
    return plugs_.emplace_back(Plug{.id = endpoint_.Accept(now, store, visitor)});
  }

  // Moves at most `bytes` out of each plug. Returns whether anything happened.
  bool Step(Instant now, uint64_t bytes) {
    bool busy = endpoint_.needs_poll() || !reports_.empty();
    if (endpoint_.needs_poll() || now >= due_) due_ = endpoint_.Poll(now);
    for (const auto& report : std::exchange(reports_, {})) report(now);
    for (Plug& plug : plugs_) {
      if (!plug.closed)
        busy |= Read(now, plug) || (plug.closing ? Close(now, plug) : Write(now, plug, bytes));
    }
    return busy;
  }

 private:
  bool Write(Instant now, Plug& plug, uint64_t most) {
    if (plug.parcels.empty() || plug.may_send == 0) return false;
    plug.parcels.front()->SendSome([&](const Parcel::Bytes& bytes) {
      const ConstPieces taken =
          Slice(ConstPieces(bytes.pieces.begin(), bytes.pieces.end()), 0, std::min(most, plug.may_send));
      for (const auto piece : taken)
        (plug.far != nullptr ? plug.far->input : plug.output)
            .append(reinterpret_cast<const char*>(piece.data()), piece.size());
      plug.may_send -= SizeOf(taken);
      if (bytes.lending != Lending::kNone) plug.lent_bytes += SizeOf(taken);
      return static_cast<ssize_t>(SizeOf(taken));
    });
    if (plug.parcels.front()->left() > 0) return true;
    endpoint_.Sent(now, plug.id, std::move(plug.parcels.front()));
    plug.parcels.pop_front();
    return true;
  }

  class Listener final : public FrameReader::Listener {
   public:
    Listener(Endpoint& endpoint, Instant now, Plug& plug) : endpoint_(endpoint), now_(now), plug_(plug) {}

    bool Receive(wire::NodeMessage& frame, size_t /*bytes*/, std::unique_ptr<Intake>& intake) override {
      intake = endpoint_.Receive(now_, plug_.id, plug_.frames.emplace_back(frame));
      return true;
    }
    bool Landed(std::unique_ptr<Intake> intake) override {
      endpoint_.Landed(now_, plug_.id, std::move(intake));
      return true;
    }

   private:
    Endpoint& endpoint_;
    const Instant now_;
    Plug& plug_;
  };

  bool Read(Instant now, Plug& plug) {
    static FrameReader::Scratch scratch;
    const std::string input = plug.input.substr(0, plug.bytes_per_read);
    plug.input.erase(0, input.size());
    Listener listener(endpoint_, now, plug);
    return plug.reader.Take(input, scratch, listener) ? !input.empty() : Close(now, plug);
  }

  bool Close(Instant now, Plug& plug) {
    plug.closed = true;
    plug.parcels.clear();
    plug.reader.DropIntake();
    if (plug.far != nullptr) plug.far->closing = true;
    endpoint_.Closed(now, plug.id, wire::BROKEN);
    return true;
  }

  Plug& At(ConnectionId id) { return *std::ranges::find(plugs_, id, &Plug::id); }

  void Dial(ConnectionId id, const Address& node) override {
    KVTARN_CHECK(open_plugs() < most_connections_);
    plugs_.push_back({.id = id, .node = node});
  }
  void Send(ConnectionId id, std::unique_ptr<Parcel> parcel) override {
    if (!At(id).closed) At(id).parcels.push_back(std::move(parcel));
  }
  void HangUp(ConnectionId id) override { At(id).closing = true; }
  uint64_t QueuedBytes(ConnectionId id) override {
    uint64_t bytes = 0;
    for (const auto& parcel : At(id).parcels) bytes += parcel->left();
    return bytes;
  }
  void Report(std::function<void(Instant)> event) override { reports_.push_back(std::move(event)); }

  const size_t most_connections_;
  Endpoint endpoint_;
  std::deque<Plug> plugs_;
  std::vector<std::function<void(Instant)>> reports_;
  Instant due_ = kNever;
};

// A caller, and a node that answers at every address.
struct Wires {
  explicit Wires(Store& nodes_store, const EndpointSettings& settings = {})
      : store(nodes_store), caller(settings), node(settings) {}

  ~Wires() {
    for (Plug& plug : node.plugs()) plug.closing = true;
    while (node.Step(now, step_bytes)) continue;
  }

  bool Step() {
    bool busy = caller.Step(now, step_bytes);
    for (Plug& plug : caller.plugs()) {
      if (plug.far != nullptr || plug.closing || !answers_dials) continue;
      plug.far = &node.Accept(now, store, visitor);
      plug.far->far = &plug;
      caller.endpoint().Connected(now, plug.id, visitor.same_host);
      busy = true;
    }
    return node.Step(now, step_bytes) || busy;
  }

  // Does all that happens in so long.
  void Run(Duration time = {}) {
    for (const Instant end = now + time;; now = std::min({end, caller.due(), node.due()})) {
      while (Step()) continue;
      if (now == end) return;
      KVTARN_CHECK(caller.due() > now && node.due() > now);
    }
  }

  Store& store;
  Side caller;
  Side node;
  Visitor visitor = {};
  bool answers_dials = true;
  uint64_t step_bytes = 100'001;
  Instant now = Instant() + 2h;
};

}  // namespace kvtarn
