# Protobuf's own log lines still waited for a stalled reader

**How it showed.** A metadata server whose standard error was a full pipe stopped answering after a few greetings with a string that was not UTF-8. A node
with such a log, and a `--rack` typed in Latin-1, would not stop.

**Cause.** Protobuf writes its complaints straight to standard error, from the thread that parses or serializes.

**Fix.** Servers give it a handler that uses their own log, which also limits those lines to ten a second. The client library sets none, since the handler belongs to the whole process.

**Test.** `test_a_librarys_complaint_holds_up_no_server`, in `tests/cluster/test_stalled_log.py`.
