#include "net/seats.h"

#include <algorithm>

#include "base/log.h"

namespace kvtarn::net {

struct Seats::Seat {
  ~Seat() {
    const std::lock_guard lock(seats->mutex_);
    seats->Vacate(*this);
  }

  std::shared_ptr<Seats> seats;
  std::function<void()> hang_up;  // It owns the connection.
  std::string narrow_token;
  uint64_t id = 0;
  size_t descriptors = 0;  // Zero unless it is counted.
};

Seats::Seated Seats::Take(std::shared_ptr<Stream> stream, const std::string& narrow_token, size_t descriptors,
                          size_t room, bool replaceable) {
  const auto seat = std::make_shared<Seat>();
  seat->seats = shared_from_this();
  seat->hang_up = [stream] { stream->Abort(); };
  seat->narrow_token = narrow_token;

  const std::lock_guard lock(mutex_);
  if (!Place(*seat, descriptors, room, replaceable)) return {};
  return {{seat, stream.get()}, narrow_token.empty() ? nullptr : holders_.at(narrow_token).buffered};
}

std::shared_ptr<void> Seats::Take(std::function<void()> hang_up, const std::string& narrow_token,
                                  size_t room) {
  const auto seat = std::make_shared<Seat>();
  seat->seats = shared_from_this();
  seat->hang_up = std::move(hang_up);
  seat->narrow_token = narrow_token;

  const std::lock_guard lock(mutex_);
  return Place(*seat, 1, room, /*replaceable=*/false) ? seat : nullptr;
}

bool Seats::Place(Seat& seat, size_t descriptors, size_t room, bool replaceable) {
  if (!MakeRoom(seat.narrow_token, descriptors, room, replaceable)) return false;
  seat.id = ++last_id_;
  seat.descriptors = descriptors;
  descriptors_ += descriptors;
  if (!seat.narrow_token.empty()) holders_[seat.narrow_token].seats[seat.id] = &seat;
  return true;
}

bool Seats::MakeRoom(const std::string& narrow_token, size_t descriptors, size_t room, bool replaceable) {
  const auto count = [](const auto& entry) { return entry.second.seats.size(); };
  const auto own = holders_.find(narrow_token);
  const size_t held = own == holders_.end() ? 0 : count(*own);
  if (held >= kMostOfOneToken) {
    KVTARN_LOG(kWarn, "one token has too many connections; hanging up on another");
    return false;
  }
  while (descriptors_ + descriptors > room) {
    KVTARN_LOG(kWarn, "short of descriptors; hanging up on the token with the most connections",
               {"room", room});
    const auto fullest = std::ranges::max_element(holders_, {}, count);
    const size_t most = fullest == holders_.end() ? 0 : count(*fullest);
    if (!narrow_token.empty() && most <= held + 1) return false;
    if (most == 0) return !replaceable;
    Seat& newest = *fullest->second.seats.rbegin()->second;
    newest.hang_up();
    Vacate(newest);
  }
  return true;
}

void Seats::Vacate(Seat& seat) {
  descriptors_ -= std::exchange(seat.descriptors, 0);
  const auto holder = holders_.find(seat.narrow_token);
  if (holder == holders_.end()) return;
  holder->second.seats.erase(seat.id);
  if (holder->second.seats.empty()) holders_.erase(holder);
}

}  // namespace kvtarn::net
