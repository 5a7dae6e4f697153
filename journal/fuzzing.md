# Fuzzing, and the sanitizers

No input from a peer, etcd, a disk or an operator may crash a process. `./dev test fuzz` holds that with thirteen libFuzzer
targets, built by Clang 16 with the address and undefined-behaviour sanitizers.

## Reaching the logic

Random bytes get through protobuf, and then die at the first 64-bit id that they cannot guess. So `messages` does not make
messages: it runs the simulator's pool and spoils real ones in flight, restarts servers, and has an intruder send the nodes
hostile reads and writes. The price is speed: about 5 inputs for each second of CPU, against thousands for the parsers.

Two wrong guesses. The simulator's own checks end a run at the first stray replica, so they are now excused, except for spinning,
deadlines, buffers and the record in etcd. And lies spread evenly went mostly to heartbeats and maps (of about 1,000, 2 reached a
copy order), so each input now aims at one kind of message.

It can fail: with the range check taken out of `StorageNode::OpenRead`, it crashed within its first 100 inputs.

## The campaign

The aim was an hour of CPU for each target. In the first campaign only `messages` got that, over three versions of that target. The campaign ran at
low priority on 32 cores that were heavily overloaded. `./dev test fuzz --seconds 3600` does it in full on 13 idle cores.

| Target | Inputs | Minutes of CPU | Found |
|---|---|---|---|
| `messages` | 16,753 | 66 | Nothing |
| `catalogue` | 621,000 | 18 | Nothing |
| `frames` | 3,203,000 | 14 | Nothing |
| `trace` | 4,824,000 | 11 | Nothing |
| `settings` | 1,119,000 | 10 | Undefined behaviour on a huge number in `pool.json`; see [bugs/early.md](bugs/early.md) |

The other four were then run at 9c15c94 on idle machines, each as 16 processes on a core apiece for 235 s, which is 63 minutes:
`frames` took 28 M inputs, `trace` 37 M, `settings` 11 M and `catalogue` 2.7 M. They found nothing.

Six more targets came with 5bb8cf3. `replication` is `messages` with the lies told between metadata servers: in their logs,
snapshots and acknowledgements, and in the record that they pass on. `etcd` and `handshake` go through real sockets.

| Target | Inputs | Minutes of CPU | Found |
|---|---|---|---|
| `replication` | 5,000 before the fix, 28,269 after | 15, then 60 | A crash on a record that gave an epoch a second leader |
| `log` | 3,161,000 | 60 | Nothing |
| `etcd` | 4,238,000 | 60 | Nothing |
| `handshake` | 10,647,000 | 66 | Nothing |
| `http` | 4,504,000 | 60 | Nothing |
| `label` | 49,730,000 | 60 | Nothing |
| `messages`, after Remove and Put had changed | 1,004 before the fix, 7,857 after | 3, then 20 | An overflow in a cancelled call |

Two more came with 4dfdded, for the bytes' own connection. `connection` sends a real node reads, writes and receipts, mostly
sound, over a socket, and pairs the answers with them: only a write that matches its sum is sealed, a read gets its replica's bytes,
and nothing stays pinned. `answers` plays a node to the real mover, which must stay within its buffers and report true sums.

| Target | Inputs | Minutes, on a busy machine | Found |
|---|---|---|---|
| `connection` | 83,800 | 2 processes for 30 | Nothing |
| `answers` | 220,837 | 2 processes for 30 | Nothing |

They can fail. A node that served any replica was caught by input 25, one that sealed without comparing sums by input 47, and a
mover that counted an unfinished block by input 54.

Not fuzzed: those two under TLS or with a token, and what the etcd members that `kvtarn up` starts say of their membership. SQLite,
toml++, libcurl and protobuf's runtime are not instrumented.

## Real pools under the sanitizers

A report from any process, the Python client included, fails the run. **No memory error, undefined behaviour or race of ours was
reported.** Four tests of memory bounds are skipped.

| Suite | `PRESET=asan` | `PRESET=tsan` |
|---|---|---|
| `cluster` | 218 passed at 0ef1e3d; 223 at 23ee583, with the test's correction in 0aaf163; 226 at 43660aa; 228 at a6f35e5 | 221 passed at cd5c0e5, on six idle cores; 225 passed and one failed at 1f2917f; 228 passed at a6f35e5, at a load of about 30 |
| `faults`, each pool by itself for 100 s | All three passed at cd5c0e5 | All three passed at cd5c0e5, on six idle cores |

ThreadSanitizer gave four false reports. It cannot see atomics inside Debian's libraries: `absl::Notification` gave way to
`std::promise`, and the count of an `absl::Status` and OpenSSL's cached key ids are in `tests/harness/tsan.supp`. And it took a
`recv` that discards for a write to address zero, so that call now names a buffer.

The runs that did not pass:

- Four early runs of `cluster`, at a load average of 100 to 600, lost ports to other pools or starved. A new pool now chooses again.
- Two of `cluster` under `tsan`, at a load of 150 to 210. In both the metadata benchmark found its servers not ready, and in one a
  load was too slow to finish its rounds.
- The one at 1f2917f, at a load of about 140, in the same way: before its fault, the metadata benchmark found its servers not
  ready. Starvation is the likely cause, but their logs were not kept.
- One of `cluster` under `asan`, through a race in a test's own setup; see [bugs/early.md](bugs/early.md).
- One of `faults` under each, with three pools on under two cores. The pools never filled, and reads gave up on servers that were
  not being run; only a sample of those violations was traced. The one under `tsan` also had the report about `recv`.
- One of the SSD pool under `tsan`, on the `absl::Status` report: `faults` had not been given the suppressions.

When starved of CPU under a sanitizer, `kvtarn bench meta --kill-leader` reported lost objects in 5 of 20 runs that finished.
Every case that could be reproduced was the benchmark's own accounting: see [bugs/early.md](bugs/early.md).
