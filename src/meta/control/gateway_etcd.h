// The real etcd, called from a thread of its own so that the actor never waits.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "meta/control/etcd.h"
#include "meta/control/gateway.h"
#include "net/actor_loop.h"

namespace kvtarn::meta {

class GatewayEtcd : public Etcd {
 public:
  // Calls end on `loop`, which must outlive this object.
  GatewayEtcd(EtcdAccess etcd, net::ActorLoop& loop);

  void Read(Done done) override;
  void Glance(Done done) override;
  void Swap(std::string expected, std::string desired, Done done) override;

 private:
  using Call = std::function<absl::StatusOr<std::string>()>;

  void Submit(Call call, Done done);
  void Work(std::stop_token stop);

  Gateway gateway_;
  net::ActorLoop& loop_;
  std::mutex mutex_;
  std::condition_variable_any submitted_;
  Call call_;
  Done done_;
  std::jthread thread_;
};

}  // namespace kvtarn::meta
