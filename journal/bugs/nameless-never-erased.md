# A confirmed Clear of a prefix erased nothing

**Found by** the tester who checked a record of requests, and by a tester of limits.

**How it showed.** After a restore of etcd, `kvtarn clear 'chat/*'` said "held nothing", and 20 of 20 objects stayed in memory. With 6,000 long names, a restart of all metadata servers was enough.

**Cause.** A prefix reaches only a namespace whose name is known. Nodes kept a name only for narrow tokens, repairs carried it only under a quota, and etcd keeps 2 MiB of names at best.

**Fix.** Nodes keep the name from every writer and every repair. What an earlier release stored may still have none. A Clear or an age of `'*'` now reaches that, and for any other prefix the command says what it will not erase.

**Cost.** Every row of a catalogue has the name, as those of narrow tokens did. The entries that a node reads at its start share one copy.

**Tests.** `NodeTest.AnInventoryNamesWhatThePoolsOwnTokenWrote` and `NamespacesTest.AListingSaysWhenItMayMissANamelessNamespaceWhichAClearOfAllReaches`.
