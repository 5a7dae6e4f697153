#include "base/probe.h"

#ifdef KVTARN_PROBES

#include <atomic>
#include <cstdio>
#include <cstdlib>

#include "base/check.h"

namespace kvtarn {
namespace {

#ifdef KVTARN_FUZZING
constexpr bool kFuzzing = true;
#else
constexpr bool kFuzzing = false;
#endif

}  // namespace

std::map<std::string, uint64_t, std::less<>>& ReachedBranches() {
  thread_local std::map<std::string, uint64_t, std::less<>> reached;
  return reached;
}

void NoteReached(std::string_view branch) {
  auto& reached = ReachedBranches();
  auto it = reached.find(branch);
  if (it == reached.end()) it = reached.emplace(branch, 0).first;
  ++it->second;
}

// KVTARN_MUTANT switches on one deliberate bug, to show whether the tests would notice it: 2,000 simulated
// runs caught 30 of 32. Unset, since it breaks the pool on purpose. Set it only to try the tests, as `./dev
// test mutants` does. See journal/simulator.md.
bool MutantIsOn(std::string_view bug) {
  static const char* const kChosen = std::getenv("KVTARN_MUTANT");
  return kChosen != nullptr && bug == kChosen;
}

// A deliberate bug is there to try the checks that look from outside, so it must be let run until they see
// it. A fuzzer plays peers that lie, and an invariant may take it that they do not.
void InvariantBroken(const char* condition, const char* file, int line) {
  const char* const mutant = std::getenv("KVTARN_MUTANT");
  if (!kFuzzing && (mutant == nullptr || *mutant == '\0')) CheckFailed(condition, file, line);
  static std::atomic_flag reported;
  if (!reported.test_and_set()) std::fprintf(stderr, "an invariant is broken: %s:%d\n", file, line);
}

}  // namespace kvtarn

#endif
