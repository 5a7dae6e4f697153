# Several deciding threads in a metadata server

Since 0.6.0 only the server's own thread spins. [A later entry](full-turns.md#a-regression-and-two-changes) says why, and where the time that is unexplained here goes.

**Problem.** One thread decided everything. At 120,000 reads and 15,000 Puts a second, with 1,800 nodes, lookup p99 was 26 to 39 ms with `--bare --plain-keys`, and 157 to 842 ms with the default load. The aim is 5.

**No single cheap change would do.** In a profile of that thread, on busy cores, its turns took 717 ms of each second. Lookups were 252, what nodes send 154, and signing and encoding 95. Parsing was about 20, and
heartbeats 12. No function had more than 6% by itself, and the top ones were cache misses. So nearly all of it could be divided by shard, if the encoding went with it.

## Options

| Design | |
|---|---|
| Each thread is a server of its own behind one address | Every heartbeat and round is multiplied, and so is a quota's allowance of one object for each server. Not built. |
| Threads that run freely, with queues to and from replication | The least waiting. But a change of the record, a handover and a snapshot would each have to stop them, and the simulator would not try those races. Not built. |
| Encoding on the I/O threads | [Tried earlier](metadata-speed.md), and slower. |
| **Lanes that work side by side within a turn** (a893540) | Replication and the record see a turn as before. A turn lasts as long as its slowest lane. |

What a leader writes is its lane's own unless it is listed in `ServerState`, so a new field is safe by default. Demand and placement stay shared. A lane that saw a twelfth of a prompt's chunks would take an
even load for an uneven one, and would stripe the prompt less evenly. That is reasoning, and was not measured.

## What it gained

`kvtarn bench meta --nodes 1800 --objects 3000000 --seconds 4` at da7b336, on a quiet machine of 32 cores. **Each row is one run.** The first was made by telling the servers that they had two cores, with `--threads=2`.

| | Lookup p50, ms | p99, ms | Put p99, ms | Shed | Cores of a server | Frames received a second |
|---|--:|--:|--:|--:|--:|--:|
| `--plain-keys`, one lane | 14.3 | 41 | 332 | 2,172 | 1.9 | 90,000 |
| `--plain-keys`, four lanes | 4.6 | 9.0 | 23 | 0 | 4.2 | 93,000 |
| The same, with four socket threads and seven drivers of each kind | 6.3 | 10.6 | 27 | 0 | 4.2 | 93,000 |
| `--bare --plain-keys`, four lanes | 4.5 | 10.4 | 25 | 0 | 4.0 | 82,000 |
| The default load, four lanes | 3.7 | 7.6 | 19 | 0 | 4.0 | 74,000 |

**The aim is still missed,** and the server uses twice the processor time of one lane, since a lane's thread spins for 200 µs between turns. The guess was turns of a quarter of a millisecond. A median of 4 ms
suggests about one millisecond, and the cause has not been found. The stand-ins are not it, since more of them made it worse. With 300 nodes at a twentieth of the rates, p99 was 2.6 ms on five shared cores.

**Lanes gain nothing without spare cores.** With three servers and the stand-ins on five busy cores, loading 2 million objects took 10.6 s, against 7.7 at bc46533. With every tenant under a quota there, lookup p99 was
15 and 27 ms, against 16 and 15. Those builds also differ by runs of keys, and [neither stored a Put](bugs/stand-in-forgets-generation.md). Decisions under a quota take one lock, and what lanes gain for them on a large machine has not been measured.

## An idle server

The socket threads used to spin while events were under a millisecond apart, and 1,800 nodes' heartbeats always are. Without that, an idle server took 0.49 of a core on shared cores, about half of it for going to sleep and waking.
With heartbeats that wait up to 2 ms for a turn it took 0.28, on the quiet machine. So the second step has not been measured by itself.

## Under ThreadSanitizer

At 8c574480 it made no report. Only `meta`, `net`, `wire` and `base` were instrumented, and only in the metadata servers. Four cores would give two lanes, and a small pool's turns are too short to be shared.
So that build had four lanes, shared every turn, and took no stint back. **An ordinary run of a small pool under the sanitizer says little about lanes.**

- The fault pools `memory`, with `--quota 100MiB`, and `racks` passed, for 40 s each with seed 50. Both had Removes, Clears, kills, cuts and a rebuild.
- All 21 tests of `test_fan_out.py`, `test_tenants.py` and `test_noisy_tenants.py` passed.
- `bench meta` ran with 48 nodes, runs of keys, 500 Removes, a rack's repair and a kill. Calls timed out during the faults, on those four cores, but nothing was lost or wrong.

## Mistakes

- A lane's thread first waited with `sched_yield`. Beside other work that gives the core away for a whole time slice, so it now only spins. Its gain was not measured by itself.
- Lanes first copied only a message that was on no arena. The simulator's are on one, and are freed at once. The fix for that then [missed a copy that the server makes itself](bugs/lane-reads-freed-frame.md).
- The fleet takes a turn's heartbeats before any item is decided. So a lane must review the nodes that have arrived first, or it counts a restarted node as a holder. That is the mutant `tasks_before_arrivals`.
- Two runs at 30 million objects were given 150 s (a rack) and 230 s (four kills and a ramp). Neither had ended, and so neither gave a figure. They had the bug above, but the limits alone were too short: [loading takes 75 s, and each kill a minute more](results/metadata.md#three-servers-with-30-million-objects).
