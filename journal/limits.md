# Limits that were written down after a failing run

[The list of promises](promises-list.md) names limits that entered the documents because a run had failed. A sentence is no fix, so each is weighed here against
what was first asked of kvtarn. That allows three things: an object may be evicted; a pool that is overloaded or cut off may refuse Puts and report misses; and
every loss must show as a miss. It forbids wrong bytes, waiting for ever, and leases without a stated bound.

| | The limit | Verdict |
|---|---|---|
| X3 | A node that is silent for 13.5 s is given up, though its replicas are intact. | Allowed. While it is silent it is cut off. Giving it up starts repairs and frees nothing on it, and what it holds is [adopted when it returns](../docs/pieces.md#when-nodes-return). |
| X6 | An SSD that is behind, or out of write budget, evicts while it has room. | Allowed, as an eviction under overload. It is counted and logged. That [repairs](bugs/repair-outruns-budget.md) caused it was a bug, and is fixed. |
| X11 | A restore may say "overloaded" or "timeout". | Allowed under overload. That it [said so in an idle pool](bugs/overloaded-after-pause.md) was a bug, and is fixed. [The waste in a surge](bugs/surge-wasted.md) is open. |
| X12 | A restore is turned away from an SSD that is behind. | Allowed, as a miss under overload. The object stays, and a Get [waits for it](bugs/ssd-line-taken-for-death.md). |
| X14 | A detour may take over a second on a very busy machine. | Allowed, since the caller is cut off meanwhile, and its calls end at their timeouts. Why it took so long is still not known. |
| X15 | With etcd's quorum and one metadata server gone, the pool stops. | Allowed. The servers that are left cannot tell a death from a cut, and to go on could make two leaders. Calls end with a miss or a refusal, and no object is lost. |
| X17 | A lease may grow by the time that a snapshot is in transit. | Left with X18, as [a known issue](bugs/rebuild-has-no-bound.md). No space is freed early, but the bound is not a number. |
| X18 | A rebuild frees nothing and refuses Puts until the last inventory. | Mended in part: [no node can keep it open](bugs/rebuild-endless.md). It still lasts as long as new pages come, so the bound on a lease grows with the pool. That is [a known issue](bugs/rebuild-has-no-bound.md). |
| X20 | A Put at a stopping node may end "unknown". | Allowed. Only a Put that returns success counts as saved, and the bytes of this one are whole if they are read at all. |
| X23 | A failover may take 0.6 s more on a congested network, and a lossy link can make a node absent. | Allowed, as misses while cut off. No time for a failover was asked for. |
| X24 | Three metadata servers cannot lose one at the full load. | Advice on sizing, since they [now recover](bugs/metadata-overload.md) once the load falls. |
