// Remove and Clear: one request, which is answered with a horizon and then repeated with that horizon until a
// server says that it is done.
#pragma once

#include <optional>

#include "base/log.h"
#include "client/call.h"

namespace kvtarn::client {

class CommandCall final : public Call {
 public:
  // Adds the request to a batch. `horizon` is the first that a leader has answered with, if any has.
  using Writer =
      std::function<void(uint64_t tag, const std::optional<wire::Horizon>& horizon, wire::Message& batch)>;

  // The request goes to the leader of `key`.
  CommandCall(Context& context, Instant now, Instant deadline, const Key& key, Writer request,
              std::function<void(bool)> done)
      : Call(context, deadline), request_(std::move(request)), done_(std::move(done)) {
    tag_ = context_.questions.Ask(
        now, key, [this](uint64_t tag, wire::Message& batch) { request_(tag, horizon_, batch); },
        [this](Instant then, Answer answer) { Hear(then, answer); });
  }

 private:
  void Hear(Instant now, Answer answer) {
    if (const auto* horizon = std::get_if<const wire::Horizon*>(&answer)) {
      if (horizon_) return;
      horizon_ = **horizon;
      context_.questions.RepeatAt(tag_, now);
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
    context_.questions.Withdraw(tag_);
    Wake();
  }

  Writer request_;
  std::optional<wire::Horizon> horizon_;
  Tag tag_;
  bool confirmed_ = false;
  std::function<void(bool)> done_;
};

}  // namespace kvtarn::client
