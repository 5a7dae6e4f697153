# Runs in the index

**Problem.** Each key cost a record of 136 bytes, a lease entry, five locations in each answer, and 15 to 30 items over its life. The aim was 1.2 M reads and 150,000 Puts a second
on three servers, with a p99 of 5 ms, at 64 bytes a key for 300 M keys.

## The design

A run is an ordinary record, and a second table leads from a member's key to it. So eviction, repair, quotas and fan-out did not change. `spec/runs.pml` checks the rest.

| Choice | Why, and what lost |
|---|---|
| A list lies in consecutive rows of 40 bytes, and gaps are merged | The next member needs no search. Free lists by length would let a tenant hold 63 times its peak by cycling through lengths (not built). |
| The record's row stays 128 bytes | A replica's slot and tier needed only 24 of their 32 bits. A plain key's log entry grew by 4 bytes. |
| A member's digest is salted with its namespace | Splitting a bucket then reads no record. Unsalted, one digest in many namespaces would fill a bucket. |
| Two members to a bucket | It saves 2 bytes a key. Its cost in time was not measured. |
| Only the entry that creates a run has its list | A demotion is five more entries, and a stale copy of the record cannot revive a member. |
| Lookups of one shard are joined | The client cannot know a run's key before its first answer. |
| A recheck of one member's sum | Built, and taken out. A run's own checksum shows every accident, and a writer that lies gains nothing new. |

## Measured

`kvtarn bench meta --nodes 1800 --seconds 4 --objects 10000000 --object-bytes 229376 --chunk-ms 0.2`, at 540010fb, on a quiet machine of 32 cores. That commit's `bench/meta/trial.sh` ran them.
A load of 1 is 120,000 reads and 15,000 Puts a second. Each figure is one run. No run had a wrong answer, a lost object or a broken lease.

| Mean prompt, keys | Load | | Reads a second, thousands | Lookup p99, ms | Frames a second, thousands | Cores of the busiest server |
|---|---|---|---|---|---|---|
| 256 | 2 | No runs, 3 M keys | 242 | 8.5 | 36 | 3.9 |
| 256 | 2 | Runs, 3 M keys | 238 | 3.8 | 36 | 2.3 |
| 256 | 10 | | 1,198; 1,194; 1,200 | 22 (beside `top`); 14; 16 | 97 | 3.9 |
| 256 | 10 | Two servers | 1,210 | 35 | 73 | 3.6 |
| 256 | 10 | Free receipts | 1,206 | 16 | 63 | 3.8 |
| 256 | 10 | 5 M keys of 2.75 MB, so runs of three | 85 | failed | 83 | 3.7 |
| 32 | 4 | | 482 | 13 | 177 | 4.3 |
| 32 | 4 | Free receipts | 478 | 10 | 130 | 4.3 |
| 32 | 10 | Three socket threads | 289 | failed | 161 | 4.3 |
| 32 | 10 | The same, with free receipts | 295 | failed | 117 | 4.1 |

**The rate is met for long prompts of small keys, and the p99 is not.** Short prompts and short runs collapse at that load. A stand-in's process was saturated in all three such runs, so they
do not show the servers' own limit. Joint lookups were not measured apart from runs.

A server's whole memory was 68 bytes a key at 10 M keys with prompts of 256, and 76 with prompts of 32. One server with 50 nodes took 82 at 4 M keys and 63.6 at 24 M, in prompts of 256, which is 60 for each further key.
The index alone should be 52 (calculated), and the difference was not traced. **A run with 300 M keys had not ended after 170 s,** and gave no figure.

## Where the time goes

At ten times the load, the two busiest threads of a server were at 99% and 97%, and each further lane at 60 to 65%. This profile is of an earlier commit with one lane, at half the target load on four shared cores:

| | Share of a server's samples |
|---|---|
| The kernel: sockets, and waking threads | 41% |
| Deciding lookups | 8% |
| Deciding what nodes send | 6% |
| Parsing; sizing and encoding | 3%; 4% |
| Finding by reflection which fields a narrow token had sent | 3% |
| Signing | 2% |

The reflection is gone: a frame's own tags are read. That gain was not measured by itself.

**Fixed layouts and nodes by number were not built,** beyond the further keys of a joint lookup. They could save at most the 7% above and some allocation.

**The writer does not tell the nodes.** 540010fb tried the most that this could gain: the leader tells no node, and the stand-ins pass the news on for nothing. That is "free receipts" above.
The guess was that a third fewer frames would carry short prompts at ten times the load. It did not, and it left long prompts' p99 where it was. It gained 3 ms of 13 at four times the load, which is too little to change R1 for.
Holding verdicts back to share frames was not built either: a writer repeats its publish after 100 ms, and a wait of 40 ms would merge under half of them (calculated).

## The stand-ins

With runs, `./dev measure stand-ins` first showed 14% too many items, 37% too many frames and 162% too many proposals to evict. A stand-in ignored the time of use in a KEEP, so it proposed a parity piece
again and again. Mending that took the proposals to about 50% too many. Exact recency, the next guess, changed little. Counting promotions in how long memory keeps an object did most of the rest.

In one run after that, the items in all were within 1% and the frames 5% too few. **Three kinds are still outside a tenth,** so the command fails: proposals +14%, reports −13% and copy items −13%.
With 20,000 keys of 224 KiB, before the last change, items were +9%, frames +18% and copy items +79%.
