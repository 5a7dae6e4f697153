// Two hooks by which tests see into the logic. Both compile to nothing unless KVTARN_PROBES is defined,
// which no release build does.
//
//   KVTARN_REACHED("publish_repeated");    Names a rare branch. A simulation campaign must reach them all.
//   if (KVTARN_MUTANT("early_free")) ...   Switches on a deliberate bug, which some test must catch.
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

}  // namespace kvtarn

#define KVTARN_REACHED(branch) ::kvtarn::NoteReached(branch)
#define KVTARN_MUTANT(bug) ::kvtarn::MutantIsOn(bug)

#else

#define KVTARN_REACHED(branch) void()
#define KVTARN_MUTANT(bug) false

#endif
