# Each Clear stays in etcd's memory

**How it showed.** In `tests/bugs/etcd_growth.py`, 1,000 Clears of different namespaces added 275 MiB to each member.

**Found by** the outside review of 3cd7f4d.

**Cause.** Every swap carries the whole record twice, and the record lists every namespace that has been cleared. etcd keeps its latest requests
in memory.

**What was tried.**

| | Growth | Why it is no fix |
|---|--:|---|
| `--snapshot-count=100` | 273 MiB | etcd 3.4 keeps 5,000 requests behind each snapshot, whatever the flag says. |
| That, and `GOGC=10` | 156 MiB | The requests themselves are 112 MiB. |
| Comparing the revision, and not the value | not built | It would only halve a cost that grows with the square. Revisions also repeat once etcd has been restored, so a late swap could land on the wrong record. |

**What it needed.** Cleared namespaces need keys of their own, written in the swap's transaction. A server of release 0.2.0 reads only the
record, and would then serve objects that have been cleared. So that format needs a release to which nobody can roll back.

**Since then.** A Clear's generations [go by the clock](clear-while-etcd-behind.md), and so take more bytes. One run then gave 294 MiB.
What could bound it within this format is to follow each large swap with enough empty requests to push it out of etcd's 5,000. That was not built: it costs
dozens of flushes of etcd's disks for each Clear, and works only with a small `--snapshot-count`, which an operator's own etcd need not have.

**The fix.** A record of over 8 KiB [lies in pages](../eras-and-notebooks.md), and a swap carries only its head and the pages that change.
The same 1,000 Clears now add 42 MiB to a member, and 7 MiB to its log (one run).
