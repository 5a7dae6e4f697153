# An independent check of restarts, hooks and resumed copies

The check covered promises 2, 9 and 13, and rules R7, R11 and R15, on real processes and two cores. The control was release 0.5.0.

## What did not hold

**A pool that had opened closed itself again. Fixed.** After `kvtarn close`, the start of one metadata server opened the pool, but only that server knew.
When it next went away, all who answered said "closed", and the gate allowed two nodes and both other metadata servers to stop together.
Each server now forgets the order when its record lists a process that it did not list then. A server that starts and ends during an outage of etcd is never listed, and so opens nothing.
The test is in `tests/cluster/test_stop_hook.py`.

**`close` did not end a hook with stale addresses. Fixed.** 0.5.0 asked for only one live server in a node's `--address`. With one of three, the gate refuses the question,
and the hook waited its hour even in a closed pool. It now ends after its minute. It still gets no yes, since the closed pool may be another's. The test is in the same file.

**A late metadata server fails its shards' Puts for as long as it is late. Open** (`tests/bugs/late_server_fails_puts.py`). It is a further cost of [keeping late servers](late-is-not-dead.md).
A relay delayed only the connections that others opened to that server, so a round took half as long as a client's round trip.

| A client's round trip to it | Lookups | Puts that ended as "unknown" | 0.5.0 |
|---|---|---|---|
| 0.4 s | 0.6 s | 0 of 48 | not run |
| 0.7 s | 1.1 s | 32 of 96 | 0 of 48; it was replaced |
| 1.6 s | 2.4 s | 37 of 96 | not run |

The likely cause is that a round trip and a round together outlast the claim's term of 1 s. `kvtarn retire` ended it at once. No fix was tried. One candidate is to replace a server
whose round trips have stayed over half a claim term. That needs the measurements of congested racks again.

**A dead metadata server's hook can wait its hour. Not changed.** With two of three dead, a hook that is given the whole pool's addresses gets a no, and goes on waiting.
systemd runs `ExecStop` after a crash too, so that would put off the restart. The packaged unit gives only the server's own address, and waits a minute, unless its environment has `KVTARN_ADDRESS`.

## What held

| Promise | Faults | Calls and result |
|---|---|---|
| A resumed copy gives the right bytes | Five runs on seven nodes, with invariants on: pieces, whole copies and runs, from memory and SSD. 10 nodes died, 46 restarted during repairs, and keys were removed and put again with other bytes. Connections were reset 228 times and closed 180 times at a random byte, and 50 went silent. | 592 repairs. Then each node in turn was stopped after a yes: 7,950 reads, with no miss, wrong byte or failed checksum. |
| A dead metadata server is replaced on time | Two kills and two pauses; two more pauses of a server that was late | 0.06 to 0.08 s after a kill, and 0.34 to 0.36 s after a pause |
| A dead node is given up on time | One pause, with three metadata servers | 13.3 to 13.4 s on all three |
| A false report delays a roll by a minute at most | A token that may read, and one that may write | 3 s and 63 s for three nodes, with no miss |
| The upgrade from 0.5.0 keeps memory | The steps of the manual, with the new hooks | 20 of 20 objects; no hook waited beyond its `--wait` |
| Hooks end | A metadata server down; etcd down; all servers restarted without etcd; a pool of one node | A yes, or a no within `--wait` |
| Honest slow readers are served from SSD | 20 to 150 readers, behind one slow link or one each, with 1 to 48 drives | 900 of 900 restores, after 187 broken transfers |

One further run of slow readers was worse than before. 150 readers' links fell at once to 200 KB/s, on sockets of 64 KiB, at a node with one drive and 64 MiB.
91 restores ended as "overloaded", against 30 on 0.5.0. The node peaked at 170 MiB, against 336. With sockets of the usual size none failed.

**The exit status in `stale_image_beats_fresh` is still not explained.** The threads that start before the stop signals are blocked each block them too, so a death by SIGTERM is unlikely.
The only error that a node returns after serving comes from loading an image, and that node had none. The kernel's log showed no fault and no kill for want of memory, but an abort leaves no line there.
1,293 paused nodes were resumed and stopped, beside a namesake or in a flood of handshakes, 344 of them with invariants on. All exited with 0.

## Checks that were changed

| Group | As strict as before? |
|---|---|
| The waits for etcd, moved from `test_may_restart.py` to `test_stop_hook.py` | Yes. They now end by `close`, as the hook does, and etcd's return must give a yes. |
| `healed_server_drops_nodes`, `readers_get_node_given_up`, `leader_session_test.cc` | Yes. They look for a miss where they looked for a stored Put, since a Put now replaces what is only away. |
| `failover_test.cc` | It no longer asks that a slow server be replaced. That follows the manual, and its cost is above. |
| `faults/gate.py`, `schedule_test.cc`, the scripts about images and drives, the chart's tests | Stricter, or only added to. |
