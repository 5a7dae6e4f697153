// Switches for the candidates of journal/busy-is-not-dead.md: KVTARN_TRY_NAME=NUMBER.
#pragma once

#include <cstdlib>

#define KVTARN_TRIAL(name)                                 \
  [] {                                                     \
    static const char* text = getenv("KVTARN_TRY_" #name); \
    return text == nullptr ? 0 : atoi(text);               \
  }()
