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
  bool counts_freezes = false;  // As its kernel does if it suspends itself, and not if a hypervisor does.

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
    server_->ReadClocks(now, meta::Date{WallClock()}, counts_freezes ? frozen_for() : 0s);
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
