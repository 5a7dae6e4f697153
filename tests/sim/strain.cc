#include "sim/strain.h"

#include "net/turn.h"
#include "wire/frame.h"

namespace kvtarn::sim {
namespace {

constexpr Duration kCostOfAFrame = 100us;

}  // namespace

Strain::Strain(Scheduler& scheduler, Network& network, Process& server, double load)
    : scheduler_(scheduler), network_(network), server_(server), load_(load) {
  network_.intake = [this](const Packet& packet) {
    if (&packet.to == &server_) Add(packet);
    return &packet.to == &server_;
  };
  TakeTurn();
}

Strain::~Strain() {
  network_.intake = nullptr;
  *alive_ = false;
  server_.actor().HasUnread(0s);
}

void Strain::Add(const Packet& packet) {
  wire::Message batch = *packet.message;
  std::string frames;
  batch.node().empty() ? wire::AppendFrame(batch, frames) : net::AppendNodesFrames(batch, frames);
  const auto line = std::make_shared<net::Line>();
  packets_.push_back(packet);
  line->id = packets_.size();
  std::string_view rest = frames, frame;
  while (wire::TakeFrame(rest, wire::kMaxFrameBytes, frame) == wire::FrameState::kComplete)
    inbox_.Add(line, frame);
}

void Strain::TakeTurn() {
  const Instant began = server_.Now();
  Instant now = began;
  server_.Post(server_.life(), [&](Instant) {
    net::ServeTurn(inbox_, server_.actor(), {}, now, [&](Instant then, const net::Inbox::Arrival& arrival) {
      if (arrival.line->id == 0) return then + kCostOfAFrame;
      Packet packet = packets_[arrival.line->id - 1];
      packet.message = std::make_shared<wire::Message>();
      packet.message->ParseFromString(std::string(arrival.frame));
      network_.Receive(began, packet);
      return then + kCostOfAFrame;
    });
    server_.actor().HasUnread(inbox_.WaitOfNodes(began));
  });

  const Duration took = std::max(now - began, kCostOfAFrame);
  wire::Message lookup;
  lookup.add_lookups();
  const auto crowd = std::make_shared<net::Line>();
  for (crowds_frames_due_ += load_ * ToSeconds(took) / ToSeconds(kCostOfAFrame); crowds_frames_due_ >= 1;
       --crowds_frames_due_)
    inbox_.Add(crowd, lookup.SerializeAsString());
  scheduler_.After(took, [this, alive = alive_] {
    if (*alive) TakeTurn();
  });
}

}  // namespace kvtarn::sim
