# Two reports of loss that had no cause

A tester of the operator's tools tried to repeat each on one starved core, with 0.6.0 and debug logs. **Neither original is explained for certain, since their logs are gone. No run lost an object whose nodes kept answering.**

## An audit of `bench meta` found 7 objects lost

It ran `kvtarn bench meta --objects 20000 --nodes 20 --seconds 2 --leases 500 --fault kill --fault pause --fault removes` at 2,000 to 30,000 lookups a second.

| Beside | Runs | Result |
|---|--:|---|
| Four busy loops | 7 | Nothing lost |
| Another such pool and two busy loops | 4 | Two lost nothing, one did not end in 300 s, and one reported 19,507 lost |

That run had the same signature: a miss, with all five pieces in the ledger. The stand-in nodes are one process. It was not heard for 12 to 194 s, so the servers gave its nodes up, as promise 2 allows, and the audit did not wait for their return.

## A killed pool's fixture did not "open whole"

Of 45 runs of that test's body, 33 passed. All 12 failures were the wait of 120 s for a ready pool, and none was a wrong or missing byte. The three with logs show etcd not answering from the start.
That is [a bug of its own](slow-etcd-never-recovers.md), and the likeliest cause.
