// Asks a pool whether some servers may restart, and says yes only on evidence that is newer than the
// question.
//
//   1. It surveys the metadata servers. A no is final, which keeps it cheap for a whole fleet to ask again
//      and again.
//   2. It leaves word with each of them, in the order of their names, that these servers are about to
//      restart. That is a *leave*. Of two askers, the later one at any server sees the leave of the earlier,
//      and gives way. Each needs a report from every shard's leader, so they have a server in common.
//   3. It waits until every metadata server has had a new heartbeat of every node. If one of them is to
//      restart, the others must also have gone through etcd's log.
//   4. If nodes are to restart, it asks every node, which first reads from each of its drives, and passes a
//      new trial of its path for payload (node/trials/trials.h). This is left out if a roll has a yes for the
//      same nodes that is still reserved, or each of their stop hooks would ask the whole pool again.
//   5. It gives the leave to the nodes that it names. They show it in step 4 of a later asker, even if every
//      metadata server has forgotten it.
//
// Before all that, the pool must be the one that the addresses mean (wire/canvass.h). If it has been closed,
// the answer is yes at once, to all but a roll.
//
// After a no, the leave is taken back. After a yes, it lapses by itself, or ends for each server that has
// restarted.
#pragma once

#include "launch/restart_check.h"
#include "net/clock.h"
#include "wire/actor.h"

namespace kvtarn::launch {

// The one objection that waiting cannot end.
inline constexpr char kOnlyMetaServer[] =
    "The pool has only one metadata server, so nothing can be read while it is away.";

// Of the servers in the survey, those that some asker has been allowed to restart, and that have yet to.
std::set<std::string> OnLeave(const Survey& survey);

// Its address, or a detour if it answered only through another server.
Address WayTo(const Survey::Meta& server, const Survey& survey);

class RestartGate {
 public:
  using Names = std::set<std::string>;

  // A liar can say all that a client which is cut off can. So a client's word alone holds an asker only for
  // this long, counted from when the gate was made.
  static constexpr Duration kTermOfClaims = 1min;

  enum class Asker {

    kOnlooker,  // Leaves no word, and so holds up nobody.
    kRestarter,
    kRoll,  // Also calls Release when the servers are back. Until then they count as left down by a roll.
  };

  // The last two are as for TakeSurvey.
  RestartGate(std::string addresses, net::Identity identity, Asker asker, Duration patience,
              net::KeptConnections* kept = nullptr)
      : addresses_(std::move(addresses)),
        identity_(std::move(identity)),
        asker_(asker),
        patience_(patience),
        kept_(kept) {}

  // As ObjectionToRestart. It also fails as TakeSurvey does. A name stands for every server that has it,
  // but with `nodes_only` a metadata server of that name is to keep running.
  absl::StatusOr<std::string> Ask(const Names& names, bool nodes_only);
  // What it goes by before it has asked any node.
  Findings FirstFindings(const Survey& survey) const;
  // Whether the pool may count on what the last Ask named. It does not if no metadata server answered, or if
  // those are nodes that it has lost already. Two that hang would otherwise wait for each other.
  bool at_stake() const { return at_stake_; }
  // Takes back the leave of the last yes.
  void Release();

 private:
  // What a yes has to rest on, for one Ask.
  struct Question {
    const Names& names;
    bool nodes_only;
    bool of_meta = false;
    bool of_nodes = false;
    Names silent;  // Nodes that have kept it waiting once, and now count as not answering.
  };

  // A service manager gives only a server's own address, which may fall silent. It then turns to the other
  // servers of the pool that it has seen.
  absl::StatusOr<Survey> Look();
  // Steps 2 to 4. `survey` is the latest, before and after.
  absl::StatusOr<std::string> Confirm(Question& question, Survey& survey);
  // Step 2. Adds the leaves that came before its own to `earlier`. Returns why not, or nothing.
  absl::StatusOr<std::string> Announce(Question& question, const Survey& survey,
                                       std::vector<wire::Leave>& earlier);
  void TellAll(const wire::Leave& leave) const;
  void TellNodes() const;
  absl::StatusOr<wire::Message> Tell(const Address& way, const wire::StatusRequest& request) const;

  const std::string addresses_;
  const net::Identity identity_;
  const Asker asker_;
  const Duration patience_;
  net::KeptConnections* const kept_;
  const Instant claims_expire_at_ = Now() + kTermOfClaims;
  wire::ShardMap pool_;  // The latest map of the pool that was meant.
  bool at_stake_ = false;
  wire::Leave leave_;
  std::set<Address> told_;  // The ways to the servers that may have it.
  std::vector<Address> told_nodes_;
};

}  // namespace kvtarn::launch
