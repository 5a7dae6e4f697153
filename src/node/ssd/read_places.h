// Which reads may use a drive's buffers.
//
// A read needs a place before it takes a buffer, and keeps it until it ends. There are no more places than
// buffers are reserved, so a read that has begun its answer never waits behind those that have not. The rest
// wait in line, the oldest first, where their readers can be told so.
//
// A reader that does not take its bytes keeps its places. So a narrow token gets another only while it
// holds fewer than are free, and a tenant only while it holds fewer than three times as many.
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

  // A later read has a higher one.
  using Name = uint64_t;

  // Whether the read has a place. If not it is in line, and is woken when it has.
  bool Take(Name name, Reader reader, const Wake& wake);
  // For a read that has a place, and is about to wait for others. Whether it may keep it, until its next
  // Take.
  bool Idle(Name name);
  // Gives up its place, or leaves the line.
  void Leave(Name name, Reader reader);
  // Whether a new read would have a place at once.
  bool HasRoomFor(Reader reader) const;

 private:
  absl::btree_map<Name, Reader> holders_;
  absl::btree_set<Name> idle_;
  // None of these is empty, and there is no room for any of their readers.
  absl::btree_map<Reader, absl::btree_map<Name, Wake>> lines_;
};

}  // namespace kvtarn::node
