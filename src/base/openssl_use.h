// OpenSSL's global state, in a process that may fork or exit while the client's threads are at work.
#pragma once

namespace kvtarn {

// Hold one around any use of OpenSSL that takes its global locks: fetching an algorithm, random bytes, or
// making or ending a context or a session. fork() waits until none is held, since the child would inherit
// those locks closed. They may nest.
class OpenSslUse {
 public:
  OpenSslUse();
  ~OpenSslUse();
  OpenSslUse(const OpenSslUse&) = delete;
  OpenSslUse& operator=(const OpenSslUse&) = delete;

  // Passes on whether a call succeeded. But OpenSSL fails calls from the moment that it begins to clean up at
  // exit, and then this waits for the end of the process. For a use that is not nested.
  bool UnlessExiting(bool succeeded) const;
};

// The process is exiting, and OpenSSL has freed its state. A thread that begins to use it waits for ever.
bool OpenSslHasEnded();

}  // namespace kvtarn
