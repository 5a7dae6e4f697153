# A new user's first hour

Every suite had only ever run on machines that already had everything. So the README and the guides were followed, to the
letter, in a bare Debian 12 (`debootstrap --variant=minbase --include=git,ca-certificates`), pinned to 2 cores with `taskset`.
The machine was busy throughout (load 100 to 600 on 32 cores), so every time below is on the slow side.

## The two commands

`./dev demo` ran at 2d9c347 with nothing cached. It passed in 12 minutes, nearly all of them the build: 14 minutes of CPU.

Then each suite ran at 1f68d62 in its own overlay of what the demo had installed, so that none could lean on a package that
another suite had brought (but `sim` followed `unit`, and `fuzz` followed lint; `spec` ran a few commits earlier). To fit the
time, these shared a warm ccache, and `fuzz` and `engines` had 8 cores. The whole was run cold later: see
[the second try](#the-second-try).

**No suite lacked a package.**

| Suite | Result | Minutes |
|---|---|---|
| lint, `fuzz` | passed | 5.5, with the whole Clang build |
| `spec` | 39 checks passed | 1.2 |
| `unit`, `sim` | passed | 2.9 |
| `cluster` | 13 tests could not start their pools (see below) and passed when run again; the rest passed | 13.8 |
| `faults` | passed | 4.0 |
| `mutants` | 34 of 34 caught | 1.5 |
| `./dev python`, the README's example, `python` | 83 passed | 2.9 |
| `monitoring` | one test hung (see below); 6 passed once it was freed | |
| `engines` | 42 passed | 14.0 |

A user with sudo also ran the demo, one pool of `faults`, and the tests of packaging and bad disks.

## What went wrong

| Met | Now |
|---|---|
| A suite started with `&` from a script ignores SIGINT, and a test that interrupts a benchmark waited for its ten minutes. | The tests restore the signal. |
| Without root, the test of the Debian package failed in `ldconfig`, and `faults` ran with no partitions. | The test has its own `ldconfig`; `faults` uses a user namespace. |
| `kvtarn recover` printed nothing, and succeeded on an etcd that held no pool. | It says what it did, fails on such an etcd, and has a test. |
| After a node was drained and stopped, as the guide says, the pool was "NOT HEALTHY" for an hour. | A drained node's absence is no problem. |
| The Python client advised setting `KVTARN_TOKEN`, which it does not read. | The message names `token_file` too. |
| On 2 cores the demo's mixed traffic hit 19% of the time, as did an ideal LRU. | It plays chat: 46% in one run. |
| The guides left out `--dir`, the flags of `etcdctl snapshot restore`, and Python's TLS options. | Added. |

Starting servers by hand on separate loopback addresses, narrow tokens, TLS, replacing an etcd member, recovering from one
disk, and the C++ example against an installed library all worked as written.

## The second try

At cd5c0e5, in a new bare root with a fresh clone and nothing cached, the two commands ran one after the other, as root, on 2 cores.
The machine's other cores were very busy for the first half (load 85 to 190 when sampled), and nearly idle by the end.

**Both passed, at the first attempt:** `./dev demo` in 8 min 19 s (15 minutes of CPU), and then `./dev test` in 52 min 35 s (74 of
CPU). The root ended at 6.8 GB.

| Suite | Result | Minutes | Of which building |
|---|---|---|---|
| lint | passed | 0.4 | |
| `unit` | passed | 6.0 | most |
| `spec` | passed | 2.0 | |
| `sim` | 48 scenarios, 10,000 seeds | 1.4 | |
| `cluster` | 225 passed | 13.7 | 0.4 |
| `faults` | 3 pools, no violation | 3.9 | |
| `mutants` | 46 of 46 caught | 1.3 | |
| `fuzz` | 11 passed | 13.1 | 11.7 |
| `python` | 83 passed | 9.7 | 8.3 |
| `monitoring` | 6 passed | 1.1 | |

The logic changed after that clone was made, so `faults` and `cluster` (227 tests) ran again on 2 cores at b8d9ec0, outside the bare
root. Both passed.

The guides were followed again too, with the benchmarks scaled down. No command failed. Left out were the engines, the benchmarks
on several machines, and replacing an etcd member or restoring its snapshot by hand.

| Met | Now |
|---|---|
| The security guide's commands left the tokens readable by every user. | It sets `umask`. |
| With the default write budget, a small SSD stayed 3% full while 6 of 15 objects were evicted, which looks like a loss. | The operations guide says how long an SSD takes to fill. |
| A Remove fails while its shard is rebuilt, where the operations guide spoke only of Puts. | It names both. |
| The client sets its own threads' affinity, and no page said so. | The client's guide does. |
| `kvtarn bench meta` overloads a busy machine at its default rates, and reports infinite waits and leases kept 2 s too long. | The guide has a small command, and explains the overstay. |

## The third try

At 44feee3, in another new root on 2 cores, with the other cores busy. `./dev demo` passed in 7 min 47 s, and `./dev python` then took
55 s. This time the steps that had been left out were run too: the comparison, replacing an etcd member, restoring its snapshot, a
benchmark in parts, LMCache's check, and the recipe for adding a message. Several machines were loopback addresses. Not run were
`vllm serve`, SGLang's server, systemd, Docker, Kubernetes, Grafana, and the benchmarks at full size.

| Met | Now |
|---|---|
| `tools/compare`, the source of the README's table, **failed**: Mooncake's wheel needs `libnuma1`, which our machines all had. | It installs it, and its errors name the log. |
| The recipe for adding a message did not compile, and left out the client's half. | It has every step, and was followed as far as a linked binary. |
| The C++ guide did not say how to install the library, nor the limits on keys and objects. | It does. |
| LMCache's check reported no successful lookup, since by default it asks for absent keys. | The command asks for stored ones, and the guide says what to expect. |
| On 2 cores, the example of a node's death ran two nodes at two replicas, so 81% of Puts were refused. | It names eight nodes, and the operations guide asks for a spare one. |
| `etcdctl` was neither installed nor told where etcd is. | The guide says both. |
| Promise 9 gave Puts 15 s after the loss of every metadata server, where 47 s was measured at 30 M objects. | It names the wait for the nodes' reports. |
| The README and the architecture page used "lease", "shard", "round" and "ticket" before saying what they are. | They define them. |

On 2 busy cores at 2 Gbit/s, in one run of the guide's small comparison, kvtarn did not beat Redis: a p99 of 74 ms against 58, and 3.3
CPU-seconds per GB against 1.3 (Mooncake Store: 257 ms and 2.7). Part of that is etcd and the metadata servers, which used about a
third of a core in another run at a light load.

Afterwards the README's two commands were run cold in two more new roots, on 2 cores, and passed: at 1ad15e4 in 8 min 2 s and 42 min
55 s, and at a6f35e5 in 8 min 22 s and 45 min 42 s.

## The fourth try: pieces, quotas and the wheel

At 399d3e5, in a bare Debian 12 (`mmdebstrap --variant=minbase --include=git`) with a fresh clone and nothing cached. It had all 32 cores,
but shared them: the load was 70 to 140. `./dev demo` passed in 4 min 15 s (25 minutes of CPU). **`./dev test` failed in four of its twelve
parts,** and took 18 min 38 s (108 of CPU). The README's times for two cores are estimates from that CPU time, scaled as in the second try.

| Suite | Seconds, with its build | Result |
|---|--:|---|
| lint | 173 | **Failed:** clang-tidy objected to an intended integer division. Mended in d5dc822. |
| `unit` | 103 | **One test failed,** because so bare a root has no `/etc/hosts`, and thus no `localhost`. The root was given one. |
| `spec`, `sim` | 71, 19 | passed |
| `cluster` | 224 | **One of 313 failed,** and did so in three runs of ten. It looked for a demotion in one second, while the write budget of the benchmark's stand-ins was rightly in debt. With no budget, 16 runs of 16 demoted. 42bf83a asks the same in a test of its own. |
| `faults`, `mutants` | 176, 63 | 4 pools with no violation; 70 of 70 caught |
| `fuzz` | 71 | **Failed:** it had not linked since the benchmarks became a program of their own (e211fbf). That hid two more faults: [a misaligned load](bugs/early.md#nodes-and-disks) under Clang (013a776), and a null pointer in the simulator when a fuzzer lies about a piece (32ebcb8). |
| `python`, `monitoring`, `deploy`, `upgrade` | 64, 49, 24, 82 | passed |

The source built in a bare Debian 13, and the C++ example linked against the installed library. In another such root, the README and the
guides were followed from the wheel. That included a pool started by hand on loopback addresses, with racks and two drives for each node, a
repair, quotas, TLS, a roll, the list of metrics, and the benchmarks at small sizes. The Helm chart was rendered with the guide's values.
Not run were the engines, Kubernetes, systemd, replacing a token, mending etcd by hand, `tools/compare` and the `tools/measure-*` scripts.

| Met | Now |
|---|---|
| The guide to several machines begins with etcd, which the wheel keeps off the path. | It says where that is. |
| The guide's one `kvtarn node` command has `--rack r4`. Copied to every machine, it makes a pool that refuses Puts, and `kvtarn put` blamed the number of nodes. | The guide warns of that, and the error names racks. |
| The tenants' first command fails on a pool without a token, and asked for the `--dir` that it had been given. | The guide and the error say that the pool needs a token. |
| The Kubernetes guide left its reader in a temporary folder, and then named the chart by a relative path. | It goes back. |
| `SECURITY.md` said that there are no quotas and no releases. Several guides spoke of "the other replica", and used "piece" for a part of a buffer. Two links were dead. | Mended. |
| `kvtarn bench replay --brief` did not say whether a run was valid. | It does. |
| A replay against a named pool, without links, writes one copy, even with `--replicas 0`. So the demo asks for two copies, and **does not show pieces.** | Only documented. |

## Left as it is

- **The first build is slow,** and `./dev test` needs three: release, check and fuzz. Precompiled headers were not tried.
  pip's build, for `./dev python`, takes 199 of its 214 files from ccache. Where no locale was set it took none: ccache hashes
  `LC_CTYPE`, which Python then sets for its children. The build now unsets it.
- **`kvtarn up` can lose a race for a port** to a pool of another user, or of a container that shares the network but not
  `/tmp`. That is what stopped the 13 tests. A new pool now chooses its ports up to four times; one that has served
  must keep them, and the error names the port.
- **`kvtarn recover` does not check that the metadata servers have stopped.** Any that run find themselves retired, and exit.

## Tests that had been changed after they failed

Each was read again by someone who had not changed it.

| Test | Verdict |
|---|---|
| The simulator lets a rebuild swap an older object for a younger | Wider than R11: it held at any time after a rebuild. Now only in the grace period. Of two bugs planted to test that, seeds catch a reversed order; they no longer reach a replacement after the grace period, which a unit test catches. |
| ... and either way round, across a recovery of etcd | This excused the loss of a saved object. The system was fixed and the excuse removed: see [bugs/early.md](bugs/early.md). [promises.md](../docs/promises.md) states the rarer case that remains. |
| A node's memory with tiny objects | Weaker: 160,000 objects against a limit of 160,000. Back at 200,000 and 190,000, with its added load: 103 MiB over the donation. |
| A refused write under TLS | Sharper, but it had lost its real client. It has both now. |
| A lease's upper bound allows for a snapshot's transit | Wider, by a time that the servers report and a learner cannot know. Capped at 1 s; it is usually a few ms. |
| The fault audit repeats a call if the auditor was starved | Wider, and without limit. Now three tries. |
| The fault suite measures fill on the SSD | Right, since a node with an SSD keeps an eighth of its memory free; its write rate was raised too. In every pool, 95% is asked of the peak only. On 2 cores the medians were 91% and 94%. |
| A node whose reads fail; placement that refuses; pausing every thread; the power cut; deaths under TLS | As strict or stricter. |
