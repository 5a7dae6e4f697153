#include "node/shell/data_server.h"

#include <thread>

#include "base/log.h"

namespace kvtarn::node {
namespace {

// An idle connection takes about 2 KiB, and these must fit in the node's allowance of memory.
constexpr size_t kMostConnections = 20'000;
// A peer that stops in mid-frame, or takes nothing, for this long is cut off, which ends its pins.
constexpr Duration kPatience = net::kHandshakeTimeout;

}  // namespace

DataServer::DataServer(SharedNode& node, SocketCarrier& carrier, net::Fd listener)
    : node_(node),
      carrier_(carrier),
      admission_(std::move(listener), carrier.identity(), carrier.loops().side(),
                 std::bind_front(&DataServer::Admit, this)) {
  node_.WithHeartbeats([this] { Watch(); });
}

void DataServer::Admit(net::Caller caller) {
  if (finishing_) return;
  node_.Accept(std::move(caller));
  has_newcomers_ = true;
}

void DataServer::Watch() {
  std::vector<std::string> tokens = carrier_.identity().Tokens();
  carrier_.FollowTokens(tokens);
  node_.With([&](StorageNode& node, Instant now) {
    node.NoteLink(carrier_.endpoint().ReportLink(now));
    carrier_.HangUpOnVisitorsStalledSince(now - kPatience);
    HangUpOnRevoked(std::move(tokens));
    HangUpOnSurplus();
  });
}

void DataServer::HangUpOnRevoked(std::vector<std::string> tokens) {
  if (!has_newcomers_.exchange(false) && tokens == tokens_) return;
  tokens_ = std::move(tokens);
  carrier_.HangUpOnVisitorsIf([&](ConnectionId, const Rights& rights) { return rights.RevokedBy(tokens_); });
}

// Idle connections make way for new ones, so that one careless client cannot shut out the rest.
void DataServer::HangUpOnSurplus() {
  size_t count = carrier_.visitors();
  if (count <= kMostConnections) return;
  KVTARN_LOG(kWarn, "too many connections; closing idle ones", {"connections", count});
  carrier_.HangUpOnVisitorsIf([&](ConnectionId connection, const Rights&) {
    if (count == kMostConnections || !carrier_.IsIdle(connection)) return false;
    --count;
    return true;
  });
}

void DataServer::Finish(Duration grace) {
  const Instant began = Now();
  const Instant deadline = began + grace;
  const auto wait_while = [&](const auto& condition) {
    while (node_.With([&](StorageNode&, Instant now) { return condition(now); }))
      std::this_thread::sleep_for(5ms);
  };
  // A restore may ask for more, perhaps on a new connection, so all go on while one is under way.
  wait_while(
      [&](Instant now) { return now < deadline && carrier_.endpoint().ServesRestoreFrom(began, now); });
  finishing_ = true;
  wait_while([&](Instant now) {
    carrier_.HangUpOnVisitorsIf([&](ConnectionId connection, const Rights&) {
      return now >= deadline || carrier_.IsIdle(connection);
    });
    return carrier_.visitors() > 0;
  });
}

}  // namespace kvtarn::node
