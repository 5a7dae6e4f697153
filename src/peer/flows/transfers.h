// A caller's transfers, from Start to `done`.
#pragma once

#include "peer/flows/peers.h"

namespace kvtarn::flows {

// One transfer.
struct Errand {
  TransferId id{};
  Transfer transfer;
  Mover::Done done;
  std::vector<PartResult> results;
  size_t unfinished = 0;  // Of the results.

  Instant launched_at = kNever;
  Peer* peer = nullptr;
  Dialled* probe = nullptr;
  std::vector<Flow*> flows = {};  // One for each part, which is null once that has ended.
  size_t awaited_flows = 0;
  // As far as it does not follow from the flows that are still there.
  TransferProgress progress = {};
};

class Transfers {
 public:
  Transfers(Hub& hub, Peers& peers) : hub_(hub), peers_(peers) {}

  // These are as in Mover.
  TransferId Start(Transfer transfer, Mover::Done done);
  void Cancel(TransferId id);
  void Hasten(TransferId id, Instant due);
  TransferProgress ProgressOf(TransferId id) const;

  // A connection has closed.
  void NoteRoom() { needs_poll_ = true; }
  bool needs_poll() const { return needs_poll_; }
  void Poll(Instant now);
  // The part's result is final. The last one destroys the errand.
  void Finish(Errand& errand, size_t part);
  Peers& peers() const { return peers_; }

 private:
  // The errands of one kind.
  struct Line {
    std::deque<Errand*> waiting;
    size_t launched = 0;
  };

  Line& LineOf(const Errand& errand) {
    return errand.transfer.is_probe() ? probes_ : errand.transfer.writes.empty() ? reads_ : writes_;
  }
  bool LaunchNext(Instant now);
  bool LaunchFirst(Instant now, Line& line);
  bool LaunchParts(Errand& errand);
  bool LaunchProbe(Instant now, Errand& errand);
  void Abort(Instant now, Errand& errand);
  void HastenFlows(Instant now, const Errand& errand);
  void Report(Errand& errand);

  Hub& hub_;
  Peers& peers_;
  absl::flat_hash_map<TransferId, std::unique_ptr<Errand>> errands_;
  Line reads_;
  Line writes_;
  Line probes_;
  std::vector<Line*> starved_;  // They have errands, and none is launched. The longest wait is first.
  std::vector<TransferId> cancelled_;
  std::vector<TransferId> hastened_;
  bool needs_poll_ = false;
  // Each peer with a transfer under way needs a connection, and so does each probe.
  size_t needed_connections_ = 0;
  size_t written_peers_ = 0;
};

}  // namespace kvtarn::flows
