# A drive was never emptied if its replicas had to move into a shared rack

**How it showed.** Writes failed on a node that was alone in one of three racks. The pool copied 1.6 GiB in 75 s, and all 26 MiB stayed on the drive.

**Found by** a tester of [the fix that exposed it](evacuation-ends-in-pause.md).

**Cause.** The leader let a replica go at the cost of a rack only if its node was draining. So it kept the bad drive's replica, and freed the successor as surplus. The node asked again.

**Fix.** `MayBeLeaving` is true of a draining node's replicas, and of those on the SSDs of a node that reports a drive in doubt. The restart gate refuses other racks on that same report.
Such a replica may go once its successors answer, a duplicate makes way for it, and no surplus is freed on the strength of it.

**Cost.** While a drive merely lags, some surplus replicas stay longer. `status` still names only the bad drive if no node can take its replicas.

**Test.** `tests/bugs/evacuation_never_ends.py`.
