// Remove and Clear: one request, which is answered with a cutoff and then repeated with that cutoff until a
// server says that it is done.
#pragma once

#include <optional>

#include "base/log.h"
#include "client/call.h"

namespace kvtarn::client {

class CommandCall final : public Call {
 public:
  // Adds the request to a batch. `cutoff` is the first that a leader has answered with, if any has.
  using Writer =
      std::function<void(uint64_t tag, const std::optional<wire::Cutoff>& cutoff, wire::Message& batch)>;

  // The request goes to the leader of `key`.
  CommandCall(Context& context, Instant now, Instant deadline, const Key& key, Writer request,
              std::function<void(bool)> done)
      : Call(context, deadline), request_(std::move(request)), done_(std::move(done)) {
    tag_ = context_.pending_requests.Ask(
        now, key,
        [this](uint64_t tag, wire::Message& batch) {
          if (cutoff_from_ != context_.pending_requests.pool())
            cutoff_.reset();  // It would mean anything there.
          request_(tag, cutoff_, batch);
        },
        [this](Instant then, Answer answer) { Hear(then, answer); });
  }

 private:
  void Hear(Instant now, Answer answer) {
    if (const auto* cutoff = std::get_if<const wire::Cutoff*>(&answer)) {
      if (cutoff_) return;
      cutoff_ = **cutoff;
      cutoff_from_ = context_.pending_requests.pool();
      context_.pending_requests.RepeatAt(tag_, now);
    } else if (const auto* done = std::get_if<const wire::Done*>(&answer)) {
      const std::string& refusal = (*done)->refusal();
      if (!refusal.empty()) KVTARN_LOG(kError, "the pool refused a request", {"reason", refusal});
      Settle(refusal.empty());
    } else if (answer != Answer(NoAnswer::kOverloaded)) {
      Settle(false);
    }
  }

  void Expire(StopReason /*why*/) override { Settle(confirmed_); }

  Instant Advance(Instant /*now*/) override {
    if (tag_ == Tag{}) {
      End();
      done_(confirmed_);
    }
    return kNever;
  }

  void Settle(bool confirmed) {
    confirmed_ = confirmed;
    context_.pending_requests.Withdraw(tag_);
    Wake();
  }

  Writer request_;
  std::optional<wire::Cutoff> cutoff_;
  PoolId cutoff_from_{};
  Tag tag_;
  bool confirmed_ = false;
  std::function<void(bool)> done_;
};

}  // namespace kvtarn::client
