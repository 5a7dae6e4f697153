#include "sim/flow.h"

#include "sim/bytes.h"
#include "sim/node_host.h"
#include "sim/quota_facts.h"
#include "wire/convert.h"

namespace kvtarn::sim {
namespace {

constexpr Duration kRedial = 50ms;

}  // namespace

Flow::Flow(Stage& stage, Process& asker, Transfer transfer, Mover::Done done)
    : stage_(stage),
      transfer_(std::move(transfer)),
      asker_(asker),
      asker_life_(asker.life()),
      done_(std::move(done)),
      results_(transfer_.result_count()),
      node_(dynamic_cast<NodeHost*>(stage.network.Find(transfer_.node))) {}

// ---- The connection ----

void Flow::Connect() {
  if (node_ == nullptr)
    return stage_.scheduler.Fail("address", asker_.name(), " dials '", transfer_.node, "'");
  stage_.scheduler.After(stage_.network.Latency(), [self = shared_from_this()] { self->Accept(); });
}

void Flow::Accept() {
  if (!done_) return;
  if (!node_->powered() || stage_.network.IsCut(asker_, *node_) || stage_.network.IsCut(*node_, asker_)) {
    return stage_.scheduler.After(kRedial, [self = shared_from_this()] { self->Accept(); });
  }
  if (!node_->up()) return ToAsker(&Flow::Break);
  node_life_ = node_->life();
  served_ = true;
  active_at_ = stage_.scheduler.now();
  node_->serving.push_back(shared_from_this());
  Later(3 * stage_.settings.timing.write_stall, &Flow::Watch);
  asker_.Post(asker_life_, [self = shared_from_this()](Instant now) {
    if (self->done_) self->NextPart(now);
  });
}

void Flow::ToNode(Step step) {
  if (std::exchange(on_way_, true)) return void(closing_ = true);
  stage_.network.Carry(
      asker_, *node_, node_life_, [self = shared_from_this()] { return self->served_; },
      [self = shared_from_this(), step](Instant now) {
        if (!self->served_) return;
        self->active_at_ = self->stage_.scheduler.now();
        self->on_way_ = false;
        self->node_->step_pause > 0s ? self->Later(self->node_->step_pause, step) : ((*self).*step)(now);
        if (self->closing_) self->Later(self->node_->step_pause + 10us, &Flow::Close);
      });
}

void Flow::ToAsker(Step step) {
  stage_.network.Carry(
      *node_, asker_, asker_life_, [self = shared_from_this()] { return self->done_ != nullptr; },
      [self = shared_from_this(), step](Instant now) {
        if (self->done_) ((*self).*step)(now);
      });
}

// At the node.
void Flow::Later(Duration delay, Step step) {
  stage_.scheduler.After(delay, [self = shared_from_this(), step] {
    if (!self->served_) return;
    self->node_->Post(self->node_life_, [self, step](Instant now) {
      if (self->served_) ((*self).*step)(now);
    });
  });
}

// The node cuts off an asker that has stopped, which ends its pins.
void Flow::Watch(Instant) {
  const Duration patience = 3 * stage_.settings.timing.write_stall;
  stage_.scheduler.now() - active_at_ >= patience && !waiting_ ? HangUp() : Later(patience, &Flow::Watch);
}

void Flow::HangUp() {
  const auto self = shared_from_this();
  served_ = false;
  reading_.reset(), hold_.reset();
  reservation_.reset();
  std::erase(node_->serving, self);
  if (node_->powered() && done_) ToAsker(&Flow::Break);
}

void Flow::Close(Instant) { HangUp(); }

// A worker thread takes a moment to notice, and moves bytes meanwhile.
void Flow::Cancel() {
  asker_.PostAfter(stage_.scheduler.Between(1us, 500us), [self = shared_from_this()](Instant now) {
    if (self->done_) self->Break(now);
  });
}

void Flow::Abandon() {
  done_ = nullptr;
  if (served_ && asker_.powered()) ToNode(&Flow::Close);
}

void Flow::Break(Instant now) {
  stage_.scheduler.Trace(asker_.name(), "'s transfer with ", transfer_.node, " breaks in part ", part_);
  if (asker_summer_ && part_ < transfer_.reads.size()) {
    results_[part_].bytes = asker_summer_->summed_bytes();
    results_[part_].sum = asker_summer_->sum();
    if (filter_) results_[part_].xored_sum = filter_->sum();
  }
  if (served_) ToNode(&Flow::Close);
  Finish(now);
}

void Flow::Finish(Instant now) { std::exchange(done_, nullptr)(now, results_); }

void Flow::NextPart(Instant now) {
  part_bytes_ = 0;
  asker_summer_.reset();
  filter_.reset();
  if (transfer_.is_probe()) return ToNode(&Flow::ServeProbe);
  if (part_ < transfer_.reads.size()) return ToNode(&Flow::ServeRead);
  if (part_ < transfer_.writes.size()) return SendWrite(now);
  for (size_t i = 0; i < answers_.size(); ++i) {
    results_[i].status = answers_[i].status();
    results_[i].session = answers_[i].session();
  }
  Finish(now);
}

Flow::Bytes Flow::TakeStep(const ConstPieces& from) {
  const uint64_t size = SizeOf(from);
  const uint64_t wanted = stage_.scheduler.Chance(0.6) ? size : stage_.scheduler.Between(1, size);
  return Gather(Slice(from, 0, std::min(wanted, node_->step_bytes)));
}

void Flow::Garble(uint64_t replica) {
  if (!stage_.scheduler.Chance(stage_.network.weather.garbling)) return;
  stage_.scheduler.Trace("the network garbles replica ", replica);
  stage_.scheduler.Pick(in_transit_) ^= std::byte{0x04};
  // Only a relay passes on what it has not verified.
  if (ObjectFacts* object = stage_.ledger.replica(replica).object; object && part_ < transfer_.reads.size()) {
    object->garbled |= transfer_.reads[part_].on_bytes != nullptr;
  }
}

// ---- Probing ----

void Flow::ServeProbe(Instant) {
  ToAsker(&Flow::ReceiveProbeAnswer);
  served_ = false;
  std::erase(node_->serving, shared_from_this());
}

void Flow::ReceiveProbeAnswer(Instant now) {
  results_.front().status = wire::OK;
  Finish(now);
}

// ---- Reading ----

void Flow::ServeRead(Instant now) {
  const wire::Read& request = transfer_.reads[part_].request;
  if (!reading_) {
    stage_.scheduler.Trace(asker_.name(), " reads replica ", request.replica(), " at ", node_->name());
    reading_ = node_->node().store().OpenRead(now, request, {}, [this] {
      if (std::exchange(waiting_, false)) Later(10us, &Flow::ServeRead);
    });
  }
  if (unsent_.empty()) {
    Store::Source::Slice slice = reading_->Next(now, UINT64_MAX);
    hold_ = std::move(slice.hold);
    status_in_transit_ = slice.status;
    if (slice.status != wire::OK && part_bytes_ > 0) return HangUp();
    if (slice.awaits_source && !std::exchange(reminding_, true)) Remind(now);
    if (slice.status == wire::OK && slice.bytes.empty()) return void(waiting_ = true);
    reminding_ = false;
    if (part_bytes_ == 0) sum_in_transit_ = slice.stored_sum;
    unsent_ = std::move(slice.bytes);
  }

  in_transit_.clear();
  if (status_in_transit_ == wire::OK) {
    in_transit_ = TakeStep(unsent_);
    unsent_ = Slice(unsent_, in_transit_.size(), request.length());
    if (!request.trial()) {
      stage_.ledger.CheckServed(*node_, request, request.offset() + part_bytes_, in_transit_);
      node_->node().store().CountPayload(in_transit_.size(), 0);
    }
    Garble(request.replica());
  }
  const bool whole = status_in_transit_ != wire::OK || part_bytes_ + in_transit_.size() == request.length();
  if (whole) reading_.reset(), hold_.reset();
  ToAsker(&Flow::ReceiveRead);
  if (whole && part_ + 1 == results_.size()) {
    served_ = false;
    std::erase(node_->serving, shared_from_this());
  }
}

void Flow::Remind(Instant) {
  if (!reminding_) return;
  ToAsker(&Flow::ReceiveReminder);
  Later(stage_.settings.timing.node_heartbeat, &Flow::Remind);
}

void Flow::ReceiveReminder(Instant) { reminders_ = {reminders_.count + 1, /*waiting=*/true}; }

void Flow::ReceiveRead(Instant now) {
  reminders_.waiting = false;
  const ReadPart& part = transfer_.reads[part_];
  PartResult& result = results_[part_];
  if (status_in_transit_ == wire::OK) {
    if (!asker_summer_) asker_summer_.emplace(part.request.offset(), part.request.length());
    if (!filter_ && !part.xor_with.empty()) filter_.emplace(part.xor_with, part.request.offset());
    CopyInto(part.into, part_bytes_, filter_ ? filter_->Apply({in_transit_}) : in_transit_);
    asker_summer_->Add(in_transit_);
    part_bytes_ += in_transit_.size();
    moved_bytes_ += in_transit_.size();
    result.stored_sum = sum_in_transit_;
    if (part.on_bytes) part.on_bytes(part_bytes_, result.stored_sum);
    if (part_bytes_ < part.request.length()) return ToNode(&Flow::ServeRead);
    result.bytes = asker_summer_->summed_bytes();
    result.sum = asker_summer_->sum();
    if (filter_) result.xored_sum = filter_->sum();
  }
  result.status = status_in_transit_;
  ++part_;
  NextPart(now);
}

// ---- Writing ----

void Flow::SendWrite(Instant) {
  const WritePart& part = transfer_.writes[part_];
  const uint64_t size_bytes = SizeOf(part.from);
  if (!asker_summer_) asker_summer_.emplace(0, size_bytes);
  if (!filter_ && !part.xor_with.empty()) filter_.emplace(part.xor_with, 0, /*sum_inputs=*/true);
  in_transit_ = TakeStep(Slice(part.from, part_bytes_, size_bytes));
  if (filter_) in_transit_ = Gather({filter_->Apply({in_transit_})});
  asker_summer_->Add(in_transit_);
  moved_bytes_ += in_transit_.size();
  sum_in_transit_ = asker_summer_->sum();
  if (asker_summer_->summed_bytes() == size_bytes)
    results_[part_] = {.bytes = size_bytes, .sum = sum_in_transit_};
  if (filter_) results_[part_].input_sums = filter_->input_sums();
  Garble(part.request.target().replica());
  ToNode(&Flow::ServeWrite);
}

void Flow::ServeWrite(Instant now) {
  using State = node::Reservation::State;
  const WritePart& part = transfer_.writes[part_];
  const bool is_trial = part.request.trial() != 0;
  const uint64_t size_bytes = is_trial ? SizeOf(part.from) : PieceBytesOf(part.request.object());
  if (is_trial) {
    if (!node_summer_) node_summer_.emplace(0, size_bytes);
    node_summer_->Add(in_transit_);
  }
  if (!node_summer_) {
    stage_.scheduler.Trace(asker_.name(), " writes replica ", part.request.target().replica(), " at ",
                           node_->name());
    node_summer_.emplace(0, size_bytes);
    space_.clear();
    // A cancelled writer takes a moment to stop, and what arrives meanwhile still lands in its space.
    reservation_ = node_->node().store().BeginWrite(
        now, part.request,
        {.party = {.token = NamespaceId{part.request.object().key().name_space()} == kLimitedNamespace}},
        [this] {
          if (std::exchange(waiting_, false)) return Later(10us, &Flow::ServeWrite);
          Later(stage_.scheduler.Spread(10us, 20ms), &Flow::Close);
        });
  }
  if (reservation_ && space_.empty()) {
    if (reservation_->state() == State::kWaiting) return void(waiting_ = true);
    reservation_->state() == State::kOpen ? void(space_ = reservation_->bytes()) : reservation_.reset();
  }
  if (reservation_) {
    CopyInto(space_, part_bytes_, in_transit_);
    node_summer_->Add(in_transit_);
    reservation_->Advanced(now);
    node_->node().store().CountPayload(0, in_transit_.size());
  }
  part_bytes_ += in_transit_.size();
  if (part_bytes_ < size_bytes) return ToAsker(&Flow::SendWrite);

  if (is_trial) reservation_ = node_->node().store().BeginWrite(now, part.request, {}, {});
  answers_.emplace_back().set_status(wire::BUSY);
  if (reservation_) {
    const wire::End end = std::exchange(reservation_, nullptr)->Seal(node_summer_->sum(), sum_in_transit_);
    answers_.back().set_status(end.status());
    answers_.back().set_session(end.session());
  }
  node_summer_.reset();
  ToAsker(&Flow::ReceiveWriteAnswer);
  if (part_ + 1 == results_.size()) {
    served_ = false;
    std::erase(node_->serving, shared_from_this());
  }
}

void Flow::ReceiveWriteAnswer(Instant now) {
  ++part_;
  NextPart(now);
}

}  // namespace kvtarn::sim
