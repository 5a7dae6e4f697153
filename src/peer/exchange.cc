#include "peer/exchange.h"

#include "net/clock.h"
#include "peer/payload.h"
#include "wire/convert.h"

namespace kvtarn {
namespace {

// A step that a node has asked for goes without a turn after this long. The node has set space aside, and
// would take a longer silence for a dead writer (Timing::write_stall).
constexpr Duration kLongestHoldUp = 500ms;

net::Task<bool> AwaitTurn(Exchange& exchange, Pace& pace, Instant until, uint64_t bytes) {
  exchange.awaits_turn = true;
  const bool has_turn = co_await pace.NextTurn(until, bytes);
  exchange.awaits_turn = false;
  co_return has_turn;
}

void NoteReminder(Exchange& exchange, uint64_t node_bytes_per_s) {
  exchange.node_bytes_per_s = node_bytes_per_s;
  exchange.told_to_wait = true;
  ++exchange.reminders;
}

// ---- Reading ----

// One part's bytes as they come in, in one answer or several.
class Incoming {
 public:
  Incoming(Exchange& exchange, size_t index)
      : exchange_(exchange),
        part_(exchange.transfer.reads[index]),
        result_(exchange.results[index]),
        summer_(part_.request.offset(), part_.request.length()) {
    if (!part_.xor_with.empty()) filter_.emplace(part_.xor_with, part_.request.offset());
  }

  // Takes the answer to a request for the next `bytes`, which may be only a step of them. Returns whether the
  // connection is sound.
  net::Task<bool> Receive(uint64_t bytes, Pace& pace, bool& owes_receipt) {
    wire::NodeMessage frame;
    bool sound = co_await exchange_.stream->ReadFrame(frame, kMaxNodeFrameBytes);
    while (sound && frame.read_answer().status() == wire::WAIT) {
      // A restore's turn stays open while it is in line, or its bytes could come with too many others.
      if (part_.request.background() || frame.read_answer().awaits_source()) pace.EndTurn();
      NoteReminder(exchange_, frame.read_answer().link_bytes_per_s());
      sound = co_await exchange_.stream->ReadFrame(frame, kMaxNodeFrameBytes);
    }
    exchange_.told_to_wait = false;
    if (!sound || !frame.has_read_answer()) co_return false;
    const wire::ReadAnswer& answer = frame.read_answer();
    if (answer.status() != wire::OK) {
      refused_ = true;
      if (wire::TransferStatus_IsValid(answer.status())) result_.status = answer.status();
      result_.unreadable = answer.unreadable();
      co_return true;
    }
    if (answer.step_bytes() > bytes || answer.step_bytes() % BlockBytes() != 0) co_return false;
    if (answer.step_bytes() > 0) bytes = answer.step_bytes();
    owes_receipt |= answer.lent() || answer.holds_turn();
    result_.stored_sum = FromWire(answer.payload_sum());
    const Progress progress = [this](uint64_t more) {
      arrived_ += more;
      exchange_.moved_bytes.fetch_add(more, std::memory_order_relaxed);
      if (part_.on_bytes) part_.on_bytes(arrived_, result_.stored_sum);
    };
    sound = co_await ReceivePayload(*exchange_.stream, Slice(part_.into, arrived_, bytes), summer_, progress,
                                    pace, filter_ ? &*filter_ : nullptr);
    if (filter_) result_.xored_sum = filter_->sum();
    result_.bytes = summer_.summed_bytes();
    result_.sum = summer_.sum();
    if (sound && left() == 0) result_.status = wire::OK;
    co_return sound;
  }

  uint64_t arrived() const { return arrived_; }
  uint64_t left() const { return refused_ ? 0 : part_.request.length() - arrived_; }

