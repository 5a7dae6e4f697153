// What the peer at the other end of a connection may ask. Shells check each frame against this, so the logic
// behind them never sees a request that it should not act on.
#pragma once

#include <absl/functional/function_ref.h>

#include "base/ids.h"
#include "base/token.h"
#include "wire/message.pb.h"

namespace kvtarn {

class Rights {
 public:
  // Everything: for a pool without a token.
  Rights() = default;
  // `pool_token` is the one that the peer's credential was derived from.
  Rights(Scope::Level level, NamespaceId name_space, std::string pool_token)
      : level_(level), name_space_(name_space), pool_token_(std::move(pool_token)) {}

  bool unlimited() const { return level_ == Scope::Level::kPool; }
  bool monitors() const { return level_ == Scope::Level::kMonitor; }
  // Whether the token behind these rights is no longer among the pool's.
  bool RevokedBy(const std::vector<std::string>& pool_tokens) const;

  // A reader's complaints are softened to requests for a recheck, so that it cannot evict anything.
  bool Screen(wire::Message& batch) const;
  // A write needs a ticket for this very `node`. During a rotation its proof may be under any of the tokens.
  bool Allows(const wire::NodeMessage& request, std::string_view node,
              absl::FunctionRef<std::vector<std::string>()> pool_tokens) const;

  // Adds to each ticket for this peer the proof that a node will demand of it.
  void SignTickets(wire::Message& batch) const;

 private:
  bool MayUse(const wire::Key& key, Scope::Level needed) const;

  Scope::Level level_ = Scope::Level::kPool;
  NamespaceId name_space_{};
  std::string pool_token_;
};

}  // namespace kvtarn
