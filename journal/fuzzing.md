# Fuzzing, and the sanitizers

No input from a client, a node, a disk or an operator may crash a process. `./dev test fuzz` holds that with five libFuzzer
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
low priority on 32 cores that were heavily overloaded. `./dev test fuzz --seconds 900 4` does it in full on 20 idle cores.

| Target | Inputs | Minutes of CPU | Found |
|---|---|---|---|
| `messages` | 16,753 | 66 | Nothing |
| `catalogue` | 621,000 | 18 | Nothing |
| `frames` | 3,203,000 | 14 | Nothing |
| `trace` | 4,824,000 | 11 | Nothing |
| `settings` | 1,119,000 | 10 | Undefined behaviour on a huge number in `pool.json`; see [bugs.md](bugs.md) |

The other four were then run at 9c15c94 on idle machines, each as 16 processes on a core apiece for 235 s, which is 63 minutes:
`frames` took 28 M inputs, `trace` 37 M, `settings` 11 M and `catalogue` 2.7 M. They found nothing.

Not fuzzed: what metadata servers say to each other, the JSON of etcd's gateway, the SSD folder's label, and the socket code,
which gets only the garbage of `tests/cluster/test_hostile_peers.py`. SQLite, toml++ and protobuf's runtime are not instrumented.

## The cluster tests under the sanitizers

A report from any process, the Python client included, ends that process and fails the run. The suite ran twice under each of
`PRESET=asan` and `PRESET=tsan`, at a load average of 100 to 600. **No memory error, undefined behaviour or race of ours was
reported, but no run passed in full.**

ThreadSanitizer cannot see atomics inside Debian's libraries, which caused three false reports. `absl::Notification` gave way to
`std::promise`; the count of an `absl::Status` and OpenSSL's cached key ids are in `tests/harness/tsan.supp`. Bounds on memory are
not checked under a sanitizer.

- `asan`, second run: 214 passed and 3 failed. Twice a server could not start (see the ports, below), and one
  lease ran out before the starved test could judge it.
- `tsan`, first run: 211 passed and 6 did not. Three failed under `asan` too, and have been fixed since. One was the OpenSSL report,
  one was a memory test that was too slow and is now skipped, and one is described below.
- `tsan`, second run: 204 passed and 12 did not. Ten could not start a server because its port had been taken, as under `asan`.
  All the ports named lie between 22514 and 23432, which suggests that a second rotation (`launch/ports.cc`) was passing through
  them, but that is not proved. Two benchmarks could not keep up.

When starved of CPU under a sanitizer, `kvtarn bench meta --kill-leader` reported lost objects in 5 of 20 runs that finished.
Every case that could be reproduced was the benchmark's own accounting: see [bugs.md](bugs.md).
