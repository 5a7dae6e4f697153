// Remove and Clear: one request, repeated until a server says that it is done.
#pragma once

#include "client/call.h"

namespace kvtarn::client {

class CommandCall final : public Call {
 public:
  // The request goes to the leader of `key`.
  CommandCall(Context& context, Instant now, Instant deadline, const Key& key, Questions::Writer request,
              std::function<void(bool)> done)
      : Call(context, deadline), done_(std::move(done)) {
    tag_ = context_.questions.Ask(now, key, std::move(request), [this](Instant, Answer answer) {
      if (answer != Answer(NoAnswer::kOverloaded)) Settle(std::holds_alternative<const wire::Done*>(answer));
    });
  }

 private:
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

  Tag tag_;
  bool confirmed_ = false;
  std::function<void(bool)> done_;
};

}  // namespace kvtarn::client
