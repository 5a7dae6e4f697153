#include "net/actor_loop.h"

#include "net/io_thread.h"

#include <absl/container/flat_hash_set.h>
#include <asio/dispatch.hpp>
#include <asio/post.hpp>
#include <asio/steady_timer.hpp>

#include <thread>

#include "base/check.h"
#include "base/log.h"
#include "net/admission.h"
#include "net/aliases.h"
#include "net/clock.h"
#include "net/forward.h"
#include "net/lane_threads.h"
#include "net/rejections.h"
#include "net/stint_mail.h"
#include "net/thread.h"
#include "net/turn.h"
#include "wire/frame.h"

namespace kvtarn::net {
namespace {

// Marks the name of a connection that the peer opened, which cannot be dialled.
constexpr char kInboundMark = '#';
constexpr size_t kParsingBytes = 256 << 10;
// So many connections stay on the actor's own thread, where a frame costs no other thread a wake. In a small
// pool that is all of them. The other servers' always do, or their rounds would wait behind a crowd.
constexpr size_t kOwnLines = 64;
// With so many connections, waking for each heartbeat would be most of an idle server's work. It takes a turn
// at least this often instead.
constexpr size_t kLinesOfACrowd = 512;
constexpr Duration kHeartbeatsWait = 2ms;

}  // namespace

class ActorLoop::Impl {
 public:
  explicit Impl(Identity identity) : identity_(std::move(identity)) { AddStation(io_); }

  void Serve(Fd listener, int threads) {
    serving_ = true;
    if (threads == 0) threads = std::min(UsableCores() / 4, 2);
    for (int i = 0; i < threads; ++i) {
      auto io = std::make_unique<asio::io_context>(1);
      Station& station = AddStation(*io);
      station.own_io = std::move(io);
      station.thread = std::jthread([&station] {
        pthread_setname_np(pthread_self(), "kvtarn-io");
        PreferShortWaits();
        station.io.run();
      });
    }
    admission_.emplace(std::move(listener), identity_, io_, std::bind_front(&Impl::Accept, this));
  }

  Workers StartWorkers(size_t count) {
    lane_threads_ = std::make_unique<LaneThreads>(count);
    stint_mail_ = StintMail(count);
    return [this](std::span<Stint* const> stints) {
      lane_threads_->Run(stints, [&](size_t place) {
        stints[place]->Work();
        stint_mail_.Encode(place, stints[place]->outbox(), lines_);
      });
    };
  }

  void TuneDialled(Tune tune) { stations_.front()->io_thread.TuneDialled(tune); }

  void Run(Actor& actor) {
    actor_ = &actor;
    PreferShortWaits();
    ScheduleTurn();
    io_.run();
    admission_.reset();
    for (const auto& station : stations_) {
      station->Stop();
      station->io_thread.HangUpAll();  // Peers should not wait for our exit.
    }
  }

  asio::io_context& io() { return io_; }
  void Stop() { io_.stop(); }

  void Post(std::function<void(Instant)> event) {
    asio::post(io_, [this, event = std::move(event)] {
      event(Now());
      ScheduleTurn();
    });
  }

  void CheckTokens() {
    asio::post(io_, [this] { stations_.front()->io_thread.Sweep(); });
  }

  absl::Status RefusalByMostOf(const std::vector<Address>& servers) const {
    std::vector<absl::Status> refusals;
    for (const Address& server : servers) {
      const auto last = handshakes_.find(server);
      if (last != handshakes_.end() && !last->second.ok()) refusals.push_back(last->second);
    }
    return admitted_by_.empty() && 2 * refusals.size() > servers.size() ? refusals.back() : absl::OkStatus();
  }

 private:
  // An I/O thread and the loop that it works on. The first is on the actor's own.
  struct Station {
    ~Station() { Stop(); }
    void Stop() {
      io.stop();
      if (thread.joinable()) thread.join();
    }

    std::unique_ptr<asio::io_context> own_io;
    asio::io_context& io;
    IoThread io_thread;
    Shipment shipment;
    std::atomic<size_t> unsent_shipments = 0;
    std::deque<Instant> posted_at;  // Of those, and perhaps of a few before them.
    std::jthread thread;
  };

  Station& AddStation(asio::io_context& io) {
    return *stations_.emplace_back(new Station{nullptr, io, IoThread(io, identity_, inbox_)});
  }

