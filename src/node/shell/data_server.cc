#include "node/shell/data_server.h"

#include <thread>

#include "base/log.h"

namespace kvtarn::node {
namespace {

// An idle connection takes about 2 KiB, and these must fit in the node's allowance of memory.
constexpr size_t kMostConnections = 20'000;

}  // namespace

DataServer::DataServer(SharedNode& node, Link& link, net::Workers& workers, net::Identity identity,
                       net::Fd listener)
    : node_(node),
      link_(link),
      identity_(std::move(identity)),
      admission_(std::move(listener), identity_, workers.io(), [this, &workers](net::Caller caller) {
        net::Spawn(workers.io(), Serve(std::move(caller.stream), std::move(caller.rights)));
      }) {
  asio::io_context& io = workers.io();
  net::Spawn(io, Watch());
}

net::Task<void> DataServer::Serve(std::shared_ptr<net::Stream> stream, Rights rights) {
  Connection connection(node_, link_, identity_, std::move(stream), std::move(rights));
  {
    const std::lock_guard lock(mutex_);
    if (finishing_) co_return;
    connections_.insert(&connection);
  }
  co_await connection.Serve();
  const std::lock_guard lock(mutex_);
  connections_.erase(&connection);
}

net::Task<void> DataServer::Watch() {
  size_t surplus = 0;
  while (true) {
    co_await net::Sleep(250ms);
    // In a pool on one machine, nothing crosses a link.
    const LinkQueues& queues = link_.queues();
    const uint64_t estimated =
        std::max(queues.inbound.estimated_bytes_per_s(), queues.outbound.estimated_bytes_per_s());
    wire::LinkReport report;
    report.set_bytes_per_s(estimated > 0 ? estimated : queues.loopback.estimated_bytes_per_s());
    report.set_sent_bytes_per_s(link_.ProvenBytesPerSecond(/*same_host=*/estimated == 0));
    node_.With([&](StorageNode& node, Instant) { node.NoteLink(report); });

    const Instant now = Now();
    const std::vector<std::string> tokens = identity_.Tokens();
    // Idle connections make way for new ones, so that one careless client cannot shut out the rest.
    const size_t count = AbortIf([&](const Connection& connection) {
      if (surplus == 0 || !connection.idle()) return connection.Stalled(now) || connection.RevokedBy(tokens);
      --surplus;
      return true;
    });
    surplus = count - std::min(count, kMostConnections);
    if (surplus > 0) KVTARN_LOG(kWarn, "too many connections; closing idle ones", {"connections", count});
  }
}

size_t DataServer::AbortIf(const std::function<bool(const Connection&)>& condition) {
  const std::lock_guard lock(mutex_);
  size_t kept = 0;
  for (Connection* connection : connections_) condition(*connection) ? connection->Abort() : void(++kept);
  return kept;
}

void DataServer::Finish(Duration grace) {
  const Instant began = Now();
  const Instant deadline = began + grace;
  std::unique_lock lock(mutex_);
  const auto pause = [&] {
    lock.unlock();
    std::this_thread::sleep_for(5ms);
    lock.lock();
  };
  // A restore asks for a range at a time, perhaps on a new connection, so all go on while one is under way.
  const auto under_way = [&](const Connection* each) { return each->ServesRestoreFrom(began, Now()); };
  while (Now() < deadline && std::ranges::any_of(connections_, under_way)) pause();
  finishing_ = true;
  while (!connections_.empty()) {
    const bool late = Now() >= deadline;
    for (Connection* connection : connections_) {
      if (late || connection->idle()) connection->Abort();
    }
    pause();
  }
}

}  // namespace kvtarn::node
