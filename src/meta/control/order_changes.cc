#include "meta/control/order_changes.h"

#include "base/names.h"
#include "base/probe.h"

namespace kvtarn::meta {
namespace {

using Kind = NodeOrder::Kind;

// Room for 2,000 nodes with names of 40 bytes.
constexpr size_t kMaxOrderBytes = 144 << 10;

// About what an order adds to the record.
size_t SizeOf(const std::string& node) { return 31 + node.size(); }

std::optional<Kind> WantedBy(const wire::NodeOrder& request) {
  if (request.kind() == wire::NodeOrder::CANCEL) return std::nullopt;
  return request.kind() == wire::NodeOrder::DRAIN ? Kind::kDrain : Kind::kRetire;
}

// An operator's own drain outlasts a departure, and the cancellation of one.
bool GivesWay(const wire::NodeOrder& request, const PoolRecord& record) {
  const auto latest = record.orders.find(request.node());
  return request.only_for() != 0 && latest != record.orders.end() && latest->second.kind == Kind::kDrain &&
         latest->second.only_for == Incarnation{};
}

// Why the record cannot take it, or nothing.
std::string Objection(const wire::NodeOrder& request, const PoolRecord& record) {
  if (!IsServerName(request.node()) || !wire::NodeOrder::Kind_IsValid(request.kind()))
    return "that is not an order for a node";
  if (!WantedBy(request) || record.orders.contains(request.node())) return "";
  size_t bytes = SizeOf(request.node());
  for (const auto& [node, order] : record.orders) bytes += SizeOf(node);
  return bytes > kMaxOrderBytes ? "too many nodes are draining, or have been retired in the last hour" : "";
}

}  // namespace

void OrderChanges::Receive(const Address& from, const wire::NodeOrder& request) {
  if (!queue_.Add(Request{from, request})) outbox_.To(from).mutable_order_answer()->set_again(true);
}

// Even a request that changes nothing makes a swap. That proves that this server's record was not out of
// date.
void OrderChanges::Plan(PoolRecord& next) {
  if (next.orders_changed_in != 0 || next.held_before != 0) inherited_.clear();
  for (const std::string& node : inherited_) {
    next.orders_changed_in = next.version + 1;
    next.orders[node] = {Kind::kDrain, next.orders_changed_in};
  }
  for (const auto& [node, order] : lapsed_) {
    const auto latest = next.orders.find(node);
    if (latest != next.orders.end() && latest->second == order) next.orders.erase(latest);
  }
  for (const auto& [from, order] : queue_.All<Request>()) {
    const bool overtaken = record_.orders_changed_in > order.as_of() && !KVTARN_MUTANT("late_order_wins");
    if (overtaken || !record_.Contains(order.as_of()) || !Objection(order, next).empty()) continue;
    next.orders_changed_in = next.version + 1;
    if (GivesWay(order, next)) continue;
    if (const std::optional<Kind> kind = WantedBy(order)) {
      next.orders[order.node()] = {*kind, next.orders_changed_in, Incarnation{order.only_for()}};
    } else {
      next.orders.erase(order.node());
    }
  }
}

void OrderChanges::Answer() {
  queue_.Answer<Request>([this](Request& request) { return Answer(request); });
}

bool OrderChanges::Answer(const Request& request) {
  const wire::NodeOrder& order = request.order;
  const std::string objection = Objection(order, record_);
  if (objection.empty() && record_.orders_changed_in <= order.as_of()) return false;
  // An order from before the request does not meet it, since that one may be about to lapse.
  const auto latest = record_.orders.find(order.node());
  const bool met = latest == record_.orders.end()
                       ? !WantedBy(order)
                       : GivesWay(order, record_) || (latest->second.kind == WantedBy(order) &&
                                                      latest->second.given_in > order.as_of());
  if (!met && objection.empty()) {
    if (KVTARN_MUTANT("late_order_wins")) return false;
    KVTARN_REACHED("order_overtaken");
  }
  wire::OrderAnswer& answer = *outbox_.To(request.from).mutable_order_answer();
  answer.set_refusal(objection);
  answer.set_again(!met && objection.empty());
  answer.set_version(record_.version);
  return true;
}

}  // namespace kvtarn::meta
