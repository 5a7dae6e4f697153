// The real Keeper of near copies, as a process of its own, with its region and its connections to the clients
// of one server. It stands in for a node's shell, or for the thread of the first rank.
#pragma once

#include "near/keeper.h"
#include "sim/client_host.h"

namespace kvtarn::sim {

class KeeperHost final : public Process, private Actor {
 public:
  KeeperHost(Stage& stage, const Address& name)
      : Process(stage.scheduler, stage.network, name), stage_(stage) {}

  // Before either starts.
  void Serve(ClientHost& client);
  const std::vector<ClientHost*>& clients() const { return clients_; }

  // These do nothing while it is down.
  // It frees the pages beyond the limit as the keeper allows. `pressed` is as in Keeper::Recall.
  void SetLimit(uint64_t bytes, bool pressed);
  // Changes bytes of the region, as any of its processes could.
  void Damage(uint64_t offset, uint64_t bytes);
  void GarbleBoard();

  bool idle() const { return !keeper_ || keeper_->idle(); }
  // How many slots it has given out to be filled, in all its lives.
  uint64_t fills() const { return fills_; }
  // Called as it sends an answer.
  std::function<void(ClientHost& to, const near::Note& answer)> on_answer;

 private:
  static constexpr Duration kLongestDelay = 3ms;  // Of a note.

  struct Memory {
    std::vector<std::byte> slots;
    std::array<uint32_t, 64> board{};
    near::Region region{slots, near::Board(board)};
  };

  struct Connection {
    ClientHost* client;
    Life life;
    // When the latest notes arrive, so that none passes another.
    Time to_keeper_at{};
    Time to_client_at{};
    std::map<near::WantId, uint64_t> sizes = {};
  };

  Actor& Boot() override;
  void Destroy() override;
  void Receive(Instant, const Address&, const wire::Message&) override {}
  void Disconnected(Instant, const Address&) override {}
  Instant Poll(Instant now) override;

  void Connect(ClientHost& client);
  void HangUp(ClientHost& client);
  void ToKeeper(near::RankId rank, Event event);
  void ToClient(Connection& connection, std::function<void(client::Rank&, Instant)> event);
  void Hear(Instant now, near::RankId rank, const std::vector<near::Note>& notes);
  void Answer(near::RankId rank, std::span<const near::Note> notes);
  Duration Delay(Time& latest);

  Stage& stage_;
  std::vector<ClientHost*> clients_;
  std::shared_ptr<Memory> memory_;
  std::optional<near::Keeper> keeper_;
  std::map<near::RankId, Connection> connections_;
  uint64_t last_rank_ = 0;
  uint64_t fills_ = 0;
  uint64_t paged_bytes_ = 0;
  Instant patient_until_ = kNever;  // It takes no pages from a pin before then.
  bool pressed_ = false;
  bool disturbed_ = false;  // In this life a slot has been damaged, or a rank has been taken for silent.
};

}  // namespace kvtarn::sim
