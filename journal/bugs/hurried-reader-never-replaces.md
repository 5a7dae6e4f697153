# A client with a short timeout cannot put a stuck key again

**Still open. Found by** a tester of [the rule that takes the writer's word](readable-object-replaced.md). In 0.6.0 no client could.

**How it showed.** Two of seven nodes lost large packets. A client read with a timeout of 1 s, and every Put of what it could not read said "exists".

**Cause.** A client notes a silent node only after 1.5 s within one call. A Put by another client, which has not read, gets the same answer.

To add the silence up across calls was not tried. The simulator's check `exists` has the reader make the Put, so it sees neither case.

**Test.** `tests/bugs/hurried_reader_never_replaces.py` is expected to fail.
