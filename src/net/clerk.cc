#include "net/clerk.h"

#include <asio/post.hpp>

#include "net/clock.h"
#include "net/portions.h"

namespace kvtarn::net {
namespace {

// Tells a desk's connection to a server from the actor's own.
constexpr std::string_view kDeskLabel = "/desk";
constexpr size_t kParsingBytes = 16 << 10;
// A clerk rests for half as long as it has worked, but may save up so much rest for a burst.
constexpr Duration kMostRestSaved = 5ms;
// A step that takes longer was held up, and did not work for all of that time.
constexpr Duration kLongestStep = 300us;

}  // namespace

bool Clerk::Take(const LinePtr& line, std::string_view frame) {
  const Instant began = Now();
  if (!line->joins_desks && !MayTake(began, *line, frame)) return false;
  lines_.try_emplace(line->peer, line);
  const bool took_lookups = Attend(began, *line, frame);
  if (took_lookups && !line->joins_desks) {
    if (const std::string rest = WithoutLookups(frame); !rest.empty()) office_.inbox.Add(line, rest);
  }
  SendSoon();
  Charge(began);
  return took_lookups || line->joins_desks;
}

void Clerk::Forget(const Line& line) { lines_.erase(line.peer); }

bool Clerk::MayTake(Instant now, const Line& line, std::string_view frame) const {
  return BeginsWithLookups(frame) && line.greeted && !Inbox::HoldsLookups(line) &&
         std::max(rested_at_, office_.closed_until.load()) <= now && FirstPortionBytes(frame) == frame.size();
}

// The actor will hang up on a frame that is malformed or asks for too much.
bool Clerk::Attend(Instant now, const Line& line, std::string_view frame) {
  alignas(std::max_align_t) char space[kParsingBytes];
  google::protobuf::Arena arena(space, sizeof space);
  wire::Message& batch = *google::protobuf::Arena::CreateMessage<wire::Message>(&arena);
  if (!batch.ParseFromArray(frame.data(), static_cast<int>(frame.size())) ||
      !line.rights.Screen(batch, frame))
    return false;
  line.NameSender(batch);
  std::unique_lock lock(office_.gate);
  const Desk::Outcome outcome = office_.desk.Attend(now, line.peer, batch, outbox_);
  lock.unlock();
  if (outcome.wants_turn) office_.ask_for_turn();
  return outcome.took_lookups;
}

// Behind the frames that have already come, so that a busy thread sends one frame for many.
void Clerk::SendSoon() {
  if (!outbox_.batches().empty() && !std::exchange(send_due_, true)) asio::post(io_, [this] { Send(); });
}

void Clerk::Send() {
  const Instant began = Now();
  send_due_ = false;
  for (const auto& [peer, batch] : outbox_.Take()) {
    if (const Line* line = LineTo(peer)) mail_.Add(*line, *batch);
  }
  mail_.Join([&](size_t) -> Shipment& { return shipment_; });
  io_thread_.Send(shipment_);
  shipment_.parcels.clear();
  shipment_.frames.clear();
  Charge(began);
}

// Null for a caller that has gone.
const Line* Clerk::LineTo(const Address& peer) {
  const bool inbound = peer.starts_with(kInboundMark);
  const Address name = inbound ? peer : peer + std::string(kDeskLabel);
  if (const auto found = lines_.find(name); found != lines_.end()) return found->second.get();
  if (inbound) return nullptr;
  const LinePtr line = lines_[name] = std::make_shared<Line>();
  line->peer = name;
  line->id = ++office_.last_line;
  line->joins_desks = true;
  io_thread_.Dial(line, [](const absl::Status&) {});
  return line.get();
}

void Clerk::Charge(Instant began) {
  const Duration worked = std::min(Now() - began, kLongestStep);
  rested_at_ =
      std::min(std::max(rested_at_, began - kMostRestSaved) + worked * 3 / 2, began + kMostRestSaved);
}

}  // namespace kvtarn::net
