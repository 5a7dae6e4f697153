#include "meta/control/record_store.h"

#include <absl/strings/str_cat.h>

#include "base/check.h"
#include "base/probe.h"

namespace kvtarn::meta {
namespace {

// Of Timing::copy_silence. A server that runs asks etcd after three, and a call seldom takes as many.
constexpr int kSilencesInALapse = 6;
constexpr int kSilencesInAPause = 4;

bool CanFollow(const PoolRecord& later, const PoolRecord& earlier) {
  if (earlier.version == 0) return true;
  const auto follows = [](const ShardRecord& now, const ShardRecord& before) {
    return now.epoch > before.epoch || (now.epoch == before.epoch && now.leader == before.leader);
  };
  return later.id == earlier.id && later.Contains(later.Distinct(earlier.version, earlier.stamp)) &&
         std::ranges::equal(later.shards, earlier.shards, follows);
}

}  // namespace

bool RecordStore::MayHaveLapsed(Instant now) const {
  return overheard_ || etcd_.restarts() != restarts_seen_ ||
         now - call_ended_ > kSilencesInAPause * timing_.copy_silence;
}

void RecordStore::Read() { etcd_.Read(BeginReading(/*logged=*/true)); }

// Only etcd's log can show that etcd is behind, so an old answer is checked there.
void RecordStore::Glance() {
  etcd_.Glance([this, version_when_asked = record_.version, done = BeginReading(/*logged=*/false)](
                   Instant now, std::optional<std::string> value) {
    const auto seen = value && *value != bytes_ ? ParseRecord(*value) : std::nullopt;
    if (!seen || seen->version >= version_when_asked) return done(now, std::move(value));
    KVTARN_REACHED("glance_was_stale");
    Read();
  });
}

void RecordStore::Propose(PoolRecord next) {
  if (next == record_ && !undecided_) {
    overtaken_ = 0;
    return;
  }
  if (undecided_) KVTARN_REACHED("swap_outcome_unknown");
  const bool only_one = !std::exchange(undecided_, true);
  const bool begins_era = Eras::BaseOf(next.version) != Eras::BaseOf(record_.version);
  const bool marks = next.mark != record_.mark;
  next.Succeed(record_);
  const std::string desired = Serialize(next);
  const auto heard = [=, this, lapses = lapses_,
                      mark = Mark{writes_, next.version, next.stamp}](const std::string& value) {
    if (value != desired) {
      overtaken_ += !overheard_;  // Otherwise it has been counted.
      return;
    }
    overtaken_ = 0;
    if (begins_era) lapses_before_era_ = lapses;
    if (marks && lapses == lapses_) mark_ = mark;
  };
  etcd_.Swap(bytes_, desired,
             [this, only_one, done = BeginCall(/*logged=*/true, heard)](Instant now,
                                                                        std::optional<std::string> value) {
               const bool decided = !value && only_one && etcd_.refused();
               done(now, std::move(value));
               if (!decided) return;
               undecided_ = false;
               events_.refused(now);
             });
}

// The bound is compared with the slack that came with its own record. A later record may have a later bound.
Etcd::Done RecordStore::BeginReading(bool logged) {
  if (!gauge_due()) return BeginCall(logged);
  etcd_.GaugeWithNextCall();
  return BeginCall(logged, [this](const std::string& value) {
    const Slack slack = etcd_.slack();
    gauge_.lapses = lapses_;
    gauge_.least_slack = KVTARN_MUTANT("slack_noted_too_high") ? slack.most : slack.least;
    const std::optional<PoolRecord> gauged = ParseRecord(value);
    if (gauged && gauged->HasSlackBound() && slack.most < gauged->least_slack &&
        !KVTARN_MUTANT("fallen_slack_ignored"))
      gauge_.fallen_in = gauged->version;
  });
}

void RecordStore::NoteSlack(PoolRecord& next) const {
  KVTARN_CHECK(!gauge_due());
  next.least_slack =
      next.HasSlackBound() ? std::max(next.least_slack, gauge_.least_slack) : gauge_.least_slack;
  next.slack_noted_in = next.version + 1;
}

Etcd::Done RecordStore::BeginCall(bool logged, std::function<void(const std::string& value)> heard) {
  busy_ = true;
  overheard_ = false;
  return [this, logged, heard = std::move(heard), version_when_asked = record_.version](
             Instant now, std::optional<std::string> value) {
    busy_ = false;
    reachable_ = value.has_value();
    const uint64_t restarts = etcd_.restarts();
    lapses_ += std::exchange(restarts_seen_, restarts) != restarts || !value ||
               now - call_ended_ > kSilencesInALapse * timing_.copy_silence;
    call_ended_ = now;
    if (!value) {
      ++failed_calls_;
      overtaken_ = 0;
      return;
    }
    overtaken_ += overheard_;
    logged_calls_ += logged;
    if (heard) heard(*value);
    Learn(now, *value, version_when_asked);
    if (verdict_.ok()) events_.answered(now);
  };
}

void RecordStore::Overhear(Instant now, const std::string& bytes) {
  const auto heard = ParseRecord(bytes);
  if (!heard || heard->version <= record_.version || !CanFollow(*heard, record_)) return;
  // A record that has forgotten this era would seem to follow any. It may be from a history that etcd lost.
  if (heard->eras.IsForgotten(record_.version)) return;
  overheard_ = true;
  Learn(now, bytes, 0);
}

void RecordStore::Learn(Instant now, const std::string& bytes, uint64_t at_least) {
  if (!verdict_.ok() || bytes == bytes_) return;
  auto learned = ParseRecord(bytes);
  if (!learned) {
    verdict_ = WhyNotARecord(bytes);
    return;
  }
  if (*learned == record_) return;  // Another release has encoded it.
  if (learned->version >= at_least && learned->version < record_.version &&
      record_.Contains(record_.Distinct(learned->version, learned->stamp)))
    return;  // A peer was quicker.
  if (learned->version <= record_.version || !CanFollow(*learned, record_)) {
    KVTARN_REACHED("etcd_found_behind");
    found_behind_ = true;
    verdict_ = absl::FailedPreconditionError(absl::StrCat(
        "etcd is behind what this server has seen: it holds version ", learned->version,
        " of the pool's record, which cannot follow version ", record_.version,
        ". etcd has lost writes or been replaced; start this server again, and see `kvtarn status`"));
    return;
  }
  const PoolRecord previous = std::exchange(record_, *std::move(learned));
  bytes_ = bytes;
  undecided_ = false;
  events_.changed(now, previous);
}

}  // namespace kvtarn::meta
