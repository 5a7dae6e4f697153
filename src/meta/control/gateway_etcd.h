// The real etcd, called from a thread of its own so that the actor never waits.
#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "meta/control/etcd.h"
#include "meta/control/gateway.h"
#include "net/actor_loop.h"

namespace kvtarn::meta {

class GatewayEtcd : public Etcd {
 public:
  // Calls end on `loop`. It and `last_write` must outlive this object.
  GatewayEtcd(EtcdAccess etcd, net::ActorLoop& loop, LastWrite& last_write);

  void Read(Done done) override;
  void Glance(Done done) override;
  void Swap(std::string expected, std::string desired, Done done) override;
  void GaugeWithNextCall() override { gauges_next_ = true; }
  Slack slack() const override { return slack_; }
  uint64_t restarts() const override;
  bool full() const override { return full_; }
  bool refused() const override { return refused_; }

 private:
  using Call = std::function<absl::StatusOr<std::string>()>;

  void Submit(Call call, Done done);
  void Work(std::stop_token stop);
  // These run on the thread, and pass the result on.
  absl::StatusOr<std::string> AfterGlance(absl::StatusOr<std::string> result);
  absl::StatusOr<std::string> AfterWrite(absl::StatusOr<std::string> result);
  absl::StatusOr<std::string> TrySwap(const std::string& expected, const std::string& desired);
  absl::StatusOr<std::string> Gauged(absl::StatusOr<std::string> result);
  void SetFull(bool full);

  Gateway gateway_;
  net::ActorLoop& loop_;
  LastWrite& last_write_;
  std::mutex mutex_;
  std::condition_variable_any submitted_;
  Call call_;
  Done done_;
  bool gauges_next_ = false;
  Slack slack_;  // The thread writes it only during a call.
  std::atomic<uint64_t> restarts_ = 0;
  std::atomic<bool> full_ = false;
  std::atomic<bool> refused_ = false;
  Instant alarms_due_{};
  std::jthread thread_;
};

}  // namespace kvtarn::meta
