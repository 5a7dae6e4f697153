# A Clear's leap hid a rollback of etcd from a paused server

**How it showed.** One metadata server and all the nodes were paused while etcd was rolled back, and a Clear was made on the old disk. The server then went on, where it must stop.

**Found by** a tester of [the fix that has versions leap](clear-while-etcd-behind.md), which caused it.

**Cause.** The server judged by versions and epochs alone, and the leap had passed its version.

**Fix.** A record cannot follow a version that one of its leaps has skipped.

**Test.** `tests/bugs/leap_hides_rollback.py`.

**Cost.** None.

**Since then.** [Eras](../eras-and-notebooks.md) have replaced the leaps. A record follows only the versions that its list of eras contains.
