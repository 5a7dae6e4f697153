// The archive in the real etcd. It has a thread of its own, so that no failover waits behind it. The calls
// that are waiting share a transaction.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "meta/control/archive.h"
#include "meta/control/gateway.h"
#include "net/actor_loop.h"

namespace kvtarn::meta {

class GatewayArchive : public Archive {
 public:
  // Calls end on `loop`. It and `last_write` must outlive this object.
  GatewayArchive(EtcdAccess etcd, net::ActorLoop& loop, LastWrite& last_write);

  void Write(Edit edit, Written done) override;
  void List(std::string prefix, Listed done) override;

 private:
  using Writes = std::deque<std::pair<Edit, Written>>;
  using Lists = std::deque<std::pair<std::string, Listed>>;

  void Work(std::stop_token stop);
  // As many of those that wait as can share a transaction.
  Writes TakeWrites();
  // Returns how many of the bytes that it wrote count against the pace.
  size_t Run(Writes writes);
  void Run(Lists lists, const std::stop_token& stop);

  Gateway gateway_;
  net::ActorLoop& loop_;
  LastWrite& last_write_;
  std::mutex mutex_;
  std::condition_variable_any submitted_;
  Writes writes_;
  Lists lists_;
  std::jthread thread_;
};

}  // namespace kvtarn::meta
