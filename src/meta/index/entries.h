// The entries of a shard's log, and their encoding.
//
// An entry says what a thing now is, never how it changed. So applying one twice does no harm (but to the
// count of uses, which is only advice), and a snapshot is only more entries, which may be interleaved with
// the log.
//
// Instants are encoded as distances from the encoder's clock, and decoded against the decoder's (R5).
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <variant>

#include "meta/index/bar_table.h"
#include "meta/index/record.h"

namespace kvtarn::meta {

// A lookup: marks the record as used, and extends its lease to `until`.
struct Lease {
  Key key;
  Instant until;
  bool is_use = true;  // Otherwise it only extends the lease.
};

// Creates or replaces a record. The lease of one that is replaced never shrinks.
//
// Only an entry with a run's list creates the run, or says which of its members are dropped. One without the
// list changes the rest of the record, and is ignored if a snapshot has yet to bring that.
struct SetRecord {
  Record record;
};

// These members of the run are dropped, besides any that were. It is ignored if none would be left.
struct DropMembers {
  Key key;
  MemberSet members = 0;
};

// The record lists this replica too. A rebuild logs four of these for each record, at a quarter of a
// SetRecord's size.
struct ListReplica {
  Key key;
  Replica replica;
};

struct EraseRecord {
  Key key;
};

struct SetSession {
  Slot slot;
  Session session;
};

struct SetTombstone {
  ReplicaId replica;
  Tombstone tombstone;
};

struct EraseTombstone {
  ReplicaId replica;
};

// A shard's first entry: how long the grace period of its rebuild has still to run (R10), or the past if it
// needs none. Its leader repeats it while that lasts. Only an entry that names the past ends it.
struct SetGrace {
  Instant until;
};

// No object that was born after this has been removed by a client.
struct SetCutoff {
  Birth birth;
};

// The name of a namespace, for as long as the shard has records in it. It is ignored if there are none. A
// leader needs it to tell whose they are, and under which quota.
struct SetName {
  NamespaceId id;
  std::string name;
};

// Creates or replaces the key's bar.
struct SetBar {
  Bar bar;
  std::string name;  // As in BarTable::Set.
};

struct EraseBar {
  Key key;
};

// What the archive holds of the shard's bars. It is logged only once the index has them all.
struct SetBarState {
  Birth horizon;        // An earlier version forgot the Removes up to here.
  uint64_t stored = 0;  // The size of the packs, in bars, including those that have been covered since.
  bool format_unsaved = false;   // It has no pack of this version's.
  uint64_t written_back_in = 0;  // The record's, when the archive was read.
  bool drops_unsaved = false;    // It may lack bars for which no Remove waits.
};

// Creates or replaces the wish to keep an object. It is ignored if there is no record, and goes with that.
struct SetWish {
  Key key;
  Instant until;
  uint64_t payer = 0;  // These are as in Wish.
  uint64_t id = 0;
};

struct EraseWish {
  Key key;
};

using Entry =
    std::variant<Lease, SetRecord, EraseRecord, SetSession, SetTombstone, EraseTombstone, SetGrace, SetCutoff,
                 SetName, SetBar, EraseBar, SetBarState, DropMembers, ListReplica, SetWish, EraseWish>;

// Appends the entry to `bytes`.
void Encode(Instant now, const Entry& entry, std::string& bytes);

// Takes one entry from the front of `bytes`. Returns nothing if they do not begin with a valid one.
std::optional<Entry> Decode(Instant now, std::string_view& bytes);

// Whether Decode would take all the bytes, one entry after another.
bool AreEntries(std::string_view bytes);

}  // namespace kvtarn::meta
