// Holds every answer that a leader sends against the ones before it.
//
// An answer says what a key held at some moment between its request's arrival and its own departure. When two
// answers differ, something must have happened in between that is allowed to change the key. That is the
// promise that a saved object stays readable, and that a key has one winner.
//
// A Put may replace an object that cannot be read (R3). That excuses the object's going only if the Put's
// publish reached its issuer, was not rejected, and found too many of the object's holders hidden.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "sim/absences.h"
#include "sim/age_facts.h"
#include "sim/leases.h"
#include "sim/quota_facts.h"
#include "sim/removes.h"
#include "sim/rounds.h"

namespace kvtarn::sim {

class History {
 public:
  History(Scheduler& scheduler, Network& network, EtcdCluster& etcd, Ledger& ledger, Absences& absences,
          Leases& leases, Rounds& rounds);

  // A Clear that began then has been confirmed.
  void Cleared(NamespaceId name_space, Time began_at) {
    clears_.push_back({name_space, began_at, scheduler_.now()});
  }
  // etcd may have lost the Removes and Clears that were confirmed since then, so they bind no more.
  void ForgetCallsSince(Time since);
  // A release changes what keys hold, for no cause that the answers show.
  void ForgetSightings();
  // Two callers' keys have this digest. Each takes the other's object for a bad one, and has it evicted.
  void ExpectCollisions(const Key& key) { keys_[key].collides = true; }
  // Whether a leader has said since then that the key holds nothing, or that it holds something.
  bool SaidVacant(const Key& key, Time since) { return keys_[key].vacant_at >= since; }
  bool SaidHeld(const Key& key, Time since) { return keys_[key].held_at >= since; }

  const QuotaFacts& quotas() const { return quotas_; }
  AgeFacts& ages() { return ages_; }

  // Whether the latest answer about the key was a miss, or named enough replicas, all of which exist.
  bool LastAnswerWasSound(const Key& key) { return keys_[key].sound; }

 private:
  using Nodes = absl::flat_hash_set<const Process*>;

  struct Request {
    Key key;
    Time arrived_at{};  // The first time, at any server.
    Duration term{};
    ObjectFacts* object = nullptr;  // Of a publish.
    bool removes = false;
    Time cutoff_at = kNotYet;  // When its client first named a cutoff.
    std::vector<Key> claimed = {};
  };
  struct Sighting {
    Time from{};
    Time until{};
    ObjectFacts* object = nullptr;        // Null if the key held nothing.
    std::vector<ReplicaFacts*> replicas;  // Some of those in its record, if the answer named any.
    // Of a grant: the holders of the key's objects that its leader may not have counted. With any of those,
    // the key held nothing that could be read without them.
    Nodes hidden = {};
  };
  // What a ticket's issuer knew when it could have published it.
  struct Decision {
    const Process* issuer = nullptr;
    Time asked_at = kNotYet;  // When the publish first arrived there.
    bool made = false;
    bool rejected = false;
    Nodes hidden;
  };
  struct KeyFacts {
    std::vector<Sighting> sightings;   // The latest of each of the last few objects.
    std::vector<ObjectFacts*> listed;  // By an inventory.
    Time removable_until = kNotYet;    // A Remove may take the objects that were granted by then.
    Time vacant_at = kNotYet;
    Time held_at = kNotYet;
    bool collides = false;
    bool sound = false;
  };
  struct Clear {
    NamespaceId name_space;
    Time began_at;
    Time ended_at;
  };

  void Received(const Packet& packet);
  void Sent(const Packet& packet);
  void SawHit(const Request& request, const wire::LookupAnswer& answer, const Process& reader);
  void SawClaimAnswer(const Request& request, const wire::ClaimAnswer& answer, const Process& leader);
  void SawUnnamedObject(const Key& key);
  void SawRemoved(const Request& request);
  void SawStored(const Request& request);
  void Saw(const Request& request, ObjectFacts* object, std::vector<ReplicaFacts*> replicas = {},
           Nodes hidden = {});
  // Adds the holders of the key's objects that the leader may have hidden since then.
  void AddHidden(const Process& leader, const Key& key, Time since, Nodes& hidden);
  // The server has received the object's publish, or has acted on it.
  void NoteDecision(const Process& server, const ObjectFacts& object, bool made);
  void CheckShown(const Request& request, const ObjectFacts& object);
  void Compare(const Key& of, const KeyFacts& key, const Sighting& before, const Sighting& after);
  bool MayHaveGone(const KeyFacts& key, const Sighting& sighting);
  bool MayHaveBeenReplaced(const Key& key, const Sighting& sighting);
  // Whether too few pieces may have been left, if those on the hidden nodes do not count either.
  bool MayHaveLacked(const Sighting& sighting, const Nodes& hidden);
  bool MayHaveLostStandIns(const std::vector<const ReplicaFacts*>& freed, Time since, const Nodes& hidden);
  bool MayHaveLost(const ReplicaFacts& replica, Time since);

  Scheduler& scheduler_;
  EtcdCluster& etcd_;
  Ledger& ledger_;
  Absences& absences_;
  Leases& leases_;
  Rounds& rounds_;
  Removes removes_;
  QuotaFacts quotas_;
  AgeFacts ages_;
  absl::flat_hash_map<uint64_t, Request> requests_;  // By tag, which each client's life begins at random.
  absl::node_hash_map<Key, KeyFacts> keys_;
  absl::node_hash_map<ObjectId, Decision> decisions_;  // For each ticket that has been sent.
  std::vector<Clear> clears_;
  absl::flat_hash_set<uint64_t> clears_with_cutoff_;  // Their tags.
  // A Clear may take the objects of Puts that had begun by then.
  absl::flat_hash_map<NamespaceId, Time> clearable_until_;
};

}  // namespace kvtarn::sim
