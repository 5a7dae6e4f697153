#include "node/shell/connection.h"

#include "base/log.h"
#include "net/handshake.h"
#include "net/rejections.h"
#include "node/trials/sample.h"
#include "wire/frame.h"

// GCC 12 takes the frames of large coroutines for mismatched allocations.
#pragma GCC diagnostic ignored "-Wmismatched-new-delete"

namespace kvtarn::node {
namespace {

// A reader that takes nothing for this long is cut off, which ends its pins.
constexpr Duration kPatience = net::kHandshakeTimeout;
constexpr uint64_t kBatchBytes = 512 << 10;
constexpr size_t kBatchFrames = 64;
// A connection with work to do lets the others run after this much of it. A request counts as some bytes.
constexpr uint64_t kTurnBytes = 2 << 20;
constexpr uint64_t kRequestBytes = 16 << 10;
constexpr size_t kMostLoans = 128;
// Nobody waits longer than this for a turn on the link.
constexpr Duration kLongestWait = 1min;
// A request's word for its place in the line is believed this far.
constexpr int64_t kFurthestDueMicros = 3'600'000'000;
// A narrow token's word for how long its Put has waited is believed only this far.
constexpr Duration kLongestWaitOfATenant = 250ms;
// A write takes the node's mutex this often, to say that it has not stalled.
constexpr Duration kProgressPeriod = 50ms;
static_assert(kSampleBytes < kUnscheduledBytes, "a sample is written at once, and not in steps");

Instant Ago(Instant now, uint64_t micros) {
  return now - FromMicros(std::min<uint64_t>(micros, kFurthestDueMicros));
}

// A restore that is short on its reader's link passes others. It may not be short on this one.
Instant PlaceOf(const wire::Read& request, Instant began, const LinkQueue& queue) {
  const Instant arrived = Ago(began, request.waited_us());
  if (request.background()) return arrived;
  const Instant due = began + std::chrono::microseconds(
                                  std::clamp(request.due_us(), -kFurthestDueMicros, kFurthestDueMicros));
  return queue.IsShort(request.lacking_bytes()) ? due : std::max(due, arrived);
}

// How long a read may wait for its turn. In a burst, that is for as long as its restore could still end, with
// a quarter to spare. But if the line has stood for a whole timeout, there is more work than the link can
// do. Every restore would then begin at its last moment and miss its end, so the reader's shorter limit
// holds.
Duration PatienceOf(const wire::Read& request, const LinkQueue& queue) {
  if (!request.optional()) return kLongestWait;
  const auto bounded = [](uint64_t micros) { return FromMicros(std::min(micros, ToMicros(kLongestWait))); };
  const Duration patience = bounded(request.patience_us());
  const Duration time_left = bounded(request.time_left_us());
  if (queue.StandingFor(Now()) > bounded(request.waited_us()) + time_left) return patience;
  const Duration needed = queue.TimeToCarryNow(std::min<uint64_t>(request.lacking_bytes(), 1ULL << 40));
  return std::max(patience, time_left - needed - needed / 4);
}

wire::NodeMessage ReadAnswerFor(const Source::Slice& slice, bool holds_turn = false) {
  wire::NodeMessage message;
  wire::ReadAnswer& answer = *message.mutable_read_answer();
  answer.set_status(slice.status);
  if (slice.status == wire::OK) ToWire(slice.stored_sum, answer.mutable_payload_sum());
  answer.set_holds_turn(holds_turn);
  answer.set_unreadable(slice.unreadable);
  return message;
}

}  // namespace

bool Connection::Stalled(Instant now) const { return !idle_ && stream_->waiting_since() < now - kPatience; }

bool Connection::ServesRestoreFrom(Instant time, Instant now) const {
  return restore_began_.load() < time && (!idle_ || now - read_at_.load() < Timing().node_heartbeat);
}

net::Task<void> Connection::Serve() {
  same_host_ = link_.NoteConnection(*stream_);
  bool healthy = true;
  while (healthy) {
    wire::NodeMessage request;
    read_at_ = Now();
    idle_ = !batch_ && !loans_ && !stream_->HasInput();
    healthy = co_await stream_->ReadFrame(request, kMaxNodeFrameBytes);
    idle_ = false;
    if (healthy) healthy = co_await ServeRequest(request);

    const bool full =
        batch_ && (batch_->payload_bytes >= kBatchBytes || batch_->frames.size() >= kBatchFrames);
    // A batch with payload may hold the SSD's buffers, so it never waits for the peer to finish a request.
    const bool more = HoldsPayload() ? stream_->HasFrame(kMaxNodeFrameBytes) : stream_->HasInput();
    if (healthy && (full || !more)) healthy = co_await Flush();
    if (!batch_ && sending_ && !sending_->has_turn()) sending_.reset();
    if ((turn_bytes_ += kRequestBytes) >= kTurnBytes) {
      turn_bytes_ = 0;
      co_await net::Yield();
    }
  }
  batch_.reset();
  loans_.reset();
  if (sending_) sending_->AbandonTurn();
  sending_.reset();
}

bool Connection::Allows(const wire::NodeMessage& request) const {
  if (rights_.Allows(request, node_.address(), [this] { return identity_.Tokens(); })) return true;
  KVTARN_LOG(kWarn, "hanging up on a peer that asked for more than its token allows");
  ++net::rejections.requests;
  return false;
}

net::Task<bool> Connection::ServeRequest(const wire::NodeMessage& request) {
  if (!Allows(request)) co_return false;
  restore_began_ = request.has_receipt() ? restore_began_.load()
                   : request.has_read() && !request.read().background()
                       ? Ago(Now(), request.read().waited_us())
                       : kNever;
  if (HoldsPayload() && (request.read().more_follow() || request.has_write())) {
    const bool sent = co_await Flush();
    if (!sent) co_return false;
  }
  if (request.read().more_follow()) co_return co_await ServeReads(request.read());
  if (request.has_read()) co_return co_await ServeRead(request.read());
  if (request.write().trial() != 0) co_return co_await TakeSampleBack(request.write());
  if (request.has_write()) co_return co_await ServeWrite(request.write());
  if (request.has_receipt() && (loans_ || sending_)) {
    if (sending_) sending_->EndTurn();
    if (loans_)
      node_.With([&](StorageNode&, Instant) { std::unique_ptr<Loans>(loans_.release())->readings.clear(); });
    co_return true;
  }
  if (!request.has_status_request() && !request.has_release_node()) co_return false;

  wire::NodeMessage answer;
  *answer.mutable_node_status() = node_.With([&](StorageNode& node, Instant now) {
    if (request.has_release_node() && request.release_node() == node.name()) node.ReleaseWithheld();
    if (request.status_request().probe()) {
      node.ProbeDrives();
      node.HastenTrial();
    }
    return node.Status(now);
  });
  Queue(answer);
  co_return true;
}

// A relay fetches a copy when it is first read. Several reads are opened together, so that their copies come
// side by side although they are answered in turn.
net::Task<bool> Connection::ServeReads(wire::Read first) {
  std::vector<wire::Read> reads;
  reads.push_back(std::move(first));
  while (reads.back().more_follow()) {
    wire::NodeMessage next;
    const bool sound = co_await stream_->ReadFrame(next, kMaxNodeFrameBytes);
    if (!sound || !next.has_read() || reads.size() == kMostRelayReads || !Allows(next)) co_return false;
    reads.push_back(next.read());
  }
  std::vector<SharedNode::Held<Source>> wishes;
  node_.With([&](StorageNode& node, Instant now) {
    for (const wire::Read& read : reads)
      wishes.push_back(node_.Hold(node.store().OpenRead(now, read, visitor_, [] {})));
  });
  bool sound = true;
  for (size_t i = 0; sound && i < reads.size(); ++i) {
    sound = co_await ServeRead(reads[i]);
    wishes[i].reset();
  }
  co_return sound;
}

net::Task<bool> Connection::ServeRead(wire::Read request) {
  const Instant began = Now();
  const Link::Path path = link_.To(same_host_, request.local());
  const uint64_t asked_bytes = request.length();
  if (request.takes_steps()) request.set_length(path.queue.StepOf(asked_bytes));
  Source::Slice slice;
  SharedNode::Held<Source> reading = node_.With([&](StorageNode& node, Instant now) {
    if (request.background()) request.mutable_job()->set_kind(wire::Job::REPAIR);
    auto opened = node.store().OpenRead(now, request, visitor_, [this] { signal_.Raise(); });
    slice = opened->Next(now, UINT64_MAX);
    return node_.Hold(std::move(opened));
  });

  if (!sending_) {
    sending_ = std::make_unique<Pace>(path, request.background() ? Priority::kBackground : Priority::kRestore,
                                      *stream_, signal_, party_);
  }

  const bool had_turn = sending_->has_turn();
  uint64_t queued_bytes = 0;
  // A reader in line for the SSD is told so only after a while. Until then silence makes it try another node.
  Instant remind_at = slice.awaits_source ? began : began + 2 * Timing().node_heartbeat;
  while (slice.status == wire::OK) {
    auto hold = node_.Hold(std::move(slice.hold));
    if (!slice.bytes.empty() && queued_bytes == 0) {
      // Only now, since a turn that waited for the disk would be lost to the link.
      const wire::TransferStatus turn = co_await AwaitTurn(request, began);
      if (turn == wire::BROKEN) co_return false;
      slice.status = turn;
      if (turn != wire::OK) break;
      if (slice.bytes.empty()) {
        slice = node_.With([&](StorageNode&, Instant now) { return reading->Next(now, UINT64_MAX); });
        continue;
      }
    }
    const uint64_t bytes = SizeOf(slice.bytes);
    if (bytes > 0 && queued_bytes == 0) {
      wire::NodeMessage answer = ReadAnswerFor(slice, sending_->has_turn());
      if (request.length() < asked_bytes) answer.mutable_read_answer()->set_step_bytes(request.length());
      // A loan lasts until the whole transfer has ended, and a later copy of that may need this one's room.
      if (bytes == request.length() && !request.more_follow() && MayLend(request)) {
        co_return co_await Lend(std::move(hold), std::move(slice), std::move(answer), request, began);
      }
      Queue(answer);
    }
    if (bytes > 0) {
      if (!batch_) batch_ = node_.Hold(std::make_unique<Batch>());
      batch_->pieces.insert(batch_->pieces.end(), slice.bytes.begin(), slice.bytes.end());
      batch_->readings.emplace_back(hold.release());
      if (!request.trial()) batch_->payload_bytes += bytes;
      if ((queued_bytes += bytes) == request.length()) {
        if (!request.background()) batch_->reads_began.push_back(began);
        co_return true;
      }
    }
    const bool reminds = (slice.awaits_source || slice.in_line) && request.takes_reminders();
    if (reminds && Now() >= remind_at) {
      wire::NodeMessage reminder = ReadAnswerFor({.status = wire::WAIT});
      reminder.mutable_read_answer()->set_awaits_source(slice.awaits_source);
      Queue(reminder);
      remind_at = Now() + Timing().node_heartbeat;
    }
    const bool sent = co_await Flush();
    if (!sent || stream_->aborted()) co_return false;
    if (reminds) {
      co_await signal_.WaitAtMost(remind_at - Now());
    } else if (bytes == 0) {
      co_await signal_.Wait();
    }
    slice = node_.With([&](StorageNode&, Instant now) { return reading->Next(now, UINT64_MAX); });
  }
  if (queued_bytes > 0) co_return false;
  if (!had_turn) sending_->EndTurn();  // The reader has not been told of it, and will send no receipt.
  Queue(ReadAnswerFor(slice));
  co_return true;
}

// The requests of one transfer share a turn, which their receipt ends.
//
// Those who have a turn need the SSD's buffers, so those who wait for one must not hold them all. `slice` is
// emptied if the reading has taken it back.
net::Task<wire::TransferStatus> Connection::AwaitTurn(const wire::Read& request, Instant began) {
  if (sending_->has_turn() || request.length() < kUnscheduledBytes) co_return wire::OK;
  bool sound = co_await Flush();
  const LinkQueue& queue = link_.To(same_host_, request.local()).queue;
  sending_->SetPlace(PlaceOf(request, began, queue));
  const Instant joined = Now();
  for (Instant until = joined; sound;) {
    const bool has_turn = co_await sending_->NextTurn(until, request.length());
    if (has_turn) co_return wire::OK;
    const Instant give_up_at = joined + PatienceOf(request, queue);
    if (Now() >= give_up_at || stream_->aborted()) break;
    until = std::min(give_up_at, Now() + Timing().ReminderAfter(Now() - began));
    wire::NodeMessage reminder = ReadAnswerFor({.status = wire::WAIT});
    reminder.mutable_read_answer()->set_link_bytes_per_s(link_.ProvenBytesPerSecond(same_host_));
    if (request.takes_reminders()) stream_->QueueFrame(reminder);
    sound = co_await stream_->Flush();
  }
  sending_->EndTurn();
  co_return !sound || stream_->aborted() ? wire::BROKEN : wire::BEHIND;
}

// A process on this machine can keep hold of lent pages for ever, receipt or no receipt, and watch what is
// stored in them later. So they go only to peers that may read everything anyway.
//
// A trial's sample stands for large reads, and so is lent although it is small.
bool Connection::MayLend(const wire::Read& request) const {
  return rights_.unlimited() && stream_->tls() == nullptr &&
         (request.length() >= net::kLeastLoanBytes || request.trial()) &&
         (!loans_ || loans_->readings.size() < kMostLoans);
}

net::Task<bool> Connection::Lend(SharedNode::Held<Store::Hold> reading, Source::Slice slice,
                                 wire::NodeMessage answer, const wire::Read& request, Instant began) {
  bool sent = co_await Flush();
  if (!sent) co_return false;
  if (!loans_) loans_ = node_.Hold(std::make_unique<Loans>());
  loans_->readings.emplace_back(reading.release());

  answer.mutable_read_answer()->set_lent(true);
  stream_->QueueFrame(answer);
  uint64_t sent_bytes = 0;
  const Progress progress = [&](uint64_t bytes) { sent_bytes += bytes; };
  net::Lender lender;
  sent = co_await SendPayload(*stream_, std::move(slice.bytes), nullptr, progress, *sending_, &lender);
  node_.With([&](StorageNode& node, Instant now) {
    if (!request.trial()) node.store().CountPayload(sent_bytes, 0);
    if (!request.background()) node.store().TimeRead(now - began);
  });
  co_return sent;
}

net::Task<bool> Connection::ServeWrite(const wire::Write& request) {
  const Instant began = Now();
  const uint64_t size_bytes = PieceBytesOf(request.object());
  if (size_bytes > kMaxObjectBytes) co_return false;
  if (request.in_steps() || size_bytes >= kBatchBytes) {
    const bool sent = co_await Flush();
    if (!sent) co_return false;
  }
  // Space that is reserved is lost to the cache, so the wait for a turn comes first.
  Pace pace(link_.From(same_host_), Priority::kBackground, *stream_, signal_, party_);
  if (request.in_steps()) {
    const Instant arrived = Ago(began, request.waited_us());
    pace.SetPlace(party_.token == 0 ? arrived : std::max(arrived, began - kLongestWaitOfATenant));
    const bool sound = co_await AwaitTurn(
        pace, began + std::min(FromMicros(request.patience_us()), kLongestWait), size_bytes, nullptr);
    if (!sound) co_return false;
    if (!pace.has_turn()) {
      pace.EndTurn();
      co_return co_await Answer(wire::BEHIND);
    }
  }

  Room room;
  const bool healthy = co_await Reserve(request, room);
  if (!healthy) co_return false;
  if (room.bytes.empty()) {
    room.reservation.reset();
    pace.EndTurn();
    if (request.in_steps()) co_return co_await Answer(wire::BUSY);
    co_return co_await RefuseWrite(request);
  }

  uint64_t uncounted_bytes = 0;
  Instant reported = Now();
  const Progress progress = [&](uint64_t bytes) {
    uncounted_bytes += bytes;
    if (Now() - reported < kProgressPeriod) return;
    node_.With([&](StorageNode& node, Instant now) {
      room.reservation->Advanced(reported = now);
      node.store().CountPayload(0, std::exchange(uncounted_bytes, 0));
    });
  };
  PayloadSummer summer(0, size_bytes);
  wire::NodeMessage end;
  auto receiving = request.in_steps()
                       ? ReceiveInSteps(std::move(room.bytes), summer, progress, pace)
                       : ReceivePayload(*stream_, std::move(room.bytes), summer, progress, pace);
  bool whole = co_await std::move(receiving);
  pace.EndTurn();
  if (whole) whole = co_await stream_->ReadFrame(end, kMaxNodeFrameBytes);
  whole = whole && end.has_write_end();
  turn_bytes_ += size_bytes;

  wire::NodeMessage answer;
  node_.With([&](StorageNode& node, Instant now) {
    node.store().CountPayload(0, uncounted_bytes);
    if (whole) node.store().TimeWrite(now - began);
    std::unique_ptr<Store::Space> owned(room.reservation.release());
    if (!whole) return;
    const wire::End sealed = owned->Seal(summer.sum(), FromWire(end.write_end().payload_sum()));
    answer.mutable_write_answer()->set_status(sealed.status());
    answer.mutable_write_answer()->set_session(sealed.session());
  });
  if (whole) Queue(answer);
  co_return whole;
}

net::Task<bool> Connection::TakeSampleBack(const wire::Write& request) {
  std::vector<std::byte> bytes(kSampleBytes);
  Pieces space(1, bytes);
  Pace pace(link_.From(same_host_), Priority::kBackground, *stream_, signal_, party_);
  PayloadSummer summer(0, kSampleBytes);
  wire::NodeMessage end;
  bool whole = co_await ReceivePayload(*stream_, std::move(space), summer, nullptr, pace);
  if (whole) whole = co_await stream_->ReadFrame(end, kMaxNodeFrameBytes);
  if (!whole || !end.has_write_end()) co_return false;
  const wire::TransferStatus status = node_.With([&](StorageNode& node, Instant now) {
    return node.store().BeginWrite(now, request, visitor_, {})->Seal(summer.sum(), {}).status();
  });
  wire::NodeMessage answer;
  answer.mutable_write_answer()->set_status(status);
  Queue(answer);
  co_return true;
}

net::Task<bool> Connection::Reserve(const wire::Write& request, Room& room) {
  const auto waiting = [&] {
    if (!room.reservation) return false;
    if (room.reservation->state() == Reservation::State::kOpen) room.bytes = room.reservation->bytes();
    return room.reservation->state() == Reservation::State::kWaiting;
  };
  bool must_wait = node_.With([&](StorageNode& node, Instant now) {
    room.reservation = node_.Hold(node.store().BeginWrite(
        now, request, visitor_, [this, &room] { room.bytes.empty() ? signal_.Raise() : Abort(); }));
    return waiting();
  });
  while (must_wait) {
    const bool sent = co_await Flush();
    if (!sent) co_return false;
    co_await signal_.Wait();
    must_wait = node_.With([&](StorageNode&, Instant) { return waiting(); });
  }
  co_return true;
}

// It begins with a turn.
net::Task<bool> Connection::ReceiveInSteps(Pieces space, PayloadSummer& summer, Progress progress,
                                           Pace& pace) {
  const uint64_t size_bytes = SizeOf(space);
  bool sound = true;
  for (uint64_t offset = 0; sound && offset < size_bytes;) {
    if (offset > 0) sound = co_await AwaitTurn(pace, Now() + kLongestWait, size_bytes - offset, progress);
    if (!sound || !pace.has_turn()) co_return false;
    const uint64_t bytes = pace.StepOf(size_bytes - offset);
    sound = co_await Answer(wire::SEND, bytes);
    if (sound) sound = co_await ReceivePayload(*stream_, Slice(space, offset, bytes), summer, progress, pace);
    offset += bytes;
  }
  co_return sound;
}

// The first reminder goes at once, so that the writer can give its own link's turn to another copy. A wait is
// this node's doing, so it counts as progress.
net::Task<bool> Connection::AwaitTurn(Pace& pace, Instant until, uint64_t bytes, Progress progress) {
  for (Duration wait{};; wait = Timing().node_heartbeat) {
    const bool has_turn = co_await pace.NextTurn(std::min(Now() + wait, until), bytes);
    if (has_turn || Now() >= until) co_return true;
    if (progress) progress(0);
    const bool told = co_await Answer(wire::WAIT);
    if (!told) co_return false;
  }
}

// To a write, at once.
net::Task<bool> Connection::Answer(wire::TransferStatus status, uint64_t step_bytes) {
  wire::NodeMessage message;
  message.mutable_write_answer()->set_status(status);
  message.mutable_write_answer()->set_step_bytes(step_bytes);
  stream_->QueueFrame(message);
  return stream_->Flush();
}

net::Task<bool> Connection::RefuseWrite(const wire::Write& request) {
  wire::NodeMessage message;
  bool whole = co_await stream_->Skip(PieceBytesOf(request.object()));
  if (whole) whole = co_await stream_->ReadFrame(message, kMaxNodeFrameBytes);
  if (!whole || !message.has_write_end()) co_return false;
  turn_bytes_ += PieceBytesOf(request.object());
  message.mutable_write_answer()->set_status(wire::BUSY);
  Queue(message);
  co_return true;
}

void Connection::Queue(const wire::NodeMessage& answer) {
  if (!batch_) batch_ = node_.Hold(std::make_unique<Batch>());
  std::string& frame = batch_->frames.emplace_back();
  wire::AppendFrame(answer, frame);
  batch_->pieces.push_back(std::as_bytes(std::span(frame)));
}

net::Task<bool> Connection::Flush() {
  if (!batch_) co_return true;
  uint64_t sent_bytes = 0;
  const Progress progress = [&](uint64_t bytes) { sent_bytes += bytes; };
  auto sending = sending_ ? SendPayload(*stream_, std::move(batch_->pieces), nullptr, progress, *sending_)
                          : stream_->Write(std::move(batch_->pieces));
  const bool sent = co_await std::move(sending);
  turn_bytes_ += sent_bytes;
  // The kernel has its own copy by now, so the pins can go.
  node_.With([&](StorageNode& node, Instant now) {
    const std::unique_ptr<Batch> batch(batch_.release());
    for (const Instant began : batch->reads_began) node.store().TimeRead(now - began);
    node.store().CountPayload(std::min(sent_bytes, batch->payload_bytes), 0);
  });
  co_return sent;
}

}  // namespace kvtarn::node
