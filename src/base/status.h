// For start-up and operators' tools, where an error is a sentence that travels up to the user.
#pragma once

#include <absl/status/status.h>

// Returns the status from the enclosing function unless it is OK.
#define KVTARN_TRY(expression)                                          \
  do {                                                                  \
    if (::absl::Status tried = (expression); !tried.ok()) return tried; \
  } while (false)
