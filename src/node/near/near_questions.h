// Asks the leaders whether the pool still has the items of near copies (docs/erasure.md).
//
// A question is a probe, so it takes no lease and counts as no use. None is repeated: the keeper asks again.
#pragma once

#include <deque>
#include <vector>

#include "near/watches.h"
#include "peer/leaders.h"

namespace kvtarn::node {

class NearQuestions {
 public:
  struct Answer {
    near::Doubt doubt;
    Instant as_of;                           // No later than the leader looked.
    std::optional<near::Sighting> sighting;  // If it is live.
  };

  // Tags begin at a random number, since a detour may bring the answers to an earlier process.
  explicit NearQuestions(uint64_t random) : first_tag_(random / 2) {}

  // ---- For the regions' host ----

  void Ask(Instant now, std::vector<near::Doubt> doubts);
  std::vector<Answer> TakeAnswers() { return std::exchange(answers_, {}); }

  // ---- For the node ----

  void Send(Instant now, const Leaders& leaders, Outbox& outbox);
  void Hear(const wire::LookupAnswer& joint);

 private:
  struct Question {
    near::Doubt doubt;
    Instant asked_at;
  };

  std::deque<Question> questions_;  // In the order of their tags.
  uint64_t first_tag_;
  size_t sent_ = 0;  // So many of the first.
  std::vector<Answer> answers_;
};

}  // namespace kvtarn::node
