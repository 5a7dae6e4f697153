# How bytes move

*Its connection for each transfer has since been replaced by [pulled flows](pulled-flows.md), and its threads by [loops](loops.md).*

## What was decided before any code

Throw-away experiments had shown that gRPC moves under 1 GB/s, that a small call waits 2.7 ms behind bulk data and 0.1 ms on a
connection of its own, that BBR costs a loopback stream a third, and that four streams restore a 16 MiB chunk in 1.5 ms where
one takes 4.1. So payload is raw bytes on plain TCP connections of its own, several to a restore, under CUBIC where the host
would have used BBR.

Several streams for one chunk need a checksum that can be computed out of order. Hence the sum of per-block XXH3-128 hashes
(`base/checksum.h`). It had a second use: a slow stream can be stopped and resumed elsewhere at a block boundary. Racing two
replicas into one buffer was never an option, since a bad one could overwrite bytes that had already been verified.

## The baseline, and what the profile said

Commit `ab1b01e` (tag `baseline`) used `send` and `recv` straight between the arena and the caller's buffers. At 100 Gbit/s it
spent 1.65 CPU-seconds per GB, so bursts ran out of cores, and p99 was seven floors. Plain sockets in the same harness did
little better, at 1.2 to 1.3 CPU-seconds and four to seven floors. So the limit was the cost of a byte and not our scheduling.
`perf` on a plain-socket loop put half of the sender's time in zeroing fresh socket pages and the other half in copying to them.

Its final figures, on three seeds of mixed traffic: p99 of 818, 467 and 807 ms, or 5.6, 6.2 and 9.1 floors; 1.4 CPU-seconds per GB;
and a hit rate 5 to 8 points under an ideal LRU's, so that no run was valid. [The results](results/release-0-5.md) sets the
present code beside it.

## Options

All are in commit `879db16` behind `KVTARN_TRIAL`, with `tools/trial` to run them. Mixed traffic at 100 Gbit/s, 8 nodes, 24
clients, 16 s, on a 32-core AMD EPYC virtual machine whose host had other tenants; seeds 11 and 12. The two tables are from
two such machines, so compare within each.

| Design | p99 ms | CPU-s/GB |
|---|---|---|
| Plain sockets, for reference | 823, 574 | 1.29, 1.21 |
| `send`, `recv` (the baseline) | 1059, 523 | 1.64, 1.66 |
| Nodes lend pages (`vmsplice`, `splice`) | 424, 175 | 1.00, 0.94 |
| and receivers use a small buffer, then streaming stores | 325, 151 | 0.97, 1.00 |
| and writers lend too | 249, 276 | 0.83, 0.94 |

| Design | p99 ms | One-chunk p99 | CPU-s/GB |
|---|---|---|---|
| All of the above | 221, 100 | 39, 22 | 0.81, 0.80 |
| **and fewer wake-ups, and placement in turns** | 215, 91 | 44, 29 | 0.67, 0.65 |
| That, without the small buffer | 338, 160 | 105, 47 | 0.69, 0.72 |
| That, without writers lending | 207, 152 | 35, 66 | 0.78, 0.88 |
| That, with four streams to a restore | 233, 132 | 33, 47 | 0.65, 0.70 |
| That, with one stream to a publish | 203, 102 | 47, 42 | 0.65, 0.73 |

**Lending** is the large gain, and the dangerous one: the kernel reads lent pages for as long as it likes, so space that is
reused too soon reaches the reader in place of what it asked for. Three things make it safe.

1. The node keeps its pin until the reader sends a receipt.
2. If the connection ends without one, the replica is marked, and when it is freed its pages are handed back to the kernel and
   replaced. Replacing them always would cost a fault and a zeroing for every page written.
3. A process on the same machine can `splice` from its socket and hold the pages for ever, receipt or not. So pages are lent
   only to peers that may read everything anyway. A client with a narrower token gets copies, and pays for them.

The mutant `lent_pages_reused` shows that the hazard is real: `tests/cluster/test_lending.py` then reads another object's bytes.

A writer's loan bends R6, under which a buffer is never touched after its call. If a copy is cut off, queued pages can still go
out. They cannot be stored, the caller may free or reuse them at once, and it saves a fifth of all CPU, so it stayed, and
`docs/client.md` says so.

**The small buffer** adds a copy and is faster, which was the surprise. The kernel's `rep movsb` into cold memory took
0.33 s/GB in a loop of its own, against 0.18 for streaming stores, and the checksum gets its bytes from the level-two cache. It
saves little CPU on average but a third of the p99, probably because bursts are short of memory bandwidth.

**Wake-ups** were a sixth of the workers' time. Asio watches a socket all the time, so each packet of a running transfer woke an
idle thread, and each `post` by which a transfer yielded woke another. A busy socket now leaves the event loop, and a yield is a
`defer`.

## Wrong guesses, and what was not tried

- Smaller socket buffers, to keep packets in the cache, made a plain loop slower. `SO_RCVLOWAT` changed nothing.
- Pipes of 256 KiB would let an unprivileged user lend to four times as many readers at once (`ad11099`). They cost nodes 4 to 7%
  more CPU, and p99 was 3 to 13% higher in three pairs of runs, so the pipes stay at 1 MiB.
- Slowing publishes to one stream was expected to clear the way for restores. It did not show, and it cost hits.
- io_uring was not built for the network. With a system call for each 256 KiB to 1 MiB, entering the kernel does not appear in
  the profile, and its zero-copy send copies on loopback anyway.
- A leader lease, to save lookups their round, was not built. The round is a fraction of a millisecond in a p99 of 100, and it
  would make leadership depend on clocks.
- Keeping a prompt on a few nodes was not built. It would save connections, but put a hot prompt's whole load on those few,
  and [in a model](eviction-policy.md) it lost hits.
