// Three hooks by which tests see into the logic. They compile to nothing unless KVTARN_PROBES is defined,
// which no release build does.
//
//   KVTARN_REACHED("publish_repeated");    Names a rare branch. A simulation campaign must reach them all.
//   if (KVTARN_MUTANT("early_free")) ...   Switches on a deliberate bug, which some test must catch.
//   KVTARN_INVARIANT(pins == 0);           Stops the process unless this holds, so that a test fails at the
//                                          cause. It may be costly, and must have no effect.
#pragma once

#ifdef KVTARN_PROBES

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

namespace kvtarn {

void NoteReached(std::string_view branch);
// How often this thread has reached each branch.
std::map<std::string, uint64_t, std::less<>>& ReachedBranches();
// Whether the variable KVTARN_MUTANT names this bug.
bool MutantIsOn(std::string_view bug);
// Stops the process, except under a deliberate bug or a fuzzer: see probe.cc.
void InvariantBroken(const char* condition, const char* file, int line);

}  // namespace kvtarn

#define KVTARN_REACHED(branch) ::kvtarn::NoteReached(branch)
#define KVTARN_MUTANT(bug) ::kvtarn::MutantIsOn(bug)
#define KVTARN_INVARIANT(condition) \
  ((condition) ? void() : ::kvtarn::InvariantBroken(#condition, __FILE__, __LINE__))

#else

#define KVTARN_REACHED(branch) void()
#define KVTARN_MUTANT(bug) false
#define KVTARN_INVARIANT(condition) void()

#endif
