// Whether etcd has been restored again since a debt was paid (debts.h).
//
// Nothing that etcd stores can show it, since a backup that was taken after the payment has the same. But no
// etcd process outlasts a restore. So a server that has paid leaves a *receipt*, which names etcd's
// processes. A server that starts later believes the payment only if one of them still runs. From then on it
// would notice a restore by itself.
#pragma once

#include "base/ids.h"
#include "meta/control/gateway.h"

namespace kvtarn::meta {

// Both block, for some seconds if etcd is slow.
void LeaveReceipt(const EtcdAccess& etcd, const std::string& name, Incarnation self);
// Debts::restore of that record, if it lists a payment that cannot be believed.
std::optional<uint64_t> DoubtedRestore(const EtcdAccess& etcd, const std::string& record_bytes);

}  // namespace kvtarn::meta
