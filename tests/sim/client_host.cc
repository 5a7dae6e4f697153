#include "sim/client_host.h"

namespace kvtarn::sim {
namespace {

// For transfers to stop, once the deadline has passed.
constexpr Duration kDeadlineSlack = 2ms;

std::vector<HashedKey> KeysOf(const ClientHost::Items& items) {
  std::vector<HashedKey> keys;
  for (const Item& item : items) keys.push_back(item.key);
  return keys;
}

}  // namespace

ClientHost::ClientHost(Stage& stage, const Address& address)
    : Process(stage.scheduler, stage.network, address),
      settings{.seeds = stage.MetaAddresses(), .timing = stage.settings.timing},
      stage_(stage) {}

Actor& ClientHost::Boot() {
  mover_.Boot(endpoint_settings, settings.local_node, party);
  settings.before_staging_is_reused = [this](std::span<std::byte> memory) {
    if (mover_.Uses(memory)) scheduler_.Fail("buffer", name(), " gave back staging that is in use");
    std::ranges::fill(memory, std::byte{0xdd});
    mover_.KeepLentPages(memory);
  };
  if (on_boot) on_boot();
  return client_.emplace(settings, random_.emplace(scheduler_.random().Next()), mover_, counters_.emplace());
}

void ClientHost::Destroy() {
  mover_.Abandon();
  client_.reset();
  if (on_destroy) on_destroy();
  for (const auto& [id, call] : std::exchange(calls_, {})) {
    for (const auto& buffer : call.buffers) mover_.KeepLentPages(buffer);
  }
}

Instant ClientHost::Poll(Instant now) {
  const Instant next = client_->Poll(now);
  return std::min(next, mover_.Poll(now));
}

// ---- What every call owes: to end in time, and then to leave its buffers alone (R6) ----

CallId ClientHost::Begin(Duration timeout, std::function<void(client::CallStart, Call&)> begin) {
  const CallId id{++last_call_};
  Post(life(), [this, id, timeout, begin = std::move(begin)](Instant now) {
    Call& call = calls_[id] = {scheduler_.now(), now + timeout};
    begin({id, now, call.deadline}, call);
    WatchDeadline(id);
  });
  return id;
}

void ClientHost::WatchDeadline(CallId id) {
  const auto call = calls_.find(id);
  if (call == calls_.end()) return;
  const Duration overdue = std::min<Duration>(Now() - call->second.deadline, scheduler_.now() - resumed_at());
  if (running() && overdue > kDeadlineSlack) {
    return scheduler_.Fail("deadline", name(), "'s call of ", ToSeconds(call->second.began_at),
                           " has not ended");
  }
  const Duration left = std::max<Duration>(call->second.deadline - Now(), running() ? 0ms : 20ms);
  scheduler_.After(TrueLength(left) + 2 * kDeadlineSlack, [this, id] { WatchDeadline(id); });
}

void ClientHost::End(CallId id, std::function<void()> report) {
  for (auto& buffer : calls_.at(id).buffers) {
    if (mover_.Uses(buffer)) return scheduler_.Fail("buffer", name(), " ended a call whose transfer goes on");
    // The caller uses it for something else, and then frees it.
    std::ranges::fill(buffer, std::byte{0xdd});
    mover_.KeepLentPages(buffer);
  }
  calls_.erase(id);
  scheduler_.After(0s, std::move(report));
}

void ClientHost::Cancel(CallId id) {
  Post(life(), [this, id](Instant now) {
    client_->Cancel(id);
    if (const auto call = calls_.find(id); call != calls_.end() && now < call->second.deadline) {
      call->second.deadline = now;
      WatchDeadline(id);
    }
  });
}

Pieces ClientHost::Scatter(std::span<std::byte> memory) {
  const size_t cut = scheduler_.random().Below(memory.size());
  if (cut == 0 || scheduler_.Chance(0.5)) return {memory};
  return {memory.first(cut), memory.subspan(cut)};
}

// ---- Reads ----

CallId ClientHost::Lookup(Items items, Duration timeout, std::function<void(ReadResult)> done,
                          client::LookupTerms terms) {
  return Begin(timeout, [=, this](client::CallStart start, Call& call) {
    client_->Lookup(
        start, KeysOf(items),
        [=, this, &call](ReadResult result) {
          CheckRead(items, call, result);
          End(start.id, [done, result] { done(result); });
        },
        terms);
  });
}

CallId ClientHost::Restore(Items items, Duration timeout, std::function<void(ReadResult)> done,
                           bool past_gaps) {
  return Begin(timeout, [=, this](client::CallStart start, Call& call) {
    client::RestoreRequest request{
        .keys = KeysOf(items), .past_gaps = past_gaps, .optional = true, .wait = wait, .shared = !past_gaps};
    for (const Item& item : items) {
      request.buffers.push_back(
          [this, &buffer = call.buffers.emplace_back(), expected = item.size_bytes](size_t size) {
            if (mover_.Uses(buffer))
              scheduler_.Fail("buffer", name(), " replaced a buffer whose transfer goes on");
            buffer.resize(expected == 0 ? size : expected);
            return Scatter(buffer);
          });
    }
    // A chunk that is announced must be right from then on, whatever becomes of the rest of its run.
    request.on_ready = [=, this, &call](size_t count) {
      for (size_t i = 0; i < count; ++i) CheckBytes(items[i], call, call.buffers[i]);
    };
    client_->Restore(start, std::move(request), [=, this, &call](ReadResult result) {
      CheckRead(items, call, result);
      const RestoreReport& parts = result.report;
      if (parts.lookup + parts.writers + parts.queue + parts.near + parts.memory + parts.ssd +
              parts.copying !=
          Now() - start.now)
        scheduler_.Fail("result", name(), " reports times that do not add up to its restore's");
      for (size_t i = 0; i < std::min(items.size(), result.found.size()); ++i) {
        if (result.found[i]) CheckBytes(items[i], call, call.buffers[i]);
      }
      End(start.id, [done, result] { done(result); });
    });
  });
}

CallId ClientHost::PrefetchNear(Items items, Duration timeout, std::function<void(ReadResult)> done) {
  return Begin(timeout, [=, this](client::CallStart start, Call& call) {
    client::RestoreRequest request{.keys = KeysOf(items), .optional = true, .only_to_near = true};
    for (size_t i = 0; i < items.size(); ++i) {
      request.buffers.push_back([this, &spare = call.buffers.emplace_back()](size_t size) {
        if (mover_.Uses(spare))
          scheduler_.Fail("buffer", name(), " replaced a buffer whose transfer goes on");
        spare.resize(size);
        return Pieces{spare};
      });
    }
    client_->Restore(start, std::move(request), [=, this, &call](ReadResult result) {
      CheckRead(items, call, result);
      End(start.id, [done, result] { done(result); });
    });
  });
}

void ClientHost::CheckRead(const Items& items, const Call& call, const ReadResult& result) {
  scheduler_.Trace(name(), " has read ", result.count, " of ", items.size(), ": ",
                   std::string(ToString(result.stopped_by)));
  const auto leading = static_cast<size_t>(std::ranges::find(result.found, false) - result.found.begin());
  if (result.found.size() != items.size() || result.count != leading ||
      (leading == items.size()) != (result.stopped_by == StopReason::kNone)) {
    return scheduler_.Fail("result", name(), " reports a read that contradicts itself");
  }
  if (stage_.calm &&
      (result.stopped_by == StopReason::kUnavailable || result.stopped_by == StopReason::kCorrupt)) {
    scheduler_.Fail("calm", name(), " reports trouble where there is none");
  }
  if (stage_.calm && counters_->guards_fired_under_lease > 0) {
    scheduler_.Fail("calm", name(), " found a leased replica missing or bad");
  }
  for (size_t i = 0; i < items.size(); ++i) {
    if (result.found[i] && !stage_.history.SaidHeld(items[i].key.key, call.began_at)) {
      scheduler_.Fail("result", name(), " found a key that no leader said was there");
    }
  }
}

void ClientHost::CheckBytes(const Item& item, const Call& call, const std::vector<std::byte>& bytes) {
  const PutFacts* put = stage_.ledger.WriterOf({bytes});
  if (put == nullptr || put->bytes != bytes || put->key.key != item.key.key ||
      put->key.binding != item.key.binding || !put->shown) {
    scheduler_.Fail("bytes", name(), " returned what no completed Put of the key wrote");
  } else if (put->last_shown_at < call.began_at) {
    // What leaders show is held to every Remove, Clear and age. This holds near copies to the same.
    scheduler_.Fail("stale", name(), " returned bytes that no leader has shown since its call began");
  }
}

// ---- Changes ----

CallId ClientHost::Publish(Items items, Duration timeout, std::function<void(std::vector<PutResult>)> done) {
  return Begin(timeout, [=, this](client::CallStart start, Call& call) {
    std::vector<PutFacts*> puts;
    std::vector<ConstPieces> buffers;
    for (const Item& item : items) {
      puts.push_back(&stage_.ledger.NewPut(item.key, item.size_bytes, layout));
      buffers.push_back(AsConst(Scatter(call.buffers.emplace_back(puts.back()->bytes))));
    }
    client_->Publish(start,
                     {KeysOf(items),
                      std::move(buffers),
                      {.proposal = static_cast<GroupId>(items.back().key.binding.high | 1)},
                      keep_for,
                      {},
                      layout},
                     [=, this, &call](std::vector<PutResult> results) {
                       for (size_t i = 0; i < puts.size(); ++i) {
                         puts[i]->result = results.at(i);
                         CheckPut(*puts[i], call);
                       }
                       End(start.id, [done, results] { done(results); });
                     });
  });
}

void ClientHost::CheckPut(const PutFacts& put, const Call& call) {
  const std::string result(ToString(*put.result));
  scheduler_.Trace(name(), " has put ", put.key.key.high, ": ", result);
  if (stage_.calm && put.result == PutResult::kUnknown && Now() < call.deadline)
    scheduler_.Fail("calm", name(), " cannot tell what became of a Put");
  const bool stored = std::ranges::any_of(put.attempts, &ObjectFacts::stored);
  if (put.result == PutResult::kStored && !stored)
    scheduler_.Fail("stored", name(), " says so, and no leader did");
  if (put.result == PutResult::kExists && !stage_.history.SaidHeld(put.key.key, call.began_at)) {
    scheduler_.Fail("result", name(), " says that a key exists, and no leader did");
  }
  if ((put.result == PutResult::kRefused || put.result == PutResult::kExists) && put.shown) {
    scheduler_.Fail("refused", name(), " says ", result, " of a Put that has been shown");
  }
}

CallId ClientHost::Remove(const Key& key, Duration timeout, std::function<void(bool)> done) {
  return Begin(timeout, [=, this](client::CallStart start, Call& call) {
    client_->Remove(start, key, [=, this, &call](bool confirmed) {
      if (confirmed && !stage_.history.SaidVacant(key, call.began_at)) {
        scheduler_.Fail("result", name(), " says that a key is removed, and no leader did");
      }
      End(start.id, [done, confirmed] { done(confirmed); });
    });
  });
}

CallId ClientHost::Clear(NamespaceId name_space, Duration timeout, std::function<void(bool)> done) {
  return Begin(timeout, [=, this](client::CallStart start, Call& call) {
    client_->Clear(start, name_space, [=, this, &call](bool confirmed) {
      if (confirmed) stage_.history.Cleared(name_space, call.began_at);
      End(start.id, [done, confirmed] { done(confirmed); });
    });
  });
}

}  // namespace kvtarn::sim
