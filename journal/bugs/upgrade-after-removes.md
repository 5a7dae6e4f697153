# A node that was upgraded from 0.2.0 discarded all that it held

**How it showed.** Once a shard had had 4,352 Removes, an upgrade lost 600 of 600 objects. So did a rollback and a second upgrade. No release had this bug.

**Found by** a tester of [the fix for Removes](removed-returns-for-good.md), which caused it.

**Cause.** Release 0.2.0 notes no horizon, and erases any that it finds. Its successor took that for a horizon of zero, and so for having missed every Remove.

**Fix.** A catalogue and a memory image now say that they have horizons, even if all are zero. One that does not is trusted until every shard has attached.

A second tester lost 300 of 300 objects by putting the metadata servers back too. A leader of 0.2.0 gives no horizon, while etcd still has one. So a node that attaches to such
a leader, or comes from 0.2.0 itself, now notes the start of that leader's epoch, which is past every earlier Remove.
A third lost 100 of 100 through a shard that 0.2.0 had rebuilt and then handed over. So a leader that inherits a log with no horizon in it reads etcd before it takes an inventory.

**Test.** `tests/upgrade/test_horizons.py`.

**Cost.** A node of 0.2.0 that has missed more Removes than a shard remembers can bring those objects back, also as it is upgraded.
So could a drive that was last used by 0.2.0 and is put back later. [That fix](undated-drive.md) has replaced the trust described here, and [another](bars-half-read.md) the rule for reading etcd.