 private:
  Exchange& exchange_;
  const ReadPart& part_;
  PartResult& result_;
  PayloadSummer summer_;
  std::optional<XorFilter> filter_;
  uint64_t arrived_ = 0;
  bool refused_ = false;
};

void QueueReceipt(net::Stream& stream, bool owed) {
  wire::NodeMessage frame;
  frame.mutable_receipt();
  if (owed) stream.QueueFrame(frame);
}

net::Task<bool> ReadAtOnce(Exchange& exchange, Pace& pace) {
  net::Stream& stream = *exchange.stream;
  wire::NodeMessage frame;
  for (const ReadPart& part : exchange.transfer.reads) {
    *frame.mutable_read() = part.request;
    frame.mutable_read()->set_takes_reminders(true);
    frame.mutable_read()->set_more_follow(part.request.relay() && &part != &exchange.transfer.reads.back());
    stream.QueueFrame(frame);
  }
  bool sound = co_await stream.Flush();
  bool owes_receipt = false;
  for (size_t i = 0; sound && i < exchange.results.size(); ++i) {
    Incoming incoming(exchange, i);
    sound = co_await incoming.Receive(incoming.left(), pace, owes_receipt);
    sound = sound && incoming.left() == 0;
  }
  QueueReceipt(stream, owes_receipt);
  if (sound) sound = co_await stream.Flush();
  co_return sound;
}

// Each step needs a turn on both links. A restore's range has had its turn here, and is one step of this
// link, but may be several of the node's. A repair or a relay takes its turns as it goes.
net::Task<bool> ReadInSteps(Exchange& exchange, Pace& pace) {
  net::Stream& stream = *exchange.stream;
  const wire::Read& whole = exchange.transfer.reads.front().request;
  const bool takes_turns = whole.background() || exchange.transfer.due;
  const Instant first_asked_at = Now();
  Incoming incoming(exchange, 0);
  bool sound = true;
  bool owes_receipt = false;
  while (sound && incoming.left() > 0) {
    uint64_t bytes = incoming.left();
    wire::NodeMessage frame;
    wire::Read& request = *frame.mutable_read() = whole;
    if (takes_turns) {
      sound = co_await AwaitTurn(exchange, pace, kNever, bytes);
      if (!sound) break;
      bytes = pace.StepOf(bytes);
    }
    // Its times count from when it is sent.
    const uint64_t passed_us = ToMicros(Now() - first_asked_at);
    request.set_waited_us(whole.background() ? ToMicros(Now() - exchange.transfer.began_at)
                                             : whole.waited_us() + passed_us);
    request.set_due_us(whole.due_us() - static_cast<int64_t>(passed_us));
    request.set_takes_reminders(true);
    request.set_offset(whole.offset() + incoming.arrived());
    request.set_length(bytes);
    request.set_takes_steps(true);
    request.set_optional(whole.optional() && incoming.arrived() == 0);
    stream.QueueFrame(frame);
    sound = co_await stream.Flush();
    if (sound) sound = co_await incoming.Receive(bytes, pace, owes_receipt);
    // With the next request, if that can go at once, so that the reader keeps its place in the node's line.
    QueueReceipt(stream, std::exchange(owes_receipt, false));
    if (sound && (incoming.left() == 0 || takes_turns)) sound = co_await stream.Flush();
  }
  co_return sound;
}

// ---- Writing ----

// One part's bytes as they go out, at once or in steps.
class Outgoing {
 public:
  Outgoing(Exchange& exchange, size_t index)
      : exchange_(exchange), part_(exchange.transfer.writes[index]), result_(exchange.results[index]) {
    if (!part_.xor_with.empty()) {
      filter_.emplace(part_.xor_with, 0, /*sum_inputs=*/true);
    } else if (size_ >= net::kLeastLoanBytes && exchange.stream->tls() == nullptr) {
      // The node's answer is the receipt. Without one, no seal comes of these bytes: see docs/client.md.
      lender_.emplace();
    }
  }

  // Sends the next `bytes`, and queues the WriteEnd after the last.
  net::Task<bool> Send(uint64_t bytes, Pace& pace) {
    net::Stream& stream = *exchange_.stream;
    const Progress progress = [this](uint64_t more) {
      exchange_.moved_bytes.fetch_add(more, std::memory_order_relaxed);
    };
    ConstPieces from = Slice(part_.from, sent_, bytes);
    auto sending = filter_ ? SendXored(stream, std::move(from), *filter_, progress, pace)
                           : SendPayload(stream, std::move(from), &summer_, progress, pace,
                                         lender_ ? &*lender_ : nullptr);
    const bool sound = co_await std::move(sending);
    if (!sound || (sent_ += bytes) < size_) co_return sound;

    result_.bytes = size_;
    result_.sum = filter_ ? filter_->sum() : summer_.sum();
    if (filter_) result_.input_sums = filter_->input_sums();
    wire::NodeMessage frame;
    ToWire(result_.sum, frame.mutable_write_end()->mutable_payload_sum());
    stream.QueueFrame(frame);
    co_return true;
  }

  uint64_t left() const { return size_ - sent_; }

