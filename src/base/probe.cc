#include "base/probe.h"

#ifdef KVTARN_PROBES

#include <cstdlib>

namespace kvtarn {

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

bool MutantIsOn(std::string_view bug) {
  static const char* const kChosen = std::getenv("KVTARN_MUTANT");
  return kChosen != nullptr && bug == kChosen;
}

}  // namespace kvtarn

#endif
