// One shard's leader and a backup, with clients and nodes played by hand.
#pragma once

#include <gtest/gtest.h>

#include <map>
#include <memory>
#include <set>

#include "meta/index/entries.h"
#include "meta/shards.h"

namespace kvtarn::meta {

class LeaderTest : public testing::Test, private ShardLog {
 protected:
  // Follows the protocol unless a test tells it not to.
  struct PlayedNode {
    uint64_t incarnation = 1;
    std::string rack;
    uint64_t memory_bytes = 1 << 30;
    double fill = 1;  // Of its memory. From seven eighths on, only once it has an eviction age.
    Duration eviction_age{};
    wire::LinkReport link;
    uint64_t sends_per_beat = 0;  // Bytes.
    Duration trial_lag{};
    bool stuck = false;
    bool still_sends = false;
    uint64_t host = 0;
    uint64_t machine = 0;
    uint64_t cap_bytes_per_s = 0;
    bool draining = false;
    Duration back_within{};
    bool rechecks = true;    // Answers them.
    uint64_t sum_error = 0;  // Its replicas are as they were sealed, but not as their writers meant.
    bool silent = false;     // Neither sends nor hears.
    bool copies = true;      // Carries out copy orders at once.
    int pages = 1 << 30;     // Of inventory, that it will still send.

    uint64_t session = 0;
    bool attached = false;
    bool asked_in_first_rebuild = false;  // For its latest inventory.
    std::map<uint64_t, wire::Inventory::Replica> sealed;
    std::map<uint64_t, wire::Inventory::Replica> published;
    std::vector<wire::Inventory::Replica> listed;
    std::vector<wire::CopyOrder> orders;
    std::vector<wire::Verdict> verdicts;
    std::vector<wire::Purge> purges;
  };

  explicit LeaderTest(uint32_t default_replicas = 2, Archive* archive = nullptr);

  void AddNodes(std::initializer_list<std::string> names);
  void Restart(const std::string& node, bool keeps_replicas);
  // Lets time pass, with heartbeats.
  void Pass(Duration duration);
  // The backup takes over, and gets a backup of its own by snapshot.
  void FailOver();
  // Every copy is lost, and an empty one takes over.
  void Rebuild();
  // Changes the backup's copy alone.
  void TellBackup(const Entry& entry);
  void ClearNamespace();
  void ClearPrefix(const std::string& pattern);
  // The record forgets the last Clear.

  // These return what the sender has heard once all is quiet again.
  wire::Message Send(const Address& client, const wire::Message& message);
  wire::LookupAnswer Lookup(uint64_t key, Duration term = 0s);
  wire::ClaimAnswer Claim(uint64_t key, uint64_t writer, uint32_t replicas = 0, bool renewal = false);
  // Seals the ticket's replicas on its nodes.
  wire::Publish Write(const wire::ClaimAnswer& ticket);
  std::optional<wire::PublishAnswer> Publish(const wire::Publish& publish);
  // The replicas of a Put that must succeed.
  std::vector<wire::Target> Put(uint64_t key, uint32_t replicas = 0);
  // The second step of a Remove, to be sent by "remover".
  wire::Message BeginRemove(uint64_t key);
  // Both steps. Returns whether it is confirmed at once.
  bool Remove(uint64_t key);
  wire::Verdict Evict(uint64_t key, const wire::Target& replica, wire::Eviction proposal = {});
  wire::Verdict::Outcome AskVerdict(uint64_t key, const wire::Target& replica);
  wire::MetaStatus Status();

  // Fills in the item's scope and key.
  template <typename Item>
  Item& About(const std::string& node, uint64_t key, Item* item) {
    item->mutable_scope()->set_session(nodes_[node].session);
    *item->mutable_key() = KeyOf(key);
    return *item;
  }
  void SendFromNode(const std::string& node, wire::Message message);

  wire::Key KeyOf(uint64_t key) const;
  bool Holds(const wire::Target& replica) {
    return nodes_[replica.node()].published.contains(replica.replica());
  }
  std::set<std::string> Readable(uint64_t key);

  Timing timing_;
  uint32_t object_bytes_ = 100;
  NamespaceId name_space_{};  // Of every key.
  uint64_t writers_host_ = 0;
  uint32_t group_ = 0;                // That claims name.
  std::vector<std::string> avoided_;  // Likewise.
  std::vector<std::string> unreachable_;
  Instant now_ = Instant{} + 100s;
  std::map<std::string, PlayedNode> nodes_;
  std::map<Address, wire::Message> heard_;  // By clients, and not yet returned by Send.
  bool rounds_finish_ = true;
  bool held_ = false;  // As after a loss in etcd.
  bool congested_ = false;
  bool stuck_ = false;
  Archive* archive_;                // Of the next leader.
  uint64_t most_bars_ = 1'000'000;  // Likewise.
  std::unique_ptr<Shards> leader_;

 private:
  void Append(ShardId shard, std::string_view entries) override;
  Round NextRound(ShardId) override { return Round{rounds_done_ + 1}; }
  bool Congested(ShardId) const override { return congested_ || stuck_; }
  bool Stuck(ShardId) const override { return stuck_; }
  Generation CurrentGeneration(NamespaceId) const override { return Generation{generation_}; }
  bool IsCleared(NamespaceId, Generation generation) const override { return Raw(generation) < generation_; }
  bool IsHeld(Epoch) const override { return held_; }
  const ClearedPrefixes& cleared_prefixes() const override { return prefixes_; }
  uint64_t generations_version() const override { return generation_ + prefixes_.size(); }

  std::unique_ptr<Shards> NewServer();
  void Lead(Succession succession);
  void Beat();
  void Settle();
  void Play(const std::string& name, PlayedNode& node, const wire::Message& message);

  const uint32_t default_replicas_;
  Random random_{1};
  Outbox outbox_;
  std::unique_ptr<Shards> backup_;
  uint64_t epoch_ = 0;
  uint64_t rounds_done_ = 0;
  uint64_t generation_ = 0;
  ClearedPrefixes prefixes_;
  uint64_t next_writer_ = 1'000'000;
  Instant next_beat_{};
  Instant wake_{};
};

}  // namespace kvtarn::meta
