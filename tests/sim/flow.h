// One transfer, at both its ends: the asker's (peer/socket_mover.cc in production) and the node's
// (node/shell/connection.cc). Real bytes cross in several steps, to and from the memory that the node's own
// handles name, and anything may happen between two steps. So space that is reused too early gives wrong
// bytes here too.
#pragma once

#include "base/parity.h"
#include "node/storage_node.h"
#include "sim/mover.h"

namespace kvtarn::sim {

class NodeHost;

class Flow : public std::enable_shared_from_this<Flow> {
 public:
  Flow(Stage& stage, Process& asker, Transfer transfer, Mover::Done done);

  // At the asker.
  void Connect();
  void Cancel();
  void Abandon();
  const Transfer& transfer() const { return transfer_; }
  uint64_t moved_bytes() const { return moved_bytes_; }
  Reminders reminders() const { return reminders_; }

  // At the node: lets go of every handle, and resets the connection.
  void HangUp();

 private:
  using Bytes = std::vector<std::byte>;
  using Step = void (Flow::*)(Instant now);

  // The two ends take turns, and leave what is in transit here.
  void ToNode(Step step);
  void ToAsker(Step step);
  void Later(Duration delay, Step step);
  Bytes TakeStep(const ConstPieces& from);
  void Garble(uint64_t replica);

  void Accept();
  void Watch(Instant now);
  void Close(Instant now);
  void Break(Instant now);
  void Finish(Instant now);
  void NextPart(Instant now);

  void ServeProbe(Instant now);
  void ReceiveProbeAnswer(Instant now);
  void ServeRead(Instant now);
  void Remind(Instant now);
  void ReceiveReminder(Instant now);
  void ReceiveRead(Instant now);
  void SendWrite(Instant now);
  void ServeWrite(Instant now);
  void ReceiveWriteAnswer(Instant now);

  Stage& stage_;
  Transfer transfer_;
  size_t part_ = 0;
  uint64_t part_bytes_ = 0;  // That have arrived.
  Bytes in_transit_;
  Checksum sum_in_transit_;
  wire::TransferStatus status_in_transit_ = wire::OK;

  Process& asker_;
  Process::Life asker_life_;
  Mover::Done done_;  // Null once the asker has finished.
  std::vector<PartResult> results_;
  std::optional<PayloadSummer> asker_summer_;
  std::optional<XorFilter> filter_;
  uint64_t moved_bytes_ = 0;
  Reminders reminders_;

  NodeHost* node_;
  Process::Life node_life_{};
  bool served_ = false;   // The node's end is open.
  bool on_way_ = false;   // The asker has sent something that the node has yet to act on.
  bool closing_ = false;  // And has hung up behind it.
  bool waiting_ = false;
  bool reminding_ = false;  // It is a relay that waits for its source.
  Time active_at_{};
  std::unique_ptr<Store::Source> reading_;
  std::unique_ptr<Store::Hold> hold_;
  ConstPieces unsent_;
  std::unique_ptr<Store::Space> reservation_;
  Pieces space_;
  std::optional<PayloadSummer> node_summer_;
  std::vector<wire::WriteAnswer> answers_;
};

}  // namespace kvtarn::sim
