# Recording what was given back to a restored etcd

*The debts shipped in 0.5.0, and [0.6.0 removed them](slack-and-fences.md). The eras are still saved in other keys.*

**The problem.** Six [bugs](bugs/give-back-undoes-removes.md) undid confirmed calls in a recovery by the guide. Either a server failed to give back in silence, or a bounded memory had been passed in silence.

## How the operator knows that nothing need be repeated

| Option | Verdict |
|---|---|
| Log more failures | A server that is killed logs nothing. With one of three cut off, 40 of 128 removed keys returned. |
| Always say to repeat | Few operators know their Removes, so each recovery would end in clearing the pool. |
| End the hold when all have paid | Only `kvtarn release` is promised to end it, and an absent node may still know of another loss. |
| Refuse `release` unless all have paid | An operator who has repeated the calls must get through, and so must scripts written for 0.4.0. |
| **List the servers as debtors in the record** | Chosen. Each pays by a swap after its last write. Whatever is missing or doubtful counts as unpaid. |

A first draft believed the debtors' list of servers. But a server that slept through its own retirement lists only itself, and pays. So the record also keeps the latest
version that a debtor has seen, and a node that has seen a later one voids the payment.

`recover` drops the debts if another server has run since they were counted, because the record may then be from a second restore. So under a supervisor the guide skips `recover` once all have paid.

## A witness from an era that the record has forgotten

It may show a lost version, or it may only have been away. A flaky link begins 2,048 eras in two minutes.

| Option | Verdict |
|---|---|
| Trust it, as 0.4.0 did | Breaks the promise that any notebook which has seen more shows the loss. |
| Hold, as the first draft did | Breaks the promise that a pause or a partition causes no hold. One returning node would make the whole pool miss. |
| List every era in the record | Each node keeps a copy, and is sent it at every new era. |
| **Save the eras in other keys of etcd** | Chosen. Both promises hold. A version that is not found there causes a hold. |

That hold is needless for an era that 0.4.0 had already forgotten, or was about to. It is also needless if no server could write to etcd's other keys during 1,792 eras, or for the last 256
eras of a backup that was over 2,048 eras old.

## Costs

- etcd keeps about 25 bytes for each era, for good. A server that starts writes up to 50 KiB of them again.
- Stamps for all 2,048 eras add up to 16 KiB to the record and to each notebook.
- Each transaction of Removes has one more comparison and one more put.
- A write-back is not paced, so each server may put 16 MiB into etcd in a few seconds.
- While a server looks up a forgotten era, which is one read of etcd, it takes no inventory.
