# `kvtarn retire --dead` could refuse a metadata server that had just died

**How it showed.** Once, on a busy machine, it said that a server which had been killed was "still running".

**Found by** the cluster suite.

**Cause.** The server that was asked had not yet noticed the death, and the command took its first answer as final. For a node it already
asked again.

**Fix.** It asks again for up to 3 s, for either kind.

**Test.** `test_a_dead_metadata_server_is_retired`, which shows it only when it wins that race.

**Cost.** Nothing that is known.