 private:
  Exchange& exchange_;
  const WritePart& part_;
  PartResult& result_;
  const uint64_t size_ = SizeOf(part_.from);
  PayloadSummer summer_{0, size_};
  std::optional<XorFilter> filter_;
  std::optional<net::Lender> lender_;
  uint64_t sent_ = 0;
};

void NoteAnswer(const wire::WriteAnswer& answer, PartResult& result) {
  if (wire::TransferStatus_IsValid(answer.status())) result.status = answer.status();
  result.session = answer.session();
}

net::Task<bool> WriteAtOnce(Exchange& exchange, Pace& pace) {
  net::Stream& stream = *exchange.stream;
  wire::NodeMessage frame;
  bool sound = true;
  for (size_t i = 0; sound && i < exchange.results.size(); ++i) {
    *frame.mutable_write() = exchange.transfer.writes[i].request;
    stream.QueueFrame(frame);
    Outgoing outgoing(exchange, i);
    sound = co_await outgoing.Send(outgoing.left(), pace);
  }
  if (sound) sound = co_await stream.Flush();
  for (size_t i = 0; sound && i < exchange.results.size(); ++i) {
    sound = co_await stream.ReadFrame(frame, kMaxNodeFrameBytes);
    sound = sound && frame.has_write_answer();
    if (sound) NoteAnswer(frame.write_answer(), exchange.results[i]);
  }
  co_return sound;
}

// Each step needs a turn on both links. The writer gets its first before it asks, so that a writer whose own
// link is full holds no space at any node. It gives a turn up as soon as the node says to wait.
net::Task<bool> WriteInSteps(Exchange& exchange, Pace& pace) {
  net::Stream& stream = *exchange.stream;
  const Transfer& transfer = exchange.transfer;
  bool sound = co_await AwaitTurn(exchange, pace, transfer.begin_by, SizeOf(transfer.writes.front().from));
  if (!sound) {
    if (!stream.aborted()) exchange.results.front().status = wire::BEHIND;
    co_return !stream.aborted();
  }

  wire::NodeMessage frame;
  wire::Write& request = *frame.mutable_write() = transfer.writes.front().request;
  request.set_in_steps(true);
  request.set_waited_us(ToMicros(Now() - transfer.began_at));
  // Half, which leaves time to try another node.
  request.set_patience_us(ToMicros((transfer.begin_by - Now()) / 2));
  stream.QueueFrame(frame);

  Outgoing outgoing(exchange, 0);
  while (sound) {
    sound = co_await stream.Flush();
    if (sound) sound = co_await stream.ReadFrame(frame, kMaxNodeFrameBytes);
    if (!sound || !frame.has_write_answer()) break;
    const wire::WriteAnswer& answer = frame.write_answer();
    exchange.told_to_wait = false;
    if (answer.status() == wire::WAIT) {
      pace.EndTurn();
      NoteReminder(exchange, 0);
    } else if (answer.status() == wire::SEND) {
      sound = answer.step_bytes() > 0 && answer.step_bytes() <= outgoing.left();
      if (sound && !pace.has_unused_turn())
        co_await AwaitTurn(exchange, pace, Now() + kLongestHoldUp, answer.step_bytes());
      if (!pace.has_turn()) pace.EndTurn();
      if (sound) sound = co_await outgoing.Send(answer.step_bytes(), pace);
    } else {
      sound = answer.status() != wire::OK || outgoing.left() == 0;
      if (sound) NoteAnswer(answer, exchange.results.front());
      co_return sound;
    }
  }
  co_return false;
}

}  // namespace

net::Task<bool> RunExchange(Exchange& exchange, Link& link) {
  const Transfer& transfer = exchange.transfer;
  const bool reads = transfer.writes.empty();
  const bool in_steps =
      exchange.results.size() == 1 && (reads ? transfer.reads.front().request.length() >= kUnscheduledBytes
                                             : SizeOf(transfer.writes.front().from) >= kUnscheduledBytes);
  Pace pace(reads ? link.From(exchange.same_host) : link.To(exchange.same_host),
            transfer.due ? Priority::kRestore : Priority::kBackground, *exchange.stream, exchange.signal);
  pace.SetPlace(transfer.due.value_or(transfer.began_at));
  const auto run = reads ? (in_steps ? ReadInSteps : ReadAtOnce) : (in_steps ? WriteInSteps : WriteAtOnce);
  co_return co_await run(exchange, pace);
}

}  // namespace kvtarn
