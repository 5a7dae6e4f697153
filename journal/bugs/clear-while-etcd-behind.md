# A Clear that was confirmed after etcd had lost writes was undone by the recovery

**How it showed.** etcd came back with an older disk, and a supervisor restarted the metadata server. A Clear was confirmed. After the documented
recovery, 100 of 100 cleared objects could be read again.

**Found by** a tester of the operator's tools.

**Cause.** A Clear's cutoff is the next version of the pool's record. The nodes held objects of later generations, from the history that etcd had lost.

**Fix.** No cutoff is given while a node knows of a later version than the record's, by its map or by the objects that it kept through a restart.
Every metadata server restarts after such a loss, so none gives a cutoff before its rebuild has ended, by when the nodes have reported.

## With the nodes away

If every node that knew of the lost history stayed away until after the rebuild, nothing showed that etcd was behind, and the bug was back: the test's `away`.

**Waiting for a node cannot cure that.** The node that is heard may be new, or have restarted empty, or have been away since before the backup. Waiting for all
that etcd lists stops Clears for one dead node, and still misses the nodes that joined in the lost history. To the server, such a pool is exactly one that lost nothing.

**Fix.** So the cutoff is made right in both. A server that has started, has been paused for a second, or has failed to reach etcd raises the version to the wall clock in the
swap of its next Clear. That is the clock by which `kvtarn recover` goes, and it runs at 128 versions a second, which [swaps do not outrun](rollback-then-recover.md), so every earlier history lies below it.

- A leap would hide that the nodes are ahead. So the record keeps its last 16 leaps, and a node whose map has a version that one of them skipped proves the loss.
- A server's fast clock could put a lost history beyond what a recovery reaches, for good. So a server notes in the record a version that the nodes have seen, if
  it is far ahead, and the next recovery passes that.

**What remains.** A Clear [that comes before the recovery](fast-clock-undoes-clear.md) can miss objects as before if the nodes are away and also a clock is wrong, by more than the time since the lost history's last leap, or
if a server of 0.2.0 gives the cutoff. With no witness and no clock, nothing orders the two histories. And after such a Clear, a node that has restarted shows the loss only by its objects' epochs.

**Tests.** `tests/bugs/clear_while_etcd_behind.py`, also with `away` and `away bystander`; `Clear.TakesTheGenerationsThatEtcdHasLost` and `Recovery.PassesALostLeapThatAFastClockMade`.

**Cost.** After all the metadata servers have restarted together, Clears wait for the rebuild, as Puts and Removes do. Heartbeats have a new field, and the record has two.
Versions and generations take six bytes, as they did after a recovery. A test that counted swaps by the version now asks etcd for the count.
