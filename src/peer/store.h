// What a node's endpoint (peer/endpoint.h) asks of the node. All of it is called under the carrier's lock.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "peer/schedule.h"

namespace kvtarn {

// Who has dialled this node. Its frames have been checked against its rights.
struct Visitor {
  bool narrow() const { return party.token != 0; }
  // In whose share its read is served.
  Party PartyOf(const wire::Read& read) const {
    return narrow() ? party : Party{read.for_tenant(), read.for_token()};
  }

  Party party = {};
  std::string name_space = {};
  bool same_host = false;
  bool encrypted = false;  // Nothing can be lent to it. Nor may anything be lent to a narrow token.
};

class Store {
 public:
  // Says that a source or a space may have changed. It only takes note, since it is called from inside the
  // node.
  using Wake = std::function<void()>;

  // Keeps bytes as they are for as long as it lives, which may be longer than their source does.
  class Hold {
   public:
    virtual ~Hold() = default;
    // They were lent to the kernel, and nobody can say any more when it will be done with them.
    virtual void Expose() = 0;
    // Other readers need their memory, and this one has had its time. Its connection is then closed.
    virtual bool Recalled(Instant /*now*/) const { return false; }
  };

  // One read's range.
  class Source {
   public:
    struct Slice {
      wire::TransferStatus status = wire::OK;  // Anything else ends the flow.
      ConstPieces bytes = {};                  // None yet: call again once woken.
      std::unique_ptr<Hold> hold = {};         // Comes with the bytes.
      Checksum stored_sum = {};                // Likewise.
      bool lendable = false;
      bool scarce = false;  // As in wire::Data.
      bool awaits_source =
          false;  // These two are as in wire::Reminder. With neither, the reader is told nothing.
      bool in_line = false;
      bool unreadable = false;  // As in wire::End.
    };

    virtual ~Source() = default;
    // The next bytes, `most` at most. It is called only when they can be sent at once. A reader may stop
    // pulling for as long as it likes, so between calls a source must keep nothing for which other readers
    // would have to wait.
    virtual Slice Next(Instant now, uint64_t most) = 0;
  };

  // One write's memory. Destroying it unsealed gives that back.
  class Space {
   public:
    enum class State { kWaiting, kOpen, kEnded };

    virtual ~Space() = default;
    virtual State state() const = 0;
    // Once it has been open. They may be written until it is destroyed.
    virtual Pieces bytes() const = 0;
    // Call well within each Timing::write_stall, unless the writer is silent.
    virtual void Advanced(Instant now) = 0;
    // Seals the replica if the two sums are equal. The result lacks its `flow`.
    virtual wire::End Seal(const Checksum& received_sum, const Checksum& writers_sum) = 0;
  };

  virtual ~Store() = default;

  // Never null. It is called as the request arrives, so a relay or a drive can begin to fetch.
  virtual std::unique_ptr<Source> OpenRead(Instant now, const wire::Read& request, const Visitor& reader,
                                           Wake wake) = 0;
  // Null means BUSY, as does a space that ends. It is called only once the link has room for the first bytes.
  virtual std::unique_ptr<Space> BeginWrite(Instant now, const wire::Write& request, const Visitor& writer,
                                            Wake wake) = 0;
  // How many bytes the write brings. Nothing if it is malformed.
  virtual std::optional<uint64_t> BytesOf(const wire::Write& request) const = 0;
  // Acts on the fields of a frame that are not about flows, and adds any answer.
  virtual void Answer(Instant now, const wire::NodeMessage& request, wire::NodeMessage& answer) = 0;

  // For the node's counters. Trials do not count, and only restores' reads are timed.
  virtual void CountPayload(uint64_t bytes_sent, uint64_t bytes_received) = 0;
  virtual void TimeRead(Duration took) = 0;
  virtual void TimeWrite(Duration took) = 0;
};

}  // namespace kvtarn
