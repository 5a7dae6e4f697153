#include "meta/run.h"

#include <absl/strings/str_cat.h>
#include <asio/post.hpp>
#include <asio/thread_pool.hpp>

#include <ctime>
#include <future>
#include <thread>

#include "base/log.h"
#include "base/status.h"
#include "meta/control/gateway_archive.h"
#include "meta/control/gateway_etcd.h"
#include "meta/control/last_write.h"
#include "meta/meta_server.h"
#include "meta/other_protocol.h"
#include "meta/predecessors.h"
#include "meta/tenants/saved_names.h"
#include "net/actor_loop.h"
#include "net/clock.h"
#include "net/machine.h"
#include "net/thread.h"

namespace kvtarn::meta {
namespace {

// etcd may be starting at the same time as this server.
constexpr Duration kEtcdPatience = 15s;
// With four, two servers cannot carry the load of three (journal/failover-at-full-size.md).
constexpr int kMostLanes = 8;

// Once any member has shown that it holds a pool, --etcd is right, and a quorum is waited for however long it
// takes. So it is while a member is there but silent. Returns the pool's record, or Cancelled if told to stop
// meanwhile.
absl::StatusOr<std::string> AwaitEtcd(const EtcdAccess& etcd,
                                      const std::function<bool(Duration)>& await_stop) {
  Gateway gateway(etcd);
  const Instant began = Now();
  for (bool warned = false, holds_pool = false;;) {
    absl::StatusOr<std::string> record = gateway.Glance(1s);
    if (record.ok()) return record;
    const absl::Status& status = record.status();
    holds_pool = holds_pool || gateway.HasHeldPool(1s);
    if (!holds_pool && Now() - began > kEtcdPatience && !gateway.HasSilentMember(1s)) {
      return absl::UnavailableError(
          absl::StrCat("cannot reach etcd (", status.message(), "); start it, or correct --etcd"));
    }
    if (Now() - began > 1s && !std::exchange(warned, true)) {
      KVTARN_LOG(kWarn, "waiting for etcd", {"error", std::string(status.message())});
    }
    if (await_stop(50ms)) return absl::CancelledError();
  }
}

// It reads the clocks in every turn, so that nothing is decided between a suspension and the news of it.
class ClockedServer final : public MetaServer {
 public:
  using MetaServer::MetaServer;

  // The readings are taken again if a pause came between them, which would look like a jump.
  Instant Poll(Instant turn) override {
    for (;;) {
      const Instant before = Now();
      timespec since_boot{};
      clock_gettime(CLOCK_BOOTTIME, &since_boot);
      const Date date{ToMicros(std::chrono::system_clock::now().time_since_epoch())};
      const Instant now = Now();
      if (now - before > 500us) continue;
      ReadClocks(now, date, 1s * since_boot.tv_sec + 1ns * since_boot.tv_nsec - now.time_since_epoch());
      return MetaServer::Poll(turn);
    }
  }
};

}  // namespace

absl::Status RunMeta(const MetaOptions& options, net::Fd listener, net::Window<wire::MetaStatus>& window,
                     std::function<bool(Duration)> await_stop) {
  const absl::StatusOr<std::string> record = AwaitEtcd(options.etcd, await_stop);
  if (!record.ok()) return absl::IsCancelled(record.status()) ? absl::OkStatus() : record.status();
  MetaConfig config = options.config;
  net::Identity identity = options.identity;
  identity.metadata_server = true;
  net::ActorLoop loop(std::move(identity));
  // Handshakes are answered from here on, so servers that start together do not wait for each other's check.
  loop.Serve(std::move(listener), options.socket_threads);
  KVTARN_TRY(CheckNoServerOfOtherProtocol(*record, options.identity));
  LastWrite last_write(options.config.name);
  GatewayEtcd etcd(options.etcd, loop, last_write);
  GatewayArchive archive(options.etcd, loop, last_write);
  Random random(FreshSeed());
  config.machine = net::MachineId();
  config.lanes = std::clamp(net::UsableCores() / 2, 1, kMostLanes);
  asio::thread_pool backups(config.lanes);
  const auto apply = [&](std::packaged_task<void()> task) {
    asio::post(backups, [task = std::move(task)]() mutable { task(); });
  };
  ClockedServer server(config, random, etcd, archive, apply, loop.StartWorkers(config.lanes));
  SavedNames saved_names(options.etcd);
  const auto exchange_names = [&](Instant now) {
    if (Namespaces* namespaces = server.namespaces()) saved_names.Serve(now, *namespaces);
  };
  const auto open = window.Open(loop, {.unready = [&](Instant) { return server.Unready(); },
                                       .status = [&](Instant now) { return server.Status(now); }});

  const ServerRecord self{config.name, config.address, server.self()};
  server.HoldBack();
  auto running = std::async(std::launch::async, [&] { loop.Run(server); });
  const auto held = CheckPredecessorsHaveStopped(*record, self, options.identity);
  loop.Post([&, held](Instant now) { held.ok() ? server.Join(now, *held) : loop.Stop(); });
  KVTARN_TRY(held.status());
  for (bool stopping = false; running.wait_for(stopping ? 5ms : 0ms) != std::future_status::ready;) {
    stopping = stopping || await_stop(100ms);
    loop.Post([&, stopping](Instant now) {
      exchange_names(now);
      if (server.outcome()) return loop.Stop();
      if (stopping) server.Stop(now);
    });
  }
  if (server.MayOweWrites()) {
    KVTARN_LOG(kWarn,
               "stopping while etcd does not answer; if it has been restored, this server could not give its "
               "Removes back");
  }
  return *server.outcome();
}

}  // namespace kvtarn::meta
