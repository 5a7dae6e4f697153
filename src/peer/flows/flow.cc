#include "peer/flows/flow.h"

#include "base/check.h"
#include "base/probe.h"
#include "wire/convert.h"

namespace kvtarn::flows {

BlockGrid GridOf(const wire::Write& write) {
  return write.trial() == 0 && write.object().member_count() > 0 ? FromWire(write.object()).grid()
                                                                 : BlockGrid();
}

void Flow::Open(Instant now, Connection& connection, uint64_t number) {
  KVTARN_CHECK(connection_ == nullptr);
  connection_ = &connection;
  number_ = number;
  connection.Attach(number, *this);
  NoteTurn(now);
}

void Flow::Detach() {
  if (connection_ != nullptr) std::exchange(connection_, nullptr)->Detach(*this);
  SetAwaited(kNever);
  keeping_since_ = kNever;
}

void Flow::SetAwaited(Instant since) {
  if ((since == kNever) == (awaited_since_ == kNever)) return;
  awaited_since_ = since;
  OnAwaited(since);
}

void Flow::Ready(uint64_t until) {
  schedule_.Ready(id_, until);
  hub_.changed = true;
}

void Flow::NoteTurn(Instant now) {
  if (awaits_peer()) {
    SetAwaited(now);
    keeping_since_ = kNever;
  } else if (keeping_since_ == kNever) {
    SetAwaited(kNever);
    keeping_since_ = reminded_at_ = now;
    hub_.newly_keeping.push_back(id_);
  }
}

void Flow::NoteOwnMove(Instant now) {
  keeping_since_ = kNever;
  NoteTurn(now);
}

Instant Flow::remind_at() const {
  if (keeping_since_ == kNever) return kNever;
  return reminded_at_ + connection_->ReminderAfter(reminded_at_ - keeping_since_);
}

void Flow::Review(Instant now) {
  if (keeping_since_ == kNever) return;
  // One that is half due goes too, so that a connection's reminders come to share their frames.
  if (now - reminded_at_ >= remind_at() - now) {
    reminded_at_ = now;
    if (excuse() != Excuse::kNone) {
      wire::Reminder& reminder = *connection_->Out().Frame().mutable_reminder();
      (excuse() == Excuse::kInLine ? reminder.mutable_in_line() : reminder.mutable_awaits_source())
          ->Add(number_);
      reminded_at_ += hub_.respite(now);
      reminder.set_respite_us(ToMicros(hub_.respite(now)));
      reminder.set_link_bytes_per_s(hub_.ProvenBytesPerSecond(now));
    }
  }
  connection_->ReviewBy(remind_at());
}

void Flow::Retire() {
  Release();
  Detach();
  auto entry = hub_.flows.extract(id_);
  KVTARN_CHECK(!entry.empty());
  hub_.ended.push_back(std::move(entry.mapped()));
}

void Flow::End(Instant now) {
  schedule_.Remove(now, id_);
  hub_.changed = true;
  Retire();
}

void Inflow::LandIn(Pieces into, BlockGrid grid, uint64_t offset, std::vector<ConstPieces> xor_with,
                    const Factors& factors) {
  KVTARN_CHECK(!landing_ && SizeOf(into) == size());
  landing_ = std::make_shared<Landing>(std::move(into), grid, offset, std::move(xor_with), factors);
}

void Inflow::Pull(Instant now, uint64_t until) {
  KVTARN_CHECK(landing_ && until <= size());
  if (until <= pulled_) return;
  pulled_ = until;
  wire::Pull& pull = *connection()->Out().Frame().add_pulls();
  pull.set_flow(number());
  pull.set_until(until - opened_from_);
  NoteOwnMove(now);
}

void Inflow::Rewind(Instant now) {
  KVTARN_CHECK(connection() == nullptr && moved_bytes() < size());
  opened_from_ = landed_ = noticed_ = announced_ = pulled_ = moved_bytes();
  schedule().Through(now, id(), landed_);
}

std::shared_ptr<Landing> Inflow::OnData(Instant now, const wire::Data& data) {
  if (data.length() > pulled_ - announced_) return nullptr;
  announced_ += data.length();
  Heard(now, nullptr);
  return landing_;
}

void Inflow::OnLanded(Instant now, uint64_t bytes, Owed /*receipt*/) {
  landed_ += bytes;
  KVTARN_CHECK(landed_ <= announced_);
  noticed_ = std::max(noticed_, landed_);
  schedule().Through(now, id(), landed_);
  hub().changed = true;
  Heard(now, nullptr);
  NoteTurn(now);
}

bool Inflow::TakeNewsOfBytes() {
  const uint64_t moved = moved_bytes();
  return std::exchange(noticed_, moved) < moved;
}

void Inflow::Release() {
  if (landing_ && !KVTARN_MUTANT("stopped_flow_still_lands")) landing_->Stop();
}

bool Outflow::OnPull(Instant now, uint64_t until) {
  if (until > size()) return false;
  if (until <= pulled_) return true;
  pulled_ = until;
  Heard(now, nullptr);
  NoteTurn(now);
  Resume(now);
  return true;
}

wire::Data& Outflow::Send(Instant now, Cargo cargo, std::unique_ptr<Store::Hold> hold) {
  const uint64_t bytes = SizeOf(cargo.bytes);
  framed_ += bytes;
  KVTARN_CHECK(bytes > 0 && framed_ <= pulled_);
  NoteOwnMove(now);
  return connection()->Out().AddData({id(), number(), framed_, bytes}, std::move(cargo), std::move(hold));
}

}  // namespace kvtarn::flows
