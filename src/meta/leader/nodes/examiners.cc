#include "meta/leader/nodes/examiners.h"

#include <algorithm>
#include <tuple>
#include <vector>

namespace kvtarn::meta {
namespace {

// The search ends once it has so many that could not be better.
constexpr size_t kEnough = 8;
// A prime, so that steps of this length visit every node of a smaller fleet. Neighbours tend to share a rack.
constexpr uint64_t kStride = 1'000'003;

using Merit = std::tuple<bool, bool, bool>;

Merit MeritOf(const Node& examiner, const Node& subject) {
  return {examiner.host != subject.host, examiner.rack_id != subject.rack_id,
          examiner.standing().read < Standing::Read::kInDoubt && !examiner.restarting()};
}

NodeId ChooseExaminer(const Fleet& fleet, NodeId subject, uint32_t seat) {
  std::vector<NodeId> best;
  Merit best_merit;
  for (uint64_t step = 1; step < fleet.size(); ++step) {
    const NodeId id{static_cast<uint32_t>((Raw(subject) + step * kStride) % fleet.size())};
    if (!fleet[id].reachable()) continue;
    const Merit merit = MeritOf(fleet[id], fleet[subject]);
    if (merit < best_merit) continue;
    if (std::exchange(best_merit, merit) < merit) best.clear();
    best.push_back(id);
    if (best.size() == kEnough && best_merit == Merit(true, true, true)) break;
  }
  // A node asks the servers in turn, and each numbers the nodes in its own way. They must agree on the order,
  // or together they could pass over the same examiner for ever.
  std::ranges::sort(best, {}, [&](NodeId id) { return std::string_view(fleet[id].name); });
  return best.empty() ? subject : best[(Raw(fleet[subject].incarnation) / 2 + seat) % best.size()];
}

}  // namespace

void OrderTrial(const Fleet& fleet, NodeId subject, const wire::TrialRequest& request, Outbox& outbox) {
  if (!fleet.KnowsWhoIsAbsent() || !fleet[subject].reachable()) return;
  const Node& examiner = fleet[ChooseExaminer(fleet, subject, request.seat())];
  wire::TrialOrder& order = *outbox.To(examiner.connection).add_trial_orders();
  order.set_id(request.id());
  order.set_node(fleet[subject].address);
}

}  // namespace kvtarn::meta
