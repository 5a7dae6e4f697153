# In a surge, links carry restores that do not end

**How it shows.** At three times the links' capacity, whole restores get 96 to 97% of them with two clients, and 63 to 68% with sixteen. The cluster test asks for 80%, and the bug's script only for 50%.

**Found by** the outside review of 3cd7f4d, when the shares were 4 to 42%.

**Cause.** A restore that has waited in a node's line asks for one range at a time, and so holds one turn. The node gives its other turns to the next
restores, each at the last moment at which it may begin. A trace shows five of them let in within 0.3 s, which then need 1 s of the 0.9 s that they have.

**Tried, and undone.** Each was run once or twice in each shape, with sixteen clients, on a busy machine.

| Change to the client | One node | Two nodes |
|---|---|---|
| A range that is turned away asks again, if another has been let in | 51, 68% | 65, 81% |
| That, and a restore leaves its wait out of its own pace | 59, 62% | 82, 85% |
| Both, and it asks a late node for four ranges at once | 60, 80% | 72, 77% |

What is left to try is for the node to let no restore begin that would make one which has begun miss its end. It does not know today which reads belong together.

**Tried again, and undone** (65bd0d8). A trace of every turn showed three causes. Some of a restore's first requests are served while others are refused. Requests that wait in a node's
line keep their client's turns from a restore that is under way. And a node lets a restore begin at 55% of its timeout, though it will have only a share of the link.
Mending the first two, in the client, gave 87% with sixteen clients, and all three 97%. But a tester of that fix found:

- The node's part refused a third of a steady load whose restores had all ended in time before. It took a line that had stood for a timeout for overload.
- The client's part made a burst on one hot prompt worse: 11 to 20 of 36 restores were whole, in place of 19 to 24.
- The goodput check still failed in 8 runs of 89, on busy cores.

What is left to try is the same, with the shorter limit only while the node has lately had to refuse restores.

**Test.** `tests/bugs/surge_wasted.py`, also with `16 1`, and the goodput check of `test_three_times_the_capacity_wastes_little_of_it[restores]`.

**Since then,** [one window in bytes](../one-window.md) has replaced turns, and the script passes. The cluster test then failed at times [for another reason](one-node-begins-what-another-refuses.md). Its tests are the `link_*` and `put_*` scripts of `tests/bugs`, `surge_wasted.py` and `heavy_tenants_refuse_light.py`.
