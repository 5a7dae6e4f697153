// Which reads may use a drive's buffers.
//
// A read needs a place before it takes a buffer, and keeps it until it ends. There are no more places than
// buffers are reserved, so a read that has begun its answer never waits behind those that have not. The rest
// wait in line, the oldest first, where their readers can be told so.
//
// A reader that does not take its bytes keeps its places. So a narrow token gets another only while it
// holds fewer than are free, and a tenant only while it holds fewer than three times as many. Enough tokens
// would still hold them all, so only half may wait for narrow tokens' readers. Any further read *steps out*:
// it waits with a copy of its bytes, which counts against its own token alone.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "node/replicas/reading.h"

namespace kvtarn::node {

class ReadPlaces {
 public:
  static constexpr size_t kPlaces = 32;
  // So many may keep their places while they wait for a turn on the link. Those who have a turn need the
  // rest.
  static constexpr size_t kMostIdle = 8;

  static constexpr size_t kMostKept = kPlaces / 2;

  // A later read has a higher one.
  using Name = uint64_t;

  // Whether the read has a place. If not it is in line, and is woken when it has.
  bool Take(Name name, Reader reader, const Wake& wake);
  // For a read that has a place, and is about to wait for others. Whether it may keep it, until its next
  // Take.
  bool Idle(Name name);
  // For a read that is about to wait for its reader. Whether it has a place and may keep it, until its next
  // Take. If not it must let go of its buffers, and step out or leave.
  bool Keep(Name name);
  // Its next Take needs only a free place, since its answer has begun.
  void StepOut(Name name);
  // Gives up its place, or leaves the line.
  void Leave(Name name, Reader reader);
  // Whether a new read would have a place at once.
  bool HasRoomFor(Reader reader) const;

 private:
  void Give(Name name, Reader reader);
  // Returns whether it had stepped out.
  bool StepIn(Name name);
  void Admit();

  absl::btree_map<Name, Reader> holders_;
  absl::btree_set<Name> idle_;
  absl::btree_set<Name> kept_;
  absl::btree_map<Name, Reader> out_;
  absl::btree_map<uint64_t, size_t> out_by_token_;
  // None of these is empty, and there is no room for any of their readers. Those who have stepped out
  // wait with the trusted.
  absl::btree_map<Reader, absl::btree_map<Name, Wake>> lines_;
};

}  // namespace kvtarn::node
