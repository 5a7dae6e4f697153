#include "meta/control/gateway_etcd.h"

#include "base/log.h"
#include "meta/control/last_write.h"
#include "net/clock.h"

namespace kvtarn::meta {
namespace {

// Longer than an election in etcd.
constexpr Duration kCallTimeout = 1s;
// A member knows its alarms without asking the others, and the next call waits for this one.
constexpr Duration kAlarmsTimeout = 100ms;
constexpr Duration kAlarmsInterval = 500ms;

}  // namespace

GatewayEtcd::GatewayEtcd(EtcdAccess etcd, net::ActorLoop& loop, LastWrite& last_write)
    : gateway_(std::move(etcd), &last_write),
      loop_(loop),
      last_write_(last_write),
      thread_([this](std::stop_token stop) {
        pthread_setname_np(pthread_self(), "kvtarn-etcd");
        Work(stop);
      }) {}

uint64_t GatewayEtcd::restarts() const { return restarts_ + last_write_.losses(); }

void GatewayEtcd::Read(Done done) {
  const auto read = [this, gauges = std::exchange(gauges_next_, false)] {
    const absl::StatusOr<std::string> value = gateway_.Read(kCallTimeout);
    return AfterWrite(gauges ? Gauged(value) : value);
  };
  Submit(read, std::move(done));
}

void GatewayEtcd::Glance(Done done) {
  const auto glance = [this, gauges = std::exchange(gauges_next_, false)] {
    const absl::StatusOr<std::string> value = gateway_.Glance(kCallTimeout);
    return AfterGlance(gauges ? Gauged(value) : value);
  };
  Submit(glance, std::move(done));
}

absl::StatusOr<std::string> GatewayEtcd::Gauged(absl::StatusOr<std::string> result) {
  if (!result.ok()) return result;
  const absl::StatusOr<Slack> slack = gateway_.Gauge(kCallTimeout);
  if (!slack.ok()) return slack.status();
  slack_ = *slack;
  return result;
}

void GatewayEtcd::Swap(std::string expected, std::string desired, Done done) {
  Submit([this, from = std::move(expected), to = std::move(desired)] { return TrySwap(from, to); },
         std::move(done));
}

// etcd checks its quota both before a write enters the log and after it has been applied, and gives the same
// error for either. So only a read can tell whether a swap that it has turned down took effect.
absl::StatusOr<std::string> GatewayEtcd::TrySwap(const std::string& expected, const std::string& desired) {
  absl::StatusOr<std::string> result = gateway_.Swap(expected, desired, kCallTimeout);
  if (absl::IsResourceExhausted(result.status())) {
    SetFull(true);
    const absl::StatusOr<std::string> held = gateway_.ReadWhileFull(kCallTimeout);
    refused_ = held.ok() && *held == expected;
  }
  return AfterWrite(std::move(result));
}

void GatewayEtcd::Submit(Call call, Done done) {
  refused_ = false;
  {
    const std::lock_guard lock(mutex_);
    call_ = std::move(call);
    done_ = std::move(done);
  }
  submitted_.notify_one();
}

// A full etcd answers a glance as a healthy one does.
absl::StatusOr<std::string> GatewayEtcd::AfterGlance(absl::StatusOr<std::string> result) {
  if (!result.ok() || Now() < alarms_due_) return result;
  if (const absl::StatusOr<bool> full = gateway_.IsFull(kAlarmsTimeout); full.ok()) SetFull(*full);
  alarms_due_ = Now() + kAlarmsInterval;
  return result;
}

absl::StatusOr<std::string> GatewayEtcd::AfterWrite(absl::StatusOr<std::string> result) {
  if (result.ok()) {
    SetFull(false);
  } else {
    alarms_due_ = {};  // It may have been refused for lack of space.
  }
  return result;
}

void GatewayEtcd::SetFull(bool full) {
  if (full_.exchange(full) == full) return;
  if (full) {
    KVTARN_LOG(kError, "etcd is at its quota and refuses writes; no shard can fail over until it has room");
  } else {
    KVTARN_LOG(kInfo, "etcd has room again");
  }
}

void GatewayEtcd::Work(std::stop_token stop) {
  bool failing = false;
  while (true) {
    std::unique_lock lock(mutex_);
    if (!submitted_.wait(lock, stop, [this] { return call_ != nullptr; })) return;
    const Call call = std::exchange(call_, nullptr);
    Done done = std::move(done_);
    lock.unlock();

    absl::StatusOr<std::string> result = call();
    if (result.ok() && failing && !full_) KVTARN_LOG(kInfo, "etcd answers again");
    if (!result.ok() && !failing && !full_) {
      KVTARN_LOG(kWarn, "etcd does not answer; no shard can fail over until it does",
                 {"error", std::string(result.status().message())});
    }
    failing = !result.ok();
    restarts_ = gateway_.restarts();
    std::optional<std::string> value;
    if (result.ok()) value = *std::move(result);
    loop_.Post([done = std::move(done), value = std::move(value)](Instant now) { done(now, value); });
  }
}

}  // namespace kvtarn::meta
