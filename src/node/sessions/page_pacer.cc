#include "node/sessions/page_pacer.h"

#include "base/probe.h"
#include "wire/frame.h"

namespace kvtarn::node {
namespace {

static_assert(2 * PagePacer::kMostWindowBytes < wire::kMaxFrameBytes);

bool IsSameSession(const wire::Scope& one, const wire::Scope& other) {
  return one.shard() == other.shard() && one.epoch() == other.epoch() && one.session() == other.session();
}

auto OrderOf(const wire::InventoryRequest& request) {
  return std::tuple(request.scope().epoch(), request.scope().session(), request.page());
}

// Stamps start anywhere, and may wrap round.
bool HasHeardPast(const wire::InventoryRequest& request, uint64_t stamp) {
  return request.stamp() == 0 || static_cast<int64_t>(request.stamp() - stamp) > 0 ||
         KVTARN_MUTANT("page_repeated_behind_itself");
}

}  // namespace

void PagePacer::Hear(Instant now, const Address& server, const wire::InventoryRequest& request) {
  Line& line = lines_[server];
  while (!line.under_way.empty() && HasHeardPast(request, line.under_way.front().stamp))
    Retire(now, line, line.under_way.begin());
  const auto sent = std::ranges::find_if(
      line.under_way, [&](const Page& page) { return IsSameSession(page.request.scope(), request.scope()); });
  if (sent != line.under_way.end()) {
    if (request.page() <= sent->request.page()) return;
    Retire(now, line, sent);
  }
  const auto [waiting, is_new] = line.waiting.try_emplace(request.scope().shard(), request);
  if (is_new) {
    line.turns.push_back(waiting->first);
  } else if (OrderOf(request) >= OrderOf(waiting->second)) {
    waiting->second = request;
  }
}

void PagePacer::Hear(Instant now, const Address& server, const wire::Attached& attached) {
  Line& line = lines_[server];
  const auto sent = std::ranges::find_if(line.under_way, [&](const Page& page) {
    return IsSameSession(page.request.scope(), attached.scope());
  });
  if (sent != line.under_way.end()) Retire(now, line, sent);
}

// A whole window of prompt pages doubles it, and one of late pages halves it.
void PagePacer::Retire(Instant now, Line& line, const std::deque<Page>::iterator& page) const {
  const size_t window_bytes = now - page->sent_at < prompt_
                                  ? line.window_bytes + page->size_bytes
                                  : line.window_bytes - std::min(line.window_bytes, page->size_bytes / 2);
  line.window_bytes = std::clamp(window_bytes, kLeastWindowBytes, kMostWindowBytes);
  const int64_t in_time = page->most_replicas * 2 * prompt_ / std::max(now - page->sent_at, prompt_);
  if (!KVTARN_MUTANT("pages_never_shrink"))
    line.replicas_per_page = std::clamp<uint32_t>(in_time, kLeastReplicasPerPage, kMostReplicasPerPage);
  line.bytes_under_way -= page->size_bytes;
  line.under_way.erase(page);
}

void PagePacer::Serve(Instant now, uint64_t stamp, Answer answer) {
  for (auto& [server, line] : lines_) {
    while (!line.turns.empty() &&
           (line.bytes_under_way < line.window_bytes || KVTARN_MUTANT("pages_have_no_window"))) {
      wire::InventoryRequest request = std::move(line.waiting.extract(line.turns.front()).mapped());
      line.turns.pop_front();
      const size_t size_bytes = answer(server, request, line.replicas_per_page);
      line.bytes_under_way += size_bytes;
      if (size_bytes > 0)
        line.under_way.push_back({std::move(request), size_bytes, line.replicas_per_page, now, stamp});
    }
  }
  absl::erase_if(lines_, [](const auto& line) { return line.second.under_way.empty(); });
}

}  // namespace kvtarn::node