  void Accept(Caller caller) {
    const uint64_t id = ++last_line_;
    const size_t threads = stations_.size() - 1;
    const Address& onward = caller.hello.forward_to();
    const bool from_server = caller.hello.metadata_server() && caller.rights.unlimited();
    const bool own =
        threads == 0 || ((from_server || stations_.front()->io_thread.size() < kOwnLines) && onward.empty());
    const size_t io_thread = own ? 0 : 1 + id % threads;
    Station& station = *stations_[io_thread];
    if (!onward.empty()) {
      // Only to a server that this one has itself dialled and been admitted by, which makes it a peer.
      if (admitted_by_.contains(onward)) Spawn(station.io, Forward(station.io, std::move(caller), identity_));
      return;
    }
    auto line = std::make_shared<Line>();
    line->id = id;
    line->peer = kInboundMark + std::to_string(id);
    line->io_thread = io_thread;
    line->from_server = from_server;
    line->rights = std::move(caller.rights);
    line->token = line->rights.token_id();
    line->buffered = std::move(caller.buffered);
    line->host = DigestOfPeerHost(caller.stream->socket());
    asio::dispatch(station.io,
                   [&station, line, stream = caller.stream] { station.io_thread.Accept(line, stream); });
  }

  // From any thread. The turn is queued behind the events that are already due, so that it takes them all.
  // Asio puts ready sockets behind what has been posted meanwhile, and a busy server's next turn is posted
  // during this one. So it goes to the back once more, or the other servers' frames would wait a turn unread.
  void ScheduleTurn() {
    if (turn_scheduled_.exchange(true)) return;
    asio::post(io_, [this] { serving_ ? asio::post(io_, [this] { TakeTurn(); }) : TakeTurn(); });
  }

  void TakeTurn() {
    turn_scheduled_ = false;
    Instant now = Now();
    const bool crowded = serving_ && lines_.size() >= kLinesOfACrowd;
    const auto receive = [this](Instant then, const Inbox::Arrival& arrival) {
      Receive(then, arrival);
      return Now();
    };
    if (ServeTurn(inbox_, *actor_, {serving_, crowded}, now, receive)) ScheduleTurn();
    actor_->HasUnread(inbox_.WaitOfNodes(now) + WaitOfShipments(now));
    const Instant wake = actor_->Poll(now);
    if (const std::set<Address> names = actor_->TakeToResolve(); !names.empty()) {
      FindAliases(io_, names, [this](Aliases aliases) {
        Post([this, aliases = std::move(aliases)](Instant then) { actor_->Resolved(then, aliases); });
      });
    }
    for (auto& [peer, batch] : actor_->outbox().Take()) Send(peer, *batch);
    stint_mail_.Join([&](size_t io_thread) -> Shipment& { return stations_[io_thread]->shipment; });
    Ship();
    parsed_.reset();
    WakeBy(crowded ? std::min(wake, now + kHeartbeatsWait) : wake);
  }

  // An I/O thread that is late with its sending is as late with its reading.
  Duration WaitOfShipments(Instant now) {
    Duration longest{};
    for (const auto& station : stations_) {
      while (station->posted_at.size() > station->unsent_shipments) station->posted_at.pop_front();
      if (!station->posted_at.empty()) longest = std::max(longest, now - station->posted_at.front());
    }
    return longest;
  }

  void Receive(Instant now, const Inbox::Arrival& arrival) {
    Line& line = *arrival.line;
    KVTARN_CHECK(!line.ended);  // R16.
    if (!std::exchange(line.known, true)) {
      lines_[line.peer] = arrival.line;
      if (!line.rights.name().empty())
        actor_->Greeted(line.peer, line.rights.name_space(), line.rights.name());
    }
    if (arrival.ended) {
      line.ended = true;
      lines_.erase(line.peer);
      admitted_by_.erase(line.peer);
      return actor_->Disconnected(now, line.peer);
    }
    if (line.hung_up) return;

    if (!parsed_ || actor_->Backlog() == 0s) parsed_.emplace(parsing_space_.get(), kParsingBytes);
    wire::Message& batch = *google::protobuf::Arena::CreateMessage<wire::Message>(&*parsed_);
    if (!batch.ParseFromArray(arrival.frame.data(), static_cast<int>(arrival.frame.size()))) {
      KVTARN_LOG(kWarn, "hanging up on a peer that sent a malformed frame");
    } else if (!line.rights.Screen(batch, arrival.frame)) {
      KVTARN_LOG(kWarn, "hanging up on a peer that asked for more than its token allows");
      ++rejections.requests;
    } else {
      batch.set_sender_host(batch.detoured() ? 0 : line.host);
      batch.set_sender_token(line.token);
      return actor_->Receive(now, line.peer, batch);
    }
    line.hung_up = true;
    stations_[line.io_thread]->shipment.parcels.push_back({line.id, 0});
  }

