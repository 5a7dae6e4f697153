# Servers kept etcd's old addresses for a minute

**Found by** a tester of 0.4.0.

**How it showed.** After etcd's members had moved to new addresses under the same names, no shard could fail over for up to a minute.

**Cause.** libcurl keeps a name's address for 60 s, even when connections to it fail.

**Fix.** It keeps them for 2 s. That came with 2089cbf3, for the sake of restores, and the case had stayed marked as open. Restores are now whole 0.1 s after
the kill, in either order of the members.

**Cost.** A new connection to etcd mostly looks its name up.

**Test.** `tests/bugs/etcd_changes_address.py`.
