#include "base/knob.h"
#include "client/publish_call.h"

#include <numeric>

namespace kvtarn::client {
namespace {

// Each claim is renewed four times a term. With too many at once, that takes longer than a term, and all
// lapse.
constexpr size_t kMostOpenPuts = 1'024;
// It keeps on offer what it writes in this time, which covers a write's two round trips and the nodes' lines.
// With much more, replicas would hold space long before the rest of their object had any.
const Duration kOfferedAhead = KNOBMS(OA, 16);
// Small replicas for one node share a transfer, up to these bounds.
constexpr uint64_t kMostSharedBytes = 1 << 20;
constexpr size_t kMostSharedParts = 128;

}  // namespace

PublishCall::PublishCall(Context& context, PromptMemory& prompts, Instant now, Instant deadline,
                         PublishRequest request, std::function<void(std::vector<PutResult>)> done)
    : Call(context, deadline),
      done_(std::move(done)),
      job_{.id = context.random.Next(),
           .kind = wire::Job::PUT,
           .began_at = now,
           .deadline = deadline,
           .optional = true},
      search_(context.pending_requests, prompts, request.position,
              request.keys.empty() ? Key{} : request.keys.back().key, now,
              now + std::min(timing().resend, (deadline - now) / 10), [this] { Wake(); }),
      shed_from_(request.keys.size()) {
  for (size_t i = 0; i < request.keys.size(); ++i) {
    const auto depth = static_cast<uint32_t>(request.position.depth + i);
    accounts_.push_back({SizeOf(request.buffers[i])});
    unoffered_bytes_ += accounts_.back().unoffered_bytes;
    puts_.emplace_back(context, request.keys[i], depth, search_.group(), std::move(request.buffers[i]),
                       [this, i] {
                         agenda_.Add(i);
                         Wake();
                       });
  }
}

void PublishCall::Expire(StopReason /*why*/) {
  for (size_t put = settled_; put < puts_.size(); ++put) {
    puts_[put].GiveUp();
    Review(put);
  }
}

Instant PublishCall::Advance(Instant now) {
  const Instant search_at = search_.Poll(now);
  if (now >= watch_at_) Watch(now);

  std::vector<size_t> changed;
  while (const std::optional<size_t> put = agenda_.Take(now)) Review(changed.emplace_back(*put));
  Settle();
  while (search_.group() && opened_ < std::min(puts_.size(), ended_count_ + kMostOpenPuts))
    changed.push_back(opened_++);
  MakeOffers(now);
  if (std::exchange(advancing_, live_offers_ > 0) != (live_offers_ > 0)) {
    changed.resize(opened_ - std::min(settled_, opened_));
    std::iota(changed.begin(), changed.end(), settled_);
  }
  for (const size_t put : changed)
    agenda_.Add(put, puts_[put].Poll(now, advancing_, deadline() - timing().claim_term));

  if (settled_ == puts_.size() && offers_.empty()) {
    std::vector<PutResult> results;
    results.reserve(puts_.size());
    for (const Put& put : puts_) results.push_back(*put.result());
    if (KNOB(BEQ, 1)) backlog_.Bequeath(written_bytes_, EnoughBytes(now));
    End();
    done_(std::move(results));
  }
  return std::min({search_at, agenda_.next_at(), offers_.empty() ? kNever : watch_at_});
}

void PublishCall::Review(size_t put) {
  // The chunks behind a hole are of no use to anybody.
  if (put > shed_from_) puts_[put].GiveUpIfUnsent();
  while (puts_[put].shed() && shed_from_ > put) agenda_.Add(--shed_from_);

  Account& account = accounts_[put];
  const auto wanted = [&](const Part& part) { return puts_[part.put].Wants(part.copy); };
  for (Offer* offer : account.offers) {
    if (std::ranges::none_of(offer->parts, wanted)) Cancel(*offer);
  }
  if (!puts_[put].UnsentCopies().empty()) offering_.insert(put);
  if (!puts_[put].result() || std::exchange(account.ended, true)) return;
  ++ended_count_;
  unoffered_bytes_ -= std::exchange(account.unoffered_bytes, 0);
}

void PublishCall::Settle() {
  for (; settled_ < puts_.size() && accounts_[settled_].ended; ++settled_) {
    // The rest would each wait as long to learn that the pool is out of reach.
    unanswered_in_a_row_ = puts_[settled_].unanswered() ? unanswered_in_a_row_ + 1 : 0;
    if (unanswered_in_a_row_ == kMostOpenPuts) Expire(StopReason::kUnavailable);
  }
}

void PublishCall::Cancel(Offer& offer) {
  live_offers_ -= !offer.transfer.cancelled;
  offer.transfer.Cancel(context_.mover);
}

void PublishCall::Watch(Instant now) {
  watch_at_ = now + timing().resend / 2;
  for (Offer& offer : offers_) {
    if (offer.transfer.cancelled) continue;
    KnownNode& node = *offer.node;
    offer.transfer.Observe(now, context_.mover, timing());
    node.heard_at = std::max(node.heard_at, offer.transfer.history.progress.heard_at);
    // Nodes are often cut off together, and the call must have time to find out about them all. So after the
    // first, they get less patience. One that is used although it has failed is a last resort, and keeps it.
    const double patience = met_stall_ && !node.unreachable ? kWary : 1;
    if (Judge(now, offer.transfer.history, {.patience = patience}, timing()) != Lateness::kDead) continue;
    met_stall_ = true;
    context_.nodes.NoteFailure(now, node);
    for (size_t put = settled_; put < opened_; ++put) {
      puts_[put].Avoid(now, node.address);
      agenda_.Add(put);
    }
    for (Offer& other : offers_) {
      if (other.node == &node) Cancel(other);
    }
  }
}

uint64_t PublishCall::EnoughBytes(Instant now) const {
  const double pace = static_cast<double>(written_bytes_) / ToSeconds(now - job_.began_at + 1us);
  return static_cast<uint64_t>(pace * ToSeconds(kOfferedAhead));
}

void PublishCall::MakeOffers(Instant now) {
  const uint64_t enough_bytes = EnoughBytes(now);
  if (!backlog_.IsLow(enough_bytes)) return;
  Draft draft;
  for (auto it = offering_.begin(); it != offering_.end() && backlog_.HasRoom(enough_bytes);
       it = offering_.erase(it))
    TakeCopies(*it, draft);

  if (offers_.empty()) watch_at_ = now + timing().resend / 2;
  while (!draft.offers.empty()) {
    const auto offer = draft.offers.begin();
    offers_.splice(offers_.end(), draft.offers, offer);
    ++live_offers_;
    Transfer transfer{.node = offer->node->address, .writes = std::move(offer->unstarted), .job = job_};
    transfer.job.lacking_bytes = backlog_.bytes() + unoffered_bytes_;
    offer->transfer.id = context_.mover.Start(
        std::move(transfer), [this, offer](Instant then, const std::vector<PartResult>& results) {
          Finish(then, offer, results);
        });
  }
}

// An object's pieces share their sums (StripeSums), so all are taken at once.
void PublishCall::TakeCopies(size_t put, Draft& draft) {
  for (const auto& [address, copy] : puts_[put].UnsentCopies()) {
    KnownNode* node = &context_.nodes[address];
    WritePart part = puts_[put].Take(copy);
    const uint64_t bytes = SizeOf(part.from);
    Offer*& offer = draft.shared[node];
    if (offer == nullptr || offer->transfer.history.bytes + bytes > kMostSharedBytes ||
        offer->parts.size() == kMostSharedParts)
      offer = &draft.offers.emplace_back(Offer{node});
    offer->parts.push_back({put, copy, bytes});
    offer->unstarted.push_back(std::move(part));
    offer->transfer.history.bytes += bytes;
    backlog_.Add(bytes);
    accounts_[put].offers.push_back(offer);
    unoffered_bytes_ -= std::exchange(accounts_[put].unoffered_bytes, 0);
  }
}

void PublishCall::Finish(Instant now, Offers::iterator offer, const std::vector<PartResult>& results) {
  const bool has_time = now - job_.began_at < deadline() - now;
  for (size_t i = 0; i < results.size(); ++i) {
    const Part& part = offer->parts[i];
    puts_[part.put].Finish(now, part.copy, results[i], /*may_retry=*/has_time && !results[i].by_own_link);
    context_.counters.bytes_written += results[i].bytes;
    written_bytes_ += results[i].bytes;
    backlog_.Remove(part.bytes);
    std::erase(accounts_[part.put].offers, &*offer);
    agenda_.Add(part.put);
  }
  if (!offer->transfer.cancelled && std::ranges::count(results, wire::BROKEN, &PartResult::status) > 0) {
    ++context_.counters.broken_transfers;
    context_.nodes.NoteFailure(now, *offer->node);
  }
  live_offers_ -= !offer->transfer.cancelled;
  offers_.erase(offer);
  Wake();
}

}  // namespace kvtarn::client
