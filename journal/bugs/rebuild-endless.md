# A node in a restart loop kept a rebuild open

With one empty node restarting every two seconds, the whole pool refused Puts for good. It was found by the outside review of 3cd7f4d.

**Cause.** Any page of any inventory counted as progress, and any node without a session as a reason to wait.

**Fix.** A node is waited for only until it has given one whole inventory, and only a page that it has not given before is progress. So a rebuild
ends 13.5 s of listening after the last new page at the latest. See [the bug that pulled the other way](rebuild-cut-short.md).

**Tests.** `tests/bugs/rebuild_endless.py`, and `ANodeThatKeepsRestartingDoesNotKeepARebuildOpen`.

**Cost.** A node that is known and silent is now waited for too, which can add 1.5 s to a rebuild.
