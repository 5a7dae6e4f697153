# A Clear that was confirmed after etcd had lost writes was undone by the recovery

**How it showed.** etcd came back with an older disk, and a supervisor restarted the metadata server. A Clear was confirmed. After the documented
recovery, 100 of 100 cleared objects could be read again.

**Found by** a tester of the operator's tools.

**Cause.** A Clear's cutoff is the next version of the pool's record. The nodes held objects of later generations, from the history that etcd had lost.

**Fix.** No cutoff is given while a node knows of a later version than the record's, by its map or by the objects that it kept through a restart.
Every metadata server restarts after such a loss, so none gives a cutoff before its rebuild has ended, by when the nodes have reported.

**Still open.** If every node that knows of the lost history stays away until after the rebuild, nothing in the pool shows that etcd is behind: the test's `away`.
What is left to try is to confirm no Clear until some node that etcd lists has been heard. Meanwhile docs/operations.md says to repeat a recent Clear after the recovery.

**Test.** `tests/bugs/clear_while_etcd_behind.py`.

**Cost.** After all the metadata servers have restarted together, Clears wait for the rebuild, as Puts and Removes do. Heartbeats have a new field.
