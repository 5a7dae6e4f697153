# Two parities and detours, checked from outside

Somebody who had not written the code held real pools to promises 1 to 9 and 13, and to [the manual](../docs/pieces.md#two-parities). The machine was very busy throughout.
No byte was wrong, and nothing was lost within the promise.

## Histories under load

Eight clients recorded every call, and a checker judged the record. Where it allowed one fault of a node, it now made two.

| Pool | Calls | Chunks verified | Faults | Violations |
|---|--:|--:|--:|--:|
| 12 nodes in 6 racks, SSDs, two parities | 102,436 | 113,937 | 13 | 0 |
| 11 full nodes on capped links, two parities, crowds | 56,227 | 37,853 | 5 | 0 |
| 8 nodes, one parity, and some writers with two; partial partitions | 53,621 | 61,874 | 21 | 0 |

No read was seen to go through a relay, so relays with two parities were not checked here.

## Chosen faults

Twelve nodes held plain objects, runs, packed objects and packed runs, in every k. Some runs had near copies.

| Fault | Result |
|---|---|
| Two nodes paused, 36 times | Every read succeeded. Seven took 1.55 s or more: see below. |
| One node dead, and every page of another damaged | Every read succeeded, also after the repair and two further deaths. |
| The same, with no read before the repair | The same. |
| Two nodes damaged | One read of a single key of a run said `corrupt`, of 76. Later reads all succeeded. |
| Two dead and one damaged, which is beyond the promise | Reads failed, and gave no wrong byte. |
| Pools of 3 to 11 nodes, a drain, then two deaths | The shapes were those of the manual, and nothing missed. |
| A quota, and bad values | The quota held, and each bad value was refused. |
| 14 writers killed or paused in mid-Put, in a full pool | The next two Puts took 1.06 s at most, and the space was back in 4.3 s. |

The `corrupt` stays open. A reader of one key cannot tell which two of eight pieces are bad, and has fewer tries than there are pairs. The nodes' rechecks usually come first.

## A reader went back to a silent node

A new client gives a silent node half a second, but remembers a node as late for only a quarter. So when it left the second silent node, it had forgiven the first, and preferred that to a
sound source. Three whole copies had the same fault. A source that a read has left now stays late for that read. The same 14 pairs of pauses then took 0.5 s at most, against 1.9 s.
`TwoParities.ANewReaderDoesNotGoBackToASilentNode` fails without the change. Its first two forms were wrong: two half seconds do not fit in one second, and a piece is several transfers.

## Callers of metadata servers

One server was cut off from all nodes and from the client, whose restores had 5 s. No call failed and no node was called absent, in 12 cuts, or in 14 more of the nodes alone.

| Just before the cut | The slowest restore, in seconds | Before callers waited longer after a late answer |
|---|--:|--:|
| Nothing, or another cut | 0.76 to 0.89 | 0.78 to 0.87 |
| A pause of all three servers | 1.60 and 1.63 | 0.87 and 0.89 |
| 10% of packets lost | 0.79 and 0.88 | 0.80 and 0.82 |
| The server heard nobody for 8 s | 0.84 and 1.67 | 0.82 and 0.92 |

So the wait that spares a lossy network cost a client three quarters of a second. It has since been confined to servers with 500 callers or more, and a cut after a pause then took 0.82 s.
After etcd and a leader had been paused for 15 s and for 30 s, reads resumed
0.28 s and 0.42 s after etcd did. `old_etcd_splits_pool` passed 30 times of 30, ten side by side.

## Stored formats

61 of the 62 tests passed, on two cores that left each of them about 1% of one. `test_it_opens_whole_and_again_after_new_calls` failed once, on a pool that had been killed.
Its message was not kept, and its cause is not known. Its seven killed pools then passed twice each.