  void Send(const Address& peer, wire::Message& batch) {
    auto found = lines_.find(peer);
    if (found == lines_.end()) {
      if (peer.empty() || peer.front() == kInboundMark) return;
      found = lines_.emplace(peer, Dial(peer)).first;
    }
    const Line& line = *found->second;
    if (peer.front() == kInboundMark) return stint_mail_.Add(line, batch);
    auto& [parcels, frames] = stations_[line.io_thread]->shipment;
    const size_t before = frames.size();
    if (!batch.node().empty()) {
      AppendNodesFrames(batch, frames);
    } else if (identity_.name_space.empty()) {
      wire::AppendFrame(batch, frames);
    } else {
      wire::AppendFrames(batch, wire::kMaxClientFrameBytes, frames);
    }
    parcels.push_back({line.id, frames.size() - before});
  }

  LinePtr Dial(const Address& peer) {
    auto line = std::make_shared<Line>();
    line->peer = peer;
    line->known = true;
    line->id = ++last_line_;
    stations_.front()->io_thread.Dial(line, [this, line](const absl::Status& outcome) {
      NoteHandshake(line->peer, outcome);
      if (line->pinned.empty()) return;
      actor_->Dialled(Now(), line->peer, line->pinned);
      ScheduleTurn();
    });
    return line;
  }

  // The other threads' shipments go first, since this thread sends its own on the spot.
  void Ship() {
    for (auto next = stations_.rbegin(); next != stations_.rend(); ++next) {
      Station& station = **next;
      Shipment& shipment = station.shipment;
      if (shipment.parcels.empty()) continue;
      if (station.own_io) {
        station.posted_at.push_back(Now());
        ++station.unsent_shipments;
        asio::post(station.io, [&station, shipment] {
          station.io_thread.Send(shipment);
          --station.unsent_shipments;
        });
      } else {
        station.io_thread.Send(shipment);
      }
      shipment.parcels.clear();
      shipment.frames.clear();
    }
  }

  // An early wake is harmless, so the timer is only ever brought forward.
  void WakeBy(Instant wake) {
    if (wake >= timer_due_) return;
    timer_due_ = wake;
    timer_.expires_at(wake);
    timer_.async_wait([this](const asio::error_code& cancelled) {
      if (cancelled) return;
      timer_due_ = kNever;
      ScheduleTurn();
    });
  }

  void NoteHandshake(const Address& server, const absl::Status& outcome) {
    if (outcome.ok()) admitted_by_.insert(server);
    if (std::exchange(handshakes_[server], outcome) != outcome && !outcome.ok())
      KVTARN_LOG(kError, "turned away", {"reason", std::string(outcome.message())});
  }

  const Identity identity_;
  asio::io_context io_{1};
  asio::steady_timer timer_{io_};
  Instant timer_due_ = kNever;
  Actor* actor_ = nullptr;
  bool serving_ = false;
  std::atomic<bool> turn_scheduled_ = false;
  Inbox inbox_{[this] { ScheduleTurn(); }};
  const std::unique_ptr<char[]> parsing_space_ = std::make_unique_for_overwrite<char[]>(kParsingBytes);
  std::optional<google::protobuf::Arena> parsed_;
  std::unique_ptr<LaneThreads> lane_threads_;
  StintMail stint_mail_{1};
  uint64_t last_line_ = 0;
  absl::flat_hash_map<Address, LinePtr> lines_;
  std::vector<std::unique_ptr<Station>> stations_;
  absl::flat_hash_set<Address> admitted_by_;
  absl::flat_hash_map<Address, absl::Status> handshakes_;  // The last that each server answered.
  std::optional<Admission> admission_;
};

ActorLoop::ActorLoop(Identity identity) : impl_(std::make_unique<Impl>(std::move(identity))) {}
ActorLoop::~ActorLoop() = default;
void ActorLoop::Serve(Fd listener, int threads) { impl_->Serve(std::move(listener), threads); }
Workers ActorLoop::StartWorkers(size_t stints) { return impl_->StartWorkers(stints); }
void ActorLoop::TuneDialled(Tune tune) { impl_->TuneDialled(tune); }
void ActorLoop::Run(Actor& actor) { impl_->Run(actor); }
asio::io_context& ActorLoop::io() { return impl_->io(); }
void ActorLoop::Stop() { impl_->Stop(); }
void ActorLoop::Post(std::function<void(Instant)> event) { impl_->Post(std::move(event)); }
void ActorLoop::CheckTokens() { impl_->CheckTokens(); }
absl::Status ActorLoop::RefusalByMostOf(const std::vector<Address>& servers) const {
  return impl_->RefusalByMostOf(servers);
}

}  // namespace kvtarn::net
