# A client that could start only some of its threads hung

**How it showed.** Making the client never returned, and SIGTERM did not end the process.

**Found by** the outside review of 3cd7f4d.

**Cause.** The exception's unwinding joined the threads that had started, and nothing had told them to stop.

**Fix.** They are stopped first. The thread that posts to the link file, whose failure to start would have aborted the process, is now tried
again with the next notice.

**Test.** `tests/bugs/client_no_threads.py`.

**Cost.** Nothing that is known.
