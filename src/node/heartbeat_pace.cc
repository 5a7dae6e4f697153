#include "node/heartbeat_pace.h"

namespace kvtarn::node {
namespace {

// Most crowds are bursts, gone before any client would act on them, and not worth a heartbeat.
bool IsNews(const wire::Crowding& now, const wire::Crowding& announced) {
  if (FromMicros(std::max(now.lasted_us(), announced.lasted_us())) < 100ms) return false;
  const uint64_t pace = now.stream_bytes_per_s();
  const uint64_t before = announced.stream_bytes_per_s();
  return std::max(pace, before) / 5 * 4 > std::min(pace, before) ||
         now.lasted_us() / 2 > announced.lasted_us();
}

}  // namespace

void HeartbeatPace::NoteLink(const wire::LinkReport& link) {
  if (IsNews(link.sending(), announced_.sending()) || IsNews(link.receiving(), announced_.receiving()))
    Hurry();
}

void HeartbeatPace::Sent(Instant now, const wire::LinkReport& link) {
  due_ = now + period_;
  announced_ = link;
}

}  // namespace kvtarn::node
