// Carries the frames of some of an actor's connections on one event loop. A small frame costs more
// in system calls than in logic, so a busy actor keeps I/O threads on other threads.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/status/status.h>

#include <functional>
#include <string>
#include <vector>

#include "net/identity.h"
#include "net/inbox.h"
#include "net/stream.h"

namespace kvtarn::net {

// What an actor has for one I/O thread at the end of a turn. It is encoded already: that costs the actor less
// than having its messages, which are ten times the size, pass through another core's cache.
struct Shipment {
  struct Parcel {
    uint64_t line;
    size_t size_bytes;  // Zero means hang up.
  };

  std::vector<Parcel> parcels;
  std::string frames;  // Of each parcel in turn.
};

// Every call must come from the loop's thread.
class IoThread {
 public:
  IoThread(asio::io_context& io, const Identity& identity, Inbox& inbox);

  // Takes over a connection that has been admitted. The line's end reaches the inbox, once its frames have
  // left it.
  void Accept(LinePtr line, std::shared_ptr<Stream> stream);
  // So it does here, whatever happens. `answered` hears how the server took the handshake, if it did answer.
  void Dial(LinePtr line, std::function<void(const absl::Status&)> answered);
  // For the lines that are dialled from now on.
  void TuneDialled(Tune tune) { tune_ = tune; }

  void Send(const Shipment& shipment);
  void HangUpAll();
  size_t size() const { return links_.size(); }
  // Hangs up on peers that are too slow, or whose token has been revoked. It is also done twice a second.
  void Sweep();

 private:
  struct Link {
    LinePtr line;
    std::shared_ptr<Stream> stream;
    Instant abort_at = kNever;  // Set while the handshake or a send is under way.
    bool inbound = false;
    Instant frame_due = kNever;  // Set while part of a frame has come.
    bool open = false;
    bool sending = false;
    std::string unsent;
    size_t partial_bytes = 0;  // Of a frame that is coming in.
    size_t sending_bytes = 0;
    size_t counted_bytes = 0;      // In its token's account.
    Instant resolved_at = kNever;  // If it was dialled by a name.
  };
  using LinkPtr = std::shared_ptr<Link>;

  LinkPtr AddLink(Link link);
  void HangUpIfResolvedLongAgo(const Address& name);
  Task<void> RunInbound(LinkPtr link);
  Task<void> RunOutbound(LinkPtr link, std::function<void(const absl::Status&)> answered);
  Task<void> ReceiveAll(LinkPtr link);
  bool Deliver(Link& link, std::string_view received, std::string& partial);
  static bool Recount(Link& link);
  void StartSending(const LinkPtr& link);
  Task<void> SendUnsent(LinkPtr link);
  Task<void> Drop(LinkPtr link);
  Task<void> KeepSweeping();

  asio::io_context& io_;
  const Identity& identity_;
  Inbox& inbox_;
  Tune tune_ = nullptr;
  absl::flat_hash_map<uint64_t, LinkPtr> links_;
  absl::flat_hash_map<Address, Instant> recently_failed_;
};

}  // namespace kvtarn::net
