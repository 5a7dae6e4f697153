#include "sim/history.h"

#include "wire/joint_lookups.h"

namespace kvtarn::sim {
namespace {

constexpr size_t kSightingsKept = 5;

size_t CountPieces(const std::vector<ReplicaFacts*>& replicas) {
  absl::flat_hash_set<uint32_t> pieces;
  for (const ReplicaFacts* replica : replicas) pieces.insert(replica->piece());
  return pieces.size();
}

}  // namespace

History::History(Scheduler& scheduler, Network& network, EtcdCluster& etcd, Ledger& ledger,
                 Absences& absences, Leases& leases, Rounds& rounds)
    : scheduler_(scheduler),
      etcd_(etcd),
      ledger_(ledger),
      absences_(absences),
      leases_(leases),
      rounds_(rounds),
      removes_(scheduler),
      quotas_(network, etcd),
      ages_(scheduler, network) {
  network.on_received.push_back([this](const Packet& packet) { Received(packet); });
  network.on_sent.push_back([this](const Packet& packet) { Sent(packet); });
}

void History::ForgetCallsSince(Time since) {
  removes_.ForgetSince(since);
  std::erase_if(clears_, [&](const Clear& clear) { return clear.ended_at >= since; });
  for (const auto& [key, facts] : keys_) {
    for (ObjectFacts* object : ledger_.ObjectsOf(key)) {
      if (object->removed_at.contains(key) && object->removed_at.at(key) >= since)
        object->removed_at.erase(key);
    }
  }
}

void History::ForgetSightings() {
  for (auto& [key, facts] : keys_) facts.sightings.clear();
}

void History::Received(const Packet& packet) {
  const wire::Message& message = *packet.message;
  const Time now = scheduler_.now();
  for (const auto& lookup : message.lookups()) {
    ForEachLookup(lookup, [&](uint64_t tag, const Key& key) {
      requests_.try_emplace(tag, Request{key, now, FromMicros(lookup.term_us())});
    });
  }
  for (const auto& claim : message.claims())
    requests_.try_emplace(claim.tag(), Request{.key = FromWire(claim.key()),
                                               .arrived_at = now,
                                               .claimed = KeysOf(claim.key(), claim.members())});
  for (const auto& publish : message.publishes()) {
    ObjectFacts& object = ledger_.object(publish.object().id());
    requests_.try_emplace(publish.tag(), Request{.key = object.key, .arrived_at = now, .object = &object});
    NoteDecision(packet.to, object, /*made=*/false);
  }
  for (const auto& remove : message.removes()) {
    requests_.try_emplace(remove.tag(), Request{FromWire(remove.key()), now}).first->second.removes = true;
  }
  for (const auto& inventory : message.inventories()) {
    for (const auto& replica : inventory.replicas()) {
      ObjectFacts* object = &ledger_.object(replica.object().id());
      for (const Key& key : object->keys) {
        auto& listed = keys_[key].listed;
        if (std::ranges::count(listed, object) == 0) listed.push_back(object);
      }
    }
  }
}

void History::Sent(const Packet& packet) {
  const wire::Message& message = *packet.message;
  for (const auto& verdict : message.verdicts()) {
    const ObjectFacts* object = ledger_.replica(verdict.replica()).object;
    if (verdict.outcome() == wire::Verdict::PUBLISHED && object != nullptr)
      NoteDecision(packet.from, *object, /*made=*/true);
  }
  for (const auto& joint : message.lookup_answers()) {
    ForEachAnswer(joint, [&](const wire::LookupAnswer& answer) {
      const Request& request = requests_.at(answer.tag());
      if (answer.outcome() == wire::LookupAnswer::HIT) SawHit(request, answer, packet.to);
      if (answer.outcome() == wire::LookupAnswer::PRESENT) Saw(request, &ledger_.object(answer.object_id()));
      if (answer.outcome() == wire::LookupAnswer::MISS) Saw(request, nullptr);
      rounds_.CheckAnswer(packet.from, request.key, request.arrived_at);
    });
  }
  for (const auto& answer : message.claim_answers()) {
    const Request& request = requests_.at(answer.tag());
    SawClaimAnswer(request, answer, packet.from);
    rounds_.CheckAnswer(packet.from, request.key, request.arrived_at);
  }
  for (const auto& answer : message.publish_answers()) {
    const Request& request = requests_.at(answer.tag());
    NoteDecision(packet.from, *request.object, /*made=*/true);
    if (answer.never_published()) decisions_[request.object->id].rejected = true;
    if (answer.outcome() == wire::PublishAnswer::STORED) SawStored(request);
  }
  // A Remove acts at one moment, however often and however late it arrives.
  for (const auto& remove : message.removes()) {
    if (!remove.has_cutoff()) continue;
    Request& request = requests_.at(remove.tag());
    if (request.cutoff_at == kNotYet)
      keys_[request.key].removable_until = request.cutoff_at = scheduler_.now();
  }
  // So does a Clear.
  for (const auto& clear : message.clears()) {
    if (clear.cutoff() != 0 && clears_with_cutoff_.insert(clear.tag()).second)
      clearable_until_[NamespaceId{clear.name_space()}] = scheduler_.now();
  }
  for (const auto& done : message.dones()) {
    const auto request = requests_.find(done.tag());
    if (request == requests_.end() || !request->second.removes) continue;
    removes_.Confirmed(request->second.key, request->second.arrived_at);
    SawRemoved(request->second);
  }
}

void History::SawHit(const Request& request, const wire::LookupAnswer& answer, const Process& reader) {
  std::vector<ReplicaFacts*> replicas;
  for (const wire::Location& location : answer.locations()) {
    if (location.relay()) continue;
    replicas.push_back(&ledger_.replica(location.replica()));
    leases_.Granted(*replicas.back(), reader, request.arrived_at, request.term);
  }
  ObjectFacts& object = ledger_.object(answer.object().id());
  const auto foreign = [&](const ReplicaFacts* replica) { return replica->object != &object; };
  if (std::ranges::any_of(replicas, foreign) || CountPieces(replicas) < object.data_pieces) {
    scheduler_.Fail("pieces", "a hit on object ", Raw(object.id),
                    " names too few of its pieces, or another's");
  }
  Saw(request, &object, std::move(replicas));
}

void History::AddHidden(const Process& leader, const Key& key, Time since, Nodes& hidden) {
  for (const ObjectFacts* object : ledger_.ObjectsOf(key)) {
    if (object->published_at == kNotYet) continue;
    for (const ReplicaFacts* replica : object->replicas) {
      if (absences_.HiddenSince(leader, key, *replica->node, since)) hidden.insert(replica->node);
    }
  }
}

void History::NoteDecision(const Process& server, const ObjectFacts& object, bool made) {
  Decision& decision = decisions_[object.id];
  if (decision.issuer != &server || decision.made) return;
  if (decision.asked_at == kNotYet) decision.asked_at = scheduler_.now();
  for (const Key& key : object.keys) AddHidden(server, key, decision.asked_at, decision.hidden);
  decision.made = made;
}

void History::SawClaimAnswer(const Request& request, const wire::ClaimAnswer& answer, const Process& leader) {
  // A renewal says nothing of what the key holds.
  const bool grants = answer.outcome() == wire::ClaimAnswer::GRANTED &&
                      std::exchange(decisions_[ObjectId{answer.object().id()}].issuer, &leader) == nullptr;
  bool first = true;
  for (size_t place = 0; place < request.claimed.size(); ++place) {
    const Request of_key{request.claimed[place], request.arrived_at};
    if (grants) {
      Nodes hidden;
      AddHidden(leader, of_key.key, of_key.arrived_at, hidden);
      Saw(of_key, nullptr, {}, std::move(hidden));
    }
    const bool named = request.claimed.size() == 1 || (answer.of_members() & OnlyMember(place)) != 0;
    if (answer.outcome() != wire::ClaimAnswer::EXISTS || !named) continue;
    std::exchange(first, false) ? Saw(of_key, &ledger_.object(answer.object().id()))
                                : SawUnnamedObject(of_key.key);
  }
}

// An answer about several keys gives only the first one's object.
void History::SawUnnamedObject(const Key& key) {
  keys_[key].held_at = scheduler_.now();
  const auto published = [](const ObjectFacts* object) { return object->published_at != kNotYet; };
  if (std::ranges::none_of(ledger_.ObjectsOf(key), published))
    scheduler_.Fail("unpublished", "a leader says that a key exists, which no Put completed");
}

void History::SawRemoved(const Request& request) {
  for (const Sighting& sighting : keys_[request.key].sightings) {
    ObjectFacts* object = sighting.object;
    if (object == nullptr || sighting.until > request.arrived_at || object->removed_at.contains(request.key))
      continue;
    // The leader can see to it only for the replicas that its record lists.
    const auto unlisted = [&](const ReplicaFacts* replica) {
      return replica->moving || MayHaveLost(*replica, object->granted_at) ||
             (replica->on_ssd && replica->confirmed_at == kNotYet);
    };
    if (object->proposed_at == kNotYet && !absences_.RebuiltSince(object->key, object->granted_at) &&
        std::ranges::none_of(object->replicas, unlisted)) {
      object->removed_at[request.key] = scheduler_.now();
    }
  }
  Saw(request, nullptr);
}

void History::SawStored(const Request& request) {
  ObjectFacts& object = *request.object;
  std::vector<ReplicaFacts*> confirmed;
  absl::flat_hash_set<const Process*> holders;
  for (ReplicaFacts* replica : object.replicas) {
    if (replica->confirmed_at != kNotYet && holders.insert(replica->node).second)
      confirmed.push_back(replica);
  }
  if (confirmed.size() < object.wanted_replicas ||
      (object.data_pieces > 1 && CountPieces(confirmed) < object.wanted_replicas)) {
    scheduler_.Fail("stored", "only ", confirmed.size(), " nodes know of object ", Raw(object.id));
  }
  object.stored = true;
  for (const Key& key : object.keys) Saw({key, request.arrived_at}, &object, confirmed);
}

void History::Saw(const Request& request, ObjectFacts* object, std::vector<ReplicaFacts*> replicas,
                  Nodes hidden) {
  KeyFacts& key = keys_[request.key];
  if (hidden.empty()) (object == nullptr ? key.vacant_at : key.held_at) = scheduler_.now();
  if (object != nullptr) CheckShown(request, *object);

  key.sound = object == nullptr || (replicas.size() >= object->wanted_replicas &&
                                    std::ranges::all_of(replicas, &ReplicaFacts::held));

  Sighting sighting{request.arrived_at, scheduler_.now(), object, std::move(replicas), std::move(hidden)};
  for (const Sighting& earlier : key.sightings) {
    if (earlier.object != object) Compare(request.key, key, earlier, sighting);
  }
  // One that names replicas says more than a later one that does not.
  const auto same = std::ranges::find_if(key.sightings, [&](const Sighting& earlier) {
    return earlier.object == object && earlier.hidden.empty() == sighting.hidden.empty();
  });
  if (same != key.sightings.end()) {
    if (sighting.from < same->from || (sighting.replicas.empty() && !same->replicas.empty())) return;
    key.sightings.erase(same);
  }
  if (key.sightings.size() == kSightingsKept) key.sightings.erase(key.sightings.begin());
  key.sightings.push_back(std::move(sighting));
}

void History::CheckShown(const Request& request, const ObjectFacts& object) {
  PutFacts* put = object.PutOf(request.key);
  if (put == nullptr || object.published_at == kNotYet) {
    return scheduler_.Fail("unpublished", "a leader shows object ", Raw(object.id),
                           ", which no Put completed");
  }
  if (!put->shown) put->shown = scheduler_.now();
  put->last_shown_at = scheduler_.now();
  if (put->result == PutResult::kRefused || put->result == PutResult::kExists) {
    scheduler_.Fail("refused", "object ", Raw(object.id), " is shown, and its Put said ",
                    std::string(ToString(*put->result)));
  }
  ages_.CheckShown(object, request.arrived_at);
  removes_.CheckShown(request.key, object, request.arrived_at);
  // Until a rebuild, the index bars the replicas that it listed, even those of absent nodes.
  const auto on_bad_disk = [](const ReplicaFacts* replica) { return replica->on_ssd && replica->lost; };
  if (object.removed_at.contains(request.key) && object.removed_at.at(request.key) < request.arrived_at &&
      !absences_.RebuiltSince(object.key, object.granted_at) &&
      std::ranges::none_of(object.replicas, on_bad_disk)) {
    scheduler_.Fail("removed", "object ", Raw(object.id), " has come back");
  }
  for (const Clear& clear : clears_) {
    if (clear.name_space == object.key.name_space && object.Predates(request.key, clear.began_at) &&
        clear.ended_at < request.arrived_at) {
      scheduler_.Fail("cleared", "object ", Raw(object.id), " has outlived a Clear");
    }
  }
}

void History::Compare(const Key& of, const KeyFacts& key, const Sighting& before, const Sighting& after) {
  const auto name = [](const Sighting& sighting) {
    return absl::StrCat(sighting.object ? absl::StrCat("object ", Raw(sighting.object->id)) : "nothing",
                        " (asked at ", ToSeconds(sighting.from), ", answered at ", ToSeconds(sighting.until),
                        ")");
  };
  // A quota may have been exceeded by a fan-out copy whose order leaves later in this very turn.
  const auto lost = [&](const char* check, const std::string& what) {
    const Key name_of_key = before.object->key;
    if (name_of_key.name_space != kLimitedNamespace) return scheduler_.Fail(check, what);
    scheduler_.After(0ns, [=, this] {
      if (!quotas_.MayEvict(name_of_key)) scheduler_.Fail(check, what);
    });
  };
  const auto gone = [&](const Sighting& sighting) {
    return MayHaveGone(key, sighting) || MayHaveBeenReplaced(of, sighting);
  };
  const auto was_hidden = [&](const ReplicaFacts* replica) { return before.hidden.contains(replica->node); };
  const bool in_order = before.until <= after.from;
  if (before.object != nullptr && after.object != nullptr) {
    if (!gone(before) && (in_order || !gone(after))) {
      lost("winners", absl::StrCat("a key held ", name(before), " and ", name(after)));
    }
  } else if (in_order && before.object != nullptr && !gone(before) && !MayHaveLacked(before, after.hidden)) {
    lost("saved", absl::StrCat("a key held ", name(before), ", then for no reason ", name(after)));
  }
  // Hidden holders excuse it only if the rest may not have been enough.
  const auto was_unreadable = [&] {
    Sighting all_along = after;
    all_along.from = after.object->published_at;
    // A repair that ended later was no help then. The ticket's replicas come first.
    const auto& all = after.object->replicas;
    std::erase_if(all_along.replicas, [&](const ReplicaFacts* replica) {
      return std::cmp_greater_equal(std::ranges::find(all, replica) - all.begin(),
                                    after.object->wanted_replicas) &&
             (replica->confirmed_at == kNotYet || replica->confirmed_at > before.until);
    });
    return std::ranges::any_of(after.object->replicas, was_hidden) && MayHaveLacked(all_along, before.hidden);
  };
  if (in_order && after.object != nullptr &&
      std::max(after.object->published_at, after.object->listed_at) < before.from && !was_unreadable()) {
    scheduler_.Fail("revived", "a key held ", name(before), ", then for no reason ", name(after));
  }
}

bool History::MayHaveGone(const KeyFacts& key, const Sighting& sighting) {
  const ObjectFacts& object = *sighting.object;
  const Time since = sighting.from;
  if (object.proposed_at >= since || object.granted_at <= key.removable_until || key.collides) return true;
  if (quotas_.MayEvict(object.key) || ages_.MayHaveExpired(object)) return true;
  const auto clearable = clearable_until_.find(object.key.name_space);
  if (clearable != clearable_until_.end() && object.puts.front()->began_at <= clearable->second) {
    const auto& namespaces = etcd_.record().namespaces;
    const auto name_space = namespaces.find(object.key.name_space);
    if (name_space != namespaces.end() && object.generation < name_space->second.cleared_before) return true;
  }
  // An index that lacks a key shows the first object that a node offers for it, and keeps the youngest (R11).
  const auto rival = [&](const ObjectFacts* other) { return other != &object && other->listed_at >= since; };
  if (absences_.RebuiltSince(object.key, since) && std::ranges::any_of(key.listed, rival)) return true;
  const auto successor = [&](const ObjectFacts* other) {
    return rival(other) && other->granted_at > object.granted_at;
  };
  return std::ranges::any_of(key.listed, successor) || MayHaveLacked(sighting, {});
}

bool History::MayHaveBeenReplaced(const Key& key, const Sighting& sighting) {
  return std::ranges::any_of(ledger_.ObjectsOf(key), [&](const ObjectFacts* other) {
    const Decision& decision = decisions_[other->id];
    return other->granted_at > sighting.object->granted_at && other->published_at >= sighting.from &&
           !decision.rejected && MayHaveLacked(sighting, decision.hidden);
  });
}

bool History::MayHaveLacked(const Sighting& sighting, const Nodes& hidden) {
  const ObjectFacts& object = *sighting.object;
  const Time since = sighting.from;
  const auto lost = [&](const ReplicaFacts* replica) {
    return hidden.contains(replica->node) || MayHaveLost(*replica, since);
  };
  // A replica that is moving goes once it has a successor, which may be the one that was lost.
  const auto may_have_lost_piece = [&](uint32_t piece) {
    const auto of_piece = [&](const ReplicaFacts* replica) { return replica->piece() == piece; };
    const auto lost_here = [&](const ReplicaFacts* replica) { return of_piece(replica) && lost(replica); };
    // A leader also moves a piece by itself, to a rack of its own. That explains a loss only if the successor
    // was published before this one was freed, and its node is hidden or crashed afterwards.
    const auto succeeded = [&](const ReplicaFacts* replica) {
      return object.data_pieces > 1 && replica->freed_at != kNotYet &&
             std::ranges::any_of(object.replicas, [&](const ReplicaFacts* next) {
               const bool crashed = next->lost && next->crashed_at > replica->freed_at;
               return of_piece(next) && (crashed || hidden.contains(next->node)) &&
                      next->confirmed_at != kNotYet && next->confirmed_at <= replica->freed_at;
             });
    };
    const auto stays = [&](const ReplicaFacts* replica) {
      return of_piece(replica) && !replica->moving && !lost(replica) && !succeeded(replica) &&
             !MayHaveLostStandIns({replica}, since, hidden);
    };
    // One that the answer did not name may have been missing already.
    return std::ranges::none_of(sighting.replicas, of_piece) ||
           (std::ranges::any_of(object.replicas, lost_here) &&
            std::ranges::none_of(sighting.replicas, stays));
  };
  const uint32_t spare_pieces = object.parities();
  uint32_t lost_pieces = 0;
  for (uint32_t piece = 0; piece < object.data_pieces + spare_pieces; ++piece)
    lost_pieces += may_have_lost_piece(piece);
  return std::ranges::any_of(object.replicas, lost) && lost_pieces > spare_pieces;
}

// A leader frees a surplus replica at the moment when it hears that the last of those which stand in for it
// has been verified. That explains a loss only if there were enough of those, on other nodes, and each has
// gone since. The replica in question is the last of `freed`, and each before it was freed for the sake of
// the next.
bool History::MayHaveLostStandIns(const std::vector<const ReplicaFacts*>& freed, Time since,
                                  const Nodes& hidden) {
  const ReplicaFacts& replica = *freed.back();
  const ObjectFacts& object = *replica.object;
  absl::flat_hash_set<const Process*> holders;
  bool verified_since = false;
  for (const ReplicaFacts* other : object.replicas) {
    if (other->verified_at == kNotYet || other->piece() != replica.piece() || other->node == replica.node ||
        std::ranges::count(freed, other) > 0)
      continue;
    std::vector<const ReplicaFacts*> next = freed;
    next.push_back(other);
    // A node that was given up before it verified its replica has been taken back.
    const bool lost =
        hidden.contains(other->node) || MayHaveLost(*other, std::max(since, other->verified_at));
    if (!other->moving && !lost && !MayHaveLostStandIns(next, since, hidden)) continue;
    holders.insert(other->node);
    verified_since |= other->verified_at >= since;
  }
  return verified_since && holders.size() >= (object.data_pieces > 1 ? 1 : object.wanted_replicas);
}

bool History::MayHaveLost(const ReplicaFacts& replica, Time since) {
  const Key& key = replica.object->key;
  if (replica.lost || absences_.WrittenOffSince(key, *replica.node, since)) return true;
  // An inventory leaves out a replica whose node has not heard that it is published.
  const Time inventory = absences_.FirstInventorySince(key, *replica.node, replica.object->granted_at);
  return inventory != kNotYet && (replica.confirmed_at == kNotYet || inventory <= replica.confirmed_at);
}

}  // namespace kvtarn::sim
