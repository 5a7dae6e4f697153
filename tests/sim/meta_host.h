// A metadata server's process.
#pragma once

#include "meta/meta_server.h"
#include "sim/stage.h"

namespace kvtarn::sim {

class MetaHost final : public Process {
 public:
  MetaHost(Stage& stage, const Address& address)
      : Process(stage.scheduler, stage.network, address), stage_(stage) {}

  // What SIGTERM does.
  void Terminate() {
    Post(life(), [this](Instant now) { server_->Stop(now); });
  }
  wire::MetaStatus Status() const { return server_->Status(Now()); }

  // Otherwise a server that exits with an error fails the run.
  bool may_fail = false;
  Duration wall_clock_error{};
  uint64_t machine = 0;  // Unknown, so each server has a clock of its own.

 private:
  Actor& Boot() override {
    const Settings& settings = stage_.settings;
    random_.emplace(scheduler_.random().Next());
    server_.emplace(meta::MetaConfig{name(), name(), settings.shards, settings.replicas, settings.timing,
                                     settings.least_piece_bytes, settings.bars_per_pack, settings.lanes,
                                     machine, /*no_fan_out=*/false, /*keep_leaders=*/false, settings.shape},
                    *random_, etcd_, etcd_);
    server_->Greeted("a client of the limited tenant", kLimitedNamespace, kLimitedName);
    return *server_;
  }

  Instant Poll(Instant now) override {
    server_->ReadWallClock(now, meta::Date{ToMicros(50 * 365 * 24h + scheduler_.now() + wall_clock_error)});
    return server_->Poll(now);
  }

  void Destroy() override { server_.reset(); }

  void AfterTurn() override {
    const std::optional<absl::Status> outcome = server_->outcome();
    if (!outcome) return;
    if (!outcome->ok() && !may_fail) scheduler_.Fail("exit", name(), ": ", outcome->message());
    scheduler_.After(0s, [this, ending = life()] {
      if (life() == ending) Kill();
    });
  }

  Stage& stage_;
  EtcdClient etcd_{stage_.etcd, *this};
  std::optional<Random> random_;
  std::optional<meta::MetaServer> server_;
};

}  // namespace kvtarn::sim
