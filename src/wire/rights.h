// What the peer at the other end of a connection may ask. Shells check each frame against this, so the logic
// behind them never sees a request that it should not act on.
#pragma once

#include <absl/functional/function_ref.h>

#include "base/ids.h"
#include "base/token.h"
#include "wire/message.pb.h"

namespace kvtarn {

namespace wire {
class NodeMessage;
class Read;
}  // namespace wire

class Rights {
 public:
  Rights() = default;
  // `name_space` is the one in the peer's Hello, and `pool_token` the one that its credential was derived
  // from. In a pool without a token, every peer has the pool's own scope.
  Rights(Scope scope, std::string name_space, std::string pool_token);

  bool unlimited() const { return scope_.level == Scope::Level::kPool; }
  bool monitors() const { return scope_.level == Scope::Level::kMonitor; }
  // The token that the peer proved, if the pool has one.
  std::string Token() const;
  NamespaceId name_space() const { return name_space_; }
  // Of that namespace. Empty if the peer named none, or a pattern; then a narrow token can touch no key.
  const std::string& name() const { return name_; }
  // The same for all of one tenant's peers. Zero if the peer's token is not narrow.
  uint64_t tenant_id() const { return unlimited() ? 0 : tenant_digest_ | 1; }
  // The same for all who have one narrow token. Zero for the pool's own.
  uint64_t token_id() const { return unlimited() ? 0 : std::hash<std::string>()(scope_.ToText()) | 1; }
  // Whether the token behind these rights is no longer among the pool's.
  bool RevokedBy(const std::vector<std::string>& pool_tokens) const;

  // A reader's complaints are softened to requests for a recheck, so that it cannot evict anything. Requests
  // of which a tenant gets only a share are marked with the peer's tenant, whatever it wrote there itself. A
  // listing is narrowed to what the token covers. `encoded` is what the batch was parsed from.
  bool Screen(wire::Message& batch, std::string_view encoded) const;
  // A write needs a ticket for this very `node`. During a rotation its proof may be under any of the tokens.
  bool Allows(const wire::NodeMessage& request, std::string_view node,
              absl::FunctionRef<std::vector<std::string>()> pool_tokens) const;
  // For a narrow token. A false pass is no offence: its pool token may have been withdrawn in mid-restore.
  void VoidFalsePasses(wire::NodeMessage& request,
                       absl::FunctionRef<std::vector<std::string>()> pool_tokens) const;

  // Adds to each ticket, plan and hit of a run for this peer the proof that a node will demand of it.
  void Sign(wire::Message& batch) const;

 private:
  void MarkTenant(wire::Message& batch) const;
  void Narrow(wire::NamespacesRequest& request) const;
  bool MayRead(const wire::Read& read, absl::FunctionRef<std::vector<std::string>()> pool_tokens) const;
  bool MayClear(const wire::ClearNamespace& clear) const;
  bool MayUse(const wire::Key& key, Scope::Level needed) const;

  Scope scope_;
  NamespaceId name_space_{};
  std::string name_;
  std::string tenant_;
  uint64_t tenant_digest_ = 0;
  std::string pool_token_;
};

}  // namespace kvtarn
