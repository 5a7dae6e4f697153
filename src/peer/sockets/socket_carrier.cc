#include "peer/sockets/socket_carrier.h"

#include <absl/container/inlined_vector.h>
#include <sys/epoll.h>
#include <asio/post.hpp>

#include "base/log.h"
#include "peer/order/ledger_file.h"
#include "peer/sockets/channel.h"

namespace kvtarn {
namespace {

// Copying this much costs less than waking a loop to do it.
constexpr uint64_t kSmallBytes = 32 << 10;
// Each round of such writes brings a poll, which may make more. A thread that went on for ever would never
// return to its own work, be that payload or a node's heartbeats.
constexpr int kMostRoundsOfWrites = 2;

EndpointSettings WithLedger(EndpointSettings settings, LinkLedger* ledger) {
  settings.link.ledger = ledger;
  return settings;
}

}  // namespace

// What a turn leaves to be done outside the lock.
struct SocketCarrier::Chores {
  absl::InlinedVector<ChannelPtr, 8> to_write;  // This thread has them.
  absl::InlinedVector<ChannelPtr, 8> to_arm;
  std::vector<ChannelPtr> closed;
  bool wake_actor = false;
  bool may_write = false;
};

SocketCarrier::SocketCarrier(const EndpointSettings& settings, net::Identity identity, int threads,
                             net::ActorLoop& actor, std::function<bool()> actor_needs_poll)
    : identity_(std::move(identity)),
      actor_(actor),
      actor_needs_poll_(std::move(actor_needs_poll)),
      loops_(threads, {std::bind_front(&SocketCarrier::Serve, this), [this] { Ring(); }}),
      ledger_(OpenLinkLedger()),
      endpoint_(WithLedger(settings, ledger_.get()), *this) {}

SocketCarrier::~SocketCarrier() { Stop(); }

void SocketCarrier::Stop() {
  loops_.Stop();
  const std::lock_guard lock(mutex_);
  stopped_ = true;
  for (const auto& [id, channel] : std::exchange(channels_, {})) Close(*channel);
  changed_.clear();
  reports_.clear();
}

// ---- Opening and closing ----

void SocketCarrier::Accept(net::Caller caller, Store& store, const Address& address) {
  const auto channel = std::make_shared<Channel>();
  channel->stream = std::move(caller.stream);
  channel->visited = address;
  const Rights& rights = channel->rights.emplace(std::move(caller.rights));
  channel->token = rights.token_id();
  Visitor visitor{.party = {rights.tenant_id(), channel->token},
                  .name_space = rights.name(),
                  .same_host = net::PeerIsThisHost(channel->stream->socket()),
                  .encrypted = channel->stream->tls() != nullptr};
  const Turn turn(*this);
  channel->id = endpoint_.Accept(Now(), store, std::move(visitor));
  channels_[channel->id] = channel;
  ++visitors_;
  channel->open = loops_.Add(channel->stream->socket(), channel->id);
  channel->ended = !channel->open;
  channel->unread = true;  // Its first frames may have come with the handshake.
  NoteChanged(*channel);
}

void SocketCarrier::Dial(ConnectionId connection, const Address& node) {
  const auto channel = channels_[connection] = std::make_shared<Channel>();
  channel->id = connection;
  channel->stream = std::make_shared<net::Stream>(loops_.side());
  channel->taken = true;
  channel->stream->RedialIfSilent();
  if (unanswered_.contains(node)) channel->stream->ConnectSparingly();
  // Posted, because Spawn might begin it on the spot, under the lock.
  asio::post(loops_.side(), [this, channel, node] { net::Spawn(loops_.side(), Connect(channel, node)); });
}

net::Task<void> SocketCarrier::Connect(ChannelPtr channel, Address node) {
  const Instant began_at = Now();
  const absl::Status dialled = co_await net::Dial(*channel->stream, node, identity_);
  if (net::IsRefusal(dialled)) KVTARN_LOG(kError, "turned away", {"reason", std::string(dialled.message())});
  channel->stream->MoveTo(loops_.side());  // Or each packet would still wake this thread.
  const bool open = dialled.ok() && loops_.Add(channel->stream->socket(), channel->id);
  const bool same_host = open && net::PeerIsThisHost(channel->stream->socket());

  const Turn turn(*this);
  NoteDial(node, /*answered=*/open || Now() - began_at < 1s);
  channel->open = open;
  if (net::IsRefusal(dialled)) channel->why_ended = wire::FORBIDDEN;
  if (!open) channel->ended = true;
  if (!channel->ended) endpoint_.Connected(Now(), channel->id, same_host);
  Release(*channel);
}

// If a node is silent because its link is swamped, its answers to many callers' attempts would keep it so.
void SocketCarrier::NoteDial(const Address& node, bool answered) {
  if (answered) return void(unanswered_.erase(node));
  const Instant now = Now();
  absl::erase_if(unanswered_, [&](const auto& each) { return now - each.second > 1min; });
  unanswered_[node] = now;
}

void SocketCarrier::FollowTokens(const std::vector<std::string>& tokens) {
  if (tokens == tokens_) return;
  tokens_ = tokens;
  actor_.CheckTokens();  // Tickets are signed with the token of the connection that asked for them.
  const Turn turn(*this);
  endpoint_.RetireConnections();
}

void SocketCarrier::HangUp(ConnectionId connection) {
  const auto found = channels_.find(connection);
  if (found == channels_.end()) return;
  Channel& channel = *found->second;
  channel.ended = true;
  if (!channel.open) channel.stream->Abort();
  NoteChanged(channel);
}

bool SocketCarrier::IsIdle(ConnectionId visitor) const {
  return !channels_.at(visitor)->taken && !stalled_since_.contains(visitor) && endpoint_.IsIdle(visitor);
}

void SocketCarrier::HangUpOnVisitorsIf(absl::FunctionRef<bool(ConnectionId, const Rights&)> condition) {
  for (const auto& [id, channel] : channels_) {
    if (channel->rights && condition(id, *channel->rights)) HangUp(id);
  }
}

void SocketCarrier::HangUpOnVisitorsStalledSince(Instant time) {
  for (const auto& [id, since] : stalled_since_) {
    if (since < time) HangUp(id);
  }
}

void SocketCarrier::Close(Channel& channel) {
  channel.reader.DropIntake();
  channel.writer.DropParcels();
  if (channel.rights) --visitors_;
  unfinished_headers_.Recount(channel.token, std::exchange(channel.header_bytes, 0), 0);
  stalled_since_.erase(channel.id);
  channels_.erase(channel.id);
  endpoint_.Closed(Now(), channel.id, channel.why_ended);
}

// ---- Sending ----

void SocketCarrier::Send(ConnectionId connection, std::unique_ptr<Parcel> parcel) {
  const auto found = channels_.find(connection);
  if (found == channels_.end()) return;
  Channel& channel = *found->second;
  // A lost pull stops the payload too. A node's reminders are too many to look each time.
  if (channel.open && !channel.rights) channel.loss_watch.Review(Now(), channel.stream->socket());
  channel.writer.Add(std::move(parcel));
  NoteChanged(channel);
}

uint64_t SocketCarrier::QueuedBytes(ConnectionId connection) {
  const auto found = channels_.find(connection);
  if (found == channels_.end() || !found->second->open) return 0;
  const Instant now = Now();
  found->second->pacer.Review(now, found->second->stream->socket());
  found->second->loss_watch.Review(now, found->second->stream->socket());
  // In this order, bytes that are being written count twice, and are never missed.
  const uint64_t unwritten = found->second->writer.unwritten_bytes();
  return unwritten + net::BytesYetToLeave(found->second->stream->socket());
}

void SocketCarrier::ReturnSent(Channel& channel) {
  for (auto& parcel : channel.writer.TakeSent()) endpoint_.Sent(Now(), channel.id, std::move(parcel));
}

// ---- Receiving ----

void SocketCarrier::TakeGathered(ConnectionId connection) {
  const auto found = channels_.find(connection);
  if (found == channels_.end() || found->second->taken) return;
  found->second->unread = true;
  NoteChanged(*found->second);
}

// ---- Turns ----

std::vector<SocketCarrier::Event> SocketCarrier::TakeReports() {
  actor_woken_ = false;
  return std::exchange(reports_, {});
}

void SocketCarrier::NoteChanged(Channel& channel) {
  if (!channel.taken && !std::exchange(channel.changed, true)) changed_.push_back(channel.shared_from_this());
}

void SocketCarrier::Release(Channel& channel) {
  ReturnSent(channel);
  channel.taken = false;
  NoteChanged(channel);
  if (!channel.rights) return;
  const Instant since = std::min(channel.reader.stalled_since(), channel.writer.stalled_since());
  since == kNever ? void(stalled_since_.erase(channel.id)) : void(stalled_since_[channel.id] = since);
}

void SocketCarrier::Ring() {
  const Turn turn(*this);
  alarm_at_ = kNever;
  Poll();
  WakeBy(budgets_.Poll(Now(), [this](ConnectionId connection) {
    const auto found = channels_.find(connection);
    if (found == channels_.end()) return;
    found->second->held_back = false;
    NoteChanged(*found->second);
  }));
}

void SocketCarrier::Poll() { WakeBy(endpoint_.Poll(Now())); }

// An early poll is harmless, so the alarm is only ever brought forward.
void SocketCarrier::WakeBy(Instant time) {
  if (time < alarm_at_) loops_.SetAlarm(alarm_at_ = time);
}

void SocketCarrier::HoldBackIfInDebt(Channel& channel) {
  if (!channel.narrow() || channel.held_back) return;
  const Instant paid_at = budgets_.PaidAt(channel.token);
  if (paid_at <= Now()) return;
  channel.held_back = true;
  budgets_.HoldBack(channel.token, channel.id);
  WakeBy(paid_at);
}

// Gives up the lock.
void SocketCarrier::EndTurn() {
  for (int round = 0; !stopped_; ++round) {
    Chores chores{.may_write = round < kMostRoundsOfWrites};
    while (endpoint_.needs_poll() || !changed_.empty()) {
      if (endpoint_.needs_poll()) Poll();
      // By index, since closing one connection may change others.
      for (size_t i = 0; i < changed_.size(); ++i) Plan(ChannelPtr(changed_[i]), chores);
      changed_.clear();
    }
    chores.wake_actor = (!reports_.empty() || actor_needs_poll_()) && !std::exchange(actor_woken_, true);
    mutex_.unlock();
    Do(chores);
    if (chores.to_write.empty()) return;
    mutex_.lock();
    for (const ChannelPtr& channel : chores.to_write) Release(*channel);
  }
  mutex_.unlock();
}

void SocketCarrier::Plan(const ChannelPtr& channel, Chores& chores) {
  channel->changed = false;
  if (channel->taken) return;
  if (channel->ended) {
    Close(*channel);
    if (!channel->rights) channel->CloseSocket();  // The endpoint may now dial another in its place.
    return chores.closed.push_back(channel);
  }
  const ParcelWriter& writer = channel->writer;
  const uint64_t unwritten = writer.unwritten_bytes();
  if (chores.may_write && unwritten > 0 && unwritten <= kSmallBytes && writer.stalled_since() == kNever) {
    channel->taken = true;
    return chores.to_write.push_back(channel);
  }
  // Epoll cannot see input that the stream has buffered. Room to write brings a loop to that too.
  const bool reads = !channel->pushes_back();
  const uint32_t wished =
      (reads ? EPOLLIN : 0U) | (unwritten > 0 || (reads && channel->unread) ? EPOLLOUT : 0U);
  if ((wished & ~channel->armed) == 0) return;
  channel->wished = channel->armed = wished;
  chores.to_arm.push_back(channel);
}

void SocketCarrier::Do(Chores& chores) {
  for (const ChannelPtr& channel : chores.to_write) {
    if (channel->writer.WriteSome(*channel->stream, nullptr, kSmallBytes) < 0) channel->ended = true;
  }
  for (const ChannelPtr& channel : chores.to_arm) {
    const std::lock_guard lock(channel->arming_mutex);
    if (channel->stream) loops_.Arm(channel->stream->socket(), channel->id, channel->wished);
  }
  if (chores.wake_actor) actor_.Post([](Instant) {});
  chores.closed.clear();
}

}  // namespace kvtarn
