#include "meta/leaves.h"

#include <algorithm>

namespace kvtarn::meta {
namespace {

// A roll's leave is remembered for longer than a node that is gone.
constexpr Duration kRollsRemembered = 2h;
// Enough for every node of the largest pool to ask at once.
constexpr size_t kMostBytes = 1 << 20;

}  // namespace

void Leaves::Receive(Instant now, const wire::Leave& leave) {
  const auto same = [&](const Entry& entry) { return entry.leave.id() == leave.id(); };
  std::erase_if(entries_, [&](const Entry& entry) {
    return entry.until + (entry.leave.of_roll() ? kRollsRemembered : 0s) <= now ||
           (same(entry) && leave.servers().empty());
  });
  if (leave.servers().empty()) return;
  if (const auto known = std::ranges::find_if(entries_, same); known != entries_.end()) {
    if (now < known->until) {
      known->until = now + kTerm;
      known->leave.set_granted(leave.granted());
      return;
    }
    entries_.erase(known);  // It has lost its place.
  }
  size_t bytes = leave.ByteSizeLong();
  for (const Entry& entry : entries_) bytes += entry.leave.ByteSizeLong();
  // Those that have lapsed make room, the earliest first.
  for (auto entry = entries_.begin(); entry != entries_.end() && bytes > kMostBytes;) {
    if (entry->until <= now) bytes -= entry->leave.ByteSizeLong();
    entry = entry->until <= now ? entries_.erase(entry) : std::next(entry);
  }
  if (bytes <= kMostBytes) entries_.push_back({leave, now + kTerm});
}

void Leaves::Close(const PoolRecord& record) {
  closed_with_ = record.servers;
  untold_.clear();
}

void Leaves::Cancel(const PoolRecord& record) {
  Open();
  untold_.clear();
  for (const ServerRecord& server : record.servers) untold_[server.id] = std::nullopt;
}

bool Leaves::MustTellOfCancel(const wire::Replication& outgoing) {
  const auto server = untold_.find(Incarnation{outgoing.to()});
  if (server == untold_.end()) return false;
  server->second = server->second.value_or(outgoing.beat());
  return true;
}

// That beat's own echo proves nothing, since some of its frames went before the cancel.
void Leaves::HearEcho(const wire::Replication& incoming) {
  const auto server = untold_.find(Incarnation{incoming.from()});
  if (server != untold_.end() && incoming.echo() > server->second.value_or(UINT64_MAX)) untold_.erase(server);
}

void Leaves::OpenIfOneHasStarted(const PoolRecord& record) {
  const auto is_new = [&](const ServerRecord& server) {
    return std::ranges::count(*closed_with_, server.id, &ServerRecord::id) == 0;
  };
  if (closed_with_ && std::ranges::any_of(record.servers, is_new)) Open();
}

void Leaves::Report(Instant now, wire::MetaStatus& status) const {
  status.set_closed(closed_with_.has_value());
  for (const Entry& entry : entries_) {
    if (now < entry.until) *status.add_leaves() = entry.leave;
    if (!entry.leave.of_roll() || now >= entry.until + kRollsRemembered) continue;
    for (const auto& [name, incarnation] : entry.leave.servers()) status.add_left_by_rolls(name);
  }
}

}  // namespace kvtarn::meta
