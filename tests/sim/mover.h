// A process's real Endpoint, on simulated sockets (socket.h). It stands in for peer/sockets/, and checks what
// passes between the endpoint and its owner.
#pragma once

#include <absl/container/btree_map.h>

#include <list>

#include "peer/endpoint.h"
#include "sim/socket.h"

namespace kvtarn::sim {

class SimMover final : public Mover, private Carrier {
 public:
  SimMover(Stage& stage, Process& owner) : stage_(stage), owner_(owner) {}

  // For each life of its owner. `home` is the node on the same server, if there is one.
  void Boot(EndpointSettings settings, const Address& home, Party party = {});
  void Abandon();
  // Ends a turn, and returns when it needs the next.
  Instant Poll(Instant now);

  TransferId Start(Transfer transfer, Done done) override;
  void Cancel(TransferId transfer) override { endpoint_->Cancel(transfer); }
  void Hasten(TransferId transfer, Instant due) override { endpoint_->Hasten(transfer, due); }
  TransferProgress ProgressOf(TransferId transfer) const override { return endpoint_->ProgressOf(transfer); }
  InboundLink inbound() const override { return endpoint_->inbound(); }
  WorkId StartWork(Work work, WorkDone done) override;
  void CancelWork(WorkId work) override;

  // Whether a transfer or work that has not ended reads or writes any of this memory.
  bool Uses(std::span<const std::byte> memory) const;
  // A fault has changed this memory, in which bytes may have landed.
  void NoteDamaged(std::span<const std::byte> memory);
  // Call this before any memory that a transfer has used is freed, or gets new pages.
  void KeepLentPages(std::span<const std::byte> memory);
  void BreakConnectionsTo(const Process& node);

  // For its sockets.
  Process& owner() { return owner_; }
  Endpoint& endpoint() { return *endpoint_; }
  Visitor AsVisitorOf(const Process& node) const {
    return {.party = party_, .same_host = node.name() == home_};
  }
  void AwaitAccept(const std::shared_ptr<Socket>& caller);
  std::shared_ptr<Socket> Accept(Instant now, NodeHost& node, const Visitor& visitor);
  std::unique_ptr<Intake> Receive(Instant now, ConnectionId connection, const wire::NodeMessage& frame);
  void Closed(Instant now, ConnectionId connection);
  void NoteGarbled(const wire::Read& request);

 private:
  struct Started {
    Transfer transfer;
    bool garbled = false;
  };

  struct Working {
    Work work;
    WorkDone done;
    std::vector<size_t> waiting;  // Parts.
    bool busy = false;            // An event is about to run one of them, or to end it.
    bool whole = true;
  };

  void Dial(ConnectionId connection, const Address& node) override;
  void Send(ConnectionId connection, std::unique_ptr<Parcel> parcel) override;
  void HangUp(ConnectionId connection) override;
  uint64_t QueuedBytes(ConnectionId connection) override;
  void Report(std::function<void(Instant now)> event) override;

  Socket* Find(ConnectionId connection) const;
  void BeginPart(WorkId work);
  void NoteWriter(const WritePart& part);
  void CheckLanded(const Started& started, const std::vector<PartResult>& results);

  Stage& stage_;
  Process& owner_;
  Address home_;
  Party party_;
  std::optional<Endpoint> endpoint_;
  Instant poll_at_ = kNever;
  absl::btree_map<ConnectionId, std::shared_ptr<Socket>> sockets_;
  std::vector<std::weak_ptr<Socket>> closed_;      // Their last segments may still be on their way.
  std::vector<std::weak_ptr<Socket>> unaccepted_;  // The callers' ends, while the owner is paused.
  std::vector<ConnectionId> queued_;               // Those that have been given parcels in this turn.
  std::optional<ConnectionId> receiving_;
  std::list<Started> started_;
  std::map<WorkId, Working> working_;
  uint64_t last_work_ = 0;
};

}  // namespace kvtarn::sim
